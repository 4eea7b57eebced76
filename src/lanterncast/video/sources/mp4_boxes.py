"""Where an MP4 or MOV keeps its index, which FFmpeg does not tell."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

FIRST_KINDS = (b"ftyp", b"styp", b"moov", b"mdat", b"free", b"skip", b"wide", b"pnot")
_HEAD_BYTES = 8

ReadAt = Callable[[int, int], bytes]
"""Gives so many bytes from a place, or fewer at the end."""


class Layout(NamedTuple):
    is_fragmented: bool = False
    media_end: int = 0
    """Where its media end, if they come before its index."""


def layout_of(read_at: ReadAt) -> Layout:
    """It reads no further than the index or the first media. Any other format has the plain layout."""
    if read_at(4, 4) in FIRST_KINDS:
        for kind, first, end in _boxes(read_at, 0, None):
            if kind == b"mdat":
                return Layout(media_end=end)
            if kind == b"moov":
                return Layout(is_fragmented=any(each == b"mvex" for each, *_ in _boxes(read_at, first, end)))
    return Layout()


def _boxes(read_at: ReadAt, at: int, end: int | None) -> Iterator[tuple[bytes, int, int]]:
    """Each one's kind, and where its content begins and ends."""
    while (end is None or at < end) and len(head := read_at(at, _HEAD_BYTES)) == _HEAD_BYTES:
        size, first = int.from_bytes(head[:4]), at + _HEAD_BYTES
        if size == 1:  # The true one is in the next eight bytes.
            size, first = int.from_bytes(read_at(first, _HEAD_BYTES)), first + _HEAD_BYTES
        if at + size < first:
            return
        yield head[4:], first, (at := at + size)
