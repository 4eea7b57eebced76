"""The bytes of an HLS segment: whether they are one, and an MP4's boxes made whole."""

import io
import re
from collections.abc import Iterator
from contextlib import suppress

import av

from lanterncast.video.sources.downloads import PIECE_BYTES, PiecesReader

MAX_BOX_BYTES = 2**30
_HEAD_BYTES = 8
_MPEG_TS = b"G"
"""Its segments may have an initial section too."""
_USUAL = re.compile(
    rb"G[\0-\x1f\x40-\x5f].{186}G.{187}G|....(?:styp|moof|moov|sidx|emsg|prft|ftyp(?!avi|hei|mif))|ID3[\2-\4]"
    rb"|(?:\xef\xbb\xbf)?WEBVTT",
    re.DOTALL,
)
"""How the formats of RFC 8216 begin."""
_STILLS = ("image2", "gif", "apng", "ico", "tty", "_pipe", "_anim", "mjpeg", "mj2")
"""How the names of FFmpeg's formats for pictures end."""
_STILL_BRANDS = ("avi", "hei", "mif")
"""Of the pictures that are made of an MP4's boxes."""
_SURE = 50
"""FFmpeg's score for a format that is more than a guess."""


def is_media(head: bytes, is_all: bool) -> bool:
    """By its first bytes. One that is unusual is put to FFmpeg, when no more will be shown."""
    if _USUAL.match(head):
        return True
    if not is_all:
        return False
    nothing_else = {"protocol_whitelist": "none"}
    with suppress(av.FFmpegError), av.open(io.BytesIO(head), "r", container_options=nothing_else) as found:
        is_still = found.format.name.endswith(_STILLS) or found.metadata.get("major_brand", "").startswith(
            _STILL_BRANDS
        )
        return (
            found.probe_score >= _SURE and bool(found.streams.video or found.streams.audio) and not is_still
        )
    return False


def made_whole(pieces: Iterator[bytes]) -> Iterator[bytes]:
    """FFmpeg reads all segments as one file, so a box that was cut short would swallow the beginning of the
    next. Missing media become zeros, which decoders pass over, and boxes that no media follow are dropped."""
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
