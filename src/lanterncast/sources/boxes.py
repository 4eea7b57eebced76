"""The boxes of an MP4 segment, made whole. FFmpeg reads all segments as one file, so a box that was cut short
would swallow the beginning of the next."""

from collections.abc import Iterator

from lanterncast.sources.downloads import PIECE_BYTES, PiecesReader

MAX_BOX_BYTES = 2**30
_HEAD_BYTES = 8
_MPEG_TS = b"G"
"""Its segments may have an initial section too."""


def made_whole(pieces: Iterator[bytes]) -> Iterator[bytes]:
    """Missing media become zeros, which decoders pass over, and boxes that no media follow are dropped.
    So is whatever is no box, such as a proxy's error page."""
    reader = PiecesReader(pieces)
    head, held = _take(reader, _HEAD_BYTES), b""
    if head.startswith(_MPEG_TS):
        yield head
        yield from iter(lambda: reader.read(PIECE_BYTES), b"")
        return
    while len(head) == _HEAD_BYTES:
        size, kind = int.from_bytes(head[:4]), head[4:]
        if size == 1:  # The true one is in the next eight bytes.
            head += _take(reader, _HEAD_BYTES)
            size = int.from_bytes(head[_HEAD_BYTES:]) if len(head) == 2 * _HEAD_BYTES else 0
        if not len(head) <= size <= MAX_BOX_BYTES:
            return
        held, left = held + head, size - len(head)
        if kind != b"mdat":
            held, left = held + _take(reader, left), 0
        if kind in (b"mdat", b"moov"):  # An initial section ends with the second, and may share their file.
            yield held
            held = b""
        while left:
            yield (part := reader.read(min(left, PIECE_BYTES)) or bytes(min(left, PIECE_BYTES)))
            left -= len(part)
        head = _take(reader, _HEAD_BYTES)


def _take(reader: PiecesReader, size: int) -> bytes:
    taken = bytearray()
    while len(taken) < size and (part := reader.read(size - len(taken))):
        taken += part
    return bytes(taken)
