"""RTMP's messages, cut into chunks, and the AMF0 values in its commands. There is no socket here."""

import io
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

FIRST_CHUNK_BYTES = 128
MAX_CHUNK_STREAMS = 64
MAX_DEPTH = 8

_EXTENDED = 0xFFFFFF
_NUMBER, _BOOLEAN, _STRING, _OBJECT, _NULL, _UNDEFINED, _MAP, _END, _LIST = 0, 1, 2, 3, 5, 6, 8, 9, 10

Read = Callable[[int], bytes]
"""Gives exactly so many bytes, or raises."""


class NotRtmp(ConnectionError):
    pass


class Kind(IntEnum):
    CHUNK_SIZE = 1
    ABORT = 2
    ACKNOWLEDGEMENT = 3
    WINDOW = 5
    BANDWIDTH = 6
    SOUND = 8
    VIDEO = 9
    COMMAND = 20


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
        self._read, self._chunk_bytes = read, FIRST_CHUNK_BYTES
        self._streams: dict[int, _ChunkStream] = {}

    def message(self) -> Message:
        while True:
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
            else:
                return message

    def _header(self) -> _ChunkStream:
        left_out, number = divmod(self._read(1)[0], 64)
        if number < 2:
            number = 64 + int.from_bytes(self._read(number + 1), "little")
        state = self._streams.setdefault(number, _ChunkStream())
        if len(self._streams) > MAX_CHUNK_STREAMS or (state.body and left_out < 3):
            raise NotRtmp("its chunks are out of order")
        if left_out < 3:
            state.step_ms = int.from_bytes(self._read(3))
            state.extended = state.step_ms == _EXTENDED
        if left_out < 2:
            state.length, state.kind = divmod(int.from_bytes(self._read(4)), 256)
        if left_out < 1:
            state.time_ms, state.stream = 0, int.from_bytes(self._read(4), "little")
        if state.extended:
            step_ms = int.from_bytes(self._read(4))
            state.step_ms = step_ms if left_out < 3 else state.step_ms
        if not state.body:
            state.time_ms = (state.time_ms + state.step_ms) % (1 << 32)
            if state.length + sum(s.length for s in self._streams.values() if s.body) > self.max_bytes:
                raise NotRtmp("a message is too long")
        return state


def one_chunk(kind: Kind, body: bytes, stream: int = 0) -> bytes:
    """The peer must have been told a chunk size that holds it."""
    number = 3 if kind == Kind.COMMAND else 2
    return struct.pack(">II", number << 24, len(body) << 8 | kind) + stream.to_bytes(4, "little") + body


def flv_tag(message: Message) -> bytes:
    high, low = divmod(message.time_ms, 1 << 24)
    head = struct.pack(">II3x", message.kind << 24 | len(message.body), low << 8 | high)
    return head + message.body + (len(head) + len(message.body)).to_bytes(4)


def encode_values(*values: float | str | dict[str, str] | None) -> bytes:
    return b"".join(map(_encoded, values))


def decode_values(body: bytes) -> list[object]:
    file = io.BytesIO(body)

    def read(count: int) -> bytes:
        if len(data := file.read(count)) < count:
            raise NotRtmp("a command is cut short")
        return data

    values = []
    while file.tell() < len(body):
        values.append(_decoded(read, MAX_DEPTH))
    return values


def _encoded(value: float | str | dict[str, str] | None) -> bytes:
    if value is None:
        return bytes([_NULL])
    if isinstance(value, str):
        return struct.pack(">BH", _STRING, len(value.encode())) + value.encode()
    if isinstance(value, dict):
        fields = (_encoded(name)[1:] + _encoded(item) for name, item in value.items())
        return bytes([_OBJECT]) + b"".join(fields) + bytes([0, 0, _END])
    return struct.pack(">Bd", _NUMBER, value)


def _decoded(read: Read, depth: int) -> object:
    kind = read(1)[0]
    if kind == _NUMBER:
        return struct.unpack(">d", read(8))[0]
    if kind == _BOOLEAN:
        return bool(read(1)[0])
    if kind == _STRING:
        return _text(read)
    if kind in (_NULL, _UNDEFINED):
        return None
    if kind == _LIST and depth:
        return [_decoded(read, depth - 1) for _ in range(int.from_bytes(read(4)))]
    if kind in (_OBJECT, _MAP) and depth:
        read(4 * (kind == _MAP))
        fields = {name: _decoded(read, depth - 1) for name in iter(lambda: _text(read), "")}
        read(1)
        return fields
    raise NotRtmp("a command cannot be read")


def _text(read: Read) -> str:
    return read(int.from_bytes(read(2))).decode(errors="replace")
