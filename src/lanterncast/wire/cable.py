"""Messages on the cables between head-end, gateways and controllers.

Any of them may be lost, repeated or late: each carries state, and is sent again while it matters.
"""

from enum import IntEnum

from msgspec import Struct

from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan

DARK_S = 0.4
LAUNCH_S = 1.0
"""What boots before this is the run's own launch, which has time to light up with an ordinary plan."""


class Commit(Struct, frozen=True):
    """One epoch, as the store holds it."""

    plan: Plan
    mesh_fingerprint: str
    lease_frames: int
    """How far ahead the head-end stamps this epoch: longer than a stamp takes to cross the mesh."""
    longest_lease_frames: int
    """The most of any epoch that a head-end may still be stamping, which a restarted head-end waits out."""
    keyframe: bool = False
    """Some relay gains a layer, so the head-end sends a keyframe as the epoch starts."""
    down_links: frozenset[Link] = frozenset()
    """What the plan assumed, for the next leader to start from."""
    district: frozenset[int] = frozenset()
    """If `plan` is a fallback: the relays that it is for."""

    @property
    def ashore(self) -> Plan | None:
        return None


class Stamp(Struct, frozen=True, array_like=True):
    """The head-end's word that `epoch`, and no other, runs in frames `start` to `horizon - 1`."""

    epoch: int
    start: int
    horizon: int
    previous: int
    """The epoch that runs until `start`, or 0 if the head-end makes no such promise."""


class Quality(IntEnum):
    DOWN = 0
    POOR = 1
    """Lossy or flapping: worth using only where nothing else joins a relay to a gateway."""
    GOOD = 2


class LinkFact(Struct, frozen=True, tag=True, array_like=True):
    """Of the relays `low` to `high`, `origin` hears `good` and `poor` ones and no others.

    An alert about one neighbour has `low == high`.
    """

    origin: int
    frame: int
    low: int
    high: int
    good: tuple[int, ...]
    poor: tuple[int, ...]


class AllGoodFact(Struct, frozen=True, tag=True, array_like=True):
    """`origin` hears every one of its neighbours well."""

    origin: int
    frame: int


class BootFact(Struct, frozen=True, tag=True, array_like=True):
    """`origin` has rebooted since the run's launch, and has just got the slot table."""

    origin: int
    frame: int


class DarkFact(Struct, frozen=True, tag=True, array_like=True):
    """`origin` has an access point and hears of the head-end, but has had no video for `DARK_S`."""

    origin: int
    frame: int


class LinkState(Struct, frozen=True, array_like=True):
    loss: float
    """The share of the neighbour's packets that are lost, or 1 if the link is down."""
    packets: int
    """Roughly how many that was measured on."""


class LinksFact(Struct, frozen=True, tag=True, array_like=True):
    """How `origin` hears its neighbours, from position `first` of `Mesh.neighbours` on."""

    origin: int
    frame: int
    first: int
    links: tuple[LinkState | None, ...]
    """None for one that it has not judged yet."""
    dark: bool
    """It has handed on no base video for `DARK_S`, or none since its boot."""


class AskFact(Struct, frozen=True, tag=True, array_like=True):
    origin: int
    frame: int
    asks: tuple[int, ...]
    """How many of the relay's access points ask for 1, 2, ... layers (each capped at 15)."""
    viewers: int
    """At all of them together, roughly."""


Fact = LinksFact | LinkFact | AllGoodFact | BootFact | DarkFact | AskFact


class Feed(Struct, frozen=True, tag=True):
    """Head-end to every gateway, each frame."""

    stamp: Stamp
    chunks: tuple[bytes, ...]
    """Of the newest epoch's table: what has changed, and then all of it."""
    packets: list[tuple[int, int, bytes]]
    """Layer (from 1), seq and payload."""


class Report(Struct, frozen=True, tag=True):
    """Gateway to every controller: what has come up over the air. Also the gateway's sign of life."""

    gateway: int
    frame: int
    facts: list[Fact]
    blank: bool = False
    """The gateway has had no slot table since it booted."""
    fed_frame: int = 0
    """When the head-end last sent it video."""
    loss: float = 0
    """On the gateway's best link, over about the last second."""


class Heartbeat(Struct, frozen=True, tag=True):
    """Leader to the other controllers."""

    controller: int
    term: int
    epoch: int


class HeadEndStatus(Struct, frozen=True, tag=True):
    """Head-end to every controller, every few frames."""

    nonce: int
    """Drawn afresh each time the head-end starts."""
    epoch: int
    """The newest that it holds, or 0 while it waits for its first."""
    start: int
    """The frame in which that epoch starts, or started, to run."""
    running_epoch: int = 0
    """The one that has started. The head-end stamps no older one again."""


class Committed(Struct, frozen=True, tag=True):
    """Leader to head-end."""

    commit: Commit
    nonce: int = 0
    """If not 0: a swap in the store, begun after this nonce was seen, proved that no epoch is newer."""


Message = Feed | Report | Heartbeat | HeadEndStatus | Committed
