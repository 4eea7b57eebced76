"""Whom a change of the orders would leave dark, by a real plan and by what the relays have reported.

Invariant: a trial is the repair that the leader would make for those orders, and it changes nothing. A roof
that is away for the moment excuses no order, since it will need a path when it is back.
"""

from collections.abc import Set
from typing import NamedTuple

from msgspec import structs

from lanterncast.model.alteration import new_links
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Conditions, padded
from lanterncast.model.score import received_layers
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.cables import cable, radio_links, unfed_gateways, video_hops
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.lateness import late_relays
from lanterncast.protocol.messages.cable import Commit


class Trial(NamedTuple):
    job: PlanJob
    mesh: Mesh
    owed: frozenset[int]
    """The relays with access points that the plan must serve."""
    were_late: frozenset[int]
    """Those that the running plan reaches only after the delay, which is not the order's doing."""

    def darkened(self, done: PlanDone) -> list[str]:
        mesh, now = self.mesh, self.job.conditions
        joined = _joined(mesh, now.down_links, now.drained)
        joined -= late_relays(mesh, done.plan, now) - self.were_late
        dark = {relay for relay in self.owed if not (done.received[relay] and relay in joined)}
        return [point.id for point in mesh.access_points if point.relay in dark]


def of_request(
    frame: int, orders: StandingOrders, commit: Commit, beliefs: Beliefs, believed: Conditions
) -> Trial:
    """What the orders add is taken to work. Everybody is owed video who has a path before them or after.

    Orders that leave an `apply` to be proven are judged with its old paths, which will still be in use.
    """
    stored = commit.orders
    if stored.phase is Phase.PROVING and orders.goal_in(beliefs.mesh) is stored.goal_in(beliefs.mesh):
        orders = structs.replace(orders, alteration=stored.alteration)
    before, goal = commit.orders.mesh_in(beliefs.mesh), orders.goal_in(beliefs.mesh)
    drained, plugged = orders.drained_in(goal), set(goal.gateways) - (set(before.gateways) - before.retired)
    hoped = {*new_links(before, goal), *map(cable, plugged)}
    loses_a_cable = not _feeding(before, commit.plan.drained) <= _feeding(goal, drained)
    weak = set(map(cable, beliefs.lines.starved(frame))) if loses_a_cable else set()
    thin = beliefs.capacities.too_thin
    down = (believed.down_links - beliefs.links.flapping | weak | thin) - hoped
    owed = _joined(before, believed.down_links | thin, commit.plan.drained) | _joined(goal, down, drained)
    untried = beliefs.links.unreported | before.links_at(_never_heard(beliefs))
    owed |= _joined(before, untried, commit.plan.drained) - _joined(goal, untried - hoped, drained)
    return _trial(orders, commit, beliefs, believed, down, owed)


def of_rollout(frame: int, commit: Commit, beliefs: Beliefs, believed: Conditions) -> Trial | None:
    """None while somebody would depend on a link that is not reported to work, or on an unproven cable.
    Likewise while a roof is away that the old paths may have to feed when it is back, and while a new roof
    has yet to be heard, since the `apply` is taken back if that does not start.

    A failure of an old gateway proves nothing about the new, so it counts as working for what is owed.
    """
    orders, links = commit.orders, beliefs.links
    bridge, goal = orders.mesh_in(beliefs.mesh), orders.goal_in(beliefs.mesh)
    drained = orders.drained_in(goal)
    leaving = _feeding(bridge, bridge.retired) - _feeding(goal, goal.retired)
    unproven = {cable(g) for g in goal.gateways if leaving and not beliefs.lines.is_proven(frame, g)}
    silent = _never_heard(beliefs)
    awaited = orders.fallback and silent & orders.fallback.mesh_in(goal).retired
    if awaited and beliefs.is_fed(frame):  # With no video, no plan is aired that could start them.
        hindered = (links.reported - goal.links_at(awaited)) | links.losses.unusable
        if awaited & _joined(goal, hindered, drained):
            return None
    untried = links.unreported | bridge.links_at(silent)
    dead = {g for g in bridge.gateways if (own := bridge.links_at({g})) and own <= links.reported}
    others_dead = bridge.links_at((dead - leaving).union(links.presumed_dead))
    of_the_old = (bridge.links_at(dead & leaving) - others_dead).union(map(cable, leaving))
    owed, thin = set[int](), beliefs.capacities.too_thin
    for lossy in (links.losses.unusable | links.poor_backhaul.links, frozenset[Link]()):
        had = _joined(
            bridge, (links.reported - of_the_old) | thin | lossy | unproven, orders.drained_in(bridge)
        )
        had -= dead
        due = {relay for relay in had & _joined(goal, lossy, drained) if goal.access_points_at[relay]}
        owed |= due
        sure = _joined(goal, links.reported | untried | thin | lossy | unproven, drained)
        if not due <= sure:
            return None
    can_wait = beliefs.is_fed(frame) or not orders.fallback  # With no video nothing is proven by a deadline.
    if can_wait and _may_need_the_old(orders, beliefs, untried | links.reported | unproven):
        return None
    excused = links.flapping if orders.fallback else set()  # Such a doubt outlasts the deadline.
    return _trial(orders, commit, beliefs, believed, (believed.down_links - excused) | thin | unproven, owed)


def _may_need_the_old(orders: StandingOrders, beliefs: Beliefs, doubtful: Set[Link]) -> bool:
    """Whether what is leaving could feed a roof that is away, to which no other way worked until it went."""
    bridge, goal = orders.mesh_in(beliefs.mesh), orders.goal_in(beliefs.mesh)
    drained = orders.drained_in(goal)
    old = {end for pair in goal.retired_links - bridge.retired_links for end in pair}
    old |= (goal.retired - bridge.retired) | (set(bridge.gateways) - set(goal.gateways))
    barred, others = bridge.retired | _joined(goal, doubtful, drained), set(bridge.gateways) - old
    away = bridge.hops(bridge.retired_links, barred, others, orders.drained_in(bridge), cabled=old).keys()
    to_return = set(filter(beliefs.links.worked_to_the_last, goal.links_at(away)))
    unsure = _joined(goal, set(), drained) - _joined(goal, doubtful - to_return, drained)
    return any(goal.access_points_at[relay] for relay in away & unsure)


def _never_heard(beliefs: Beliefs) -> set[int]:
    return {relay for relay, at in enumerate(beliefs.word_at) if at < 0}


def _trial(
    orders: StandingOrders,
    commit: Commit,
    beliefs: Beliefs,
    believed: Conditions,
    down: frozenset[Link],
    owed: Set[int],
) -> Trial:
    """Those for whom the running plan has no room either are not the order's doing."""
    before, goal = commit.orders.mesh_in(beliefs.mesh), orders.goal_in(beliefs.mesh)
    planned = received_layers(before, commit.plan)
    left_out = {r for r in _joined(before, commit.down_links, commit.plan.drained) if not planned[r]}
    were_late = late_relays(before, commit.plan, believed)
    if goal.access_points != beliefs.mesh.access_points:
        filed = Conditions.of(goal)
        believed = structs.replace(believed, asks=filed.asks, viewers=filed.viewers, least_mbps=())
    fresh = new_links(before, goal)
    losses = [each for each in believed.losses if each[0] not in fresh]
    losses += (each for each in goal.link_loss if each[0] in fresh)
    job = PlanJob(
        "repair",
        padded(commit.plan, goal),
        structs.replace(
            believed,
            down_links=radio_links(down).union(map(cable, unfed_gateways(goal, down))),
            losses=tuple(sorted(losses)),
            lesser_losses=believed.lesser_losses if not fresh else (),
            drained=orders.drained_in(goal),
        ),
        seed=0,
        orders=structs.replace(orders.intent, serial=commit.orders.serial + 1, fallback=None),
        outgrown=commit.mesh_fingerprint != goal.fingerprint,
        is_trial=True,
    )
    return Trial(job, goal, frozenset(owed - left_out), were_late)


def _feeding(mesh: Mesh, drained: Set[int]) -> set[int]:
    return set(mesh.gateways) - drained


def _joined(mesh: Mesh, down: Set[Link], drained: Set[int]) -> set[int]:
    return set(video_hops(mesh, down | mesh.retired_links, mesh.retired, drained))
