"""While nothing fails, no access point sees more than four layer changes a minute that it did not ask for.

In a run with a delay, that does not bind a minute in which its path lost in bursts or changed its loss. Its
path is the one down the tree of the running plan.
"""

from collections.abc import Iterator
from functools import cached_property

from lanterncast.model.mesh import Link
from lanterncast.record.tree import uplinks
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.quality import MAX_SWITCHES_PER_MIN, busiest_minute
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import Span, covers, lasting, subtract, union


class Steadiness:
    def __init__(
        self,
        history: History,
        commits: Commits,
        running: Running,
        steady: list[Span],
        counted: Span,
    ) -> None:
        self._history, self._commits, self._running, self._steady = history, commits, running, steady
        self._mesh, self._counted = history.mesh, counted

    def check(self, point: int, switches: list[int], findings: Findings) -> None:
        for start, end, at in self._history.housing.stays[point]:
            self._check(at.id, at.relay, [frame for frame in switches if start < frame < end], findings)

    def _check(self, name: str, relay: int, switches: list[int], findings: Findings) -> None:
        frames = [frame for frame in switches if covers(self._steady, frame)]
        frames = [f for f in frames if not self._history.is_returning(relay, f, self._history.delay_frames)]
        count, last = self._worst_minute(relay, frames)
        if count > MAX_SWITCHES_PER_MIN:
            what = f"access point {name} saw {count} unasked layer changes in a minute, with nothing failing"
            findings.add(Clause.UNSTEADY, last, relay, what)

    def _worst_minute(self, relay: int, frames: list[int]) -> tuple[int, int]:
        worst = busiest_minute(self._mesh, frames)
        if worst[0] <= MAX_SWITCHES_PER_MIN or not self._history.delay_frames:
            return worst
        within = ([frame for frame in frames if a <= frame < b] for a, b in self._binding(relay))
        return max((busiest_minute(self._mesh, some) for some in within), default=(0, 0))

    def _binding(self, relay: int) -> list[Span]:
        """Stretches of a minute or more, or the whole of a shorter run, with even loss on a relay's path."""
        start, end = self._counted[0] + 1, self._counted[1]
        least = min(self._mesh.radio.frames(60), end - start)
        return [(a, b) for a, b in subtract([(start, end)], union(self._uneven(relay))) if b - a >= least]

    def _uneven(self, relay: int) -> Iterator[Span]:
        for span, links in self._trees:
            child = relay
            for _ in links:  # An invalid plan may have a cycle.
                if (uplink := links[child]) is None:
                    break
                yield from self._history.weather.uneven(uplink, span)
                child = sum(uplink) - child

    @cached_property
    def _trees(self) -> list[tuple[Span, list[Link | None]]]:
        """The link from each relay's parent, for as long as nobody's changes."""
        trees: list[tuple[Span, list[Link | None]]] = []
        shared: dict[Link | None, Link | None] = {}
        for start, end, epoch in lasting(self._running) if self._history.weather.worst_change else ():
            own = uplinks(self._mesh, plan) if (plan := self._commits.plan(epoch)) else []
            since = trees.pop()[0][0] if trees and trees[-1][1] == own else start
            trees.append(((since, end), [shared.setdefault(ends, ends) for ends in own]))
        return trees
