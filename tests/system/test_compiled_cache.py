"""Compiled code on disk is never stale, never torn, and never needed."""

import errno
import importlib
import os
import sys

import pytest
from numba.core.caching import IndexDataCacheFile

OUTER = """
from lanterncast.system.native import native
from hot import (
    inner,
)

@native
def outer():
    return inner.inner()
"""
INNER = """
from lanterncast.system.native import native
from hot.limits import LIMIT

@native
def inner():
    return LIMIT
"""


@pytest.fixture
def package(tmp_path, monkeypatch):
    (folder := tmp_path / "hot").mkdir()
    for name, text in {"__init__": "", "outer": OUTER, "inner": INNER, "limits": "LIMIT = 1"}.items():
        (folder / f"{name}.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    return folder


def in_a_new_process():
    """The result, and whether its code came from the disk."""
    if cache := sys.modules.get("lanterncast.system.source_digest"):
        cache._read_module.cache_clear()
    for name in [name for name in sys.modules if name.partition(".")[0] == "hot"]:
        del sys.modules[name]
    outer = importlib.import_module("hot.outer").outer
    return outer(), bool(outer.stats.cache_hits)


def test_a_new_release_of_anything_that_a_loop_imports_is_compiled_afresh(package):
    """W14."""
    assert [in_a_new_process(), in_a_new_process()] == [(1, False), (1, True)]
    (package / "limits.py").write_text("LIMIT = 2")
    assert in_a_new_process() == (2, False)
    (package / "unrelated.py").write_text("LIMIT = 3")
    assert in_a_new_process() == (2, True)


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
@pytest.mark.parametrize(
    "tear",
    [lambda data: b"", lambda data: data[:100] + bytes(64) + data[164:]],
    ids=["empty", "blank inside"],
)
def test_a_torn_file_is_made_again(package, tmp_path, pattern, tear):
    """T21."""
    in_a_new_process()
    for path in (paths := list(tmp_path.rglob(pattern))):
        path.write_bytes(tear(path.read_bytes()))
    assert paths and [in_a_new_process(), in_a_new_process()] == [(1, False), (1, True)]


def test_a_full_disk_only_costs_the_saving(package, monkeypatch):
    """T7."""

    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(IndexDataCacheFile, "_open_for_write", refuse)
    assert in_a_new_process() == (1, False)


def test_w2224_what_was_compiled_is_used_once_its_folder_is_read_only(package, tmp_path, monkeypatch):
    assert in_a_new_process() == (1, False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(os, "access", lambda path, _: not str(path).startswith(str(package)))
    assert in_a_new_process() == (1, True)
