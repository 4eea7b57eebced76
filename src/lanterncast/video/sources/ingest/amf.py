"""The values in RTMP's commands: AMF0, and the AMF3 that it may hold.

A server needs only a command's name, number and stream key. So reading stops at a value that it cannot make
out, such as an AMF3 object, and no command is refused for what else a sender has put in it.
"""

import contextlib
import io
import struct

from lanterncast.video.sources.ingest.chunks import Kind, Message

MAX_DEPTH = 8

_NUMBER, _BOOLEAN, _STRING, _OBJECT, _NULL, _UNDEFINED, _REFERENCE, _MAP, _END, _LIST = (
    0,
    1,
    2,
    3,
    *range(5, 11),
)
_DATE, _LONG_STRING, _UNSUPPORTED, _XML, _TYPED_OBJECT, _AMF3 = 11, 12, 13, 15, 16, 17
_UNUSED_BYTES = {_BOOLEAN: 1, _NULL: 0, _UNDEFINED: 0, _REFERENCE: 2, _DATE: 10, _UNSUPPORTED: 0}
_AMF3_INTEGER, _AMF3_DOUBLE, _AMF3_STRING = 4, 5, 6
"""The kinds before these are undefined, null, false and true."""

Value = float | str | dict[str, str] | None


def encode_values(*values: Value) -> bytes:
    return b"".join(map(_encoded, values))


def command(message: Message) -> list[float | str | None]:
    """Its numbers and texts, with None for each other value. It is empty for any other kind of message."""
    values: list[float | str | None] = []
    if message.kind in (Kind.COMMAND, Kind.AMF3_COMMAND):
        reader = _Reader(message.body.removeprefix(b"\0"))  # An AMF3 command opens with that.
        with contextlib.suppress(ValueError):
            while True:
                values.append(reader.value(MAX_DEPTH))
    return values


def _encoded(value: Value) -> bytes:
    if value is None:
        return bytes([_NULL])
    if isinstance(value, str):
        return struct.pack(">BH", _STRING, len(value.encode())) + value.encode()
    if isinstance(value, dict):
        fields = (_encoded(name)[1:] + _encoded(item) for name, item in value.items())
        return bytes([_OBJECT]) + b"".join(fields) + bytes([0, 0, _END])
    return struct.pack(">Bd", _NUMBER, value)


class _Reader:
    """Raises ValueError at the end, and at what it cannot make out."""

    def __init__(self, body: bytes) -> None:
        self._file = io.BytesIO(body)

    def value(self, depth: int) -> float | str | None:
        kind = self._whole(1)
        if kind == _NUMBER:
            return self._double()
        if kind in (_STRING, _LONG_STRING, _XML):
            return self._text(self._whole(2 if kind == _STRING else 4))
        if kind == _AMF3:
            return self._amf3_value()
        if kind in _UNUSED_BYTES:
            self._read(_UNUSED_BYTES[kind])
        elif kind == _LIST and depth:
            for _ in range(self._whole(4)):
                self.value(depth - 1)
        elif kind in (_OBJECT, _MAP, _TYPED_OBJECT) and depth:
            self._read(self._whole(2) if kind == _TYPED_OBJECT else 4 * (kind == _MAP))
            while self._read(self._whole(2)):
                self.value(depth - 1)
            self._read(1)
        else:
            raise ValueError
        return None

    def _amf3_value(self) -> float | str | None:
        kind = self._whole(1)
        if kind < _AMF3_INTEGER:
            return None
        if kind == _AMF3_DOUBLE:
            return self._double()
        if kind == _AMF3_INTEGER:
            return float(self._amf3_integer())
        if kind == _AMF3_STRING:
            length, is_inline = divmod(self._amf3_integer(), 2)
            return self._text(length) if is_inline else None
        raise ValueError

    def _amf3_integer(self) -> int:
        number = 0
        for _ in range(3):
            more, bits = divmod(self._whole(1), 128)
            number = number << 7 | bits
            if not more:
                return number
        return number << 8 | self._whole(1)

    def _double(self) -> float:
        return float(struct.unpack(">d", self._read(8))[0])

    def _text(self, length: int) -> str:
        return self._read(length).decode(errors="replace")

    def _whole(self, count: int) -> int:
        return int.from_bytes(self._read(count))

    def _read(self, count: int) -> bytes:
        if len(data := self._file.read(count)) < count:
            raise ValueError
        return data
