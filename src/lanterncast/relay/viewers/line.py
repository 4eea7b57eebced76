"""The line from a relay to its viewers' server, and the relay's end of it.

Invariant: the relay never waits for the server, and its work does not grow with the crowd. It hands over each
picture once, and hears the viewers' counts a few times a second at most.
"""

import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Annotated, NamedTuple, Protocol

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.plan import Ladder
from lanterncast.net.transport import Deframer, packed
from lanterncast.stream.picture import PICTURES_PER_S
from lanterncast.stream.reassembly import Reassembler, WholePicture

GATHER_S = 0.1
"""The longest time between two messages while pictures come, unless the relay sleeps for longer."""
NEWS_EVERY_S = 0.25
"""Even with no picture, while anyone watches. It is also how often a missing server is looked for."""
MAX_WAITING_PICTURES = 2 * PICTURES_PER_S
SERVED_PATH = "/served"


class Picture(Struct, array_like=True, gc=False):
    """As `WholePicture`, out of its packets."""

    number: int
    keyframe: bool
    ladder: Ladder
    layers: list[bytes]
    early_ms: int = 0
    """How much sooner it is due than the delay would have it."""


class News(Struct, array_like=True, gc=False):
    """Relay to server."""

    run_id: str
    available: int
    """The layers that the relay has."""
    refused: list[bool]
    """For each access point, whether its ask is."""
    pictures: list[Picture]
    missed: list[Picture] = []
    """For the first viewer: the base of those since the last keyframe."""
    seats: tuple[str | None, ...] | None = None
    """The access points by position, if `apply` has changed them. One that has left leaves a gap."""


Counts = dict[int, tuple[int, ...]]
"""Server to relay: for each access point that has changed, by position, its viewers of 1, 2, ... layers."""


class Service(Struct, frozen=True, omit_defaults=True):
    """What a server says of one relay at `SERVED_PATH`."""

    layers: Annotated[int, Meta(ge=0)]
    viewers: Counts
    """Only where there are any."""
    seats: tuple[str | None, ...] | None = None
    """As in `News`."""


_decode_counts = msgspec.msgpack.Decoder(Counts).decode


class Upstream(Protocol):
    """What the line needs of its relay."""

    @property
    def pictures(self) -> Reassembler: ...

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
        self._seats: tuple[str | None, ...] | None = None
        self._deframer, self._unsent = Deframer(), memoryview(b"")
        self._watched: Counts = {}
        self._waiting: deque[WholePicture] = deque(maxlen=MAX_WAITING_PICTURES)
        """If it overflows, the audience sees the gap and waits for a keyframe."""
        self._tended_s = self._told_s = 0.0
        self._told_layers = 0
        """Kept up to date even with nobody watching, for the first who comes."""

    @property
    def works(self) -> bool:
        """Whether a server has taken the line. Its launcher sees whether it keeps up."""
        return self._connection is not None

    def reseat(self, seats: tuple[str | None, ...]) -> None:
        self._seats, self._positions, self._told_layers = seats, range(len(seats)), -1

    def tend(self) -> None:
        """Call each time the radio has had its answer."""
        if self._connection and not self._watched and self._relay.pictures.layers == self._told_layers:
            return
        now_s = time.monotonic()
        asleep_s, self._tended_s = now_s - self._tended_s, now_s
        if not self._connection:
            if now_s - self._told_s >= NEWS_EVERY_S:
                self._told_s = now_s
                self._open()
        elif self._unsent:
            self._send(self._unsent)
        elif now_s + asleep_s - self._told_s > (GATHER_S if self._waiting else NEWS_EVERY_S):
            self._told_s = now_s  # the next call would be too late
            self._tell()

    def read(self) -> None:
        assert self._connection
        try:
            for counts in self._deframer.read(self._connection):
                self._count(_decode_counts(counts))
        except OSError:
            self.close()

    def close(self) -> None:
        if self._connection:
            self._poller.unregister(self._connection)
            self._connection.close()
        self._connection, self._deframer, self._unsent = None, Deframer(), memoryview(b"")
        self._count({position: (0,) * len(counts) for position, counts in self._watched.items()})

    def _open(self) -> None:
        self._connection = self._connect()
        if self._connection:
            self._poller.register(self._connection)
            self._tell()

    def _count(self, changes: Counts) -> None:
        for position, counts in changes.items():
            self._on_viewers(position, counts)
        was_watched = bool(self._watched)
        self._watched = {at: counts for at, counts in (self._watched | changes).items() if any(counts)}
        self._relay.pictures.on_picture = self._waiting.append if self._watched else None
        if not self._watched:
            self._waiting.clear()
        elif not was_watched and not self._unsent:
            self._tell(self._relay.pictures.since_keyframe())

    def _tell(self, missed: Sequence[WholePicture] = ()) -> None:
        relay, self._told_layers = self._relay, self._relay.pictures.layers
        pictures = self._unpacked(self._waiting)
        self._waiting.clear()
        refused = [relay.ask_state(position) == "refused" for position in self._positions]
        news = News(
            self._run_id, self._told_layers, refused, pictures, self._unpacked(missed), seats=self._seats
        )
        self._send(memoryview(packed(news)))

    def _send(self, data: memoryview) -> None:
        assert self._connection
        try:
            self._unsent = data[self._connection.send(data) :]
        except BlockingIOError:
            self._unsent = data
        except OSError:
            self.close()

    def _unpacked(self, pictures: Sequence[WholePicture]) -> list[Picture]:
        delay_ms = self._relay.pictures.playout.delay_ms
        return [Picture(p.number, p.keyframe, p.ladder, p.layers(), delay_ms - p.lag_ms) for p in pictures]
