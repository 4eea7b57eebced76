"""The one way in which a measured hot loop is compiled."""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

from lanterncast.model.errors import UserError
from lanterncast.system.cache import cache_folder

F = TypeVar("F", bound=Callable[..., Any])

_has_compiler = True


def forgo_compiler() -> None:
    """Leaves the functions of modules that are imported later as they are. They can be used only `linked`."""
    global _has_compiler
    _has_compiler = False


def has_compiler() -> bool:
    return _has_compiler


def native(function: F) -> F:
    """Compiles on first use, keeps the result on disk, and runs without the interpreter lock."""
    return _compiled(function)


def native_borrowing(function: F) -> F:
    """The same for a loop that allocates nothing. It skips reference counting, which would dwarf its work."""
    return _compiled(function, _nrt=False, forceinline=True)


def native_unsigned(function: F) -> F:
    """As `native_borrowing`, for a function that computes no negative index. One would read past its array.

    That makes the radios a tenth quicker (journal/cheaper-shards.md).
    """
    if not _has_compiler:
        return function
    from lanterncast.system.unsigned_indices import Pipeline

    return _compiled(function, _nrt=False, forceinline=True, pipeline_class=Pipeline)


def _compiled(function: F, **options: Any) -> F:
    """Numba raises if it can write neither beside the source nor in the home folder."""
    if not _has_compiler:
        return function
    import numba

    options["no_cfunc_wrapper"] = True
    with contextlib.suppress(RuntimeError):
        return _cached(function, **options)
    with contextlib.suppress(RuntimeError, UserError):
        numba.config.CACHE_DIR = str(cache_folder() / "numba")  # type: ignore[attr-defined]
        return _cached(function, **options)
    return cast(F, numba.njit(nogil=True, **options)(function))


def _cached(function: F, **options: Any) -> F:
    import numba

    from lanterncast.system.compiled_cache import CheckedCache

    compiled: Any = numba.njit(cache=True, nogil=True, **options)(function)
    compiled._cache = CheckedCache(function)
    return cast(F, compiled)
