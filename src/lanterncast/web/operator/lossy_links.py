"""The links that the controllers believe to lose packets, and what each costs in the running plan."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec import Struct

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Ladder, Plan, Row, ladder_of
from lanterncast.model.score import tree_links
from lanterncast.web.operator.monitor import LOSSY, Monitor


class LossyLink(Struct, frozen=True):
    link: tuple[str, str]
    loss: float
    slots: int
    """In each frame, that senders hold for its repairs. One sender's links share them."""
    access_points: int
    """Those that the tree feeds through it."""
    viewers: int
    mbps: float | None
    """What those access points get, on average."""
    asked_mbps: float | None
    lowest_mbps_before: float | None
    """The city's lowest rate before it turned lossy, since a plan that goes round it may cost everybody."""


def lossy(monitor: Monitor) -> dict[Link, float]:
    return {ends: loss for ends, loss in monitor.run.losses.items() if loss >= LOSSY}


def worsened(monitor: Monitor) -> dict[Link, float]:
    """Those that lose at least twice what the mesh file says. A failure is told as one instead."""
    if not (found := lossy(monitor)):
        return {}
    surveyed = dict(monitor.mesh.link_loss)
    failed = monitor.run.world.cut | monitor.mesh.links_at(monitor.down_relays)
    return {
        ends: loss for ends, loss in found.items() if loss >= 2 * surveyed.get(ends, 0) and ends not in failed
    }


def in_words(mesh: Mesh, losses: Mapping[Link, float]) -> str:
    """Such as "link r1 to r7 loses 20%", or "3 links lose up to 20%, the worst from r1 to r7"."""
    worst = max(losses, key=losses.__getitem__, default=None)
    if worst is None:
        return ""
    ends, loss = " to ".join(mesh.relays[relay].id for relay in worst), f"{losses[worst]:.0%}"
    return (
        f"link {ends} loses {loss}"
        if len(losses) == 1
        else f"{len(losses):,} links lose up to {loss}, as {ends} does"
    )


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
    slots = repair_slots(mesh, plan, losses) if plan else Counter()
    ranked = []
    for ends, loss in losses.items():
        points, viewers, mbps, asked_mbps = behind.get(ends, (0, 0, 0, 0))
        means = [round(total / points, 2) if points else None for total in (mbps, asked_mbps)]
        names = mesh.relays[ends[0]].id, mesh.relays[ends[1]].id
        before = monitor.lowest_before_loss.get(ends)
        cost = LossyLink(
            names, round(loss, 3), slots[ends], int(points), int(viewers), means[0], means[1], before
        )
        ranked.append((round((mbps - asked_mbps) * loss, 3), -cost.slots, -loss, ends, cost))
    return {ends: cost for *_, ends, cost in sorted(ranked)}


def repair_slots(mesh: Mesh, plan: Plan, losses: Mapping[Link, float]) -> Counter[Link]:
    """A sender's slots beyond the ladder are for the lossy links to its children. With none, they are for the
    worst one above it, whose repairs come down the tree in a heap."""
    above: dict[int, list[Link]] = defaultdict(list)
    below: dict[int, list[Link]] = defaultdict(list)
    for parent, child in tree_links(mesh, plan):
        own = [ends for ends in [link(parent, child)] if ends in losses]
        above[child] = sorted(above[parent] + own, key=losses.__getitem__)[-1:]
        below[parent] += own
    ladder, charged = ladder_of(mesh, plan), Counter[Link]()
    for sender, row in enumerate(plan.rows):
        for ends in below[sender] or above[sender]:
            charged[ends] += spare_slots(row, ladder)
    return charged


def spare_slots(row: Row, ladder: Ladder) -> int:
    return sum(map(len, row.slots)) - sum(ladder[: len(row.slots)])
