"""A mesh with its backhaul redrawn as relays and links, which is all that the searches know.

A relay with both kinds of link gets a twin, its *port*, which holds its backhaul links. A port interferes
with nobody, so what it sends costs no airtime. A relay with only backhaul is its own port. A link that is too
thin for the whole stream gets a *throttle* in its middle, which has only as many slots as the link can carry.
So a thin link and a crowded frame limit the rate in the same way, and one max-min search weighs both.

A port hears its relay only if that sends on the air, which would waste slots. So it also has a *tap*: a link
to the neighbour from which the relay gets the stream. A tap is real in that direction only.

Invariant: the mesh's own relays keep their numbers and their interference.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

import numpy as np
from scipy import sparse

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import Link, Mesh, Revision, Site, Way, link
from lanterncast.model.score import is_usable
from lanterncast.planner.backhaul.capacity import layers_within, slot_rates, video_mbps
from lanterncast.planner.graphs import Flags
from lanterncast.planner.turns import Turns


@dataclass(frozen=True, eq=False, kw_only=True)
class Ported(Mesh):
    real: Mesh
    port: Mapping[int, int] = field(default_factory=dict)
    """For each relay that has backhaul."""
    throttle: Mapping[Link, int] = field(default_factory=dict)
    most_slots: Mapping[int, int] = field(default_factory=dict)
    """For each throttle."""

    @cached_property
    def on_air(self) -> Flags:
        flags = np.arange(len(self.relays)) < len(self.real.relays)
        flags[[relay for relay in self.port if not self.real.neighbours[relay]]] = False
        return flags

    @cached_property
    def interference(self) -> sparse.csr_array:
        pairs = sparse.triu(self.real.interference).tocoo()
        kept = self.on_air[pairs.row] & self.on_air[pairs.col]
        return self._symmetric(np.column_stack([pairs.row[kept], pairs.col[kept]]))

    def turns(self, real: Turns) -> Turns:
        """Whatever is off the air takes the frame's last slot, where it disturbs nobody."""
        spare, on_air = ((0, self.radio.slots - 1),), self.on_air.tolist()
        return real._replace(of_relay=tuple(real.of_relay[r] if on else spare for r, on in enumerate(on_air)))

    def links_for(self, pair: Link) -> list[Link]:
        """Those that stand for a backhaul link."""
        a, b = (self.port[end] for end in pair)
        middle = self.throttle.get(pair)
        return [link(a, b)] if middle is None else [(a, middle), (b, middle)]


@lru_cache(maxsize=4)
def ported(
    mesh: Mesh, backhaul: tuple[Backhaul, ...], drained: frozenset[int], taps: frozenset[Way]
) -> Ported:
    """`backhaul` is the mesh's, with its present losses. A `drained` relay sends nothing, so has no port.

    Each of `taps` is a feeder, and then the relay whose port hears it.
    """
    sites, links, rates = list(mesh.relays), list(mesh.links), slot_rates(mesh)
    port, throttle, most_slots = dict[int, int](), dict[Link, int](), dict[int, int]()

    def added(name: str, beside: int, gateway: bool = False) -> int:
        sites.append(Site(name, sites[beside].x, sites[beside].y, gateway))
        return len(sites) - 1

    for relay in sorted(mesh.backhaul_at):
        site, port[relay] = sites[relay], relay
        if mesh.neighbours[relay] and relay not in drained:
            port[relay] = added(f"{site.id}'s backhaul", relay, site.gateway)
            links += [(relay, port[relay])] * (not site.gateway)
    links += sorted((feeder, port[relay]) for feeder, relay in taps)
    for each in backhaul:
        (a, b), slots = each.pair, layers_within(rates, video_mbps(mesh, each))
        is_thin = slots < len(rates) - 1 and is_usable(mesh, each)
        # Two drained relays may have a link already, which must stay apart from this one.
        if is_thin or (a in mesh.neighbours[b] and {a, b} <= drained):
            throttle[a, b] = middle = added(f"the backhaul from {sites[a].id} to {sites[b].id}", a)
            most_slots[middle] = slots if is_thin else mesh.radio.slots
            links += [(port[a], middle), (port[b], middle)]
        else:
            links.append(link(port[a], port[b]))
    turns = tuple((r, row) for each in mesh.revisions for r, row in each.rows if row.turns)
    return Ported(
        mesh.name, mesh.radio, mesh.layers, tuple(sites), tuple(links), mesh.access_points,
        revisions=(Revision(rows=turns),) if turns else (),
        real=mesh, port=port, throttle=throttle, most_slots=most_slots,
    )  # fmt: skip


def throttles(mesh: Mesh) -> Mapping[int, int]:
    """The slots that each may hold, which are the frame's first. An ordinary mesh has none."""
    return mesh.most_slots if isinstance(mesh, Ported) else {}


def ports(mesh: Mesh) -> list[int]:
    """Those that can send every layer at nobody's cost. An ordinary mesh has none."""
    return [port for port in mesh.port.values() if not mesh.on_air[port]] if isinstance(mesh, Ported) else []


def timekeepers(mesh: Mesh) -> list[int]:
    """Those that know true time without the air: the gateways, and whoever has backhaul."""
    wired = (
        [*mesh.port, *mesh.port.values(), *mesh.most_slots] if isinstance(mesh, Ported) else mesh.backhaul_at
    )
    return sorted({*mesh.gateways, *wired})
