"""Works out the reason that the leader stores with each commit.

Invariant: a reason compares what the new plan was made for with what the plan before it was made for. No plan
depends on it, and its size does not grow with the city.
"""

from collections.abc import Iterable, Iterator, Sequence, Set
from heapq import nlargest, nsmallest
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.lineage import links_since
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Conditions, ladder_of
from lanterncast.model.reason import Change, Kind, Reason
from lanterncast.model.score import rate_table
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.effects import CURES, PlanDone, PlanJob
from lanterncast.protocol.messages.cable import Commit

MOST_NAMED = 8
"""Of the relays, links or access points in one change."""


class _Basis(NamedTuple):
    """What a plan was made for, beyond what its commit says."""

    mesh: Mesh
    conditions: Conditions
    asks: NDArray[np.uint8]
    reason: Reason | None = None
    """None if another leader made the plan. The rest is then what this one first believed under it."""
    unmet: tuple[tuple[str, float], ...] = ()
    """The access points that get less than their guarantees, and what they get."""
    fell_in: int | None = None
    """The last epoch in which the lowest rate fell."""


class Reasons:
    def __init__(self) -> None:
        self._bases: dict[int, _Basis] = {}
        """By epoch: those of the running plan, and of the one proposed, whose swap may yet fail."""
        self._repeated = 0
        """The last epoch in which this leader committed an earlier plan again."""

    def note(self, mesh: Mesh, job: PlanJob, asks: Sequence[int]) -> None:
        """Takes a finished job, which may be the first that this leader has run on another's plan."""
        if job.plan and job.plan.epoch > max(self._bases, default=0) and job.orders.mesh_in(mesh) is mesh:
            self._bases = {job.plan.epoch: _Basis(mesh, job.conditions, _asked(job.conditions, asks))}

    def of(
        self, mesh: Mesh, epoch: int, done: PlanDone | None, running: Commit | None, asks: Sequence[int]
    ) -> Reason:
        """The reason for committing a job's result, or with None the same plan again, as `epoch`."""
        if done is None:
            self._repeated = epoch
            return (Change("rescue" if running else "launch"),)
        job = done.job
        now = _Basis(mesh, job.conditions, _asked(job.conditions, asks), unmet=tuple(_unmet(mesh, done)))
        if running is None:
            self._bases = {epoch: now._replace(reason=(Change("launch"),))}
            return (Change("launch"),)
        before = self._bases.get(running.plan.epoch, now)
        # A drained relay passes nothing on, so no plan is for its links unless it is for nothing else.
        idle = mesh.links_at(running.orders.drained_in(mesh) & job.conditions.drained)
        changes = [
            *_orders(mesh, running.orders, job.orders),
            *_links(mesh, running, job.conditions.down_links, idle),
            *_losses(mesh, before.conditions, job.conditions),
            *_capacities(mesh, before.conditions, job.conditions),
            *_of_relays("darkness", _names(mesh, job.dark)),
            *[Change("rescue")] * job.ends_rescue,
        ]
        changes += _guarantees_served(before, now, {ap for change in changes for ap in change.aps})
        changes += _demand(before, now)
        if job.kind not in CURES:
            lifts = job.kind == "search" and done.floor_mbps > running.floor_mbps
            changes.append(Change("search", after=before.fell_in if lifts else None))
        elif not changes:
            plain: Kind = "receipt" if running.orders != job.orders else "search" if done.rows else "lease"
            changes = [*_links(mesh, running, job.conditions.down_links)] or [Change(plain)]
        if before.reason != running.reason and running.plan.epoch != self._repeated:
            changes.append(Change("leader"))
        fell_in = epoch if done.floor_mbps < running.floor_mbps else before.fell_in
        self._bases = {
            running.plan.epoch: before,
            epoch: now._replace(reason=tuple(changes), fell_in=fell_in),
        }
        return tuple(changes)


def _asked(conditions: Conditions, believed: Sequence[int]) -> NDArray[np.uint8]:
    """A silent relay is planned for as if it asked for the base layer, which is no change of demand."""
    planned, heard = (np.frombuffer(bytes(each), np.uint8) for each in (conditions.asks, believed))
    return np.where(planned > 1, planned, heard) if len(planned) == len(heard) else heard


def _names(mesh: Mesh, relays: Iterable[int]) -> set[str]:
    return {mesh.relays[relay].id for relay in relays}


def _ends(mesh: Mesh, links: Iterable[Link]) -> tuple[tuple[str, str], ...]:
    return tuple((mesh.relays[a].id, mesh.relays[b].id) for a, b in links)


def _of_relays(kind: Kind, names: Set[str]) -> Iterator[Change]:
    if named := tuple(nsmallest(MOST_NAMED, names)):
        yield Change(kind, relays=named, more=len(names) - len(named))


def _orders(mesh: Mesh, before: StandingOrders, now: StandingOrders) -> Iterator[Change]:
    if before.serial == now.serial:
        return
    yield from _of_relays("drain", set(now.drained).difference(before.drained))
    yield from _of_relays("undrain", set(before.drained).difference(now.drained))
    old, new = before.least_mbps_in(mesh), now.least_mbps_in(mesh)
    changed = sorted(point for point in old.keys() | new.keys() if old.get(point) != new.get(point))
    for point in changed[:MOST_NAMED]:
        yield Change("guarantee", aps=(mesh.access_points[point].id,), mbps=new.get(point, 0))
    if (before.alteration, before.goal) != (now.alteration, now.goal):
        yield Change("apply")


def _links(
    mesh: Mesh, running: Commit, down: Set[Link], passed_over: Set[Link] = frozenset()
) -> Iterator[Change]:
    added = links_since(mesh, running.orders.mesh_in(mesh))  # They are down until they are heard.
    yield from _of_links(mesh, "failure", down - running.down_links.union(added, passed_over), down)
    yield from _of_links(mesh, "recovery", running.down_links - down - passed_over, running.down_links)


def _of_links(mesh: Mesh, kind: Kind, links: Set[Link], down: Set[Link]) -> Iterator[Change]:
    """A relay with several links, all of them down, is named in their place."""
    links = {ends for ends in links if max(ends) < len(mesh.relays)} - mesh.retired_links
    whole = {
        relay
        for relay in {relay for ends in links for relay in ends}
        if len(own := mesh.links_at([relay])) > 1 and own <= down
    }
    yield from _of_relays(kind, _names(mesh, whole))
    rest = [ends for ends in links if whole.isdisjoint(ends)]
    if named := _ends(mesh, nsmallest(MOST_NAMED, rest)):
        yield Change(kind, links=named, more=len(rest) - len(named))


def _losses(mesh: Mesh, before: Conditions, now: Conditions) -> Iterator[Change]:
    """The links whose loss has moved most come first."""
    if before.losses is now.losses:
        return
    old, new = dict(before.losses), dict(now.losses)
    moved = {ends: new.get(ends, 0) - old.get(ends, 0) for ends, _ in old.items() ^ new.items()}
    ways: tuple[tuple[Kind, int], ...] = ("more loss", 1), ("less loss", -1)
    for kind, sign in ways:
        steps = [(sign * step, ends) for ends, step in moved.items() if sign * step > 0]
        if most := [ends for _, ends in nlargest(MOST_NAMED, steps)]:
            loss = round(new.get(most[0], 0), 3)
            yield Change(kind, links=_ends(mesh, most), more=len(steps) - len(most), loss=loss)


def _capacities(mesh: Mesh, before: Conditions, now: Conditions) -> Iterator[Change]:
    old, new, top = dict(before.capacities), dict(now.capacities), len(mesh.layers)
    ways: tuple[tuple[Kind, int], ...] = ("less capacity", -1), ("more capacity", 1)
    for kind, sign in ways:
        moved = [ends for ends in old | new if sign * (new.get(ends, top) - old.get(ends, top)) > 0]
        if named := _ends(mesh, nsmallest(MOST_NAMED, moved)):
            yield Change(kind, links=named, more=len(moved) - len(named))


def _unmet(mesh: Mesh, done: PlanDone) -> Iterator[tuple[str, float]]:
    conditions = done.job.conditions
    if done.job.orders.mesh_in(mesh) is mesh and conditions.least_mbps:
        rates = rate_table(mesh, ladder_of(mesh, done.plan))
        for point, least in conditions.least_mbps:
            at = mesh.access_points[point]
            if (mbps := rates[conditions.asks[point]][done.received[at.relay]]) < least:
                yield at.id, mbps


def _guarantees_served(before: _Basis, now: _Basis, told: Set[str]) -> list[Change]:
    """Those that this plan does more for, since the last left them unmet or their viewers ask for more."""
    if before.mesh is not now.mesh:
        return []
    had, has, held = dict(before.unmet), dict(now.unmet), dict(before.conditions.least_mbps)
    return [
        Change("guarantee", aps=(name,), mbps=least)
        for point, least in now.conditions.least_mbps
        if (name := now.mesh.access_points[point].id) not in told
        and (least > held.get(point, 0) or has.get(name, least) > had.get(name, least))
    ][:MOST_NAMED]


def _demand(before: _Basis, now: _Basis) -> Iterator[Change]:
    """By relay, since reports do not say which of its access points asks for what."""
    if before.mesh is now.mesh and not np.array_equal(before.asks, now.asks):
        homes, most = (
            [point.relay for point in now.mesh.access_points],
            np.zeros((2, len(now.mesh.relays)), np.uint8),
        )
        for row, basis in zip(most, (before, now), strict=True):
            np.maximum.at(row, homes, basis.asks)
        yield from _of_relays("demand", _names(now.mesh, np.flatnonzero(most[0] != most[1]).tolist()))
