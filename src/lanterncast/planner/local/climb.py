"""The quick search: from the senders of a running plan, up the ladder a slot at a time, as far as it gets.

A search is short, so that it keeps nothing waiting. The first after a change works in windows, which keeps
most rows and the reserve. A rung that needs the whole city rearranged takes longer, so a search that fails
leaves a *lead*, the best levels that it had, and the next goes on from there.
"""

from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from lanterncast.model.plan import Ladder, rungs
from lanterncast.planner.graphs import Dice, Floats, Ints, new_dice
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.rearrange import FURTHER, WIDE, keep_old_senders, rearrange
from lanterncast.planner.local.tree import levels_for
from lanterncast.planner.search.annealer import Running
from lanterncast.planner.search.budget import Budget
from lanterncast.planner.search.cover import Cover, connected
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.schedule import SQUEEZE_EVICTIONS, Schedule
from lanterncast.planner.slots import fill_slots
from lanterncast.planner.turns import Turns

ROUTING_ATTEMPTS, NOISE, TOLL = 6, 0.3, 4
"""Each laying draws the relays' costs with some noise, and adds a toll where the last found no slots."""
SQUEEZES = 8
"""Recolourings for the rings of each layer. Standbys get twice as many."""


class Style(NamedTuple):
    steps: int
    """Passes over the mesh, to anneal it or to lay paths."""
    anchored: bool = False
    """It works in windows, and relays also keep the popular layers that they do not ask for. In other styles
    they may lose the highest of those, unless it is the rung's top: a plan that fits only those asks is
    undone by raises within a second."""
    afresh: bool = False
    """It first lays new paths for the layers that go only to those who ask."""


STYLES = (Style(24, anchored=True), Style(15), Style(20, afresh=True), Style(20), Style(20), Style(20))
WarmStart = tuple[int, ...]
"""Each relay's level, and then each one's limit in thousandths."""


class Climb:
    """Each relay is to hear the layers that it is `owed`, as far as the rung has them."""

    def __init__(self, draft: Draft, style: Style, owed: Ints, lead: WarmStart, *, reserve: bool) -> None:
        self.lead = () if style.anchored else lead
        self.budget = Budget.of(style.steps)
        self._draft, self._style, self._reserve, self._dice = draft, style, reserve, new_dice(draft.seed)
        self._asked = np.maximum(draft.asks, owed).clip(1) * draft.counted
        self._held = draft.guarantees.up_to(np.cumsum(draft.ladder)[draft.heard()])
        """The guarantees, as far as they are met. Every rung keeps them."""
        self._lanes = levels_for(draft.parent, self._held.layers) if self._held else 0

    def lift(self, above_mbps: float, enough_mbps: float) -> bool:
        """Lifts the draft's lowest rate, and says if it could. The draft is yet to be fitted."""
        steps = self._rungs(above_mbps, enough_mbps)
        return self._in_windows(steps) if self._style.anchored else self._city_wide(steps)

    def _rungs(self, above_mbps: float, enough_mbps: float) -> Iterator[tuple[Ladder, int]]:
        mesh = self._draft.mesh
        for ladder, layers in rungs(mesh, 0, thin=not self._draft.whole_layers):
            if (mbps := mesh.rates_mbps(ladder)[layers]) > above_mbps:
                yield self._held.widen(ladder), layers
                if mbps >= enough_mbps:
                    return

    def _needs(self, layers: int) -> tuple[Ints, int]:
        """With the layers that access points keep even if they do not ask."""
        draft, popular = self._draft, int(self._draft.popular.sum()) - 1
        common = max(1, min(layers, popular - (not self._style.anchored and popular < layers)))
        unasked = np.minimum(common, draft.heard()) * draft.has_access_point
        return np.maximum(np.minimum(np.maximum(self._asked, unasked), layers), self._held.layers), common

    def _in_windows(self, steps: Iterator[tuple[Ladder, int]]) -> bool:
        draft, lifted = self._draft, False
        for ladder, layers in steps:
            saved, needs = draft.checkpoint(), self._needs(layers)[0]
            for width in (FURTHER, WIDE):
                most = np.maximum(np.full_like(needs, layers), levels_for(draft.parent, self._held.layers))
                draft.cut(above := np.flatnonzero(draft.level > most), most[above])
                for layer, slots in enumerate(ladder, 1):
                    draft.resize(layer, slots)
                if rearrange(draft, needs, width, self.budget):
                    break
                draft.restore(saved)
            else:
                break
            lifted = True
        return lifted

    @cached_property
    def _problem(self) -> Problem:
        return Problem.of(self._draft.mesh, self._draft.conditions, Turns.of(self._draft.plan))

    def _city_wide(self, steps: Iterator[tuple[Ladder, int]]) -> bool:
        draft, routes, best, size = self._draft, self._problem.routes, None, len(self._asked)
        level = np.array(self.lead[:size] or draft.level) * self._problem.joined
        paid = routes.worst(routes.usable.in_tree(draft.parent))
        limit = np.array(self.lead[size:]) / 1000 if self.lead else paid
        for ladder, layers in steps:
            if (found := self._try(ladder, layers, np.minimum(level, layers), limit)) is None:
                break
            best, level = found, np.where(found.level == layers, np.maximum(level, layers), found.level)
            limit = found.problem.limits(found.level)
        if best:
            self._guard_trunks(best)
            _take_on(draft, best)
            keep_old_senders(draft)
        return best is not None

    def _guard_trunks(self, found: Schedule) -> None:
        """Most rows change anyway, so the large branches' standbys and rings may move any slot."""
        for layer in (1, *range(int(found.level.max()), 1, -1)) * self._reserve:
            found.add_standbys(layer, self._dice, trunks_only=True, squeezes=SQUEEZES * (1 + (layer == 1)))

    def _try(self, ladder: Ladder, layers: int, level: Ints, limit: Floats) -> Schedule | None:
        draft, style, dice, rung = self._draft, self._style, self._dice, self._problem.at(ladder)
        needs, common = self._needs(layers)
        level = np.maximum(level, self._lanes)
        level, limit = connected(rung, level, needs, np.ones(len(level))), limit * (level > 0)
        start = Schedule(rung.affording(level, needs, limit), level, draft.air.layer > 0)
        if style.afresh and not start.refit(start.level, rung.barred, dice, SQUEEZE_EVICTIONS):
            start = _laid_afresh(start, common, needs, dice, self.budget)
        cover = Cover(start, needs, rung.barred, dice, running=Running())
        share = 1 / len(STYLES)  # Of the time that this lead will be given.
        found = cover.search(into * share for into in self.budget.until(1))
        lead = np.append(cover.closest[0], np.ceil(1000 * cover.closest[1])).astype(int)
        self.lead = () if found else tuple(lead.tolist())
        return found


def _laid_afresh(start: Schedule, common: int, needs: Ints, dice: Dice, budget: Budget) -> Schedule:
    """Takes away the layers above `common`, and lays paths for them that shun the crowded places."""
    problem, chance, kept = start.problem, np.random.default_rng(dice), np.minimum(start.level, common)
    best, fewest, toll = start, np.inf, np.ones(len(needs))
    for _ in zip(range(ROUTING_ATTEMPTS), budget.until(1), strict=False):
        level = connected(problem, kept, needs, toll * (1 + NOISE * chance.random(len(needs))))
        held, laid = start.held.copy(), problem.affording(level, needs, problem.limits(kept))
        lacking = fill_slots(laid.clash, laid.barred, laid.load(level), held, dice, SQUEEZE_EVICTIONS // 2)
        if lacking.sum() < fewest:
            best, fewest = Schedule(laid, level, held), lacking.sum()
        if not fewest:
            break
        near = problem.mesh.interference @ (lacking > 0).astype(np.int64) + (lacking > 0)
        toll += TOLL * (near / near.max()) ** 2
    return best


def _take_on(draft: Draft, found: Schedule) -> None:
    """Makes the draft send as the schedule does, over the links that the search has paid for."""
    if draft.is_lossy:
        network, faint = draft.network, draft.faint
        beyond = faint[network.near] | faint[network.links.to]
        draft.route_over(network.within(found.problem.limits(found.level)) | beyond)
        draft.weigh_losses(found.problem.burden)
    for layer, slots in enumerate(found.problem.ladder, 1):
        draft.resize(layer, slots)
    draft.adopt(np.arange(len(found.level)), found.level, found.problem.load(found.level), found.held)
