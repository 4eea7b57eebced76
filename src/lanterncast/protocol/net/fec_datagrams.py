"""A message as datagrams, with parity that makes up for a lost one.

Pieces are dealt out to groups in turn, and each group has one more piece that is the XOR of its others. So a
message survives one loss in each group, or a run of as many losses as there are groups.

Invariant: whatever datagrams come, what is held for them is bounded. Nothing here tells a forged one.
"""

import struct

import numpy as np

MAX_BYTES = 128 << 10
GROUP_PIECES = 8
HEAD = struct.Struct("!QIH")
"""The message's number and length, and the piece's place. Parity comes after the message's own."""
_HEADS = np.dtype([("number", ">u8"), ("length", ">u4"), ("place", ">u2")])


def cut(number: int, message: bytes, most_bytes: int) -> tuple[bytes, int]:
    """The datagrams end to end, and the length that they all have."""
    count = -(-len(message) // (most_bytes - HEAD.size))
    size, groups = -(-len(message) // count), _groups(count)
    if not groups:
        return HEAD.pack(number, len(message), 0) + message, HEAD.size + size
    pieces = np.frombuffer(message.ljust(-(-count // groups) * groups * size, b"\0"), np.uint8)
    datagrams = np.empty(count + groups, [("head", _HEADS), ("piece", np.uint8, size)])
    datagrams["head"] = number, len(message), 0
    datagrams["head"]["place"] = range(count + groups)
    datagrams["piece"][:count] = pieces.reshape(-1, size)[:count]
    datagrams["piece"][count:] = np.bitwise_xor.reduce(pieces.reshape(-1, groups, size))
    return datagrams.tobytes(), HEAD.size + size


class FecDatagram:
    """The pieces of one message that have come."""

    def __init__(self, datagram: bytes) -> None:
        """Raises ValueError unless `cut` could have made it."""
        self._length, self._size = HEAD.unpack_from(datagram)[1], len(datagram) - HEAD.size
        if not 0 < self._size <= self._length <= MAX_BYTES:
            raise ValueError("no piece of a message")
        self._count = -(-self._length // self._size)
        self._groups = _groups(self._count)
        self._pieces: dict[int, bytes] = {}

    def add(self, datagram: bytes) -> bytes | None:
        """The message, once it is whole."""
        pieces, count, place = self._pieces, self._count, HEAD.unpack_from(datagram)[2]
        if len(datagram) == HEAD.size + self._size and place < count + self._groups:
            pieces[place] = datagram[HEAD.size :]
        if len(pieces) < count:
            return None
        for lost in [at for at in range(count) if at not in pieces]:
            group = lost % self._groups
            others = [
                pieces.get(at) for at in (*range(group, count, self._groups), count + group) if at != lost
            ]
            if None in others:
                return None
            rows = np.frombuffer(b"".join(filter(None, others)), np.uint8).reshape(-1, self._size)
            pieces[lost] = np.bitwise_xor.reduce(rows).tobytes()
        return b"".join(map(pieces.__getitem__, range(count)))[: self._length]


def _groups(pieces: int) -> int:
    """A message of one piece has no parity, which would only be a copy."""
    return -(-(pieces - 1) // GROUP_PIECES)
