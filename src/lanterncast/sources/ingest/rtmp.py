"""An RTMP server that only takes a stream. FFmpeg's own hears one caller at a time, and ignores the key.

Invariant: nothing that a caller sends reaches a decoder until it has published under the key. Until then it
has a few kilobytes and seconds, and it keeps nobody else waiting.
"""

import contextlib
import hmac
import logging
import os
import socket
import threading
import time
from collections import deque

from lanterncast.sources.ingest.chunks import (
    Kind,
    Message,
    NotRtmp,
    Unchunker,
    decode_values,
    encode_values,
    flv_tag,
    one_chunk,
)
from lanterncast.sources.ingest.door import Door, Sender

MAX_STRANGERS = 32
"""Callers that have yet to show the key. One more takes the place of the oldest."""
STRANGER_S = 10
STRANGER_BYTES = 16 << 10
MAX_MESSAGE_BYTES = 16 << 20
WARN_EVERY_S = 5

_VERSION, _GREETING_BYTES = b"\x03", 1536
_CHUNK_BYTES, _WINDOW_BYTES = 60_000, 2_500_000
_FLV_HEADER = b"FLV\x01\x05" + (9).to_bytes(4) + bytes(4)
_OPENING_MESSAGES, _OPENING_MS = 10, 1000
_STAND_INS: dict[int, list[bytes]] = {
    Kind.SOUND: [bytes.fromhex("af00 1210"), bytes.fromhex("2f00")],
    Kind.VIDEO: [bytes.fromhex("1700000000 0142001effe000")],
}
"""Tags for AAC, MP3 and H.264 that hold no sound or picture. The real settings replace theirs."""

log = logging.getLogger(__name__)


class RtmpDoor(Door):
    def __init__(self, listener: socket.socket, key: str | None) -> None:
        """Without a key, any will do."""
        super().__init__()
        self._listener, self._key = listener, key
        self._strangers: deque[_Caller] = deque()
        self._warned_s: dict[str, float] = {}
        threading.Thread(target=self._accept, name="rtmp", daemon=True).start()

    def close(self) -> None:
        super().close()
        _shut(self._listener)

    def _accept(self) -> None:
        with self._listener:
            while not self._closed:
                try:
                    connection, (host, *_) = self._listener.accept()
                except OSError:
                    time.sleep(0.05)
                    continue
                with self._changed:
                    self._strangers.append(caller := _Caller(connection))
                    if len(self._strangers) > MAX_STRANGERS:
                        self._strangers.popleft().hang_up()
                threading.Thread(target=self._greet, args=(caller, host), name="rtmp", daemon=True).start()

    def _greet(self, caller: "_Caller", host: str) -> None:
        try:
            try:
                key = caller.until_published()
            finally:
                with self._changed, contextlib.suppress(ValueError):
                    self._strangers.remove(caller)
            if self._key is not None and not hmac.compare_digest(key.encode(), self._key.encode()):
                caller.refuse("the stream key is wrong")
            if not self.admit(caller):
                caller.refuse("another sender is live")
        except OSError as error:
            caller.hang_up()
            why, now_s = error.strerror or str(error), time.monotonic()
            if now_s >= self._warned_s.get(why, -WARN_EVERY_S) + WARN_EVERY_S:
                self._warned_s[why] = now_s
                log.warning("refused an RTMP sender at %s: %s", host, why)


class _Caller(Sender):
    format = "flv"

    def __init__(self, connection: socket.socket) -> None:
        super().__init__()
        self._socket, self._buffer = connection, bytearray()
        self._messages = Unchunker(self._exactly, STRANGER_BYTES)
        self._deadline_s: float | None = time.monotonic() + STRANGER_S
        self._received = self._acknowledged = 0
        self._window_bytes = _WINDOW_BYTES

    def until_published(self) -> str:
        """Gives the stream key that it offers."""
        if self._exactly(1) != _VERSION:
            raise NotRtmp("it does not speak RTMP")
        greeting = self._exactly(_GREETING_BYTES)
        self._socket.sendall(_VERSION + bytes(8) + os.urandom(_GREETING_BYTES - 8) + greeting)
        self._exactly(_GREETING_BYTES)
        while True:
            message = self._message()
            match decode_values(message.body) if message.kind == Kind.COMMAND else []:
                case ["connect", float(call), *_]:
                    self._send(Kind.WINDOW, _WINDOW_BYTES.to_bytes(4))
                    self._send(Kind.BANDWIDTH, _WINDOW_BYTES.to_bytes(4) + b"\x02")
                    self._send(Kind.CHUNK_SIZE, _CHUNK_BYTES.to_bytes(4))
                    result = {"level": "status", "code": "NetConnection.Connect.Success"}
                    self._send(Kind.COMMAND, encode_values("_result", call, {}, result))
                case ["createStream", float(call), *_]:
                    self._send(Kind.COMMAND, encode_values("_result", call, None, 1))
                case ["publish", _, _, str(key), *_]:
                    return key
                case ["play", *_]:
                    raise NotRtmp("it asks to play, not to send")

    def refuse(self, why: str) -> None:
        self._status("error", "NetStream.Publish.BadName", why)
        raise ConnectionRefusedError(why)

    def hang_up(self) -> None:
        _shut(self._socket)

    def __del__(self) -> None:
        self._socket.close()  # Not before, since another thread may be reading it.

    def _receive(self) -> bytes:
        if self._deadline_s is not None:
            self._status("status", "NetStream.Publish.Start", "")
            self._deadline_s, self._messages.max_bytes = None, MAX_MESSAGE_BYTES
            self._socket.settimeout(None)
            return self._opening()
        message = self._media()
        return flv_tag(message) if message else b""

    def _opening(self) -> bytes:
        """A container knows only the tracks that it finds as it opens, so one that is late gets stand-ins."""
        first, missing = list[Message](), dict(_STAND_INS)
        while missing and len(first) < _OPENING_MESSAGES and (message := self._media()):
            first.append(message)
            missing.pop(message.kind, None)
            if message.time_ms - first[0].time_ms >= _OPENING_MS:
                break
        stand_ins = [Message(kind, body) for kind, bodies in missing.items() for body in bodies]
        return _FLV_HEADER + b"".join(map(flv_tag, stand_ins + first))

    def _media(self) -> Message | None:
        """None at the end."""
        while True:
            message = self._message()
            if message.kind in (Kind.SOUND, Kind.VIDEO) and message.body:
                return message
            if message.kind == Kind.COMMAND and message.body.startswith(encode_values("deleteStream")):
                return None

    def _message(self) -> Message:
        message = self._messages.message()
        if message.kind == Kind.WINDOW:
            self._window_bytes = int.from_bytes(message.body[:4])
        if self._received - self._acknowledged >= max(self._window_bytes, STRANGER_BYTES):
            self._acknowledged = self._received
            self._send(Kind.ACKNOWLEDGEMENT, (self._received % (1 << 32)).to_bytes(4))
        return message

    def _exactly(self, count: int) -> bytes:
        while len(self._buffer) < count:
            if self._deadline_s is not None:
                if self._received > STRANGER_BYTES or (left_s := self._deadline_s - time.monotonic()) <= 0:
                    raise NotRtmp("it does not publish")
                self._socket.settimeout(left_s)
            if not (data := self._socket.recv(4096 if self._deadline_s else 1 << 16)):
                raise NotRtmp("it has hung up")
            self._buffer += data
            self._received += len(data)
        data = bytes(self._buffer[:count])
        del self._buffer[:count]
        return data

    def _status(self, level: str, code: str, description: str) -> None:
        status = {"level": level, "code": code, "description": description}
        self._send(Kind.COMMAND, encode_values("onStatus", 0, None, status), stream=1)

    def _send(self, kind: Kind, body: bytes, stream: int = 0) -> None:
        self._socket.sendall(one_chunk(kind, body, stream))


def _shut(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
