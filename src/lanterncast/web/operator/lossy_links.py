"""The links that the controllers believe to lose packets, and what each costs in the running plan."""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.model.score import tree_links
from lanterncast.model.world import WEAK_LOSS
from lanterncast.planner.price import price
from lanterncast.web.operator.monitor import LOSSY, Monitor


class LossyLink(Struct, frozen=True):
    link: tuple[str, str]
    loss: float
    """In its worse direction."""
    each_way: tuple[float, float]
    slots: int
    """In each frame, that its sender holds for its repairs. One sender's links share them."""
    access_points: int
    """Those that the tree feeds through it."""
    viewers: int
    mbps: float | None
    """What those access points get, on average."""
    asked_mbps: float | None
    lowest_mbps_before: float | None
    """The city's lowest rate before it turned lossy, since a plan that goes round it may cost everybody."""


def lossy(monitor: Monitor) -> dict[Link, float]:
    """One that is cut, or has a relay down, is told as that instead."""
    if not (found := {ends: loss for ends, loss in monitor.run.losses.items() if loss >= LOSSY}):
        return {}
    failed = monitor.run.world.cut | monitor.mesh.links_at(monitor.down_relays)
    return {ends: loss for ends, loss in found.items() if ends not in failed}


def worsened(monitor: Monitor) -> dict[Link, float]:
    """Those that lose at least twice what the mesh file says."""
    surveyed = dict(monitor.mesh.link_loss)
    return {ends: loss for ends, loss in lossy(monitor).items() if loss >= 2 * surveyed.get(ends, 0)}


def both_ways(monitor: Monitor, ends: Link) -> tuple[float, float]:
    """From its first relay, and back."""
    there, back = (round(monitor.run.way_losses.get(way, 0), 3) for way in (ends, ends[::-1]))
    return there, back


def in_words(monitor: Monitor, losses: Mapping[Link, float]) -> str:
    """Such as "link r1 to r7 loses 20%", or "3 links lose up to 20%, as r7 to r1 does one way"."""
    worst = max(losses, key=losses.__getitem__, default=None)
    if worst is None:
        return ""
    there, back = both_ways(monitor, worst)
    one_way = " one way" * (2 * min(there, back) < max(there, back))
    way = worst[::-1] if one_way and back > there else worst
    ends, loss = " to ".join(monitor.mesh.relays[relay].id for relay in way), f"{losses[worst]:.0%}"
    if len(losses) == 1:
        return f"link {ends} loses {loss}{one_way}"
    return f"{len(losses):,} links lose up to {loss}, as {ends} does{one_way}"


def costed(monitor: Monitor) -> dict[Link, LossyLink]:
    """The worst first: by what is lacking behind each, then by its slots, and then by its loss."""
    mesh, plan, losses = monitor.mesh, monitor.plan, lossy(monitor)
    if not losses:
        return {}
    rates = np.array(mesh.rates_mbps(monitor.ladder))[np.minimum(monitor.gets(), monitor.asks)]
    asked = np.array(mesh.rates_mbps(mesh.whole_ladder))[monitor.asks]
    columns = (np.ones(len(rates)), monitor.viewers, rates, asked)
    sums = np.array([np.bincount(monitor.homes, column, len(mesh.relays)) for column in columns]).T
    behind = {}
    for parent, child in reversed(list(tree_links(mesh, plan) if plan else ())):
        sums[parent] += sums[child]
        behind[link(parent, child)] = sums[child].tolist()
    slots = {ends: count for (_, ends), count in repair_slots(mesh, plan, losses).items()} if plan else {}
    ranked = []
    for ends, loss in losses.items():
        points, viewers, mbps, asked_mbps = behind.get(ends, (0, 0, 0, 0))
        means = [round(total / points, 2) if points else None for total in (mbps, asked_mbps)]
        names = mesh.relays[ends[0]].id, mesh.relays[ends[1]].id
        before = monitor.lowest_before_loss.get(ends)
        cost = LossyLink(
            names,
            round(loss, 3),
            both_ways(monitor, ends),
            slots.get(ends, 0),
            int(points),
            int(viewers),
            means[0],
            means[1],
            before,
        )
        ranked.append((round((mbps - asked_mbps) * loss, 3), -cost.slots, -loss, ends, cost))
    return {ends: cost for *_, ends, cost in sorted(ranked)}


def repair_slots(mesh: Mesh, plan: Plan, losses: Mapping[Link, float]) -> dict[tuple[int, Link], int]:
    """By sender and link to a child: what the loss costs, as far as the sender holds that much.

    It may hold more, but only because nobody else wanted it.
    """
    ladder, found = ladder_of(mesh, plan), {}
    for parent, child in tree_links(mesh, plan):
        if loss := losses.get(ends := link(parent, child)):
            row = plan.rows[parent].slots
            video = sum(ladder[: len(row)])
            needed = int(price(np.array(video), np.array(min(loss, WEAK_LOSS))))
            found[parent, ends] = min(needed, sum(map(len, row))) - video
    return found
