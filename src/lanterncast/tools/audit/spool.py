"""Rows of numbers by key, on disk once there are many. A long run has too many to hold but for one key."""

import struct
import tempfile
import weakref
from array import array
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import pairwise
from typing import IO, Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

HELD_NUMBERS = 2_000_000
_LINK = struct.Struct("qq")
"""Each piece on disk begins with where its key's piece before it is, and how long that is."""

Row = TypeVar("Row", bound=tuple[int, ...])


class Spool(Generic[Row]):
    """Keys count from 0, and numbers fit in 32 bits. What a full disk does not take stays in memory."""

    def __init__(self, keys: int, width: int) -> None:
        self._width, self._added = width, 0
        self._held = [array("i") for _ in range(keys)]
        self._newest = [(0, 0)] * keys
        self._file: IO[bytes] | None = None

    def add(self, key: int, rows: Iterable[Iterable[int]]) -> None:
        held = self._held[key]
        before = len(held)
        for row in rows:
            held.extend(row)
        self._note_added(len(held) - before)

    def add_table(self, table: NDArray[np.int64]) -> None:
        """Each line is a key and then a row."""
        keys = np.sort(table[:, 0], kind="stable")
        if len(keys) and not 0 <= keys[0] <= keys[-1] < len(self._held):
            raise ValueError("a key is out of range")
        rows = table[np.argsort(table[:, 0], kind="stable"), 1:].astype(np.intc)
        edges = [0, *(np.flatnonzero(keys[1:] != keys[:-1]) + 1).tolist(), len(keys)] if len(keys) else []
        for first, end in pairwise(edges):
            self._held[keys[first]].frombytes(rows[first:end].tobytes())
        self._note_added(rows.size)

    def _note_added(self, numbers: int) -> None:
        self._added += numbers
        if self._added > HELD_NUMBERS:
            self._added = 0
            with suppress(OSError):
                self._spill()

    def __getitem__(self, key: int) -> list[Row]:
        """In the order in which they were added."""
        rows: Iterator[Any] = struct.iter_unpack(f"{self._width}i", self._bytes(key))
        return list(rows)

    def table(self, key: int) -> NDArray[np.int64]:
        """Returns the same as an array."""
        return np.frombuffer(self._bytes(key), np.intc).reshape(-1, self._width).astype(np.int64)

    def _bytes(self, key: int) -> bytes:
        pieces, (offset, size) = [self._held[key].tobytes()], self._newest[key]
        while size and self._file:
            self._file.seek(offset)
            pieces.append((piece := self._file.read(size))[_LINK.size :])
            offset, size = _LINK.unpack_from(piece)
        return b"".join(reversed(pieces))

    def __iter__(self) -> Iterator[list[Row]]:
        return map(self.__getitem__, range(len(self._held)))

    def _spill(self) -> None:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        for key, held in enumerate(self._held):
            if held:
                piece, offset = _LINK.pack(*self._newest[key]) + held.tobytes(), self._file.seek(0, 2)
                if self._file.write(piece) < len(piece):
                    return
                self._newest[key], self._held[key] = (offset, len(piece)), array("i")


Service = Spool[tuple[int, int]]
"""For each relay, the layers that it served from each frame on."""
