"""Messages on the cables between head-end, gateways and controllers.

Any of them may be lost, repeated or late: each carries state, and is sent again while it matters.
"""

from msgspec import Struct

from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan

DARK_S = 0.4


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
    floor_mbps: float = 0
    """The lowest rate that the plan gave when it was made."""


class Stamp(Struct, frozen=True, array_like=True):
    """The head-end's word that `epoch`, and no other, runs in frames `start` to `horizon - 1`."""

    epoch: int
    start: int
    horizon: int
    previous: int
    """The epoch that runs until `start`, or 0 if the head-end makes no such promise."""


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


Fact = LinksFact | AskFact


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
    fed_frame: int = 0
    """When the head-end last sent it video."""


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
    """The newest that has started, and has outlived the longer leases of those before it."""


class Committed(Struct, frozen=True, tag=True):
    """Leader to head-end."""

    commit: Commit
    nonce: int = 0
    """If not 0: a swap in the store, begun after this nonce was seen, proved that no epoch is newer."""


Message = Feed | Report | Heartbeat | HeadEndStatus | Committed
