"""Which changes `improve` keeps.

Invariant: each one lowers the plan's `Standing`, so improving ends. `Score.rank` never worsens, except to buy
standbys for the base layer, and then the lowest rate stays. Standbys in turn give way only to that rate, to
a floor that will soon be asked for, and to a short cut in a tree that is too deep.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lanterncast.model.score import Shortfall
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.headroom import FIRMLY, fit
from lanterncast.planner.local.reach import shortfall
from lanterncast.planner.local.tree import walk_down
from lanterncast.planner.search.depth import BEARABLE_HOPS, most_hops

SHORTCUTS = 2
"""Parents that may change with each step, to make the tree shallower."""
TOO_DEEP = 1.2
"""Times the depth that a search allows. A first plan's tree may pass that a little, to save frames."""


class Standing(NamedTuple):
    """Smaller is better."""

    dark: int
    lowest_rate_negated: float
    common_negated: int
    """The popular layers of the floor that every access point hears, whether it asks for them or not."""
    excess_hops: float
    """Summed over the relays that the tree has too deep."""
    gaps: int
    rank: tuple[Shortfall, ...]


class Judge:
    def __init__(
        self, draft: Draft, reserve: bool, spared: frozenset[int] = frozenset(), lossless: bool = False
    ) -> None:
        self.draft, self.reserve = draft, reserve
        had, relays = draft.in_tree(), list(spared)
        self.standing, self._lacking = self._standing(had), len(draft.lacking())
        self.owed = draft.heard() * draft.live if lossless else np.minimum(had, 1)
        """The layers that each relay must go on hearing."""
        self._in_use = np.minimum(had, draft.asks * draft.counted)
        self.owed[relays] = np.maximum(self.owed, self._in_use)[relays]
        self.owed = np.maximum(self.owed, np.minimum(had, draft.guarantees.layers))
        self._thinnest = np.minimum(draft.ladder, [0, *draft.guarantees.ladder])
        if draft.is_only_waiting():
            kept = slice(draft.conditions.patience.layers + 1)
            self._thinnest[kept] = draft.ladder[kept]

    def spares(self, other: Draft) -> bool:
        return bool((other.heard() >= self.owed).all() and (other.ladder >= self._thinnest).all())

    def accepts(self, other: Draft) -> bool:
        """Whether another draft does no harm that a higher lowest rate would not excuse."""
        return self.spares(other) and len(other.lacking()) <= self._lacking

    def prefers(self, found: Draft, to_mbps: float) -> bool:
        """Whether a search has passed this lowest rate. Only a wider ladder is worth a layer in use."""
        wider = found.ladder.tolist() > self.draft.ladder.tolist()
        return self.accepts(found) and (wider or self.leaves_use(found)) and found.lowest_mbps() > to_mbps

    def is_setback(self, other: Draft) -> bool:
        """Whether it has a thinner ladder and also takes a layer in use, which no single raise is worth."""
        return other.ladder.tolist() < self.draft.ladder.tolist() and not self.leaves_use(other)

    def keeps(self, change: Callable[[], object], layer: int, *, worth: Callable[[Standing], bool]) -> bool:
        """Makes a change for the sake of `layer`, and undoes it unless it succeeds and is worth it.

        It is judged once it has been fitted to the losses, at no cost to the layers below.
        """
        draft, saved = self.draft, self.draft.checkpoint()
        if change():
            fit(draft, FIRMLY._replace(thin_from=layer + 1, take_above=max(1, layer - 1)), SHORTCUTS)
            standing = self._standing(draft.heard())
            if self.accepts(draft) and standing <= self.standing and worth(standing):
                self.standing = standing
                return True
        draft.restore(saved)
        return False

    def is_fairer(self, standing: Standing) -> bool:
        return standing.rank < self.standing.rank

    def is_as_fair(self, standing: Standing) -> bool:
        return standing.rank <= self.standing.rank

    def leaves_use(self, other: Draft) -> bool:
        return bool((other.heard() >= self._in_use).all())

    def _standing(self, received: Ints) -> Standing:
        draft = self.draft
        rank, gaps = draft.rank(received), draft.gaps() if self.reserve else 0
        lowest = rank[0][0][0] if rank[0] else -draft.mesh.layers[-1].mbps
        most = min(draft.asked_floor(received), int(draft.popular.sum()) - 1)
        common = int(received[draft.has_access_point].min(initial=most))
        dark = int(shortfall(draft.worth, received)[0])
        return Standing(dark, lowest, -common, self._excess_hops(), gaps, rank)

    def _excess_hops(self) -> float:
        draft = self.draft
        hops = walk_down(draft.links, draft.parent, draft.level, draft.top)[1] * draft.counted
        if hops.max() <= TOO_DEEP * BEARABLE_HOPS:
            return 0
        return float((hops - TOO_DEEP * most_hops(draft.network.links)).clip(0).sum())
