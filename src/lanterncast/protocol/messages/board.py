"""The *board*: all the notices that stand, as the head-end puts them on the air.

It has a signature of its own, since it is shown ahead of the picture that carries it.
"""

import zlib
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from lanterncast.model.notices import Notice, Texts, packed_words
from lanterncast.protocol.messages.signing import BOARD_USE, SIGNATURE_BYTES, is_genuine, signature_of

MOST_UNPACKED_BYTES = 1 << 20


class Posted(Struct, frozen=True):
    text: Texts
    aps: tuple[str, ...] | None
    end_ms: int
    """In air time."""


class Board(Struct, frozen=True):
    serial: int
    """That of the standing orders."""
    end_ms: int
    """By then every notice of this board, and of all before it, has ended."""
    notices: tuple[Posted, ...]


def pack_board(
    serial: int, notices: Sequence[Notice], ends_ms: Sequence[int], private: bytes | None
) -> bytes:
    ends = [end for notice, end in zip(notices, ends_ms, strict=True) if notice.text]
    body = msgspec.msgpack.encode((serial, max(ends_ms), ends, packed_words(notices)))
    return signature_of(BOARD_USE + body, private) + body


def read_board(data: bytes, public: bytes | None) -> Board | None:
    """Returns None unless the head-end signed it."""
    signature, body = data[:SIGNATURE_BYTES], data[SIGNATURE_BYTES:]
    if not is_genuine(BOARD_USE + body, signature, public):
        return None
    try:
        serial, end_ms, ends, packed = msgspec.msgpack.decode(body, type=tuple[int, int, list[int], bytes])
        unpacked = zlib.decompressobj().decompress(packed, MOST_UNPACKED_BYTES)
        words = msgspec.msgpack.decode(unpacked, type=list[tuple[Texts, tuple[str, ...] | None]])
        posted = tuple(Posted(*each, end) for each, end in zip(words, ends, strict=True))
    except (msgspec.DecodeError, zlib.error, ValueError):
        return None
    return Board(serial, end_ms, posted)
