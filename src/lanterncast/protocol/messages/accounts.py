"""A real roof's *account* of what its viewers have had, as it travels on the air. It belongs to format 2.

An account holds running totals, so one that is lost, late or repeated does no harm: whoever has two
subtracts. The totals wrap, since a fact has only six bytes.
"""

from collections.abc import Iterable
from itertools import islice
from zlib import crc32

from msgspec import Struct

from lanterncast.model.lineage import neighbours_by_age
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.mac.layout import Bits

SERVED_PAGE, HOLDING_PAGE, BURSTS_PAGE = 0x1D0, 0x1D1, 0x1CF
"""Their subjects among the findings (`facts`)."""
SERVED = Bits(layers=4, dark=16, layer_time=13, feeder=10, lag=3, has_server=1, was_off=1)
HOLDING = Bits(board=32, points=16)
BURSTS, MOST_BURSTY = Bits(place=10, half_percent=6), 3
DARK_STEP_S, LAYER_STEP_S = 0.1, 0.5
DARK_STEPS, LAYER_STEPS = 1 << SERVED.widths["dark"], 1 << SERVED.widths["layer_time"]
BOARDS = 1 << HOLDING.widths["board"]
NO_FEEDER = (1 << SERVED.widths["feeder"]) - 1
LATE = (1 << SERVED.widths["lag"]) - 1
QUICKEST_S, SLOWEST_S, RELAYS_PER_S = 1, 30, 20


class ServedFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """What `origin` hands its viewers in `frame`, and has handed them in all its lives."""

    origin: int
    frame: int
    layers: int
    """That it has pictures in. Viewers get them only if it `has_server`."""
    dark: int
    """The time for which its viewers had none, off or on, in `DARK_STEP_S` and modulo `DARK_STEPS`."""
    layer_time: int
    """The sum over the rest of the time of their layers, in `LAYER_STEP_S` and modulo `LAYER_STEPS`."""
    feeder: int = NO_FEEDER
    """The place among its neighbours of the one that it has the base layer from. A fed gateway has none."""
    lag: int = 0
    """How old the base layer is when it is whole, in whole `LATE`ths of the delay. `LATE` if it is dark."""
    has_server: bool = True
    """Also true if it has no access point, and so needs none."""
    was_off: bool = False
    """Its last spell of darkness was its own start."""

    @property
    def served(self) -> int:
        return self.layers * self.has_server

    @property
    def is_in_time(self) -> bool:
        """Whether the base layer is reaching it, and soon enough to be played."""
        return self.layers > 0 and self.lag < LATE

    def feeder_in(self, mesh: Mesh) -> int | None:
        """Returns that neighbour's number, with `ACROSS` added if the link is backhaul."""
        near = neighbours_by_age(mesh)[self.origin]
        return near[self.feeder] if self.feeder < min(len(near), NO_FEEDER) else None


class HoldingFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """What the viewers' server at `origin` holds."""

    origin: int
    frame: int
    board: int
    """The serial of its notices, modulo `BOARDS`. 0 if it has none, or if there is no server."""
    points: int
    """The `points_digest` of the access points that it serves."""


class BurstsFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """What the links to `origin` that lose in bursts have really lost.

    A `LinksFact` gives them as more, since bursts need more slots than their share of the time.
    """

    origin: int
    frame: int
    losses: tuple[tuple[int, float], ...]
    """Each has a place among its neighbours, and the share of that one's packets."""


AccountFact = ServedFact | HoldingFact | BurstsFact


def pack_bursts(losses: Iterable[tuple[int, float]]) -> bytes:
    most = (1 << BURSTS.widths["half_percent"]) - 1
    packed = (
        BURSTS.pack(place=at, half_percent=min(most, round(200 * loss)))
        for at, loss in losses
        if at < NO_FEEDER
    )
    return b"".join(islice(packed, MOST_BURSTY))


def points_digest(names: Iterable[str]) -> int:
    return crc32("\n".join(sorted(names)).encode()) % (1 << HOLDING.widths["points"])


def account_every_s(relay: int) -> float:
    """How often a relay gives its account while nothing changes.

    A roof does not know the city's size, but its number is a lower bound. So a village is heard from every
    second, and all of 4,000 relays together cost 200 facts a second.
    """
    return min(SLOWEST_S, max(QUICKEST_S, relay / RELAYS_PER_S))


def read_account(origin: int, frame: int, page: int, body: bytes) -> AccountFact | None:
    if page == SERVED_PAGE and len(body) == SERVED.size:
        layers, dark, layer_time, feeder, lag, has_server, was_off = SERVED.unpack(body).values()
        return ServedFact(
            origin, frame, layers, dark, layer_time, feeder, lag, bool(has_server), bool(was_off)
        )
    if page == HOLDING_PAGE and len(body) == HOLDING.size:
        return HoldingFact(origin, frame, *HOLDING.unpack(body).values())
    if page == BURSTS_PAGE and len(body) % BURSTS.size == 0:
        each = (BURSTS.unpack(body[at : at + BURSTS.size]) for at in range(0, len(body), BURSTS.size))
        return BurstsFact(origin, frame, tuple((one["place"], one["half_percent"] / 200) for one in each))
    return None
