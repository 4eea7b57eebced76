"""Compiled code that is called without numba: its arguments, its errors and its file."""

import os
import subprocess
import sys

import pytest

SUMS = """
from typing import NamedTuple
import numpy as np
from lanterncast.system.native import native_borrowing

class State(NamedTuple):
    offset: int
    table: np.ndarray

def example():
    return State(100, np.arange(6, dtype=np.int16).reshape(2, 3))

@native_borrowing
def look_up(state, data, column):
    return state.offset + state.table[data[len(data) - 1], 2 // column] * FACTOR

ENTRIES = (look_up,)
"""
USER = """
import logging, sys
from lanterncast.system.native import forgo_compiler
forgo_compiler()
logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="%(message).9s")
from lanterncast.system.linked import Linked
from toy import sums

code = Linked(sums, sums.example())
print(code.look_up(bytes([0, 0, 1]), 1))
try:
    code.look_up(bytes(1), 0)
except RuntimeError:
    print("raised")
assert "numba" not in sys.modules
"""


@pytest.mark.real_time
@pytest.mark.parametrize("path", [os.environ["PATH"], ""], ids=["as it is", "with no linker"])
def test_code_is_compiled_once_and_again_after_damage_or_a_change_and_its_errors_are_raised(path, tmp_path):
    def use():
        environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "PATH": path}
        return subprocess.check_output([sys.executable, "-c", USER], cwd=tmp_path, env=environment).split()

    (package := tmp_path / "toy").mkdir()
    (package / "sums.py").write_text(SUMS.replace("FACTOR", "1"))
    assert [use(), use()] == [[b"compiling", b"105", b"raised"], [b"105", b"raised"]]
    [kept] = package.glob("__pycache__/*.o")
    kept.write_bytes(bytes(64) + kept.read_bytes()[64:])
    assert use() == [b"compiling", b"105", b"raised"]
    (package / "sums.py").write_text(SUMS.replace("FACTOR", "2"))
    assert use() == [b"compiling", b"110", b"raised"]
