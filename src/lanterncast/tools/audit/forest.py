"""Which relays have a path from a gateway, kept up to date as links come and go.

In a city of 900 relays on real links, some link becomes usable or unusable about 40 times a second. A change
costs nothing unless the link is in the forest or leads out of it, and then only the branch that it touches.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable

from lanterncast.model.mesh import Link, Mesh

Passes = Callable[[int, int, Link], bool]
"""Whether a sender passes video to a hearer over a link."""
_Step = tuple[int, int | None, Link | None]
"""A relay, its parent, and the link between them."""


def unless_drained(drained: Container[int]) -> Passes:
    return lambda sender, hearer, ends: sender not in drained


class Forest:
    """It avoids the `fickle` links where it can. No path leads to a relay that is `down`."""

    def __init__(
        self,
        mesh: Mesh,
        roots: Iterable[int],
        barred: Container[Link],
        down: Container[int],
        passes: Passes,
        fickle: Container[Link],
    ) -> None:
        """`barred` may change later, if `update` is then told of it."""
        self._links, self._barred, self._fickle = mesh.links_from, barred, fickle
        self._down, self._passes = down, passes
        self._ways_in: dict[int, _Step] = {}
        self._children: dict[int | None, set[int]] = defaultdict(set)
        self._flood((root, None, None) for root in roots if root not in down)

    def __contains__(self, relay: object) -> bool:
        return relay in self._ways_in

    def update(self, links: Iterable[Link]) -> set[int]:
        """Takes the links that have been barred or opened, and returns who has gained or lost a path."""
        ways_in, orphans, offers = self._ways_in, set[int](), list[_Step]()
        for ends in links:
            for relay, other in (ends, ends[::-1]):
                if ends not in self._barred:
                    offers.append((relay, other, ends))
                elif relay in ways_in and ways_in[relay][2] == ends:
                    orphans.update(self._prune(relay))
        offers += (
            (relay, other, ends)
            for relay in orphans
            for other, ends in self._links[relay]
            if other in ways_in
        )
        return orphans.symmetric_difference(self._flood(filter(self._is_open, offers)))

    def _is_open(self, step: _Step) -> bool:
        relay, parent, ends = step
        if parent not in self._ways_in or relay in self._ways_in or parent is None or ends is None:
            return False
        return relay not in self._down and ends not in self._barred and self._passes(parent, relay, ends)

    def _prune(self, top: int) -> list[int]:
        self._children[self._ways_in[top][1]].remove(top)
        branch = [top]
        for relay in branch:
            del self._ways_in[relay]
            branch += self._children.pop(relay, ())
        return branch

    def _flood(self, steps: Iterable[_Step]) -> list[int]:
        """Returns the relays that it joins."""
        ways_in, barred, down, fickle, joined = self._ways_in, self._barred, self._down, self._fickle, []
        sturdy, last_resorts = deque[_Step](), deque[_Step]()
        for step in steps:
            (last_resorts if step[2] in fickle else sturdy).append(step)
        while sturdy or last_resorts:
            relay, parent, _ = step = (sturdy or last_resorts).popleft()
            if relay in ways_in:
                continue
            ways_in[relay] = step
            self._children[parent].add(relay)
            joined.append(relay)
            for other, ends in self._links[relay]:
                if (
                    other not in ways_in
                    and other not in down
                    and ends not in barred
                    and self._passes(relay, other, ends)
                ):
                    (last_resorts if ends in fickle else sturdy).append((other, relay, ends))
        return joined
