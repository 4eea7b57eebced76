"""Numba's cache on disk, made safe to trust.

Invariant: code is loaded only if it is whole, and was compiled from the present text of its module and of all
that the module imports from its package. Anything else is compiled again.
"""
# mypy: allow-untyped-calls

import contextlib
import hashlib
import inspect
import os
import pickle
import secrets
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from numba.core.caching import FunctionCache, IndexDataCacheFile, _CacheLocator

from lanterncast.system.cache import noting_failure, users_folder, writable
from lanterncast.system.interrupts import heed
from lanterncast.system.source_digest import source_digest

_SUM_BYTES = hashlib.sha256().digest_size
_at_misses: list[Callable[[], object]] = []

# Numba's own test writes a file, and so would hold up every import while that disk is frozen.
_CacheLocator.ensure_cache_path = lambda self: writable(Path(self.get_cache_path()), 0o777)  # type: ignore[method-assign]


@contextlib.contextmanager
def calling_at_misses(call: Callable[[], object]) -> Iterator[None]:
    """Before each function that has to be compiled."""
    _at_misses.append(call)
    try:
        yield
    finally:
        _at_misses.pop()


class CheckedCache(FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        source = Path(inspect.getfile(function))
        root = source.parents[function.__module__.count(".")]
        self._cache_file = _Files(self._cache_path, self._impl.filename_base, source_digest([source], root))
        self._cache_file.source = source

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        """Numba calls this before it compiles each function and the next after, ready for any error."""
        heed()
        if (found := super().load_overload(sig, target_context)) is None and _at_misses:
            _at_misses[-1]()
        return found

    def save_overload(self, sig: Any, data: Any) -> None:
        with noting_failure():  # The disk may be full.
            super().save_overload(sig, data)
        heed()


class _Files(IndexDataCacheFile):
    """Each file ends with a checksum, since a power cut can leave any part of it blank."""

    source: Path

    def _load_index(self) -> Any:
        return self._read(self._index_path) or {}

    def _save_index(self, overloads: Any) -> None:
        self._write(self._index_path, overloads)

    def _load_data(self, name: str) -> Any:
        return self._read(self._data_path(name))

    def _save_data(self, name: str, data: Any) -> None:
        self._write(self._data_path(name), data)

    def _data_name(self, number: int) -> Any:
        """Numba counts from 1. Two processes that compiled a function for different types at once would
        share a file, and one type would then load the other's code for good. So they are drawn."""
        return super()._data_name(secrets.randbits(48))

    def _read(self, path: str) -> Any:
        for folder in (Path(path).parent, *self._passed_over()):
            with contextlib.suppress(OSError):
                content = (folder / Path(path).name).read_bytes()
                if content[-_SUM_BYTES:] == self._sum(content[:-_SUM_BYTES]):
                    return pickle.loads(content[:-_SUM_BYTES])
        return None

    def _passed_over(self) -> list[Path]:
        """Numba takes no folder that cannot be written, though it may have been filled while it could."""
        folders, own = [self.source.with_name("__pycache__")], users_folder()
        within = _CacheLocator.get_suitable_cache_subpath(str(self.source))
        folders += [root / "numba" / within for root in (own.parent, own)] if own else []
        return [folder for folder in folders if not os.access(folder, os.W_OK)]

    def _write(self, path: str, value: Any) -> None:
        with self._open_for_write(path) as file:
            file.write((content := self._dump(value)) + self._sum(content))

    def _sum(self, content: bytes) -> bytes:
        """It covers the versions too, so that what another has written is never even unpickled."""
        return hashlib.sha256(f"{self._version} {self._source_stamp}".encode() + content).digest()
