import os
import subprocess
import sys
import tempfile
import threading

import pytest

from lanterncast.model.errors import UserError
from lanterncast.nodes.controller.store import binary
from lanterncast.system import cache
from lanterncast.system.cache import cache_folder

LOOP = """
from lanterncast.system.native import native

print(native(lambda x: 2 * x)(21))
"""


@pytest.fixture
def homeless(tmp_path, monkeypatch):
    """A file in a folder's place stops even root from writing there."""
    (tmp_path / "home").touch()
    (tmp_path / "__pycache__").touch()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    for name in ("XDG_CACHE_HOME", "NUMBA_CACHE_DIR"):
        monkeypatch.delenv(name, raising=False)
    return tmp_path / f"lanterncast-cache-{os.getuid()}"


@pytest.mark.parametrize("can_keep", [True, False])
def test_a_read_only_install_with_no_home_still_compiles(homeless, tmp_path, can_keep):
    if not can_keep:
        homeless.touch()
    (tmp_path / "loop.py").write_text(LOOP)
    run = subprocess.run([sys.executable, tmp_path / "loop.py"], capture_output=True, text=True)
    assert (run.stdout, run.stderr) == ("42\n", "")
    assert bool(list(tmp_path.rglob("*.nbi"))) == can_keep


def test_a_folder_that_others_can_write_is_not_trusted(homeless):
    assert cache_folder() == homeless
    homeless.chmod(0o777)
    with pytest.raises(UserError, match="set XDG_CACHE_HOME"):
        cache_folder()


START = """
import os, sys
from contextlib import ExitStack

def say_writes(event, args):
    opens = event == "open" and args[2] & (os.O_WRONLY | os.O_RDWR)
    if (opens or event in ("os.mkdir", "os.utime")) and str(args[0]).startswith(sys.path[0]):
        print(event, args[0])

sys.addaudithook(say_writes)
from lanterncast.nodes.controller.store import binary
from lanterncast.model.mesh import Layer, Radio
from lanterncast.system.native import native
from lanterncast.protocol.net.config import LOOPBACK, Address
from lanterncast.emulator.cluster.viewer_ports import claim_viewer_ports
from lanterncast.video.encoding.clip import Clip

native(lambda x: 2 * x)(21)
Clip(Radio(slot_bytes=165), [Layer(0.1, 1)], None)
claim_viewer_ports(Address(LOOPBACK, 8800), [], ExitStack())
binary.shutil.which, binary._version = lambda _: None, lambda _: binary.OLDEST_VERSION
binary._find()
"""


def test_t64_a_start_that_finds_all_in_the_cache_writes_nothing_there(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    (tmp_path / "start.py").write_text(START)
    first, second = (
        subprocess.check_output([sys.executable, tmp_path / "start.py"], text=True) for _ in "12"
    )
    assert first
    assert second == ""


def test_t64_a_write_that_hangs_is_left_and_others_are_dropped_until_it_ends(monkeypatch):
    thaw, written = threading.Event(), []
    monkeypatch.setattr(cache, "PATIENCE_S", 0)
    cache.keep(thaw.wait)
    monkeypatch.setattr(cache, "PATIENCE_S", None)
    cache.keep(lambda: written.append("while frozen"))
    thaw.set()
    cache._overdue[0].join()
    cache.keep(lambda: written.append("after"))
    assert written == ["after"]


def test_t77_the_etcd_in_a_cache_that_has_turned_read_only_is_used(tmp_path, monkeypatch):
    (etcd := tmp_path / "lanterncast/etcd/bin/etcd").parent.mkdir(parents=True)
    etcd.write_text("#!/bin/sh\necho etcd Version: 3.5.16\n")
    etcd.chmod(0o755)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", "")
    monkeypatch.setattr(cache.os, "access", lambda *_: False)
    assert binary._find() == etcd
