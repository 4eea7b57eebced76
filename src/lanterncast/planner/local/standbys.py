"""The reserve: senders that are needless until a relay or link fails, and then keep a layer flowing.

Standbys guard the base layer of every relay. Rings guard the floor, but only of large branches.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from lanterncast.model.mesh import Link, link
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.dependence import dependants, sole_senders
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links
from lanterncast.planner.search.reserve import ring_tolerance


class Standbys:
    """The base layer is guarded over every usable link, and the others over those that are paid for."""

    def __init__(self, draft: Draft) -> None:
        self._base, self._upper = _Guarded(draft, draft.network.links), _Guarded(draft, draft.links)

    def gaps(self, layer: int = 1) -> int:
        """Summed over all single failures: the relays that would lose the layer but still have a path."""
        return self._over(layer).gaps(layer)

    def failures(self, layer: int) -> Iterator[tuple[Links, frozenset[Link]]]:
        """Each single failure that is not guarded against, worst first: the links, and those that fail."""
        return ((self._over(layer).links, down) for down in self._over(layer).failures(layer))

    def tolerated(self, layer: int) -> int:
        return self._upper.tolerated(layer)

    def _over(self, layer: int) -> "_Guarded":
        return self._base if layer == 1 else self._upper


class _Guarded:
    def __init__(self, draft: Draft, links: Links) -> None:
        self._draft, self.links, self._each = draft, links, draft.counted.astype(np.int64)

    @cached_property
    def _cut_off_anyway(self) -> Ints:
        return dependants(self.links, self._draft.live, self._draft.live, self._each)

    @cached_property
    def _has_other_link(self) -> Flags:
        return (sole_senders(self.links, self._draft.live, self._draft.live) < 0) & self._draft.counted

    def gaps(self, layer: int) -> int:
        return int(self._cut_off(layer).sum() + (layer == 1 and (self._weak_links() >= 0).sum()))

    def failures(self, layer: int) -> Iterator[frozenset[Link]]:
        cut_off, (start, to, _) = self._cut_off(layer), self.links
        for relay in np.argsort(-cut_off, kind="stable")[: np.count_nonzero(cut_off)].tolist():
            yield frozenset(link(relay, other) for other in to[start[relay] : start[relay + 1]].tolist())
        if layer == 1:
            weak = self._weak_links()
            yield from (frozenset({link(v, int(weak[v]))}) for v in np.flatnonzero(weak >= 0).tolist())

    def tolerated(self, layer: int) -> int:
        return 0 if layer == 1 else ring_tolerance(int(self._each.sum()))

    def _cut_off(self, layer: int) -> Ints:
        """For each sender, the relays that its failure would needlessly cut off, if that is too many."""
        draft = self._draft
        cut_off = dependants(self.links, draft.level >= layer, draft.live, self._each) - self._cut_off_anyway
        return np.where(cut_off > self.tolerated(layer), cut_off, 0)

    def _weak_links(self) -> Ints:
        """For each relay whose base layer needlessly hangs by one link, the far end; else -1."""
        draft = self._draft
        return np.where(self._has_other_link, sole_senders(self.links, draft.level > 0, draft.live), -1)
