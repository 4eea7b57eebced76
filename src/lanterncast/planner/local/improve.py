"""Background improvement: steps that make the rates fairer and, when none does, rebuild the reserve.

Invariant: no step makes `Score.rank` worse, unless it buys standbys for the base layer with a layer that does
not reach all who ask. Every step is made on a draft, fitted to the losses, and only then judged.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.draft import FLOOR_SHARE, Draft
from lanterncast.planner.local.grant import grant, trim
from lanterncast.planner.local.headroom import FIRMLY, fit
from lanterncast.planner.local.reach import flood, shortfall
from lanterncast.planner.local.renewal import is_better, renewed
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.reroute import fill_all
from lanterncast.planner.local.room import Effort
from lanterncast.planner.local.standbys import Standbys
from lanterncast.planner.local.table import without
from lanterncast.planner.local.tidy import tidy
from lanterncast.planner.turns import Turns

RESERVE_ROWS = 20
"""No new path of standbys is begun once about this many rows have changed in one step."""
SHORTCUTS = 2
FAILURES, MOST_FAILURES = 4, 24
CHAINS, WIDENING_CHAINS = 6, 24
STANDBY_MISSES, RING_MISSES = 16, 4
CLUTTER = 0.05
"""Needless senders are worth an epoch once they are this share of all."""


def improve(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    *,
    steps: int,
    seed: int,
    reserve: bool = True,
    renew: bool = True,
    whole_layers: bool = False,
    spared: frozenset[int] = frozenset(),
    earlier: Plan | None = None,
) -> Plan:
    """A better plan with the same turns and epoch, or `plan` itself. Call it again until it returns that.

    `reserve` keeps and mends standbys. With `renew`, once nothing else is left to gain, it searches for
    `steps` for a fresh plan, which changes most rows. `spared` relays lose no layer that they ask for.
    `earlier` is a plan to go back to, repaired, if that raises the lowest rate.
    """
    repaired = repair(mesh, plan, conditions, whole_layers=whole_layers)
    if repaired is not plan:
        return repaired
    draft = Draft(mesh, plan, conditions, seed, whole_layers)
    step = _Step(draft, reserve, spared)

    def acceptable(other: Plan) -> bool:
        return step.spares(Draft(mesh, other, conditions).heard())

    if earlier and earlier.rows != plan.rows and Turns.of(earlier) == Turns.of(plan):
        back = repair(mesh, replace(earlier, epoch=plan.epoch), conditions, whole_layers=whole_layers)
        if is_better(Draft(mesh, back, conditions), draft) and acceptable(back):
            return back
    tidied = step.tidy(steps)
    like = Draft(mesh, earlier, Conditions.of(mesh)) if earlier and not renew else None
    if step.raise_rates() or tidied or step.rebuild_reserve(like):
        return draft.finish()
    if not (renew and steps):
        return plan
    fresh = renewed(
        mesh, plan, conditions, steps=steps, seed=seed, reserve=reserve, whole_layers=whole_layers
    )
    return fresh if acceptable(fresh) else plan


class _Step:
    def __init__(self, draft: Draft, reserve: bool, spared: frozenset[int]) -> None:
        self.draft, self.standbys = draft, Standbys(draft) if reserve else None
        self.rank = draft.rank(had := draft.in_tree())
        self._lacking = len(draft.lacking())
        self._owed = np.zeros_like(had)
        self._owed[list(spared)] = np.minimum(had, (draft.asking[1:] > 0).sum(axis=0))[list(spared)]
        self._asked = draft.keep - draft.counted
        # Asks come and go, so a layer that is asked for in nearly every neighbourhood is kept everywhere.
        nearby = (draft.mesh.adjacency @ draft.asking.T + draft.asking.T > 0)[draft.counted]
        popular = nearby.sum(axis=0) >= FLOOR_SHARE * len(nearby)
        self._kept = self._asked + np.outer(popular, draft.counted)

    def spares(self, heard: Ints) -> bool:
        return bool((heard >= self._owed).all())

    def tidy(self, misses: int) -> bool:
        draft = self.draft
        clutter = max(FAILURES, CLUTTER * np.count_nonzero(draft.level))
        return self._try(
            lambda _: tidy(draft, self.standbys, misses // 8, draft.seed) >= clutter, 1, gain=False
        )

    def raise_rates(self) -> bool:
        """From the base up, brings each layer to those who ask for it, and then widens it."""
        draft, before = self.draft, self.rank
        if draft.rank() < self.rank:
            self._try(lambda _: True, draft.top)
        # The senders of a high layer bring the lower ones with them, and are fewer than if each came alone.
        lowest = draft.asked_floor(draft.heard()) + 1
        any(self._try(self._serve_all, layer) for layer in range(draft.top, lowest - 1, -1))
        for layer in range(1, draft.top + 1):
            if shortfall(draft.asking, draft.heard())[layer - 1]:
                self._try(self._serve_some, layer)
            while draft.ladder[layer] < draft.whole[layer] and self._try(self._widen, layer):
                pass
        return self.rank < before

    def rebuild_reserve(self, like: Draft | None) -> bool:
        """Standbys for the base layer; then the floor for those who may yet ask for it, and its rings.

        If the reserve need only be `like` that of another plan, a failure changes no rows far from itself.
        """
        draft, standbys, floor = self.draft, self.standbys, self.draft.floor
        if not standbys:
            return False
        unasked = draft.has_access_point * (np.arange(draft.top + 1) <= floor)[:, None]
        draft.keep, draft.most_rows, draft.seed = self._kept + unasked, RESERVE_ROWS, 0
        protected = draft.asked_floor(draft.heard())
        buying = Effort(FAILURES, CHAINS, take_idle=True, take_rings=True, take_above=max(protected, floor))
        gently, enough = Effort(FAILURES, CHAINS), Standbys(like).gaps() if like else 0

        def lacks() -> list[int]:
            return [standbys.gaps(), int(unasked[floor] @ (draft.heard() < floor)), standbys.gaps(floor)]

        def mended(change: Callable[[], object]) -> bool:
            saved, before, ladder = draft.checkpoint(), lacks(), draft.ladder.copy()
            change()
            fit(draft)
            after = lacks()
            paid = after[0] < before[0] and draft.asked_floor(draft.heard()) >= protected
            fair = draft.rank() <= self.rank or (paid and (draft.ladder >= ladder).all())
            if after < before and fair and self._harms_nobody():
                self.rank = draft.rank()
                return True
            draft.restore(saved)
            return False

        gaps, short, rings = lacks()
        return any(
            [
                gaps > enough and mended(lambda: self._guard(1, buying, STANDBY_MISSES, enough)),
                short and mended(lambda: grant(draft, floor, unasked[floor].astype(np.int64), gently)),
                rings and not like and mended(lambda: self._guard(floor, gently, RING_MISSES, 0)),
            ]
        )

    def _try(self, change: Callable[[int], bool], layer: int, gain: bool = True) -> bool:
        """Keeps a change to a layer that succeeds and leaves the rates fairer or, with no `gain`, as fair."""
        draft, saved = self.draft, self.draft.checkpoint()
        if change(layer):
            fit(draft, FIRMLY._replace(thin_from=layer + 1, take_above=max(1, layer - 1)), SHORTCUTS)
            rank = draft.rank()
            if (rank < self.rank or (rank == self.rank and not gain)) and self._harms_nobody():
                self.rank = rank
                return True
        draft.restore(saved)
        return False

    def _harms_nobody(self) -> bool:
        return self.spares(self.draft.heard()) and len(self.draft.lacking()) <= self._lacking

    def _serve_all(self, layer: int) -> bool:
        draft, effort = self.draft, self._firmly(layer)
        draft.keep, worth = self._kept, draft.asking[layer]
        if not grant(draft, layer, worth, effort):
            draft.keep = self._asked
            if not grant(draft, layer, worth, effort._replace(thin_from=layer, take_standbys=True)):
                return False
        trim(draft)
        return True

    def _serve_some(self, layer: int) -> bool:
        """Nothing is left to chance, so that a raise is granted at the first attempt or stays refused."""
        draft, viewers = self.draft, self.draft.viewers[layer]
        seed, draft.seed, draft.keep = draft.seed, 0, self._asked
        worth = draft.asking[layer] * (1 + viewers.sum()) + viewers
        grant(
            draft,
            layer,
            worth,
            self._firmly(layer)._replace(failures=MOST_FAILURES, chains=2, thin_from=layer),
        )
        trim(draft)
        draft.seed = seed
        return True

    def _widen(self, layer: int) -> bool:
        """Gives the layer one more slot. Standbys give way only to a slot that most senders have had."""
        draft, standbys = self.draft, self.standbys
        senders = draft.live & (draft.level >= layer)
        if not senders.any():
            return False
        if np.median(draft.old.air.holds[senders, layer]) > draft.ladder[layer]:
            standbys = None
        gaps, draft.keep = standbys.gaps() if standbys else 0, self._kept
        draft.resize(layer, draft.ladder[layer] + 1)
        effort = self._firmly(layer)._replace(chains=WIDENING_CHAINS, take_standbys=not standbys)
        return fill_all(draft, layer, effort) and not (standbys and standbys.gaps() > gaps)

    def _firmly(self, layer: int) -> Effort:
        """Anything above the layer gives way to it."""
        return FIRMLY._replace(
            failures=FAILURES,
            chains=CHAINS,
            thin_from=layer + 1,
            take_standbys=not self.standbys,
            take_above=layer,
        )

    def _guard(self, layer: int, effort: Effort, misses: int, enough: int) -> None:
        """Adds senders, for the worst failures first, until `misses` of them have found no room."""
        draft, standbys = self.draft, Standbys(self.draft)
        effort, everyone = (
            effort._replace(tolerated=standbys.tolerated(layer)),
            draft.counted.astype(np.int64),
        )
        tried: set[frozenset[Link]] = set()
        while misses and not draft.is_full() and standbys.gaps(layer) > enough:
            failure = next((links for links in standbys.failures(layer) if links not in tried), None)
            if failure is None:
                return
            tried.add(failure)
            left, checkpoint = without(draft.links, failure), draft.checkpoint()
            at_risk = flood(left, everyone, 1) * everyone * (draft.heard() >= layer)
            if not grant(draft, layer, at_risk, effort, links=left):
                misses -= 1
                if layer > 1:  # Half a ring guards nobody.
                    draft.restore(checkpoint)
