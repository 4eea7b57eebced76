"""Plans for another aim than max-min: the highest sum of a user's utility over the viewers.

The search's plans are the starts. On each one's tree and ladder, a sender is given one more layer, and takes
the slots for it from whichever interferers hold them. The move stands if the sum has not fallen.

Invariant: nobody loses the base layer, no relay sends more than it receives, and no interferers share a slot.
"""

import math
import random
import time
from collections.abc import Callable
from functools import cache
from numbers import Real
from typing import Any

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, ladder_of
from lanterncast.model.score import reachable, served_layers, tree_links, unusable_links
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.search.first_plan import vetted
from lanterncast.planner.what_if import as_carried, slots_needed

Utility = Callable[[float], float]
"""What it is worth to one viewer to be sent so many Mbps, which is never 0."""

MOVES_A_SENDER = 60


def plan_for_utility(
    mesh: Mesh,
    conditions: Conditions,
    utility: Utility,
    *,
    seconds: float | None = None,
    seed: int = 0,
    whole_layers: bool = False,
    **options: Any,
) -> Plan:
    """Takes `best_plan`'s arguments. Each start has an equal share of `seconds`, and searches for half."""

    @cache
    def worth(mbps: float) -> float:
        value = utility(mbps)
        if not isinstance(value, Real) or not math.isfinite(value):
            raise UserError(f"the utility of {mbps:g} Mbps is {value!r:.60}, not a finite number")
        return float(value)

    options |= {"reserve": False, "seed": seed}
    starts = list(dict.fromkeys((whole_layers, True)))
    share, plans = None if seconds is None else seconds / len(starts) / 2, []
    for whole in starts:
        plans.append(best_plan(mesh, conditions, seconds=share, whole_layers=whole, **options))
        trade = _Trade(mesh, as_carried(mesh, plans[-1], conditions), conditions, worth, random.Random(seed))
        plans.append(vetted(mesh, trade.improved(math.inf if share is None else share), conditions))
    return max(plans, key=lambda plan: total_utility(mesh, plan, conditions, worth))


def total_utility(mesh: Mesh, plan: Plan, conditions: Conditions, utility: Utility) -> float:
    """Over the viewers of the reachable access points."""
    layers = served_layers(mesh, as_carried(mesh, plan, conditions), conditions)
    return sum(_worth_at(mesh, plan, conditions, utility, r)[layers[r]] for r in reachable(mesh, conditions))


def _worth_at(mesh: Mesh, plan: Plan, conditions: Conditions, utility: Utility, relay: int) -> list[float]:
    """Of the relay's own viewers, by the layers that it receives."""
    mbps, points = mesh.rates_mbps(ladder_of(mesh, plan)), mesh.access_points_at[relay]
    watching = [
        (conditions.viewers[point], conditions.asks[point]) for point in points if conditions.asks[point]
    ]
    lit = [sum(n * utility(mbps[min(asks, got)]) for n, asks in watching) for got in range(1, len(mbps))]
    return [-math.inf if watching else 0, *lit]


_Held = tuple[frozenset[int], ...]
"""A sender's slots, layer by layer."""


class _Trade:
    def __init__(
        self, mesh: Mesh, plan: Plan, conditions: Conditions, utility: Utility, chance: random.Random
    ) -> None:
        self._plan, self._chance, self._top = plan, chance, len(mesh.layers)
        self._held = {r: tuple(map(frozenset, row.slots)) for r, row in enumerate(plan.rows) if row.slots}
        self._worth = {sender: [0.0] * (self._top + 1) for sender in self._held}
        """Of each sender's children, by the layers that it sends."""
        for parent, child in tree_links(mesh, plan, unusable_links(conditions)):
            if parent in self._held:
                own = _worth_at(mesh, plan, conditions, utility, child)
                self._worth[parent] = [a + b for a, b in zip(self._worth[parent], own, strict=True)]
        self._above = {sender: plan.rows[sender].parent for sender in self._held}
        self._below: dict[int | None, list[int]] = {}
        for sender, above in self._above.items():
            self._below.setdefault(above, []).append(sender)
        self._near, self._open = dict[int, list[int]](), dict[int, set[int]]()
        for sender in self._held:
            around = mesh.interference[[sender]].indices.tolist()
            self._near[sender] = [other for other in around if other in self._held]
            turns = {slot for other in (sender, *around) for _, slot in plan.rows[other].turns}
            self._open[sender] = set(range(mesh.radio.slots)) - turns
        self._needs = slots_needed(mesh, plan, conditions).tolist()
        self._before: dict[int, _Held] = {}
        """What the move under way has changed."""

    def improved(self, seconds: float) -> Plan:
        end, senders = time.monotonic() + seconds, list(self._held)
        for _ in range(MOVES_A_SENDER * len(senders)):
            if time.monotonic() >= end:
                break
            if len(self._held[sender := self._chance.choice(senders)]) < self._top:
                self._move(sender, self._chance.randint(len(self._held[sender]) + 1, self._top))
        rows = list(self._plan.rows)
        for sender, held in self._held.items():
            rows[sender] = structs.replace(rows[sender], slots=tuple(tuple(sorted(each)) for each in held))
        return structs.replace(self._plan, rows=tuple(rows))

    def _move(self, sender: int, layers: int) -> None:
        path, self._before = [sender], {}
        while (parent := self._above[path[0]]) is not None:
            path.insert(0, parent)
        fits = all(self._raise(each, layers, set(path)) for each in path)
        for each in list(self._before) * fits:
            self._refill(each)
        gain = sum(
            self._worth[each][len(self._held[each])] - self._worth[each][len(held)]
            for each, held in self._before.items()
        )
        if not fits or gain < 0:
            self._held |= self._before

    def _raise(self, sender: int, layers: int, path: set[int] | None = None) -> bool:
        """With a `path` it may take slots from others, but no base layer's, and none that the path needs."""
        while (layer := len(self._held[sender])) < layers:
            holders: dict[int, list[tuple[int, int]]] = {slot: [] for slot in self._open[sender]}
            for other in (sender, *self._near[sender]):
                for own, slots in enumerate(self._held[other]):
                    kept = path is None or own == 0 or (other in path and own < layers)
                    for slot in slots & holders.keys():
                        holders.pop(slot) if kept else holders[slot].append((other, own))
            if len(holders) < (needed := self._needs[sender][layer]):
                return False
            taken = sorted(holders, key=lambda slot: len(holders[slot]) + self._chance.random())[:needed]
            for other, own in (holder for slot in taken for holder in holders[slot]):
                self._lower(other, own)
            self._set(sender, (*self._held[sender], frozenset(taken)))
        return True

    def _lower(self, sender: int, layers: int) -> None:
        todo = [sender]
        for each in todo:
            if len(self._held[each]) > layers:
                self._set(each, self._held[each][:layers])
                todo += self._below.get(each, [])

    def _refill(self, sender: int) -> None:
        """It and those below it take what free slots there are, as far as their own viewers gain by them."""
        todo = [sender]
        for each in todo:
            parent, had = self._above[each], len(self._held[each])
            receives = self._top if parent is None else len(self._held[parent])
            best = self._worth[each].index(max(self._worth[each][: receives + 1]))
            self._raise(each, min(receives, max(best, len(self._before.get(each, ())))))
            if each == sender or len(self._held[each]) > had:
                todo += self._below.get(each, [])

    def _set(self, sender: int, held: _Held) -> None:
        self._before.setdefault(sender, self._held[sender])
        self._held[sender] = held
