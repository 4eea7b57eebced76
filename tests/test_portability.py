"""conda's Python is built against an old C library, and lacks some names. `.ci/run` also runs this there."""

import ast
import importlib
from pathlib import Path

SYSTEM_MODULES = ("errno", "fcntl", "mmap", "os", "resource", "select", "signal", "socket", "termios", "time")


def test_this_python_has_every_system_name_that_the_source_uses():
    used = {
        (node.value.id, node.attr)
        for path in (Path(__file__).parents[1] / "src").rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and getattr(node.value, "id", None) in SYSTEM_MODULES
    }
    assert ("os", "fork") in used
    assert {use for use in used if not hasattr(importlib.import_module(use[0]), use[1])} == set()
