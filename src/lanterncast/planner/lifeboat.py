"""The lifeboat: a plan in which every relay that fits sends the base layer, and nothing else is sent.

It assumes nothing about what has failed. Where all fit, the base layer reaches whoever can be reached at all,
by the shortest way. Where they do not, the senders of the plan that it is made from come first.
"""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.model.score import stranded
from lanterncast.planner.graphs import Flags, Ints, new_dice
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.slots import fill_slots
from lanterncast.planner.turns import Turns

EVICTIONS_PER_SLOT = 10
MOST_SHARES = 4
"""Times the base layer's slots. The spare ones carry the table, alerts and resends, and steady the clock."""


def lifeboat(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    """With `plan`'s turns. Whoever sends the base layer in `plan` still does, unless it is a leaf."""
    problem, slots = Problem.of(mesh, Conditions.of(mesh), Turns.of(plan)), mesh.layers[0].slots
    before = np.zeros_like(problem.barred)
    for relay, row in enumerate(plan.rows):
        before[relay, list(row.slots[0] if row.slots else ())] = True
    useful = problem.joined & ((np.diff(problem.links.start) > 1) | problem.gateway)
    had = before.sum(axis=1) * useful
    need, shares = np.maximum(had, slots * useful), _by_turn(problem, useful, slots)
    held = _filled(problem, shares, need)
    if (held.sum(axis=1) < had).any():  # The backbone goes first, and the others keep what shares they can.
        backbone = shares.copy()
        if fill_slots(problem.clash, problem.barred, had, backbone, new_dice(0)).any():
            backbone = before
        shares &= ~problem.around(backbone)
        enough = (shares | backbone).sum(axis=1) >= need
        held = _filled(problem, backbone | (shares & enough[:, None]), need)
    parents = _parents(mesh, np.asarray(held.any(axis=1)), conditions)
    rows = [Row(turns=row.turns) for row in plan.rows]
    for relay, parent in parents.items():
        own = tuple(np.flatnonzero(held[relay]).tolist())
        rows[relay] = Row(parent, (own,) if own else (), rows[relay].turns)
    return Plan(plan.epoch, plan.cycle_frames, tuple(rows))


def mended_lifeboat(mesh: Mesh, boat: Plan, conditions: Conditions) -> Plan:
    """`boat` itself unless it strands someone, which it can only where not all fit. Few rows change."""
    if not stranded(mesh, boat, conditions.down_links):
        return boat
    return repair(mesh, boat, replace(conditions, asks=(1,) * len(conditions.asks)))


def _by_turn(problem: Problem, useful: Flags, slots: int) -> Flags:
    """Relays that share a turn do not interfere, so they can share slots, which keeps the table short."""
    free = np.flatnonzero(~problem.barred.any(axis=0))
    turns = [held[0] if held and useful[relay] else None for relay, held in enumerate(problem.turns.of_relay)]
    crowds = [turn for turn, _ in Counter(filter(None, turns)).most_common(len(free) // slots)]
    shares = {turn: free[place :: len(crowds)][: MOST_SHARES * slots] for place, turn in enumerate(crowds)}
    held = np.zeros_like(problem.barred)
    for relay, turn in enumerate(turns):
        if turn in shares:
            held[relay, shares[turn]] = True
    return held


def _filled(problem: Problem, held: Flags, need: Ints) -> Flags:
    """Those that lack slots get all that they lack, or none. No slot that is held moves."""
    lacking, found = np.maximum(need - held.sum(axis=1), 0), np.zeros_like(held)
    barred, evictions = problem.barred | problem.around(held), EVICTIONS_PER_SLOT * int(lacking.sum())
    lacking = fill_slots(problem.clash, barred, lacking, found, new_dice(0), evictions)
    return np.asarray(held | (found & (lacking == 0)[:, None]))


def _parents(mesh: Mesh, sends: Flags, conditions: Conditions) -> dict[int, int | None]:
    """A tree over the links that are up. Relays that it misses hang from it by the others, in case."""
    parents: dict[int, int | None] = dict.fromkeys(mesh.gateways)
    for avoided in (conditions.down_links, frozenset()):
        reached = list(parents)
        for sender in reached:
            for other in mesh.neighbours[sender] if sends[sender] else ():
                if other not in parents and link(sender, other) not in avoided:
                    parents[other] = sender
                    reached.append(other)
    return parents
