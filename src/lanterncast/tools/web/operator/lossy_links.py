"""The links that the controllers believe to lose packets, and what each costs in the running plan."""

from collections.abc import Container, Mapping
from functools import lru_cache
from heapq import nsmallest

import numpy as np
from msgspec import Struct

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import WEAK_LOSS, Link, Mesh, link
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.model.score import feeding_link, tree_links
from lanterncast.planner.price import price
from lanterncast.protocol.net.bulletins import ways_of
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.plan_costs import Rates

LOSSY = 0.05


class PlanCost(Struct, frozen=True):
    """What the plans that were made for a link's loss still take, anywhere in the city."""

    access_points: int
    mbps: float
    """The most that one of them lacks."""
    links: int
    """How many links those plans were made for."""


class LossyLink(Struct, frozen=True):
    link: tuple[str, str]
    backhaul: bool
    loss: float
    """In its worse direction."""
    each_way: tuple[float, float]
    one_way: bool
    slots: int
    """In each frame, that its sender holds for its repairs. One sender's links share them."""
    access_points: int
    """Those that the tree feeds through it."""
    viewers: int
    mbps: float | None
    """What those access points get, on average."""
    asked_mbps: float | None
    lowest_mbps_before: float | None
    """The city's lowest rate before the plan that `costs`."""
    costs: PlanCost | None


def lossy(monitor: Monitor) -> dict[Link, float]:
    """One that is cut, or has a relay down, is told as that instead."""
    if not (found := {ends: loss for ends, loss in monitor.run.losses.items() if loss >= LOSSY}):
        return {}
    mesh = monitor.mesh
    failed = monitor.run.world.cut | mesh.retired_links | mesh.links_at(monitor.down_relays | mesh.retired)
    return {ends: loss for ends, loss in found.items() if ends not in failed}


def filed(mesh: Mesh) -> dict[Link, float]:
    """Returns what the mesh file says of each link of either kind that loses anything, the worse way."""
    return dict(mesh.link_loss) | {each.name: each.worse_loss for each in mesh.backhaul if each.worse_loss}


def worsened(monitor: Monitor) -> dict[Link, float]:
    """Those that lose at least twice what the mesh file says."""
    surveyed = filed(monitor.mesh)
    return {ends: loss for ends, loss in lossy(monitor).items() if loss >= 2 * surveyed.get(ends, 0)}


def both_ways(monitor: Monitor, ends: Link) -> tuple[float, float]:
    """From its first relay, and back."""
    losses, (there, back) = monitor.run.way_losses, ways_of(ends)
    return _rounded(losses.get(there, 0)), _rounded(losses.get(back, 0))


@lru_cache(1024, typed=True)
def _rounded(loss: float) -> float:
    """A large city has 30,000 of them, in few steps."""
    return round(loss, 3)


def _is_one_way(there: float, back: float) -> bool:
    return 2 * min(there, back) < max(there, back)


def in_words(monitor: Monitor, losses: Mapping[Link, float]) -> str:
    """Such as "link r1 to r7 loses 20%", or "3 links lose up to 20%, as r7 to r1 does one way"."""
    worst = max(losses, key=losses.__getitem__, default=None)
    if worst is None:
        return ""
    there, back = both_ways(monitor, worst)
    one_way = " one way" * _is_one_way(there, back)
    way = worst[::-1] if one_way and back > there else worst
    ends, loss = " to ".join(monitor.mesh.relays[relay].id for relay in way), f"{losses[worst]:.0%}"
    if len(losses) == 1:
        return f"{'backhaul ' * is_backhaul(worst)}link {ends} loses {loss}{one_way}"
    return f"{len(losses):,} links lose up to {loss}, as {ends} does{one_way}"


def costed(
    monitor: Monitor, most: int | None = None, among: Container[Link] | None = None
) -> dict[Link, LossyLink]:
    """The worst first: by what its plans take, what is lacking behind it, its slots, and then its loss."""
    mesh, plan, losses = monitor.mesh, monitor.plan, lossy(monitor)
    losses = losses if among is None else {ends: loss for ends, loss in losses.items() if ends in among}
    if not losses:
        return {}
    behind = _behind(monitor, plan, losses) if plan else {}
    slots = {ends: count for (_, ends), count in repair_slots(mesh, plan, losses).items()} if plan else {}
    lacks = {ends: round((mbps - asked) * losses[ends], 3) for ends, (*_, mbps, asked) in behind.items()}
    planned = _plan_costs(monitor)
    takes = {ends: cost.access_points * cost.mbps / cost.links for ends, (cost, _) in planned.items()}
    ranks = [
        (-takes.get(ends, 0), lacks.get(ends, 0), -slots.get(ends, 0), -loss, ends)
        for ends, loss in losses.items()
    ]

    def cost(ends: Link) -> LossyLink:
        points, viewers, mbps, asked_mbps = behind.get(ends, (0, 0, 0, 0))
        costs, lowest_before = planned.get(ends, (None, None))
        return LossyLink(
            (mesh.relays[ends[0]].id, mesh.relays[ends[1]].id),
            is_backhaul(ends),
            _rounded(losses[ends]),
            each_way := both_ways(monitor, ends),
            _is_one_way(*each_way),
            slots.get(ends, 0),
            round(points),
            round(viewers),
            round(mbps / points, 2) if points else None,
            round(asked_mbps / points, 2) if points else None,
            lowest_before,
            costs,
        )

    return {ends: cost(ends) for *_, ends in nsmallest(most or len(ranks), ranks)}


def _plan_costs(monitor: Monitor) -> dict[Link, tuple[PlanCost, float]]:
    """For each link that the leader has named as a costly plan's reason, with the lowest rate before that."""
    index, lacking = monitor.mesh.relay_index, dict[Link, Rates]()
    found: dict[Link, tuple[PlanCost, float]] = {}
    for debt, mbps in monitor.plan_costs.owed():
        change = debt.cause.change
        for ends in (link(index[a], index[b]) for a, b in change.links if mbps.any()):
            lacking[ends] = total = lacking.get(ends, 0) + mbps
            links = len(change.links) + change.more
            cost = PlanCost(int((total > 0).sum()), round(float(total.max()), 2), links)
            found[ends] = cost, debt.lowest_before_mbps
    return found


def _behind(monitor: Monitor, plan: Plan, links: Container[Link]) -> dict[Link, list[float]]:
    """For those in the tree: the access points fed through it, their viewers, Mbps and Mbps asked for."""
    mesh = monitor.mesh
    rates = np.array(mesh.rates_mbps(monitor.ladder))[np.minimum(monitor.gets(), monitor.asks)]
    asked = np.array(mesh.rates_mbps(mesh.whole_ladder))[monitor.asks]
    columns = (np.ones(len(rates)), monitor.viewers, rates, asked)
    sums = [np.bincount(monitor.homes, column, len(mesh.relays)).tolist() for column in columns]
    upwards = list(tree_links(mesh, plan))[::-1]
    for totals in sums:
        for parent, child in upwards:
            totals[parent] += totals[child]
    return {
        ends: [totals[child] for totals in sums]
        for parent, child in upwards
        if (ends := feeding_link(mesh, plan, parent, child)) in links
    }


def repair_slots(mesh: Mesh, plan: Plan, losses: Mapping[Link, float]) -> dict[tuple[int, Link], int]:
    """By sender and link to a child: what the loss costs, as far as the sender holds that much.

    It may hold more, but only because nobody else wanted it.
    """
    ladder = ladder_of(mesh, plan)
    feeds = ((parent, feeding_link(mesh, plan, parent, child)) for parent, child in tree_links(mesh, plan))
    keys = [(parent, ends) for parent, ends in feeds if losses.get(ends) and not is_backhaul(ends)]
    rows = [plan.rows[parent].slots for parent, _ in keys]
    video = np.array([sum(ladder[: len(row)]) for row in rows], dtype=np.int64)
    needed = price(video, np.minimum([losses[ends] for _, ends in keys], WEAK_LOSS))
    held = np.minimum(needed, [sum(map(len, row)) for row in rows])
    return dict(zip(keys, (held - video).tolist(), strict=True))
