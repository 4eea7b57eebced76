"""Plain, typed modules as machine code, by mypyc, where this machine has a C compiler.

The translated modules are loaded beside the plain ones, and replace none of them.

Invariant: code is loaded only if it is whole, and was made for this Python from the present text of its
modules and of all that they import from their package.
"""

import hashlib
import importlib
import logging
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType

from lanterncast.model.errors import UserError
from lanterncast.system.cache import cache_folder, keep
from lanterncast.system.rewriting import rewritten
from lanterncast.system.scratch import scratch_folder, scratch_group
from lanterncast.system.source_digest import source_digest

LONGEST_S = 600
KEPT_S = 30 * 24 * 3600
"""Each new translation removes those that are older than this."""
_BUILD = """
import sys
from mypyc.build import mypycify
from setuptools import setup
words = ["--config-file=", "--follow-imports=silent", *sys.argv[1:]]
extensions = mypycify(words, opt_level="1", debug_level="0")
for extension in extensions:
    extension.extra_compile_args.append("-ffp-contract=off")  # so that it rounds as Python does
setup(ext_modules=extensions, packages=[], script_args=["--quiet", "build_ext", "--build-lib", "made"])
"""
_REWRITING = [Path(__file__).with_name(name).read_bytes() for name in ("rewriting.py", "binding.py")]

log = logging.getLogger(__name__)


class Translation:
    def __init__(self, names: Sequence[str]) -> None:
        """Of these modules, which must be in one package."""
        package = importlib.import_module(names[0].partition(".")[0])
        self._names, self._package = names, Path(package.__path__[0])
        self._files = [Path(*name.split(".")).with_suffix(".py") for name in names]
        root = self._package.parent
        made_of = source_digest([root / file for file in self._files], root), names, _BUILD, _REWRITING
        self._key = hashlib.sha256(repr((made_of, sys.version, EXTENSION_SUFFIXES)).encode()).hexdigest()[:24]

    def load(self) -> dict[str, ModuleType] | None:
        """None unless it has been made. Call it while no other thread imports."""
        if (folder := self._find()) is None:
            return None
        plain = {name: importlib.import_module(name) for name in self._names}
        sys.meta_path.insert(0, finder := _Finder(folder))
        try:
            for name in plain:
                del sys.modules[name]
            return {name: importlib.import_module(name) for name in plain}
        except ImportError as error:  # Its disk may be one from which nothing may run.
            log.warning("the compiled relay cannot be loaded, so relays need more CPU: %s", error)
            return None
        finally:
            sys.meta_path.remove(finder)
            sys.modules |= plain
            for name, module in plain.items():
                parent, _, own = name.rpartition(".")
                setattr(sys.modules[parent], own, module)

    @contextmanager
    def making(self) -> Iterator[None]:
        """Makes it meanwhile, unless it is there or cannot be made, and waits for that at the end."""
        if self._find() or not has_compiler():
            yield
            return
        with ExitStack() as held:
            try:
                workshop = held.enter_context(scratch_folder())
                build = held.enter_context(self._building(workshop))
            except OSError as error:
                log.warning("the relay cannot be compiled, so relays need more CPU: %s", error)
                build = None
            yield
            if build:
                self._finish(build, workshop)

    @contextmanager
    def _building(self, workshop: Path) -> "Iterator[subprocess.Popen[bytes]]":
        """From a copy, which no upgrade or edit can change halfway."""
        shutil.copytree(
            self._package, workshop / self._package.name, ignore=shutil.ignore_patterns("__pycache__")
        )
        for name, file in zip(self._names, self._files, strict=True):
            text = rewritten((workshop / file).read_bytes(), importlib.import_module(name), self._names)
            (workshop / file).write_text(text, "utf-8")
        log.info("compiling the relay; later runs will not need to")
        command = [sys.executable, "-c", _BUILD, *map(str, self._files)]
        with ExitStack() as after_the_group, scratch_group() as group, (workshop / "log").open("wb") as words:
            build = subprocess.Popen(command, cwd=workshop, stdout=words, stderr=words, process_group=group)
            yield after_the_group.enter_context(build)

    def _finish(self, build: "subprocess.Popen[bytes]", workshop: Path) -> None:
        with suppress(subprocess.TimeoutExpired):
            build.wait(LONGEST_S)
        if build.returncode == 0:
            with suppress(UserError):
                keep(lambda: self._shelve(workshop / "made"))
        else:
            lines = (workshop / "log").read_text(errors="replace").splitlines()
            why = next((line for line in lines if "error" in line.lower()), "the compiler did not finish")
            log.warning("the relay cannot be compiled, so relays need more CPU: %s", why)

    def _shelve(self, made: Path) -> None:
        shelf = cache_folder() / "translated"
        for old in shelf.glob("*"):
            if old.stat().st_mtime < time.time() - KEPT_S:
                shutil.rmtree(old, ignore_errors=True)
        shutil.copytree(made, shelf / f"{self._key}-{os.urandom(4).hex()}-{_checksum(made)}")

    def _find(self) -> Path | None:
        """A folder's name ends with its checksum, since a power cut can leave any part of it blank."""
        with suppress(OSError, UserError):
            for folder in sorted((cache_folder() / "translated").glob(f"{self._key}-*")):
                if folder.name.endswith(_checksum(folder)):
                    return folder
        return None


def has_compiler() -> bool:
    command = shlex.split(os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc")
    return bool(shutil.which(command[0])) and Path(sysconfig.get_path("include"), "Python.h").exists()


class _Finder:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        file = self._folder / (name.replace(".", "/") + EXTENSION_SUFFIXES[0])
        return spec_from_file_location(name, file) if file.exists() else None


def _checksum(folder: Path) -> str:
    digest = hashlib.sha256()
    for file in sorted(folder.rglob(f"*{EXTENSION_SUFFIXES[0]}")):
        digest.update(file.read_bytes())
    return digest.hexdigest()[:24]
