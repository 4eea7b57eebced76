"""Questions about a plan that need no cluster: whose loss would hurt most, and what a gateway would gain."""

import numpy as np
from msgspec import Struct, structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, ladder_of
from lanterncast.model.score import (
    Score,
    all_unusable,
    heard_layers,
    score,
    served_layers,
    unusable_links,
)
from lanterncast.planner.backhaul.dependence import losses_by_each, usable_paths
from lanterncast.planner.backhaul.planning import changed
from lanterncast.planner.backhaul.view import View
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.drains import silenced
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.dependence import dependants
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.table import links_of, without
from lanterncast.planner.time_reach import MISFIT, guard_shares


class Loss(Struct, frozen=True):
    """What one relay's death does to the access points of other relays."""

    relay: str
    cut_off: int
    """Access points left with no path to a gateway, which no plan can help."""
    unfed: int
    """Those that still have a path, but hear no base layer until a repair. They play on through the delay."""
    reduced: int
    """Those that keep the base layer, but lose another until a repair."""
    lost_mbps: float
    """Summed over all of them."""
    floor_after: int
    """After the first local repair, among those that still have a path."""
    mbps_after: float
    """The lowest rate then."""
    left_out_after: int
    """The access points with no path then, which those two do not count."""


class Prospect(Struct, frozen=True):
    """The best plan found with or without one more gateway."""

    gateway: str | None
    score: Score
    most_cut_off: int
    """The access points that the worst single death would leave with no path."""


def as_carried(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> Plan:
    """The plan without what cannot really be sent.

    A layer above the base stops at a sender that lacks the slots to make good its listeners' losses, and
    every layer at one that the time does not reach.
    """
    now, rows = conditions or conditions_of(mesh, plan), []
    needs = slots_needed(mesh, plan, now)
    for row, need, share in zip(plan.rows, needs, guard_shares(mesh, plan, now), strict=True):
        lacking = (layer for layer in range(1, len(row.slots)) if len(row.slots[layer]) < need[layer])
        rows.append(structs.replace(row, slots=row.slots[: 0 if share > MISFIT else next(lacking, None)]))
    return structs.replace(plan, rows=tuple(rows))


def slots_needed(mesh: Mesh, plan: Plan, conditions: Conditions) -> Ints:
    """By relay and layer: the ladder's slots, and those that make good the listeners' losses."""
    if mesh.backhaul:
        view = View.of(mesh, plan, conditions)
        ported = view.ported_plan(plan)
        return slots_needed(view.mesh, ported, view.conditions(ported))[: len(mesh.relays)]
    return Draft(mesh, plan, conditions).air.need[:, 1:]


def score_under_loss(mesh: Mesh, plan: Plan) -> Score:
    return score(mesh, as_carried(mesh, plan), conditions_of(mesh, plan))


def layers_under_loss(mesh: Mesh, plan: Plan) -> list[int]:
    """For each relay, the layers that `score_under_loss` counts."""
    return served_layers(mesh, as_carried(mesh, plan), conditions_of(mesh, plan))


def worst_losses(mesh: Mesh, plan: Plan, count: int, *, whole_layers: bool = False) -> list[Loss]:
    """Up to half by the access points that would lose the base layer, and the rest by the video lost."""
    now = Conditions.of(mesh)
    heard = heard_layers(mesh, plan, all_unusable(mesh, now))
    gets = np.zeros((len(mesh.layers) + 1, len(mesh.relays)), np.int64)
    for point in mesh.access_points:
        gets[min(point.asks, heard[point.relay]), point.relay] += 1
    losing, hurt = (losses_by_each if mesh.backhaul else _losses_on_air)(mesh, plan, gets)
    lost_mbps = np.diff(mesh.rates_mbps(ladder_of(mesh, plan))) @ losing
    no_base, no_path = losing[0], _depending(mesh, _undrained(mesh, plan.drained), gets[1:].sum(axis=0))
    by_base = np.lexsort((-lost_mbps, -no_base))[: min(-(-count // 2), np.count_nonzero(no_base))]
    by_video = np.argsort(-lost_mbps, kind="stable")[: np.count_nonzero(hurt)]
    losses = []
    for relay in list(dict.fromkeys(by_base.tolist() + by_video.tolist()))[:count]:
        down, dead = mesh.links_at([relay]), frozenset({relay})
        conditions = structs.replace(conditions_of(mesh, plan), down_links=down, dead_relays=dead)
        repaired = changed(repair, mesh, plan, conditions, whole_layers=whole_layers)
        after = score(mesh, repaired, conditions)
        losses.append(
            Loss(
                relay=mesh.relays[relay].id,
                cut_off=int(no_path[relay]),
                unfed=int(no_base[relay] - no_path[relay]),
                reduced=int(hurt[relay] - no_base[relay]),
                lost_mbps=round(float(lost_mbps[relay]), 1),
                floor_after=after.floor,
                mbps_after=after.floor_mbps,
                left_out_after=len(mesh.access_points) - after.access_points,
            )
        )
    return losses


def _losses_on_air(mesh: Mesh, plan: Plan, gets: Ints) -> tuple[Ints, Ints]:
    """As `losses_by_each`, in linear time, for a mesh with no backhaul."""
    level, layers = np.array([len(row.slots) for row in plan.rows]), range(1, len(gets))
    losing = np.array([_depending(mesh, level >= layer, gets[layer:].sum(axis=0)) for layer in layers])
    # Whoever loses any layer loses the top one that it had, so this counts each access point once.
    return losing, np.sum([_depending(mesh, level >= layer, gets[layer]) for layer in layers], axis=0)


def prospect(
    mesh: Mesh,
    roof: int | None,
    *,
    seconds: float | None,
    seed: int,
    reserve: bool,
    whole_layers: bool = False,
    drained: frozenset[int] = frozenset(),
) -> Prospect:
    """Plans afresh with `roof` cabled as a gateway. With None it gives the fair thing to compare that to."""
    mesh = mesh if roof is None else mesh.with_gateways([*mesh.gateways, roof])
    now = structs.replace(Conditions.of(mesh), drained=drained)
    plan = best_plan(mesh, now, seconds=seconds, seed=seed, reserve=reserve, whole_layers=whole_layers)
    served = score_under_loss(mesh, silenced(mesh, plan, drained))
    return Prospect(None if roof is None else mesh.relays[roof].id, served, most_cut_off(mesh, drained))


def most_cut_off(mesh: Mesh, drained: frozenset[int] = frozenset()) -> int:
    """Gateways count too: the loss of the only one cuts off everybody else."""
    points = np.array([len(points) for points in mesh.access_points_at], np.int64)
    return int(_depending(mesh, _undrained(mesh, drained), points).max())


def cut_off_by_each(start: Ints, to: Ints, source: int, worth: Ints) -> Ints:
    """For each node of any graph, the worth of the others whose every path to `source` crosses it.

    Node v's neighbours are `to[start[v] : start[v + 1]]`.
    """
    everyone = np.ones(len(worth), np.bool_)
    return dependants(Links(start, to, np.array([source], np.int64)), everyone, ~everyone, worth)


def conditions_of(mesh: Mesh, plan: Plan) -> Conditions:
    """Nothing has failed, but what the plan has drained stays so."""
    return structs.replace(Conditions.of(mesh), drained=plan.drained)


def _undrained(mesh: Mesh, drained: frozenset[int]) -> Flags:
    return np.isin(np.arange(len(mesh.relays)), list(drained), invert=True)


def _depending(mesh: Mesh, sends: Flags, worth: Ints) -> Ints:
    """For each relay, the worth of the others that a flood through these senders reaches only through it."""
    usable = (
        usable_paths(mesh) if mesh.backhaul else without(links_of(mesh), unusable_links(Conditions.of(mesh)))
    )
    return dependants(usable, sends, np.zeros_like(sends), worth)
