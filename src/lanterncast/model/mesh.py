"""The mesh: relays, links, access points and who interferes with whom.

In memory a relay is its position in the mesh file; ids appear only in files and on pages.
"""

import hashlib
from collections import deque
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from importlib import import_module
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from lanterncast.model.backhaul import ACROSS, Backhaul, backhaul_link
from lanterncast.model.errors import UserError
from lanterncast.model.row import Row

if TYPE_CHECKING:
    from scipy import sparse

HEADER_BYTES = 40
MAX_RELAYS = 32_000
MAX_LAYERS = 15
MAX_METRES = 1e8
MAX_INTERFERING_PAIRS = 20_000_000
ROUNDING_MBPS = 0.001
USABLE_LOSS = 0.2
"""The most that a link may lose and still count toward reachability, in each direction."""
WEAK_LOSS = 0.6
"""The most that a link which is not usable may lose and still be weak, in each direction."""

Link = tuple[int, int]
"""Two relays, the lower first. The name of a backhaul link has the higher first."""
Way = tuple[int, int]
"""One direction of a link: its sender, and then its hearer."""

AddedRoofs = tuple[tuple[str, str], ...]
"""Each roof that `apply` has ever added, in order, with the founder whose machine it shares."""

Mbps = Annotated[float, Meta(ge=0, le=1e6)]

Losses = tuple[tuple[Link, float], ...]
"""The share of packets lost on each link that loses any, sorted by link."""


def link(a: int, b: int) -> Link:
    return (a, b) if a < b else (b, a)


def link_to(relay: int, neighbour: int) -> Link:
    """Returns the link of either kind that leads to a neighbour, which is named as the relay names it."""
    return link(relay, neighbour) if neighbour < ACROSS else backhaul_link(relay, neighbour - ACROSS)


class Radio(Struct, frozen=True):
    frame_ms: Annotated[float, Meta(ge=1, le=100)] = 10.0
    slots: Annotated[int, Meta(ge=1, le=4096)] = 120
    slot_bytes: Annotated[int, Meta(ge=128, le=9000)] = 540
    guard_us: Annotated[float, Meta(gt=0)] = 8.0
    interference_m: Annotated[float, Meta(gt=0, le=MAX_METRES)] = 1200.0

    @property
    def frame_ns(self) -> int:
        return round(self.frame_ms * 1_000_000)

    @property
    def payload_bytes(self) -> int:
        """What a slot carries of the stream."""
        return self.slot_bytes - HEADER_BYTES

    @property
    def slot_mbps(self) -> float:
        """What one slot in every frame carries of the stream."""
        return self.payload_bytes * 8 / self.frame_ms / 1000

    def frame_bytes(self, mbps: float) -> int:
        """Returns what a backhaul link of this capacity carries in a frame."""
        return int(round(mbps * self.frame_ms * 125, 6))

    def frames(self, seconds: float) -> int:
        return round(seconds * 1000 / self.frame_ms)


class Layer(Struct, frozen=True):
    mbps: Annotated[float, Meta(gt=0, le=1e6)]
    slots: Annotated[int, Meta(ge=1, le=4096)]


DEFAULT_LAYERS = (Layer(0.4, 1), Layer(1.2, 2), Layer(2.0, 2), Layer(3.6, 4), Layer(6.0, 6))


class Site(Struct, frozen=True, omit_defaults=True):
    """Where a relay stands."""

    id: str
    x: float
    y: float
    gateway: bool = False


class AccessPoint(Struct, frozen=True, omit_defaults=True):
    id: str
    relay: int
    asks: int
    least_mbps: float = 0
    """Its guarantee: it gets so much, or all that it asks, before any other gets more than the base."""


class Origin(Struct, frozen=True):
    """The place on Earth at x = 0, y = 0, for meshes that came from a map."""

    lat: float
    lon: float


class Revision(Struct, frozen=True, omit_defaults=True):
    """What one `apply` adds to a mesh (`model.lineage`)."""

    relays: tuple[Site, ...] = ()
    links: tuple[Way, ...] = ()
    """As the file lists them."""
    losses: tuple[tuple[Way, float], ...] = ()
    rows: tuple[tuple[int, Row], ...] = ()
    """The relays to which it gives a turn or rescue slots, each with its row of the rescue plan."""
    rescuers: frozenset[int] = frozenset()
    """The ends of its links that have rescue slots. Both are chosen once, when it is admitted."""
    cabled: tuple[int, ...] = ()
    """The earlier relays that it makes gateways."""
    crowded_out: frozenset[int] = frozenset()
    """The gateways for which the rescue had no slots when it was admitted."""
    backhaul: tuple[Backhaul, ...] = ()

    @property
    def new_neighbours(self) -> list[tuple[int, int]]:
        """Each end of each link that it adds, with its name for the other end."""
        ends = [(a, b, 0) for a, b in self.links] + [(*each.ends, ACROSS) for each in self.backhaul]
        return [(near, far + kind) for a, b, kind in ends for near, far in ((a, b), (b, a))]


Revisions = tuple[Revision, ...]


@dataclass(frozen=True, eq=False)
class Mesh:
    name: str
    radio: Radio
    layers: tuple[Layer, ...]
    relays: tuple[Site, ...]
    links: tuple[Link, ...]
    access_points: tuple[AccessPoint, ...]
    origin: Origin | None = None
    link_loss: Losses = ()
    """From launch, in each link's worse direction."""
    lesser_loss: tuple[tuple[Way, float], ...] = ()
    """The other direction, of each link whose two differ."""
    listed_backward: frozenset[Link] = frozenset()
    """The links that the file lists with the higher relay first."""
    retired: frozenset[int] = frozenset()
    retired_links: frozenset[Link] = frozenset()
    installed: "Mesh | None" = None
    """In a mesh that `apply` has altered: the relays and other links taken down, and the mesh as it was."""
    revisions: Revisions = ()
    """What it has added to that."""
    added_roofs: AddedRoofs = ()
    """Of the cluster from which its file was taken."""
    uncabled: frozenset[int] = frozenset()
    """The relays that have been gateways, and stand as ordinary ones."""
    follows: str = ""
    """If its file was taken from an altered mesh, the installed one's digest. So it never has that digest."""
    backhaul: tuple[Backhaul, ...] = ()
    """At most one between any two relays, which may have a link as well."""
    slow_links: tuple[tuple[Link, float], ...] = ()
    """Those that a map rated below the channel, with their Mbps. Plans take no account of that."""
    shares_wards: bool = True
    """Not in its file. Roofs that 0.5.0 set up have a ward for each gateway (`messages.wards`)."""

    def __post_init__(self) -> None:
        """SciPy is slow to load. A relay has no mesh and never does, and no other node waits for it later."""
        import_module("scipy.spatial")

    @property
    def standing_links(self) -> list[Link]:
        return [
            ends for ends in self.links if ends not in self.retired_links and self.retired.isdisjoint(ends)
        ]

    @property
    def standing_backhaul(self) -> list[Backhaul]:
        gone = self.retired_links
        return [
            each for each in self.backhaul if each.name not in gone and self.retired.isdisjoint(each.ends)
        ]

    @property
    def all_standing(self) -> list[Link]:
        """The names of the standing links of both kinds."""
        return self.standing_links + [each.name for each in self.standing_backhaul]

    @cached_property
    def way_loss(self) -> dict[Way, float]:
        """From launch, in each direction that loses anything."""
        lesser = dict(self.lesser_loss)
        both = ((way, loss) for ends, loss in self.link_loss for way in (ends, ends[::-1]))
        return {way: least for way, loss in both if (least := min(loss, lesser.get(way, loss)))}

    def with_way_loss(self, losses: Mapping[Way, float]) -> "Mesh":
        """The same mesh with these losses. A direction that is not named loses nothing."""
        worse = {link(a, b): max(loss, losses.get((b, a), 0)) for (a, b), loss in losses.items() if loss}
        both = ((way, loss) for ends, loss in worse.items() for way in (ends, ends[::-1]))
        lesser = ((way, own) for way, loss in both if (own := losses.get(way, 0.0)) < loss)
        return replace(self, link_loss=tuple(sorted(worse.items())), lesser_loss=tuple(sorted(lesser)))

    def as_listed(self, ends: Link) -> Way:
        return ends[::-1] if ends in self.listed_backward else ends

    @cached_property
    def whole_ladder(self) -> tuple[int, ...]:
        return tuple(layer.slots for layer in self.layers)

    def rates_mbps(self, ladder: Sequence[int]) -> list[float]:
        """What 0, 1, 2, ... layers carry when each takes the slots in `ladder`."""
        rates, below = [0.0], 0.0
        for layer, slots in zip(self.layers, ladder, strict=True):
            rates.append(rates[-1] + (layer.mbps - below) * slots / layer.slots)
            below = layer.mbps
        return [round(rate, 6) for rate in rates]

    @cached_property
    def relay_index(self) -> dict[str, int]:
        return {site.id: relay for relay, site in enumerate(self.relays)}

    @cached_property
    def access_point_index(self) -> dict[str, int]:
        return {point.id: position for position, point in enumerate(self.access_points)}

    @cached_property
    def gateways(self) -> tuple[int, ...]:
        return tuple(relay for relay, site in enumerate(self.relays) if site.gateway)

    @cached_property
    def gateways_ever(self) -> tuple[int, ...]:
        return tuple(sorted(self.uncabled.union(self.gateways)))

    def with_gateways(self, gateways: Iterable[int]) -> "Mesh":
        """Itself, if it has just these."""
        sites, changed = list(self.relays), set(gateways).symmetric_difference(self.gateways)
        for relay in changed:
            sites[relay] = Site(sites[relay].id, sites[relay].x, sites[relay].y, not sites[relay].gateway)
        return replace(self, relays=tuple(sites)) if changed else self

    @cached_property
    def least_mbps(self) -> tuple[tuple[int, float], ...]:
        """Each access point that has a guarantee, with it."""
        return tuple((n, point.least_mbps) for n, point in enumerate(self.access_points) if point.least_mbps)

    @cached_property
    def access_points_at(self) -> tuple[tuple[int, ...], ...]:
        """For each relay, the positions of its access points in `access_points`."""
        found: list[list[int]] = [[] for _ in self.relays]
        for position, point in enumerate(self.access_points):
            found[point.relay].append(position)
        return tuple(map(tuple, found))

    @cached_property
    def adjacency(self) -> "sparse.csr_array":
        """The links as a symmetric boolean matrix with sorted rows."""
        return self._symmetric(np.array(self.links, dtype=np.int32).reshape(-1, 2))

    @cached_property
    def neighbours(self) -> tuple[tuple[int, ...], ...]:
        rows = np.split(self.adjacency.indices, self.adjacency.indptr[1:-1])
        return tuple(tuple(row.tolist()) for row in rows)

    @cached_property
    def backhaul_at(self) -> dict[int, dict[int, Backhaul]]:
        """For each relay that has any backhaul links, those links by their other ends."""
        found: dict[int, dict[int, Backhaul]] = {}
        for each in self.backhaul:
            for near, far in (each.ends, each.ends[::-1]):
                found.setdefault(near, {})[far] = each
        return found

    @cached_property
    def joined_to(self) -> tuple[tuple[int, ...], ...]:
        """For each relay, the relays that links of either kind join it to."""
        if not self.backhaul:
            return self.neighbours
        return tuple(tuple(dict.fromkeys(other for other, _ in links)) for links in self.links_from)

    @cached_property
    def links_from(self) -> tuple[tuple[tuple[int, Link], ...], ...]:
        """For each relay, the other end and the name of each of its links of either kind."""
        return tuple(
            (
                *((other, link(relay, other)) for other in near),
                *((other, each.name) for other, each in self.backhaul_at.get(relay, {}).items()),
            )
            for relay, near in enumerate(self.neighbours)
        )

    @cached_property
    def interference(self) -> "sparse.csr_array":
        """Who interferes with whom, in the same form: within range, or within two links."""
        from scipy import sparse
        from scipy.spatial import KDTree

        places = np.array([(site.x, site.y) for site in self.relays], dtype=float)
        tree, degrees = KDTree(places), np.diff(self.adjacency.indptr).astype(np.int64)
        if len(places) ** 2 > 2 * MAX_INTERFERING_PAIRS and (
            max(tree.count_neighbors(tree, self.radio.interference_m), degrees @ degrees)
            > 2 * MAX_INTERFERING_PAIRS
        ):
            raise UserError(
                f"mesh {self.name!r} is past the limit of {MAX_INTERFERING_PAIRS:,} interfering pairs;"
                " are x and y in metres?"
            )
        close = tree.query_pairs(self.radio.interference_m * (1 + 1e-9), output_type="ndarray")
        close = close[np.hypot(*(places[close[:, 0]] - places[close[:, 1]]).T) <= self.radio.interference_m]
        linked = sparse.triu(self.adjacency + self.adjacency @ self.adjacency, k=1).tocoo()
        return self._symmetric(np.concatenate([close, np.column_stack([linked.row, linked.col])]))

    @cached_property
    def fingerprint(self) -> str:
        """Equal for two meshes exactly when a plan for one is a plan for the other."""
        shape = (self.radio, self.layers, self.relays, sorted(self.links))
        backhaul = sorted((each.pair, float(each.mbps)) for each in self.backhaul)
        return hashlib.sha256(msgspec.msgpack.encode((*shape, *backhaul))).hexdigest()[:16]

    @cached_property
    def digest(self) -> str:
        """Equal for two meshes exactly when machines that hold them can run together."""
        backhaul = sorted(
            (each.pair, *map(float, (*map(each.loss_from, each.pair), each.delay_ms)))
            for each in self.backhaul
        )
        whole = (self.fingerprint, self.access_points, sorted(self.link_loss), *self.lesser_loss, *backhaul)
        marked = (whole, self.follows) if self.follows else whole
        return hashlib.sha256(msgspec.msgpack.encode(marked)).hexdigest()[:16]

    def joins(self, a: int, b: int) -> bool:
        """Whether a link of either kind does."""
        return a in self.neighbours[b] or a in self.backhaul_at.get(b, ())

    def links_at(self, relays: Iterable[int]) -> frozenset[Link]:
        """Those of either kind that go down with these relays."""
        if self.backhaul:
            return frozenset(name for relay in relays for _, name in self.links_from[relay])
        return frozenset(link(relay, other) for relay in relays for other in self.neighbours[relay])

    def hops(
        self,
        down_links: Container[Link] = (),
        down_relays: Container[int] = (),
        unfed: Container[int] = (),
        drained: Container[int] = (),
        cabled: Iterable[int] = (),
    ) -> dict[int, int]:
        """Links of either kind from the nearest gateway, for each relay joined to one, nearest first.

        The `unfed` gateways count as ordinary relays, and the `cabled` relays as gateways. No path leads
        through the `drained`.
        """
        gateways = (*self.gateways, *cabled)
        found = {gateway: 0 for gateway in gateways if gateway not in down_relays and gateway not in unfed}
        todo, backhaul_at = deque(found), self.backhaul_at
        while todo:
            relay = todo.popleft()
            for other in () if relay in drained else self.neighbours[relay]:
                if other not in found and other not in down_relays and link(relay, other) not in down_links:
                    found[other] = found[relay] + 1
                    todo.append(other)
            if relay in backhaul_at and relay not in drained:
                for other, each in backhaul_at[relay].items():
                    if other not in found and other not in down_relays and each.name not in down_links:
                        found[other] = found[relay] + 1
                        todo.append(other)
        return found

    def _symmetric(self, pairs: NDArray[Any]) -> "sparse.csr_array":
        from scipy import sparse

        rows, columns = np.concatenate([pairs, pairs[:, ::-1]]).astype(np.int32).T
        size = len(self.relays)
        matrix = sparse.csr_array((np.ones(len(rows), dtype=bool), (rows, columns)), shape=(size, size))
        matrix.sum_duplicates()
        return matrix
