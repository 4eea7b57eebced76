"""An upper bound on the lowest rate of any valid plan, with the crowded place that proves it.

Rungs are ruled out from the top down: first by the senders that no plan can do without, then by linear
programs over the most crowded districts, and last by an integer program. Running out of time only loosens it.
What is ruled out is a number of slots, so the proof holds for every way of sharing them between layers.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator
from time import monotonic

import numpy as np
from msgspec import Struct

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Ladder, rungs
from lanterncast.model.score import reachable
from lanterncast.planner.backhaul.capacity import layers_within
from lanterncast.planner.bound.backhaul import narrowest, relieved
from lanterncast.planner.bound.crowds import Load, heavy_crowds, turn_slots
from lanterncast.planner.demand import asking
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.dependence import dependants
from lanterncast.planner.local.reach import flood
from lanterncast.planner.local.table import links_of, without

DISTRICT_RELAYS = 300
"""A district is first tried at this size, and the most promising then at twice the size."""
CENTRE_RELAYS = 50
"""No two districts have their centres among the same so many relays."""
GLANCE_S = 1.0
FORCED_SEEDS = 8
MOST_INTERFERERS = 400


class Bound(Struct, frozen=True):
    floor: int
    """No valid plan has a higher one."""
    reason: str
    relays: tuple[int, ...] = ()
    """The bottleneck of the next rate up. Empty if the top rate was not ruled out."""
    missing_slots: int = 0
    """Somewhere in the bottleneck the next rate needs at least this many slots more than a frame has."""
    mbps: float = math.inf
    """No valid plan has a higher `floor_mbps`."""


def floor_bound(
    mesh: Mesh,
    conditions: Conditions | None = None,
    *,
    reached: int = 0,
    reached_mbps: float = 0,
    seconds: float = 5,
    whole_layers: bool = False,
) -> Bound:
    """Tries for about `seconds` to rule out what lies above a floor or a rate that some plan has `reached`.

    With `whole_layers` it bounds only the plans that thin none.
    """
    deadline, top, top_mbps = monotonic() + seconds, len(mesh.layers), mesh.layers[-1].mbps
    higher = [
        (ladder, layers)
        for ladder, layers in rungs(mesh, reached, thin=not whole_layers)
        if mesh.rates_mbps(ladder)[layers] > reached_mbps
    ]
    bound = Bound(
        top, f"{top_mbps:g} Mbps was not ruled out" if higher else "there is no higher rate", mbps=top_mbps
    )
    now = conditions or Conditions.of(mesh)
    if higher and (narrow := _by_backhaul(mesh, now, thin=not whole_layers)):
        bound, higher = narrow, [rung for rung in higher if mesh.rates_mbps(rung[0])[rung[1]] <= narrow.mbps]
    if not (city := _City(mesh, now)).has_air:
        return bound
    # There may be thousands of rungs, so halving finds the lowest that the quickest proof rules out.
    easy = bisect_left(higher, True, key=lambda rung: city.forced(*rung).slots > mesh.radio.slots)
    for ladder, layers in reversed(higher[: easy + 1]):
        loads = city.loads(ladder, layers, deadline)
        load = next((load for load in loads if load.slots > mesh.radio.slots), None)
        if load is None:
            break
        crowded = _explained(mesh, ladder, layers, load, thin=not whole_layers)
        bound = crowded if crowded.mbps <= bound.mbps else bound
    return bound


def _by_backhaul(mesh: Mesh, conditions: Conditions, *, thin: bool) -> Bound | None:
    if not (found := narrowest(mesh, conditions)):
        return None
    (backhaul, point), rates = found, mesh.rates_mbps(mesh.whole_ladder)
    (a, b), floor = backhaul.ends, layers_within(rates, backhaul.mbps)
    reason = (
        f"the widest path to {mesh.access_points[point].id} crosses the backhaul link from "
        f"{mesh.relays[a].id} to {mesh.relays[b].id}, whose {backhaul.mbps:g} Mbps must also carry headers, "
        "repairs and control"
    )
    return Bound(floor, reason, backhaul.pair, mbps=backhaul.mbps if thin else rates[floor])


class _City:
    def __init__(self, mesh: Mesh, conditions: Conditions) -> None:
        self._mesh = relieved(mesh, conditions)
        self._links = without(links_of(self._mesh), conditions.down_links)
        self._live = flood(self._links, np.ones(len(mesh.relays), np.int64), 1) > 0
        self.has_air = bool(self._live.any())
        counted = np.isin(np.arange(len(mesh.relays)), list(reachable(mesh, conditions)))
        self._asking = asking(mesh, conditions) * counted
        self._places = np.array([(site.x, site.y) for site in mesh.relays])

    def loads(self, ladder: Ladder, floor: int, deadline: float) -> Iterator[Load]:
        """Ever dearer lower bounds on the slots that so many layers of this ladder need."""
        yield self.forced(ladder, floor)
        if monotonic() >= deadline:
            return
        from lanterncast.planner.bound.relaxation import Relaxation  # ortools is slow to import.

        start, to, _ = self._links
        live = np.flatnonzero(self._live).tolist()
        near = {relay: set(to[start[relay] : start[relay + 1]].tolist()) for relay in live}
        asks = dict(enumerate((self._asking[1 : floor + 1] > 0).sum(axis=0).tolist()))

        def around(centre: int, size: int) -> Relaxation:
            return Relaxation(self._mesh, near, asks, sorted(self._nearest(centre, size).tolist()), ladder)

        def share(part: float) -> float:
            return monotonic() + part * (deadline - monotonic())

        if len(live) <= DISTRICT_RELAYS:
            whole = around(live[0], len(live))
            yield whole.linear(share(0.5), 1e-3)
            yield whole.integer(deadline)
            return
        glances, until = [], share(0.5)
        for centre in self._centres():
            if monotonic() >= until:
                break
            load = around(centre, DISTRICT_RELAYS).linear(min(until, monotonic() + GLANCE_S), 1e-2)
            glances.append((-load.slots, centre))
            yield load
        for _, centre in sorted(glances):
            if monotonic() + GLANCE_S < deadline:
                yield around(centre, 2 * DISTRICT_RELAYS).linear(share(0.6), 1e-3)

    def forced(self, ladder: Ladder, floor: int) -> Load:
        """The heaviest crowd of relays that stand on every path to someone who asks."""
        mesh, slots = self._mesh, np.zeros(len(self._live))
        for size, asked in zip(ladder[:floor], self._asking[1:], strict=False):
            slots += size * (dependants(self._links, self._live, self._live, asked) > 0)
        best = Load()
        for seed in np.argsort(-(mesh.interference @ slots + slots) * (slots > 0), kind="stable")[
            :FORCED_SEEDS
        ]:
            around = np.append(mesh.interference[[seed]].indices, seed)
            around = around[np.argsort(-slots[around], kind="stable")]
            around = around[self._live[around]][:MOST_INTERFERERS]
            if slots[seed]:
                for members in heavy_crowds(mesh.interference[around][:, around].toarray(), slots[around]):
                    crowd = around[members]
                    senders = tuple(sorted(crowd[slots[crowd] > 0].tolist()))
                    best = max(best, Load(slots[crowd].sum() + turn_slots(len(crowd)), (senders,)))
        return best

    def _centres(self) -> Iterator[int]:
        """Likeliest first: a relay with few links takes a large share of a sender."""
        senders = self._mesh.interference @ (self._live / np.maximum(np.diff(self._links.start), 1))
        taken = ~self._live
        for centre in np.argsort(-senders, kind="stable").tolist():
            if not taken[centre]:
                taken[self._nearest(centre, CENTRE_RELAYS)] = True
                yield centre

    def _nearest(self, centre: int, count: int) -> Ints:
        live = np.flatnonzero(self._live)
        return live[
            np.argsort(np.hypot(*(self._places[live] - self._places[centre]).T), kind="stable")[:count]
        ]


def _most_mbps(mesh: Mesh, slots: int) -> float:
    """What so many slots can be worth, spent on the base and then on the layers that add most for each."""
    base, *upper = mesh.layers
    worth = [(high.mbps - low.mbps) / high.slots for low, high in zip(mesh.layers, upper, strict=False)]
    by_slot = sorted(
        np.repeat(worth, [layer.slots for layer in upper]).tolist() if upper else [], reverse=True
    )
    return round(base.mbps + sum(by_slot[: slots - base.slots]), 6) if slots >= base.slots else 0.0


def _explained(mesh: Mesh, ladder: Ladder, layers: int, load: Load, *, thin: bool) -> Bound:
    rates = mesh.rates_mbps(ladder)
    needed, relays = math.ceil(load.slots), tuple(sorted(set().union(*load.crowds)))
    names = ", ".join(mesh.relays[relay].id for relay in load.crowds[0][:4])
    names += ", ..." if len(load.crowds[0]) > 4 else ""
    where = "among" if len(load.crowds) == 1 else "somewhere among"
    reason = (
        f"{rates[layers]:g} Mbps needs at least {needed} slots, and a frame has {mesh.radio.slots}, "
        f"{where} {len(relays)} relays ({names})"
    )
    mbps = _most_mbps(mesh, sum(ladder[:layers]) - 1) if thin else rates[layers - 1]
    return Bound(layers - 1, reason, relays, needed - mesh.radio.slots, mbps)
