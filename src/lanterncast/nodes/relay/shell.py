"""A `Relay` in its process: what it tells its viewers' server and the conductor at each wake."""

import select
import signal
import socket
from collections.abc import Callable, Sequence
from typing import Final

import msgspec

from lanterncast.nodes.relay.access_points import AccessPoints
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.relay.viewers.line import Poller, ViewerLine
from lanterncast.protocol.mac.radio import INBOX
from lanterncast.protocol.net.passing import Piece
from lanterncast.protocol.net.reporting import (
    Housed,
    Misconfigured,
    Scripted,
    Served,
    Serving,
    Watching,
    read_notes,
    tell_conductor,
)
from lanterncast.protocol.net.transport import LENGTH, MAX_MESSAGE_BYTES
from lanterncast.system.garbage import release_free_memory

WOKEN = " woken"
"""Ends the name under which it dials its radio, once it has been told the time."""
POWER_CUT: Final = b""
"""In place of an inbox: the radio's clock has been lost, so this process must not go on."""

TRIM_EVERY_WAKES = 256
"""A relay that has once caught up on seconds of video would keep megabytes for good."""

_decode_scripted = msgspec.msgpack.Decoder(Scripted | Housed | Piece).decode


class Shell:
    def __init__(
        self,
        config: RelayConfig,
        run_id: str,
        dial_viewers: Callable[[], socket.socket | None],
        poller: Poller,
        relay: Relay | None = None,
    ) -> None:
        self.relay, self._index = relay or Relay(config), config.index
        self._access_points = AccessPoints(self.relay)
        self.viewers = ViewerLine(
            self._access_points, run_id, len(config.asks), dial_viewers, poller, self._count_real
        )
        self.has_woken = self._complained = False
        self.on_wake: Callable[[int], None] | None = None
        """For a gateway. It is given the frame, before the relay thinks."""
        self.is_server_stalled = False
        """On a real roof, where no launcher sees that."""
        self._pieces: list[bytes] = []
        self._serving: bool | None = None
        self._board = 0
        self._wakes = config.index * 37  # Relays then trim at different times.

    @staticmethod
    def new_relay(config: RelayConfig) -> Relay:
        """Returns one for this kind of shell, plain or compiled."""
        return Relay(config)

    def answer(self, radio: socket.socket) -> None:
        """Call when the radio's line, which blocks, is readable. Raises `OSError` once the radio has gone."""
        self._answer(radio.recv, radio.sendall)
        if hasattr(radio, "pending") and radio.pending():  # TLS has read on, which no poller can see.
            self.answer(radio)

    def answer_while_alone(self, radio: socket.socket, poller: select.epoll) -> None:
        """As `answer`, and then again for as long as only the radio has anything to say.

        Nothing is looked up by name here, and nothing is interpreted once this is compiled.
        """
        self.answer(radio)
        poll, receive, send, fd = poller.poll, radio.recv, radio.sendall, radio.fileno()
        is_plain = not hasattr(radio, "pending")
        while is_plain and not self.relay.is_gateway and poll(None, 1)[0][0] == fd:
            self._answer(receive, send)

    def _answer(self, receive: Callable[[int], bytes], send: Callable[[bytes], None]) -> None:
        size = LENGTH.unpack_from(_receive(receive, LENGTH.size))[0]
        if size > MAX_MESSAGE_BYTES:
            raise ConnectionError(f"an inbox of {size} bytes is past the limit")
        if size == len(POWER_CUT):
            signal.raise_signal(signal.SIGKILL)
        self.has_woken = True
        order = self.step(_receive(receive, size))
        send(LENGTH.pack(len(order)) + order)
        self.tend()
        self._wakes += 1
        if self._wakes % TRIM_EVERY_WAKES == 0:
            release_free_memory()

    def step(self, inbox: bytes) -> bytes:
        if self.on_wake is not None:
            self.on_wake(self.relay.clock.frame_at(INBOX.unpack_from(inbox)[0]))
        order = self.relay.step(inbox)
        if self.relay.misconfigured and not self._complained:
            self._complained = True
            tell_conductor(Misconfigured(self._index))
        if self.relay.pictures.served:
            tell_conductor(Served(self._index, self.relay.take_served()))
        return order

    def tend(self) -> None:
        """Call each time the radio has had its answer."""
        self.viewers.tend()
        if (works := self.viewers.works) is not self._serving or self.viewers.held_board != self._board:
            self._serving, self._board = works, self.viewers.held_board
            tell_conductor(Serving(self._index, works, self._board))
        if (account := self.relay.account) is not None and self.relay.frame:
            account.note_server(
                self.relay.frame, works and not self.is_server_stalled, self.viewers.held_board
            )

    def read_scripted(self, line: socket.socket) -> None:
        for packed in read_notes(line)[0]:
            self._hear_keeper(packed)

    def _hear_keeper(self, packed: bytes) -> None:
        note = _decode_scripted(packed)
        if isinstance(note, Piece):
            self._pieces.append(note.packed)
            if note.is_last:
                whole, self._pieces = b"".join(self._pieces), []
                self._hear_keeper(whole)
        elif isinstance(note, Housed):
            self._access_points.change(note.point_ids, note.asks)
            self.viewers.set_point_ids(note.point_ids)
        else:
            self._access_points.count(note.position, note.counts, scripted=True)

    def _count_real(self, position: int, counts: Sequence[int]) -> None:
        self._access_points.count(position, counts, scripted=False)
        tell_conductor(Watching(self._index, position, tuple(counts)))


def _receive(receive: Callable[[int], bytes], size: int) -> bytes:
    """Nearly always in one piece, which is then never copied."""
    data = b""
    while len(data) < size:
        if not (piece := receive(size - len(data))):
            raise ConnectionResetError
        data = data + piece if data else piece
    return data
