"""A line between machines that does not wait for a lost packet.

TCP takes over a round trip to make up for one, and holds up all that is behind it meanwhile. At 1% loss it
cannot even carry the video. So each message goes as datagrams with parity, between the same two ports, and
the connection carries only word of a long one, which the other end asks for if the datagrams have failed.
That needs credit, which is given only while datagrams arrive. So where they do not pass, the connection
carries everything.

On a line with no room for copies a message goes on the connection alone, and deflated against those before
it. Most are then a few bytes, since they differ only in their frames.

Invariant: each message is heard once and in order, from whichever way brings it first, unless its sender has
given it up.
"""

import asyncio
import secrets
import socket
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property
from typing import Any, TypeVar

from lanterncast.protocol.net import fec_datagrams
from lanterncast.protocol.net.tls import Seal
from lanterncast.protocol.net.transport import LENGTH, MAX_MESSAGE_BYTES, Channel, framed

CREDIT = 64
"""How many messages past the last one heard may go as datagrams alone."""
MAX_DATAGRAM_BYTES = 4096

_NOTE = struct.Struct("!BQ")
"""What opens all that is sent on the connection: one of the kinds below, and a message's number."""
_KEY, _MESSAGE, _SENT, _WANTED, _HEARD, _DEFLATED = range(6)
_INFLATES = 1
"""The number of a `_KEY` whose sender reads the last kind. Release 0.5.0 sends 0, and ignores it."""
_UDP_SEGMENT = 103
_RECEIVE_BYTES = 1 << 20
_READS_AT_A_TIME = 256

T = TypeVar("T")


class FecChannel(Channel[T]):
    """Both ends must be one. On a Unix socket it is a plain `Channel`."""

    def __init__(self, shape: Any, on_message: Callable[[T], None]) -> None:
        super().__init__(shape, on_message)
        self._datagrams: socket.socket | None = None
        self._ours: Seal | None = None
        self._theirs: Seal | None = None
        """Each end seals its datagrams with a key of its own, which it sends first on the connection."""
        self._sent = self._may_send = 0
        self._kept: dict[int, bytes] = {}
        """What has gone as datagrams alone, until it has been heard."""
        self._heard = self._next_credit = 0
        self._fec_datagrams: dict[int, fec_datagrams.FecDatagram] = {}
        self._ahead: dict[int, bytes] = {}
        self._may_deflate = False

    @cached_property
    def _deflater(self) -> "zlib._Compress":
        return zlib.compressobj(wbits=-zlib.MAX_WBITS)

    @cached_property
    def _inflater(self) -> "zlib._Decompress":
        return zlib.decompressobj(-zlib.MAX_WBITS)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self._connection.family != socket.AF_UNIX:
            self._ours = Seal(key := secrets.token_bytes(Seal.KEY_BYTES))
            self._datagrams = _beside(self._connection)
            self._note(_KEY, _INFLATES, key)
        if self._datagrams:
            asyncio.get_running_loop().add_reader(self._datagrams, self._read_datagrams)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self._datagrams:
            asyncio.get_running_loop().remove_reader(self._datagrams)
            self._datagrams.close()
            self._datagrams = None

    def leave_loop(self) -> dict[int, Callable[[], bool]]:
        def read() -> bool:
            self._read_datagrams()
            return self.is_open

        if (readers := super().leave_loop()) and self._datagrams:
            asyncio.get_running_loop().remove_reader(self._datagrams)
            readers[self._datagrams.fileno()] = read
        return readers

    def send_packed(self, data: bytes) -> None:
        """One message."""
        if not self._ours or len(data) <= LENGTH.size:
            super().send_packed(data)
            return
        self._sent, payload = self._sent + 1, data[LENGTH.size :]
        if self._send_datagrams(self._ours, payload) > 1 and self._sent <= self._may_send:
            self._kept[self._sent] = payload
            self._note(_SENT, self._sent)
        else:
            self._note(_MESSAGE, self._sent, payload)

    def send_once(self, data: bytes) -> None:
        if not self._ours:
            super().send_packed(data)
            return
        self._sent, payload = self._sent + 1, data[LENGTH.size :]
        if self._may_deflate:
            deflated = self._deflater.compress(payload) + self._deflater.flush(zlib.Z_SYNC_FLUSH)
            self._note(_DEFLATED, self._sent, deflated)
        else:
            self._note(_MESSAGE, self._sent, payload)

    def give_up_lost(self) -> None:
        self._kept = dict.fromkeys(self._kept, b"")

    def take(self, payload: bytes) -> None:
        if not self._ours:
            super().take(payload)
        elif len(payload) >= _NOTE.size:
            self._read_datagrams()  # They were sent first.
            self._take_note(*_NOTE.unpack_from(payload), body=payload[_NOTE.size :])

    def _note(self, kind: int, number: int, body: bytes = b"") -> None:
        super().send_packed(framed(_NOTE.pack(kind, number) + body))

    def _take_note(self, kind: int, number: int, *, body: bytes) -> None:
        if kind == _KEY and len(body) == Seal.KEY_BYTES:
            self._theirs, self._may_deflate = Seal(body), number >= _INFLATES
        elif kind == _DEFLATED:
            self._inflate(number, body)
        elif kind == _MESSAGE:
            self._hand_on(number, body)
        elif kind == _SENT and number > self._heard and number not in self._ahead:
            self._note(_WANTED, number)
        elif kind == _WANTED and number in self._kept:
            self._note(_MESSAGE, number, self._kept.pop(number))
        elif kind == _HEARD:
            self._may_send = number + CREDIT
            self._kept = {later: payload for later, payload in self._kept.items() if later > number}

    def _inflate(self, number: int, body: bytes) -> None:
        """Every later message rests on this one, so it hangs up if that is unsound."""
        try:
            payload = self._inflater.decompress(body, MAX_MESSAGE_BYTES)
        except zlib.error:
            payload = b""
        if payload and not self._inflater.unconsumed_tail:
            self._hand_on(number, payload)
        else:
            self.close()

    def _send_datagrams(self, seal: Seal, payload: bytes) -> int:
        """Returns how many. None go while the connection is backed up, so they cannot swamp a thin link."""
        if (
            not self._datagrams
            or self.unsent_bytes
            or len(payload) + Seal.TAG_BYTES > fec_datagrams.MAX_BYTES
        ):
            return 0
        with suppress(OSError):
            most_bytes = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            sealed = seal.close(self._sent, payload)
            data, size = fec_datagrams.cut(self._sent, sealed, min(most_bytes, MAX_DATAGRAM_BYTES))
            try:
                self._datagrams.sendmsg([data], [(socket.IPPROTO_UDP, _UDP_SEGMENT, struct.pack("H", size))])
            except OSError:  # They are too many for one call, or the card cannot cut them apart.
                for at in range(0, len(data), size):
                    self._datagrams.send(data[at : at + size])
            return len(data) // size
        return 0

    def _read_datagrams(self) -> None:
        for _ in range(_READS_AT_A_TIME):
            try:
                datagram = self._datagrams and self._datagrams.recv(MAX_DATAGRAM_BYTES)
            except OSError:  # There are no more, or one of ours has been turned back.
                return
            if not datagram:
                return
            if whole := self._unseal(datagram):
                self._hand_on(*whole)
                if self._heard >= self._next_credit:
                    self._next_credit = self._heard + CREDIT // 4
                    self._note(_HEARD, self._heard)

    def _unseal(self, datagram: bytes) -> tuple[int, bytes] | None:
        """The number and the payload of the message that this completes."""
        number = fec_datagrams.HEAD.unpack_from(datagram)[0] if len(datagram) > fec_datagrams.HEAD.size else 0
        if not (self._theirs and 0 < number - self._heard <= CREDIT) or number in self._ahead:
            return None
        try:
            fec_datagram = self._fec_datagrams.get(number) or self._fec_datagrams.setdefault(
                number, fec_datagrams.FecDatagram(datagram)
            )
            if sealed := fec_datagram.add(datagram):
                return number, self._theirs.open(number, sealed)
        except ValueError:
            self._fec_datagrams.pop(number, None)
        return None

    def _hand_on(self, number: int, payload: bytes) -> None:
        if number > self._heard:
            self._ahead[number] = payload
        while self._heard + 1 in self._ahead:
            self._heard += 1
            self._fec_datagrams.pop(self._heard, None)
            if payload := self._ahead.pop(self._heard):
                super().take(payload)


def _beside(connection: socket.socket) -> socket.socket | None:
    """A socket for datagrams between the same two addresses, unless another program has the port."""
    way = socket.socket(connection.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    try:
        way.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        way.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BYTES)
        way.bind(connection.getsockname())
        way.connect(connection.getpeername())
    except OSError:
        way.close()
        return None
    return way
