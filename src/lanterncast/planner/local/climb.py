"""The quick search: from the senders of a running plan, up the ladder a slot at a time, as far as it gets.

A search is short, so that it keeps nothing waiting. The first after a change stays near the running plan,
which is quick and keeps the reserve. A rung that needs the whole city rearranged takes longer, so a search
that fails leaves a *lead*, the best levels that it had, and the next goes on from there.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.model.plan import Ladder, rungs
from lanterncast.planner.graphs import Dice, Floats, Ints, new_dice
from lanterncast.planner.local.airtime import give_back, write
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.search.budget import Budget
from lanterncast.planner.search.cover import Cover, connected
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.schedule import SQUEEZE_EVICTIONS, Schedule
from lanterncast.planner.slots import fill_slots
from lanterncast.planner.turns import Turns

LAYINGS, NOISE, TOLL = 6, 0.3, 4
"""Each laying draws the relays' costs with some noise, and adds a toll where the last found no slots."""
SLOT_TRIES = 20
"""Tries at moving other senders' slots, for each slot, before the whole colouring is taken on."""
SQUEEZES = 8
"""Recolourings for the rings of each layer. Standbys get twice as many."""


class Style(NamedTuple):
    steps: int
    """Passes over the mesh, to anneal it or to lay paths."""
    anchored: bool = False
    """It follows no lead, and relays also keep the popular layers that they do not ask for. In other styles
    they may lose the highest of those, unless it is the rung's top: a plan that fits only those asks is
    undone by raises within a second."""
    afresh: bool = False
    """It first lays new paths for the layers that go only to those who ask."""


STYLES = (Style(12, anchored=True), Style(15), Style(20, afresh=True), Style(20), Style(20), Style(20))
Lead = tuple[int, ...]
"""Each relay's level, and then each one's limit in thousandths."""


class Climb:
    """Each relay is to hear the layers that it is `owed`, as far as the rung has them."""

    def __init__(self, draft: Draft, style: Style, owed: Ints, lead: Lead, *, reserve: bool) -> None:
        self.lead = () if style.anchored else lead
        self.budget = Budget(len(owed), None, style.steps, lambda _: None, patient=False)
        self._draft, self._style, self._reserve, self._dice = draft, style, reserve, new_dice(draft.seed)
        self._problem = problem = Problem.of(draft.mesh, draft.conditions, Turns.of(draft.plan))
        self._asked = np.maximum(problem.needs(problem.asking), owed * problem.joined)

    def lift(self, above_mbps: float, enough_mbps: float) -> bool:
        """Lifts the draft's lowest rate, and says if it could. The draft is yet to be fitted."""
        draft, mesh, best = self._draft, self._draft.mesh, None
        routes, size = self._problem.routes, len(draft.level)
        level = np.array(self.lead[:size] or draft.level) * self._problem.joined
        paid = routes.worst(routes.usable.in_tree(draft.parent))
        limit = np.array(self.lead[size:]) / 1000 if self.lead else paid
        for ladder, layers in rungs(mesh, 0, thin=not draft.whole_layers):
            if (mbps := mesh.rates_mbps(ladder)[layers]) <= above_mbps:
                continue
            if (found := self._try(ladder, layers, np.minimum(level, layers), limit)) is None:
                break
            best, level = found, np.where(found.level == layers, np.maximum(level, layers), found.level)
            limit = found.problem.limits(found.level)
            if mbps >= enough_mbps:
                break
        if best:
            _route_as(draft, best)
            if not _near_running(draft, best):
                self._guard_trunks(best)
                _take_on(draft, best)
            _keep_old_senders(draft)
        return best is not None

    def _guard_trunks(self, found: Schedule) -> None:
        """Most rows change anyway, so the large branches' standbys and rings may move any slot."""
        for layer in (1, *range(int(found.level.max()), 1, -1)) * self._reserve:
            found.add_standbys(layer, self._dice, trunks_only=True, squeezes=SQUEEZES * (1 + (layer == 1)))

    def _try(self, ladder: Ladder, layers: int, level: Ints, limit: Floats) -> Schedule | None:
        draft, style, dice, rung = self._draft, self._style, self._dice, self._problem.at(ladder)
        popular = int(draft.popular.sum()) - 1
        common = max(1, min(layers, popular - (not style.anchored and popular < layers)))
        unasked = np.minimum(common, draft.heard()) * draft.has_access_point * rung.joined
        needs = np.minimum(np.maximum(self._asked, unasked), layers)
        level, limit = connected(rung, level, needs, np.ones(len(level))), limit * (level > 0)
        start = Schedule(rung.affording(level, needs, limit), level, draft.air.layer > 0)
        if style.afresh and not start.refit(start.level, rung.barred, dice, SQUEEZE_EVICTIONS):
            start = _laid_afresh(start, common, needs, dice, self.budget)
        cover = Cover(start, needs, rung.barred, dice, running=True)
        share = 1 if style.anchored else 1 / len(STYLES)  # Of the time that this lead will be given.
        found = cover.search(into * share for into in self.budget.until(1))
        lead = np.append(cover.closest[0], np.ceil(1000 * cover.closest[1])).astype(int)
        self.lead = () if found else tuple(lead.tolist())
        return found


def _laid_afresh(start: Schedule, common: int, needs: Ints, dice: Dice, budget: Budget) -> Schedule:
    """Takes away the layers above `common`, and lays paths for them that shun the crowded places."""
    problem, chance, kept = start.problem, np.random.default_rng(dice), np.minimum(start.level, common)
    best, fewest, toll = start, np.inf, np.ones(len(needs))
    for _ in zip(range(LAYINGS), budget.until(1), strict=False):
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


def _route_as(draft: Draft, found: Schedule) -> None:
    """Keeps the draft to the links that the search has paid for."""
    if draft.is_lossy:
        network, faint = draft.network, draft.faint
        beyond = faint[network.near] | faint[network.links.to]
        draft.route_over(network.within(found.problem.limits(found.level)) | beyond)
        draft.weigh_losses(found.problem.burden)


def _near_running(draft: Draft, found: Schedule) -> bool:
    """Finds the new senders' slots among their neighbours, as a repair does, so that few rows change."""
    saved = draft.checkpoint()
    for layer, slots in enumerate(found.problem.ladder, 1):
        draft.resize(layer, slots)
    fallen = np.flatnonzero(found.level < draft.level)
    draft.cut(fallen, found.level[fallen])
    draft.level[:] = found.level
    if all(draft.find_slots(relay, SLOT_TRIES) for relay in draft.lacking().tolist()):
        return True
    draft.restore(saved)
    return False


def _take_on(draft: Draft, schedule: Schedule) -> None:
    """Makes the draft send as the schedule does. A slot keeps its layer where it can."""
    table, sizes = draft.air.layer * schedule.held, np.diff(schedule.problem.loads)
    for relay in np.flatnonzero(schedule.level).tolist():
        own = np.flatnonzero(schedule.held[relay])
        lacking, layers = [0, *sizes[relay, : schedule.level[relay]].tolist()], table[relay, own].tolist()
        for place, layer in enumerate(layers):
            if layer < len(lacking) and lacking[layer]:
                lacking[layer] -= 1
            else:
                layers[place] = 0
        rest = (layer for layer, count in enumerate(lacking) for _ in range(count))
        table[relay, own] = [layer or next(rest, 1) for layer in layers]
    draft.air.touched[:] = (table != draft.air.layer).any(axis=1)
    write(draft.air, np.arange(len(table)), table)
    draft.level[:] = schedule.level
    for layer, slots in enumerate(schedule.problem.ladder, 1):
        draft.resize(layer, slots)


def _keep_old_senders(draft: Draft) -> None:
    """The search retires whoever is not needed. They are the reserve, so they stay where slots are free."""
    for layer in range(1, draft.top + 1):
        retired = np.flatnonzero(draft.live & (draft.level == layer - 1) & (draft.old.level >= layer))
        for relay in retired[np.argsort(draft.depth[retired], kind="stable")].tolist():
            if draft.air.free[relay] >= draft.air.need[relay, layer]:
                draft.level[relay] = layer
                give_back(draft.air, draft.old.air, np.array([relay]), draft.level)
                if not draft.find_slots(relay, 0):
                    draft.cut(np.array([relay]), layer - 1)
