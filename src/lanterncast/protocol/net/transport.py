"""Messages on a connection. None is longer than `MAX_MESSAGE_BYTES`, and sending never blocks."""

import asyncio
import logging
import mmap
import socket
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Generic, TypeVar, cast

import msgspec

MAX_MESSAGE_BYTES = 16 << 20
MAX_UNSENT_BYTES = 32 << 20
KEEP_ALIVE_S = 0.5
"""How often a channel between machines sends an empty message. On an idle one the kernel would send a probe
instead, and there is time for only one, so a single lost packet would end the connection."""

LENGTH = struct.Struct("!I")
_ROUND_TRIP_US, _BYTES_ACKED, _NOT_SENT = map(struct.Struct, ("68xI", "120xQ", "144xI"))
"""In Linux's `tcp_info`."""

T = TypeVar("T")
log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode


class _Scratch(threading.local):
    """A thread's reads land here first: so large a buffer would otherwise be mapped and unmapped for each."""

    def __init__(self) -> None:
        self.view = memoryview(mmap.mmap(-1, 256 << 10, mmap.MAP_PRIVATE))


_scratch = _Scratch()


def framed(payload: bytes | memoryview) -> bytes:
    return LENGTH.pack(len(payload)) + payload


def packed(message: object) -> bytes:
    return framed(_encode(message))


async def receive(reader: asyncio.StreamReader, shape: Any) -> Any:
    """One message. Raises `ConnectionError` for anything else."""
    try:
        length = 0
        while not length:
            (length,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
        if length > MAX_MESSAGE_BYTES:
            raise ValueError(f"a message of {length} bytes is past the limit")
        return msgspec.msgpack.decode(await reader.readexactly(length), type=shape)
    except (EOFError, ValueError, msgspec.DecodeError, RecursionError) as error:
        raise ConnectionError(str(error)) from error


class Deframer:
    """Cuts a byte stream back into what `framed` was given."""

    def __init__(self, max_bytes: int = MAX_MESSAGE_BYTES) -> None:
        self._max_bytes = max_bytes
        self._rest = bytearray()

    def feed(self, data: bytes | memoryview) -> list[bytes]:
        """Raises `ConnectionError` at a length past the limit."""
        rest = self._rest
        if self._is_one_message(data):
            return [bytes(data[LENGTH.size :])]
        rest += data
        payloads, start = [], 0
        while len(rest) - start >= LENGTH.size:
            (length,) = LENGTH.unpack_from(rest, start)
            if length > self._max_bytes:
                raise ConnectionError(f"a message of {length} bytes is past the limit")
            end = start + LENGTH.size + length
            if end > len(rest):
                break
            with memoryview(rest) as view:  # A slice of `rest` itself would be one more copy.
                payloads.append(bytes(view[start + LENGTH.size : end]))
            start = end
        del rest[:start]
        return payloads

    def read(self, connection: socket.socket) -> list[bytes]:
        """What one read completes. Raises `OSError` once the connection is of no more use."""
        return self.feed(_receive(connection))

    def _is_one_message(self, data: bytes | memoryview) -> bool:
        size = len(data)
        return (
            not self._rest
            and LENGTH.size <= size == LENGTH.size + LENGTH.unpack_from(data)[0] <= self._max_bytes
        )


def _receive(connection: socket.socket) -> memoryview:
    try:
        count = connection.recv_into(_scratch.view)
    except BlockingIOError:
        return _scratch.view[:0]
    if not count:
        raise ConnectionResetError
    return _scratch.view[:count]


def round_trip_s(connection: socket.socket) -> float:
    """The cable's, as the kernel measures it, however busy its ends are. It is 0 on one machine."""
    return (_tcp_info(connection, _ROUND_TRIP_US) or 0) / 1e6


def _tcp_info(connection: socket.socket, field: struct.Struct) -> int | None:
    if connection.family == socket.AF_UNIX:
        return None
    return int(field.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size))[0])


class Channel(asyncio.BufferedProtocol, Generic[T]):
    """Typed messages over an admitted socket. A malformed message is dropped."""

    def __init__(self, shape: Any, on_message: Callable[[T], None]) -> None:
        self._decode = msgspec.msgpack.Decoder(shape).decode
        self._on_message = on_message
        self._deframer = Deframer()
        self._transport: asyncio.Transport | None = None
        self._closed = asyncio.Event()
        self._is_lendable = False
        self._recall: Callable[[], None] | None = None

    async def open(self, connection: socket.socket) -> None:
        self._connection = connection
        await asyncio.get_running_loop().create_connection(lambda: self, sock=connection)
        if connection.family != socket.AF_UNIX:
            asyncio.get_running_loop().call_later(KEEP_ALIVE_S, self._keep_alive)

    async def until_closed(self) -> None:
        try:
            await self._closed.wait()
        finally:
            self.close()

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    @property
    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

    @property
    def round_trip_s(self) -> float:
        return round_trip_s(self._connection) if self._transport else 0

    @property
    def is_backed_up(self) -> bool:
        """Whether the kernel holds something that it has not even sent once."""
        return bool(self._transport and _tcp_info(self._connection, _NOT_SENT))

    @property
    def acknowledged_bytes(self) -> int | None:
        """By the other machine's kernel. None on one machine, or once the line has closed."""
        return _tcp_info(self._connection, _BYTES_ACKED) if self._transport else None

    def send(self, message: object) -> None:
        self.send_packed(packed(message))

    def send_packed(self, data: bytes) -> None:
        """Hangs up on a peer that has fallen `MAX_UNSENT_BYTES` behind."""
        if self._recall:
            self._recall()
        if self._transport is None or self._transport.is_closing():
            return
        self._transport.write(data)
        if self.unsent_bytes > MAX_UNSENT_BYTES:
            self.close()

    def send_once(self, data: bytes) -> None:
        """As `send_packed`, on a line with no room for copies."""
        self.send_packed(data)

    def give_up_lost(self) -> None:
        """What has been lost on the way so far need not be sent again."""

    def lend(self, recall: Callable[[], None]) -> int | None:
        """Returns its descriptor for another thread to write to, if it is on this machine and nothing waits.

        `recall` must end with `take_back`. The event loop must not be reading it, or that could close it.
        """
        if not (self._is_lendable and (transport := self._transport)):
            return None
        if transport.is_closing() or transport.get_write_buffer_size():
            return None
        self._recall = recall
        return self._connection.fileno()

    def take_back(self, unsent: bytes) -> None:
        self._recall = None
        if unsent:
            self.send_packed(unsent)

    def close(self) -> None:
        if self._recall:
            self._recall()
        if self._transport:
            self._transport.abort()

    def leave_loop(self) -> dict[int, Callable[[], bool]]:
        """Stops the event loop's reading. Returns what to call instead when each descriptor is readable.

        That says whether there can be more.
        """
        if self._transport is None or self._transport.is_closing():
            return {}
        self._transport.pause_reading()
        self._is_lendable = self._connection.family == socket.AF_UNIX
        return {self._connection.fileno(): self._read}

    def _read(self) -> bool:
        try:
            count = len(_receive(self._connection))
        except OSError:
            self.close()
            return False
        self.buffer_updated(count)
        return True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if isinstance(exc, ConnectionError) and self._transport:
            # A write to a dead peer has failed, but its last words may still be waiting to be read.
            with suppress(OSError):
                while count := self._connection.recv_into(_scratch.view):
                    self.buffer_updated(count)
        self._transport = None
        self._closed.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return _scratch.view

    def buffer_updated(self, nbytes: int) -> None:
        try:
            payloads = self._deframer.feed(_scratch.view[:nbytes])
        except ConnectionError as error:
            log.debug("hanging up: %s", error)
            self.close()
            return
        for payload in filter(None, payloads):
            self.take(payload)

    def take(self, payload: bytes) -> None:
        try:
            message = self._decode(payload)
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            log.debug("dropped a malformed message: %s", error)
        else:
            self._on_message(message)

    def _keep_alive(self) -> None:
        if self.is_open:
            self.send_packed(framed(b""))
            asyncio.get_running_loop().call_later(KEEP_ALIVE_S, self._keep_alive)
