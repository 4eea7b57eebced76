"""The line from a relay to its viewers' server, and the relay's end of it.

Invariant: the relay never waits for the server, and its work does not grow with the crowd. It hands over each
picture once, and hears the viewers' counts a few times a second at most.
"""

import socket
import time
from collections.abc import Callable, Sequence
from typing import Final, NamedTuple, Protocol

import msgspec

from lanterncast.nodes.relay.viewers.news import (
    MAX_WAITING_PICTURES,
    NEWS_EVERY_S,
    Counts,
    Held,
    Label,
    News,
)
from lanterncast.protocol.net.transport import LENGTH, Deframer
from lanterncast.video.stream.reassembly import Reassembler, WholePicture
from lanterncast.video.stream.records import Record

GATHER_S = 0.1
"""The longest time between two messages while pictures come, unless the relay sleeps for longer."""
MOST_PIECES = 1024
"""That the system takes in one call."""

_encode: Final = msgspec.msgpack.Encoder().encode
_decode_word = msgspec.msgpack.Decoder(Counts | Held).decode


class Upstream(Protocol):
    """What the line needs of its relay."""

    @property
    def pictures(self) -> Reassembler: ...

    @property
    def air_ms(self) -> int: ...

    def ask_state(self, access_point: int) -> str: ...


class Poller(NamedTuple):
    register: Callable[[socket.socket], object]
    """From then on `ViewerLine.read` is called whenever that is readable."""
    unregister: Callable[[socket.socket], object]


class ViewerLine:
    def __init__(
        self,
        relay: Upstream,
        run_id: str,
        access_points: int,
        connect: Callable[[], socket.socket | None],
        poller: Poller,
        on_viewers: Callable[[int, Sequence[int]], None],
    ) -> None:
        """`connect` does not wait. `on_viewers` gets an access point's position and its counts of viewers."""
        self._relay, self._run_id, self._positions = relay, run_id, range(access_points)
        self._connect, self._poller, self._on_viewers = connect, poller, on_viewers
        self._connection: socket.socket | None = None
        self._point_ids: tuple[str | None, ...] | None = None
        self._pictures, self._deframer = relay.pictures, Deframer()
        self._unsent: list[memoryview] = []
        self._watched: Counts = {}
        self._waiting: list[WholePicture] = []
        """If it overflows, the audience sees the gap and waits for a keyframe."""
        self._tended_s = self._told_s = 0.0
        self._told_layers = 0
        """Kept up to date even with nobody watching, for the first who comes."""
        self._base_scanner = relay.pictures.base_scanner
        self._with_board: Record | None = None
        self._board: bytes | None = None
        """It is empty if no notice stands, and None until that is known."""
        self._owes_board = False
        self.held_board = 0
        """The serial of the notices that the server says that it holds, or 0."""

    @property
    def works(self) -> bool:
        """Whether a server has taken the line. Its launcher sees whether it keeps up."""
        return self._connection is not None

    @property
    def connection(self) -> socket.socket | None:
        return self._connection

    def set_point_ids(self, point_ids: tuple[str | None, ...]) -> None:
        self._point_ids, self._positions, self._told_layers = point_ids, range(len(point_ids)), -1

    def tend(self) -> None:
        """Call each time the radio has had its answer."""
        if self._base_scanner.with_board is not self._with_board:
            self._read_board()
        is_told = self._pictures.layers == self._told_layers and not self._unsent
        if is_told and self._connection is not None and not self._watched:
            return
        now_s = time.monotonic()
        asleep_s, self._tended_s = now_s - self._tended_s, now_s
        while len(self._waiting) > MAX_WAITING_PICTURES:
            self._waiting.pop(0)
        if self._connection is None:
            if now_s - self._told_s >= NEWS_EVERY_S:
                self._told_s = now_s
                self._open()
        elif self._unsent:
            self._send(self._unsent)
        elif self._owes_board or now_s + asleep_s - self._told_s > (
            GATHER_S if self._waiting else NEWS_EVERY_S
        ):
            self._told_s = now_s  # the next call would be too late
            self._tell()

    def read(self) -> None:
        assert self._connection
        try:
            for packed in self._deframer.read(self._connection):
                if isinstance(word := _decode_word(packed), Held):
                    self.held_board = word.board
                else:
                    self._count(word)
        except OSError:
            self.close()

    def close(self) -> None:
        if self._connection:
            self._poller.unregister(self._connection)
            self._connection.close()
        self._connection, self._deframer, self._unsent, self.held_board = None, Deframer(), [], 0
        self._count({position: (0,) * len(counts) for position, counts in self._watched.items()})

    def _read_board(self) -> None:
        """Only a change is passed on, and that whether or not anybody watches."""
        self._with_board = self._base_scanner.with_board
        if (board := self._pictures.board()) != self._board:
            self._board, self._owes_board, self._told_layers = board, True, -1

    def _open(self) -> None:
        self._connection, self._owes_board = self._connect(), self._board is not None
        if self._connection:
            self._poller.register(self._connection)
            self._tell()

    def _count(self, changes: Counts) -> None:
        for position, counts in changes.items():
            self._on_viewers(position, counts)
        was_watched = bool(self._watched)
        self._watched = {at: counts for at, counts in (self._watched | changes).items() if any(counts)}
        self._pictures.on_picture = self._waiting.append if self._watched else None
        if not self._watched:
            self._waiting.clear()
        elif not was_watched and not self._unsent:
            self._waiting[:0] = missed = self._pictures.since_keyframe()
            self._tell(len(missed))

    def _tell(self, missed: int = 0) -> None:
        """The video goes to the system straight from the inboxes that brought it."""
        labels, pieces, size, source = list[Label](), list[memoryview](), 0, self._pictures
        ahead = source.ahead() if self._waiting else []
        for picture in self._waiting + ahead:
            shape: list[int] = []
            for record in picture.records:
                shape.append(record.slots)
                shape.append(record.room)
                shape.append(record.lend(pieces))
                size += shape[-1]
            early_ms = source.playout.delay_ms - picture.lag_ms
            labels.append(Label(picture.number, picture.frame, picture.keyframe, early_ms, tuple(shape)))
        self._waiting.clear()
        self._told_layers = source.layers
        refused = [self._relay.ask_state(position) == "refused" for position in self._positions]
        news = _encode(
            News(
                self._run_id,
                source.layers,
                refused,
                labels,
                missed,
                self._point_ids,
                source.payload_bytes,
                len(ahead),
                (self._board, self._relay.air_ms) if self._owes_board and self._board is not None else None,
            )
        )
        self._owes_board = False
        pieces.insert(
            0, memoryview(LENGTH.pack(LENGTH.size + len(news) + size) + LENGTH.pack(len(news)) + news)
        )
        self._send(pieces if len(pieces) <= MOST_PIECES else [memoryview(b"".join(pieces))])

    def _send(self, pieces: list[memoryview]) -> None:
        assert self._connection is not None
        try:
            sent = self._connection.sendmsg(pieces)
        except BlockingIOError:
            sent = 0
        except OSError:
            self.close()
            return
        while pieces and sent >= len(pieces[0]):
            sent -= len(pieces.pop(0))
        if pieces:
            pieces[0] = pieces[0][sent:]
        self._unsent = pieces
