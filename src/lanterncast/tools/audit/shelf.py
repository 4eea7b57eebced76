"""Lists that grow with a show, and so are kept on disk."""

import os
import struct
import tempfile
import weakref
import zlib
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from typing import IO, Any, Generic, TypeVar

BLOCK_ROWS = 512

Row = TypeVar("Row", bound=tuple[int, ...])


class RowShelf(Generic[Row]):
    """`bisect` works on it. What a full disk does not take stays in memory."""

    def __init__(self, width: int) -> None:
        self._row = struct.Struct(f"{width}q")
        self._file: IO[bytes] | None = None
        self._stored, self._held = 0, bytearray()
        """How many rows are on disk, and those after them."""

    def append(self, row: Row) -> None:
        self._held += self._row.pack(*row)
        if len(self) % BLOCK_ROWS == 0:
            with suppress(OSError):
                self._store()

    def __len__(self) -> int:
        return self._stored + len(self._held) // self._row.size

    def __getitem__(self, at: int) -> Row:
        return next(self._rows(range(len(self))[at], 1))

    def __iter__(self) -> Iterator[Row]:
        at = 0
        while at < len(self):
            for row in self._rows(at, BLOCK_ROWS):
                at += 1
                yield row

    def _rows(self, first: int, most: int) -> Iterator[Row]:
        size = self._row.size
        if self._file and first < self._stored:
            data = os.pread(self._file.fileno(), min(most, self._stored - first) * size, first * size)
        else:
            data = bytes(self._held[(first - self._stored) * size : (first - self._stored + most) * size])
        rows: Iterator[Any] = self._row.iter_unpack(data)
        return rows

    def _store(self) -> None:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        if os.pwrite(self._file.fileno(), self._held, self._stored * self._row.size) == len(self._held):
            self._stored, self._held = len(self), bytearray()


class BlobShelf:
    """Holds pieces of bytes, compressed and on disk. What a full disk does not take stays in memory."""

    def __init__(self) -> None:
        self._file: IO[bytes] | None = None
        self._end, self._held = 0, dict[int, bytes]()

    def add(self, blob: bytes) -> tuple[int, int]:
        """Returns its place, which is a start and an end."""
        start, packed = self._end, zlib.compress(blob, 1)
        self._end, self._held[start] = start + len(packed), packed
        with suppress(OSError):
            if self._file is None and start:
                self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
                weakref.finalize(self, self._file.close)
            if self._file and os.pwrite(self._file.fileno(), packed, start) == len(packed):
                del self._held[start]
        return start, self._end

    def get(self, place: tuple[int, int]) -> bytes:
        start, end = place
        if start in self._held or not self._file:
            return zlib.decompress(self._held[start])
        return zlib.decompress(os.pread(self._file.fileno(), end - start, start))

    def cut_back(self, end: int) -> None:
        """Forgets the pieces from there on."""
        self._end, self._held = end, {start: held for start, held in self._held.items() if start < end}


Running = RowShelf[tuple[int, int]]
"""The newest epoch on the air, from each frame on."""


def running_in(running: Running, span: tuple[int, int]) -> Iterator[tuple[int, int]]:
    """Gives the span's first frame and each switch within it, with the epoch that ran from then."""
    first, end = bisect_left(running, (span[0] + 1,)), bisect_left(running, (span[1],))
    yield span[0], running[first - 1][1] if first else 0
    yield from map(running.__getitem__, range(first, end))
