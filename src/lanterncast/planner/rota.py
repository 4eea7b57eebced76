"""The rota: where the layer above the floor cannot reach everyone, districts get it in shifts.

A shift is a whole new backbone, thin wherever the layer must pass. Local changes seldom get it far from a
gateway, because the senders that they leave in place fill the air on the way.

The search starts from the floor's rings and keeps the large ones. Otherwise those who still wait for their
turn would pay for every trunk failure, and be worse off than with no rota.
"""

from collections.abc import Sequence

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import received_layers
from lanterncast.planner.backbone import Rings
from lanterncast.planner.branching import Branching
from lanterncast.planner.graphs import Dice, Floats, new_dice
from lanterncast.planner.local.dependence import dependants, exposure
from lanterncast.planner.local.table import links_of, table_of, without
from lanterncast.planner.ordering import to_plan
from lanterncast.planner.problem import Problem
from lanterncast.planner.repair import repair
from lanterncast.planner.replan import replan
from lanterncast.planner.reserve import add_standbys, ring_tolerance
from lanterncast.planner.schedule import Schedule
from lanterncast.planner.turns import Turns

STEPS = 100
FOR_ALL_ROUNDS = 40
TOP_UP_STEPS = 5
MEAN_WORTH, MOST_TOTAL_WORTH = 0.6, 80
"""Of the claims, in access points. With more, the annealer holds on to branches that cannot fit."""
STANDBY_COLOURS, MORE_COLOURS, COLOURS_PER_EXPOSED_SHARE = 5, 2, 20
"""Room for so many standbys in one place is left out of the search. A second gets more, by what it lacked."""
MOST_EXPOSED_SHARE = 0.04
"""Of the senders: those whose failure would needlessly cost some relay the base layer."""
MOST_AT_STAKE = 100
"""Relays that one failure in a shift may take the floor from. A smaller branch seldom holds one that every
shift misses, and rings round all of them would halve what the rota gains in a small city."""
LEAST_GAIN_SHARE = 0.1
"""Of the claims. Less is not worth changing most rows for."""
KEPT_SHARE = 0.7
"""Of the claims that a shift was planned to serve: if mending leaves less, a new search is better."""


def next_shift(
    mesh: Mesh, plan: Plan, conditions: Conditions, claims: Sequence[float], *, seed: int, reserve: bool
) -> Plan:
    """A plan that brings one more layer than the floor to more of the `claims`, or else `plan` itself.

    There is a claim for each relay, on any scale. Every access point keeps the floor, and the turns and
    the epoch stay. If the layer fits everywhere, everyone gets it.
    """
    problem, dice = Problem.of(mesh, conditions, Turns.of(plan)), new_dice(seed)
    running, served = Schedule.of(problem, plan), problem.asking[:, 0] > 0
    received = problem.received(running.level)
    floor = int(received[served].min(initial=problem.top))
    shares = np.asarray(claims) * served
    if not 0 < floor < problem.top or not shares.any():
        return plan
    if for_all := replan(
        mesh, plan, conditions, floor + 1, rounds=FOR_ALL_ROUNDS, seed=seed, reserve=reserve
    ):
        return for_all
    shares = shares / shares.sum()
    enough = shares[received > floor].sum() + LEAST_GAIN_SHARE
    if enough > 1:
        return plan
    colours = STANDBY_COLOURS * reserve
    for _ in range(2):
        shift = _search(running, floor, shares, colours * int(problem.weight[1]), dice)
        if shares[problem.received(shift.level) > floor].sum() < enough:
            break
        if not reserve or (exposed := _exposed_share(shift)) <= MOST_EXPOSED_SHARE:
            return Plan(plan.epoch, plan.cycle_frames, to_plan(shift).rows)
        colours += MORE_COLOURS + round(COLOURS_PER_EXPOSED_SHARE * exposed)
    return plan


def mended_shift(
    mesh: Mesh, plan: Plan, conditions: Conditions, claims: Sequence[float], draft: Plan
) -> Plan:
    """`draft`, repaired for the links that are down now, if it is still a shift to follow `plan`.

    It is not if the failure has opened a large ring of its own that `plan` has closed.
    """
    mended, shares = repair(mesh, draft, conditions), np.asarray(claims) / sum(claims)
    meant = np.array(received_layers(mesh, draft))
    had, has = (np.array(received_layers(mesh, each, conditions.down_links)) for each in (plan, mended))
    served = (shares > 0) & (had > 0)
    floor = had[served].min(initial=len(mesh.layers))
    enough = max(shares[had > floor].sum() + LEAST_GAIN_SHARE, KEPT_SHARE * shares[meant > floor].sum())
    if (has < np.minimum(had, np.where(served, floor, 1))).any() or shares[has > floor].sum() < enough:
        return plan
    links = without(links_of(mesh), conditions.down_links)
    was_exposed, exposed = (
        exposure(links, table_of(mesh, each.rows).level >= floor, MOST_AT_STAKE) for each in (plan, mended)
    )
    return plan if exposed > was_exposed else Plan(plan.epoch, plan.cycle_frames, mended.rows)


def _search(running: Schedule, floor: int, shares: Floats, reserved_slots: int, dice: Dice) -> Schedule:
    problem, start = running.problem, running.copy()
    served = problem.asking[:, 0] > 0
    worth = np.zeros(problem.asking.shape)
    worth[served, : floor + 1] = 1
    worth[:, floor + 1] = _tilted(problem.mesh, shares) * min(MEAN_WORTH * served.sum(), MOST_TOTAL_WORTH)
    barred = problem.barred | (np.arange(start.held.shape[1]) >= problem.stream_slots - reserved_slots)
    start.refit(np.minimum(start.level, floor), problem.barred, dice)
    size = int(problem.joined.sum())
    rings = Rings(problem.reach, floor if reserved_slots and size > MOST_AT_STAKE else 0, MOST_AT_STAKE)
    if rings.layer:
        add_standbys(start, floor, dice, tolerated=MOST_AT_STAKE)
    spread = Branching(start, floor + 1, worth, barred, dice)
    spread.annealer.rings = rings
    spread.anneal(np.arange(STEPS) / STEPS)
    if reserved_slots:
        add_standbys(spread.best, 1, dice)
        add_standbys(spread.best, floor, dice, tolerated=ring_tolerance(size))
    spread.annealer.barred = problem.barred
    spread.top_up(range(TOP_UP_STEPS))
    return spread.best


def _tilted(mesh: Mesh, shares: Floats) -> Floats:
    """Leans toward one side of the city, so that the next shift is left a district and not every outskirt."""
    places = np.array([(site.x, site.y) for site in mesh.relays])
    outward_m = np.hypot(*(places - places[list(mesh.gateways)].mean(axis=0)).T)
    away_m = np.hypot(*(places - places[(shares * outward_m).argmax()]).T)
    tilted = shares * np.exp(-away_m / max(away_m.max(), 1))
    return np.asarray(tilted / tilted.sum())


def _exposed_share(schedule: Schedule) -> float:
    problem, sends = schedule.problem, schedule.level > 0
    links, each = problem.reach, problem.joined.astype(np.int64)
    cut_off, anyway = (
        dependants(links, senders, problem.joined, each) for senders in (sends, problem.joined)
    )
    return int((cut_off > anyway).sum()) / max(1, int(sends.sum()))
