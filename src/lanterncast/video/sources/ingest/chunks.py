"""RTMP's messages, cut into chunks or gathered into aggregates. There is no socket here."""

import struct
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

FIRST_CHUNK_BYTES = 128
MAX_CHUNK_STREAMS = 64

_EXTENDED = 0xFFFFFF
_TAG_HEAD, _TAG_TAIL_BYTES = struct.Struct(">II3x"), 4

Read = Callable[[int], bytes]
"""Gives exactly so many bytes, or raises."""


class NotRtmp(ConnectionError):
    pass


class Kind(IntEnum):
    CHUNK_SIZE = 1
    ABORT = 2
    ACKNOWLEDGEMENT = 3
    CONTROL = 4
    WINDOW = 5
    BANDWIDTH = 6
    SOUND = 8
    VIDEO = 9
    AMF3_COMMAND = 17
    COMMAND = 20
    AGGREGATE = 22


class Message(NamedTuple):
    kind: int
    body: bytes
    time_ms: int = 0
    stream: int = 0


@dataclass
class _ChunkStream:
    """A chunk's header leaves out what is the same as in the last one."""

    time_ms: int = 0
    step_ms: int = 0
    extended: bool = False
    length: int = 0
    kind: int = 0
    stream: int = 0
    body: bytearray = field(default_factory=bytearray)


class Unchunker:
    def __init__(self, read: Read, max_bytes: int) -> None:
        self.max_bytes = max_bytes
        """Of all unfinished messages together."""
        self._source, self._chunk_bytes = read, FIRST_CHUNK_BYTES
        self._streams: dict[int, _ChunkStream] = {}
        self._ahead = b""
        self._whole: deque[Message] = deque()

    def message(self) -> Message:
        while not self._whole:
            state = self._header()
            state.body += self._read(min(self._chunk_bytes, state.length - len(state.body)))
            if len(state.body) < state.length:
                continue
            message = Message(state.kind, bytes(state.body), state.time_ms, state.stream)
            state.body.clear()
            if message.kind == Kind.CHUNK_SIZE:
                self._chunk_bytes = max(1, int.from_bytes(message.body[:4]))
            elif message.kind == Kind.ABORT:
                self._streams.get(int.from_bytes(message.body[:4]), _ChunkStream()).body.clear()
            elif message.kind == Kind.AGGREGATE:
                self._whole.extend(_parts(message))
            else:
                return message
        return self._whole.popleft()

    def _read(self, count: int) -> bytes:
        data, self._ahead = self._ahead[:count], self._ahead[count:]
        return data + self._source(count - len(data))

    def _header(self) -> _ChunkStream:
        left_out, number = divmod(self._read(1)[0], 64)
        if number < 2:
            number = 64 + int.from_bytes(self._read(number + 1), "little")
        state = self._streams.setdefault(number, _ChunkStream())
        if len(self._streams) > MAX_CHUNK_STREAMS:
            raise NotRtmp("it has too many chunk streams")
        if left_out < 3:
            state.step_ms = int.from_bytes(self._read(3))
            state.extended = state.step_ms == _EXTENDED
        if left_out < 2:
            shape = divmod(int.from_bytes(self._read(4)), 256)
            if state.body and shape != (state.length, state.kind):
                raise NotRtmp("its chunks are out of order")
            state.length, state.kind = shape
        if left_out < 1:
            state.stream = int.from_bytes(self._read(4), "little")
            state.time_ms *= bool(state.body)
        if state.extended and left_out < 3:
            state.step_ms = int.from_bytes(self._read(4))
        elif state.extended:
            self._pass_repeated_stamp(state)
        if not state.body:
            state.time_ms = (state.time_ms + state.step_ms) % (1 << 32)
            if state.length + sum(s.length for s in self._streams.values() if s.body) > self.max_bytes:
                raise NotRtmp("a message is too long")
        return state

    def _pass_repeated_stamp(self, state: _ChunkStream) -> None:
        """Past 4 h 39 min a timestamp is long. Some senders repeat it in each chunk, and some do not."""
        stamp = self._read(4)
        if int.from_bytes(stamp) not in (state.step_ms, state.time_ms, state.time_ms + state.step_ms):
            self._ahead = stamp + self._ahead


def _parts(aggregate: Message) -> Iterator[Message]:
    """They are FLV tags. The first has the aggregate's time, whatever its own stamp says."""
    body, at, shift_ms = aggregate.body, 0, None
    while at + _TAG_HEAD.size <= len(body):
        shape, stamp = _TAG_HEAD.unpack_from(body, at)
        (kind, length), (low, high) = divmod(shape, 1 << 24), divmod(stamp, 256)
        start, time_ms = at + _TAG_HEAD.size, high << 24 | low
        if start + length > len(body):
            raise NotRtmp("an aggregate message is cut short")
        shift_ms = aggregate.time_ms - time_ms if shift_ms is None else shift_ms
        yield Message(kind, body[start : start + length], (time_ms + shift_ms) % (1 << 32), aggregate.stream)
        at = start + length + _TAG_TAIL_BYTES


def one_chunk(kind: Kind, body: bytes, stream: int = 0) -> bytes:
    """The peer must have been told a chunk size that holds it."""
    number = 3 if kind == Kind.COMMAND else 2
    return struct.pack(">II", number << 24, len(body) << 8 | kind) + stream.to_bytes(4, "little") + body


def flv_tag(message: Message) -> bytes:
    high, low = divmod(message.time_ms, 1 << 24)
    head = _TAG_HEAD.pack(message.kind << 24 | len(message.body), low << 8 | high)
    return head + message.body + (len(head) + len(message.body)).to_bytes(4)
