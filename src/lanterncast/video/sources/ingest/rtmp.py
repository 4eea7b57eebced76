"""An RTMP server that only takes a stream. FFmpeg's own hears one caller at a time, and ignores the key.

Invariant: nothing that a caller sends reaches a decoder until it has published under the key. Until then it
has a few kilobytes and seconds, and it keeps nobody else waiting.
"""

import contextlib
import hmac
import os
import socket
import time
from collections import deque
from concurrent.futures import Future, InvalidStateError

from lanterncast.video.sources.ingest.amf import Value, command, encode_values
from lanterncast.video.sources.ingest.chunks import Kind, Message, NotRtmp, Unchunker, flv_tag, one_chunk
from lanterncast.video.sources.ingest.door import Sender
from lanterncast.video.sources.ingest.tcp import TcpDoor, shut

MAX_STRANGERS = 32
"""Callers that are not publishing. One more takes the place of the oldest."""
STRANGER_S = 10
STRANGER_BYTES = 16 << 10
MAX_MESSAGE_BYTES = 16 << 20

_VERSION, _GREETING_BYTES = b"\x03", 1536
_CHUNK_BYTES, _WINDOW_BYTES = 60_000, 2_500_000
_FLV_HEADER = b"FLV\x01\x05" + (9).to_bytes(4) + bytes(4)
_OPENING_MESSAGES, _OPENING_MS = 10, 1000
_STAND_INS: dict[int, list[bytes]] = {
    Kind.SOUND: [bytes.fromhex("af00 1210"), bytes.fromhex("2f00")],
    Kind.VIDEO: [bytes.fromhex("1700000000 0142001effe000")],
}
"""Tags for AAC, MP3 and H.264 that hold no sound or picture. The real settings replace theirs."""
_STREAM_BEGINS, _PING, _PONG = b"\0\0", b"\0\6", b"\0\7"
_ENDINGS = ("FCUnpublish", "closeStream", "deleteStream")
_NOTICES = {
    "FCPublish": ("onFCPublish", "NetStream.Publish.Start"),
    "FCUnpublish": ("onFCUnpublish", "NetStream.Unpublish.Success"),
    "closeStream": ("onStatus", "NetStream.Unpublish.Success"),
}
"""What some senders wait for after these commands."""


class RtmpDoor(TcpDoor):
    def __init__(self, listener: socket.socket, key: str | None) -> None:
        """Without a key, any will do."""
        self._key, self._strangers = key, deque[_Caller]()
        super().__init__(listener)

    def close(self) -> None:
        super().close()
        with self._changed:
            for caller in self._strangers:
                caller.hang_up()

    def _let_wait(self, caller: "_Caller") -> None:
        with self._changed:
            self._strangers.append(caller)
            if len(self._strangers) > MAX_STRANGERS or self._closed:
                self._strangers.popleft().hang_up()

    def _serve(self, connection: socket.socket, host: str) -> None:
        """One that has stopped its stream may publish again, and must then show the key again."""
        caller = _Caller(connection)
        try:
            while True:
                self._let_wait(caller)
                self._take(caller)
        except OSError as error:
            caller.hang_up()
            if not caller.has_published or isinstance(error, NotRtmp | ConnectionRefusedError):
                done = "dropped" if isinstance(error, NotRtmp) and caller.has_published else "refused"
                self.warn(f"{done} an RTMP sender at {host}", error.strerror or str(error))

    def _take(self, caller: "_Caller") -> None:
        """One stream, to its end."""
        try:
            key = caller.until_published()
        finally:
            with self._changed, contextlib.suppress(ValueError):
                self._strangers.remove(caller)
        if self._key is not None and not hmac.compare_digest(key.encode(), self._key.encode()):
            caller.refuse("the stream key is wrong")
        if not self.admit(stream := _Stream(caller)):
            caller.refuse("another sender is live")
        stream.ended.result()


class _Stream(Sender):
    """What a caller sends from one `publish` on. Only the source's thread reads the caller meanwhile."""

    format = "flv"

    def __init__(self, caller: "_Caller") -> None:
        super().__init__()
        self.ended = Future[None]()
        """With an error, unless the caller has said so and may go on."""
        self._caller, self._has_begun = caller, False

    def hang_up(self) -> None:
        self._end(ConnectionAbortedError("it was hung up on"))

    def _end(self, error: OSError | None) -> None:
        with contextlib.suppress(InvalidStateError):
            self.ended.set_exception(error) if error else self.ended.set_result(None)

    def _receive(self) -> bytes:
        if not self._has_begun:
            self._has_begun = True
            self._caller.accept()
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
        try:
            if not self.ended.done() and (message := self._caller.media()):
                return message
            self._end(None)
        except OSError as error:
            self._end(error)
        return None


class _Caller:
    """One connection. Every command that awaits an answer gets one, at any time."""

    def __init__(self, connection: socket.socket) -> None:
        self.has_published = False
        self._socket, self._buffer = connection, bytearray()
        self._messages = Unchunker(self._exactly, STRANGER_BYTES)
        self._deadline_s = time.monotonic() + STRANGER_S
        self._received = self._acknowledged = 0
        self._window_bytes = _WINDOW_BYTES
        self._offered: str | None = None
        """The key of a `publish` that has yet to be answered."""
        self._stream, self._is_sending = 1, False

    def until_published(self) -> str:
        """Gives the stream key that it offers."""
        if not self.has_published:
            if self._exactly(1) != _VERSION:
                raise NotRtmp("it does not speak RTMP")
            greeting = self._exactly(_GREETING_BYTES)
            self._socket.sendall(_VERSION + bytes(8) + os.urandom(_GREETING_BYTES - 8) + greeting)
            self._exactly(_GREETING_BYTES)
            self._send(Kind.CHUNK_SIZE, _CHUNK_BYTES.to_bytes(4))
        while self._offered is None:
            self._message()
        return self._offered

    def accept(self) -> None:
        self._offered, self._messages.max_bytes = None, MAX_MESSAGE_BYTES
        self.has_published = self._is_sending = True
        self._socket.settimeout(None)
        self._send(Kind.CONTROL, _STREAM_BEGINS + self._stream.to_bytes(4))
        self._status("onStatus", "NetStream.Publish.Start")

    def refuse(self, why: str) -> None:
        self._status("onStatus", "NetStream.Publish.BadName", why)
        raise ConnectionRefusedError(why)

    def media(self) -> Message | None:
        """None once it has stopped its stream."""
        while self._is_sending:
            if (message := self._message()).kind in (Kind.SOUND, Kind.VIDEO) and message.body:
                return message
        return None

    def hang_up(self) -> None:
        shut(self._socket)

    def __del__(self) -> None:
        self._socket.close()  # Not before, since another thread may be reading it.

    def _obey(self, message: Message) -> None:
        match command(message):
            case ["connect", float(call), *_]:
                self._send(Kind.WINDOW, _WINDOW_BYTES.to_bytes(4))
                self._send(Kind.BANDWIDTH, _WINDOW_BYTES.to_bytes(4) + b"\x02")
                self._send(Kind.CONTROL, _STREAM_BEGINS + bytes(4))
                self._say("_result", call, {}, {"level": "status", "code": "NetConnection.Connect.Success"})
                self._say("onBWDone", 0, None)
            case ["createStream", float(call), *_]:
                self._say("_result", call, None, 1)
            case ["publish", _, _, str(key), *_]:
                self._offered, self._stream, self._is_sending = key, message.stream, False
            case ["publish", *_]:
                raise NotRtmp("it gives no stream key")
            case ["play" | "play2", *_]:
                raise NotRtmp("it asks to play, not to send")
            case [str(name), float(call), *_] if name not in ("_result", "_error"):
                if call:
                    self._say("_result", call, None, None)
                if name in _NOTICES:
                    self._status(*_NOTICES[name])
                self._is_sending &= name not in _ENDINGS

    def _message(self) -> Message:
        message = self._messages.message()
        if message.kind == Kind.WINDOW:
            self._window_bytes = int.from_bytes(message.body[:4])
        elif message.kind == Kind.CONTROL and message.body.startswith(_PING):
            self._send(Kind.CONTROL, _PONG + message.body[2:6])
        self._obey(message)
        if self._received - self._acknowledged >= max(self._window_bytes, STRANGER_BYTES):
            self._acknowledged = self._received
            self._send(Kind.ACKNOWLEDGEMENT, (self._received % (1 << 32)).to_bytes(4))
        return message

    def _exactly(self, count: int) -> bytes:
        while len(self._buffer) < count:
            if not self.has_published:
                if self._received > STRANGER_BYTES or (left_s := self._deadline_s - time.monotonic()) <= 0:
                    raise NotRtmp("it does not publish")
                self._socket.settimeout(left_s)
            if not (data := self._socket.recv(1 << 16 if self.has_published else 4096)):
                raise ConnectionResetError("it has hung up")
            self._buffer += data
            self._received += len(data)
        data = bytes(self._buffer[:count])
        del self._buffer[:count]
        return data

    def _status(self, name: str, code: str, error: str = "") -> None:
        status = {"level": "error" if error else "status", "code": code, "description": error}
        self._say(name, 0, None, status, stream=self._stream * (name == "onStatus"))

    def _say(self, *values: Value, stream: int = 0) -> None:
        self._send(Kind.COMMAND, encode_values(*values), stream)

    def _send(self, kind: Kind, body: bytes, stream: int = 0) -> None:
        self._socket.sendall(one_chunk(kind, body, stream))
