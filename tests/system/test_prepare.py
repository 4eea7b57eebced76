"""W2224: what `prepare` has made is kept and used, or it says that it is not."""

import errno
import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from lanterncast.cli import prepare_command
from lanterncast.cli.main import main
from lanterncast.system import linked
from lanterncast.system.translation import has_compiler
from tests.cluster.rig import eventually


@pytest.fixture
def compiled(tmp_path, monkeypatch):
    """Lists each compilation, for a package that cannot be written to."""

    def compile_it(*_, **__):
        made.append(b"code")
        return SimpleNamespace(returncode=0, stdout=b"code")

    made, module = [], SimpleNamespace(__file__=tmp_path / "toy.py", __name__="toy")
    (tmp_path / "__pycache__").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(linked, "subprocess", SimpleNamespace(run=compile_it))
    monkeypatch.setattr(prepare_command.compileall, "compile_dir", lambda *_, **__: None)
    monkeypatch.setattr(prepare_command, "load_code", lambda: linked._object_code(module, "toy.o"))
    return made


def test_it_fails_on_a_full_disk_where_a_relay_goes_on(compiled, monkeypatch, capsys):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(linked, "write_durably", no_room)
    assert main(["prepare", "--relay"]) == 2 and "No space left" in capsys.readouterr().err
    assert prepare_command.load_code() == b"code"


def test_it_is_used_after_the_disk_has_turned_read_only(compiled, tmp_path, monkeypatch):
    assert main(["prepare", "--relay"]) == 0
    monkeypatch.setattr(os, "access", lambda path, _: not str(path).startswith(str(tmp_path)))
    assert prepare_command.load_code() == b"code" and len(compiled) == 1


def test_it_fails_if_there_is_no_room_even_for_the_caches_folder(compiled, tmp_path, monkeypatch, capsys):
    def mkdir(path, *more, **options):
        if path.is_relative_to(tmp_path / "cache"):
            raise OSError(errno.ENOSPC, "No space left on device")
        real(path, *more, **options)

    real = Path.mkdir
    monkeypatch.setattr(Path, "mkdir", mkdir)
    assert main(["prepare", "--relay"]) == 2 and "No space left" in capsys.readouterr().err


AFTER_PREPARING = """
import sys
from numba.core.dispatcher import Dispatcher
from lanterncast.cli import prepare_command
from lanterncast.emulator.machines import fan_out
from lanterncast.emulator.simulation import recorded
from lanterncast.nodes.relay import compiled
from lanterncast.tools.maps.generate import generate_city

def loaded():
    modules = [vars(module) for name, module in sys.modules.items() if name.startswith("lanterncast")]
    functions = [each for module in modules for each in module.values() if isinstance(each, Dispatcher)]
    return {(function, kinds) for function in functions for kinds in function.signatures}

made, making = [], compiled.Translation.making
compiled.Translation.making = lambda translation: made.append(translation) or making(translation)
prepare_command._prepare_the_rest()
before = loaded()
assert made, "the relay was not compiled"
recorded.load_native_code(generate_city(1300, gateways=60), 0)
fan_out.load_code()
assert not loaded() - before, loaded() - before
"""


@pytest.mark.long
def test_t2702_it_leaves_nothing_for_the_first_large_run_to_compile():
    """In a process of its own, in which no other test has loaded anything."""
    subprocess.run([sys.executable, "-c", AFTER_PREPARING], check=True)


COMPILING = {
    "linked": "from lanterncast.system import linked; linked._object_code(linked, 'never-made.o')",
    "translated": """
from lanterncast.system.translation import Translation
with Translation(["lanterncast.model.errors"]).making():
    pass
""",
}


@pytest.mark.skipif(not has_compiler(), reason="needs a C compiler")
@pytest.mark.parametrize("kind", COMPILING)
def test_t2862_a_compiler_and_its_files_go_with_a_command_that_is_killed(kind, tmp_path):
    (compiler := tmp_path / "compiler").write_text(f"#!/bin/sh\nsleep 600 & echo $! >{tmp_path}/pid; wait\n")
    compiler.chmod(0o700)
    (scratch := tmp_path / "scratch").mkdir()
    program = f"import sys; sys.executable = {str(compiler)!r}\n{COMPILING[kind]}"
    environment = os.environ | {"TMPDIR": str(scratch), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    with subprocess.Popen([sys.executable, "-c", program], env=environment) as command:
        try:
            pid = eventually(lambda: "".join(map(Path.read_text, tmp_path.glob("pid"))), "the compiler")
            grandchild = psutil.Process(int(pid))
        finally:
            command.kill()

    def has_ended():
        with suppress(psutil.NoSuchProcess):
            return grandchild.status() == psutil.STATUS_ZOMBIE
        return True

    try:
        eventually(has_ended, "the compiler's end")
        eventually(lambda: not any(scratch.iterdir()), "its files to go")
    finally:
        with suppress(psutil.NoSuchProcess):
            grandchild.kill()
