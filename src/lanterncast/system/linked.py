"""Compiled functions that are called without numba, which takes 0.8 s and 100 MB just to load them.

A module lists its `ENTRIES`, which are `native_borrowing`, and gives an `example()` of their *state*: named
tuples of whole numbers and contiguous arrays. An entry takes the state, then perhaps `data` as an array of
bytes, and then whole numbers. It returns a whole number. Another process makes one file of them
(`linking`), which is kept on disk. That is a shared library if the machine has a linker. If not, it is an
object file, and LLVM loads it, which takes 50 MB more.

Invariant: code is loaded only if it is whole, and was compiled from the present text of its module and of all
that the module imports from its package. Anything else is compiled again.
"""

import ctypes
import hashlib
import logging
import platform
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache
from inspect import signature
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.system.cache import cache_folder, keep, users_folder, writable
from lanterncast.system.durable import write_durably
from lanterncast.system.memory_file import memory_file
from lanterncast.system.scratch import scratch_group
from lanterncast.system.source_digest import source_digest

RAISED = -1 << 63
"""What an entry's wrapper returns if the entry raises."""
_SUM_BYTES = hashlib.sha256().digest_size
_ELF_KIND, _SHARED_LIBRARY = slice(16, 18), 3
_LINKING = Path(__file__).with_name("linking.py")

log = logging.getLogger(__name__)


class Linked:
    """Has each of a module's entries as a method, bound to one state."""

    def __init__(self, module: ModuleType, state: tuple[Any, ...]) -> None:
        self._state, self._words = state, np.array([*_words(state)], np.int64)
        for entry in module.ENTRIES:
            setattr(self, entry.__name__, self._bound(entry, load(module)))

    def __getattr__(self, name: str) -> Callable[..., int]:
        raise AttributeError(f"{name} is no entry")

    def _bound(self, entry: Callable[..., int], find: Callable[[str], int]) -> Callable[..., int]:
        takes_data, numbers = parameters(entry)
        kinds = *(ctypes.c_char_p, ctypes.c_int64) * takes_data, *[ctypes.c_int64] * numbers
        function = ctypes.PYFUNCTYPE(ctypes.c_int64, ctypes.c_void_p, *kinds)(find(entry.__name__))
        state = self._words.ctypes.data

        def call(*given: Any) -> int:
            result = (
                function(state, given[0], len(given[0]), *given[1:])
                if takes_data
                else function(state, *given)
            )
            if result == RAISED:
                raise RuntimeError(f"the compiled function {entry.__name__} raised an error")
            return int(result)

        return call


def parameters(entry: Callable[..., int]) -> tuple[bool, int]:
    """Returns whether it takes `data`, and how many whole numbers."""
    _, *names = signature(entry).parameters
    return "data" in names, len(names) - ("data" in names)


def _words(value: Any) -> Iterator[int]:
    """An array is its address and then its shape."""
    if isinstance(value, tuple):
        for part in value:
            yield from _words(part)
    elif isinstance(value, np.ndarray):
        if not value.flags.c_contiguous:
            raise ValueError("compiled code needs contiguous arrays")
        yield from (value.ctypes.data, *value.shape)
    else:
        yield value


def version_of(module: ModuleType) -> str:
    """It ends each entry's symbol too, since the source may be replaced while it is being compiled."""
    source = Path(str(module.__file__))
    own = source_digest([source], source.parents[module.__name__.count(".")])
    return f"{platform.machine()}_{own[:24]}{source_digest([_LINKING], _LINKING.parents[2])[:8]}"


def target_machine(*, is_for_llvm: bool) -> Any:
    """Its code runs on any processor of this family, so an image of one roof's disk serves the others."""
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    target = llvm.Target.from_triple(llvm.get_process_triple())
    options = {"jit": True} if is_for_llvm else {"reloc": "pic", "codemodel": "small"}
    return target.create_target_machine(opt=3, **options)


@cache
def load(module: ModuleType) -> Callable[[str], int]:
    """Returns a function that gives an entry's address. It compiles them first if need be."""
    version = version_of(module)
    code = _object_code(module, f"{module.__name__}.{version}.o")
    is_library = int.from_bytes(code[_ELF_KIND], sys.byteorder) == _SHARED_LIBRARY
    address_of = _load_library(code) if is_library else _load_object(code)

    def find(name: str) -> int:
        if not (address := address_of(f"{name}_{version}")):
            raise UserError("lanterncast was replaced while this process started; start it again")
        return address

    return find


def _load_library(code: bytes) -> Callable[[str], int | None]:
    """It is loaded from memory, since those are the bytes that were checked."""
    with open(held := memory_file(), "wb", closefd=False) as file:
        file.write(code)
    library = ctypes.CDLL(f"/proc/self/fd/{held}")
    return lambda symbol: ctypes.cast(getattr(library, symbol, 0), ctypes.c_void_p).value


def _load_object(code: bytes) -> Callable[[str], int | None]:
    import llvmlite.binding as llvm

    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), target_machine(is_for_llvm=True))
    engine.add_object_file(llvm.ObjectFileRef.from_data(code))
    engine.finalize_object()
    return lambda symbol: int(engine.get_function_address(symbol))


def _object_code(module: ModuleType, name: str) -> bytes:
    """Each file ends with a checksum, since a power cut can leave any part of it blank."""
    for folder in _folders(module, to_read=True):
        with suppress(OSError):
            content = (folder / name).read_bytes()
            if content[-_SUM_BYTES:] == hashlib.sha256(code := content[:-_SUM_BYTES]).digest():
                return code
    log.info("compiling %s; `lanterncast prepare` does this once, so that no node has to", module.__name__)
    command = sys.executable, "-m", "lanterncast.system.linking", module.__name__
    with scratch_group() as group:
        made = subprocess.run(command, capture_output=True, process_group=group)
    if made.returncode:
        raise UserError(
            f"could not compile {module.__name__}: {made.stderr.decode(errors='replace')[-2000:]}"
        )

    def store() -> None:
        errors = []
        for folder in _folders(module):
            try:
                return write_durably(
                    writable(folder, 0o777) / name, made.stdout + hashlib.sha256(made.stdout).digest()
                )
            except OSError as error:
                errors.append(OSError(error.errno, error.strerror, str(folder)))
        raise errors[-1]

    keep(store)
    return made.stdout


def _folders(module: ModuleType, *, to_read: bool = False) -> Iterator[Path]:
    yield Path(str(module.__file__)).with_name("__pycache__")
    if to_read and (own := users_folder()):  # Its disk may have turned read-only.
        yield own / "linked"
    with suppress(UserError):
        yield cache_folder() / "linked"
