"""A long lack of what is owed only where there is room. It is a breach, or else it is named as not judged."""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby

from lanterncast.audit.commits import Commits
from lanterncast.audit.history import History
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.room import Room
from lanterncast.audit.shelf import Running
from lanterncast.audit.spans import Span, subtract, value_at

MOST_LOOKS = 32
FAILING = "something had lately failed"
NO_ROOM = "the audit found no plan with room for it"
NO_PLAN = "the record lacks the plan that ran"
BRIEF = "there was room for it only briefly"

Doubt = Callable[[Room, int], str | None]
"""Why a lack in this frame may not be the run's fault."""


class Shortfalls:
    def __init__(
        self, history: History, commits: Commits, running: Running, quiet: list[Span], findings: Findings
    ) -> None:
        """`quiet` is when nothing has lately failed."""
        self._commits, self._running, self._quiet = commits, running, quiet
        self._history, self._second, self.findings = history, history.mesh.radio.frames(1), findings
        self._room_in = lru_cache(2 * MOST_LOOKS)(self._find_room)

    def needless(
        self, clause: Clause, points: Sequence[int], span: Span, patience: int, doubt: Doubt
    ) -> Iterator[Span]:
        """The parts of a lack that outlast `patience` with no doubt.

        It is looked at once a second. In a long lack many looks share one search for room.
        """
        step = self._second << ((span[1] - span[0]) // (MOST_LOOKS * self._second)).bit_length()

        def why(frame: int) -> str | None:
            if subtract([(frame, min(frame + self._second, span[1]))], self._quiet):
                return FAILING
            shared = self._room_in(frame // step * step) if step > self._second else None
            if shared and doubt(shared, frame) == NO_ROOM:
                return NO_ROOM
            return doubt(own, frame) if (own := self._room_in(frame)) else NO_PLAN

        looks = range(*span, self._second)
        for reason, alike in groupby(looks if span[1] - span[0] > patience else (), why):
            frames = list(alike)
            start, end = frames[0], min(frames[-1] + self._second, span[1])
            if reason is None and end - start > patience:
                yield start, end
            else:
                self.findings.pass_over(clause, reason or BRIEF, points, end - start)

    def _find_room(self, frame: int) -> Room | None:
        plan = self._commits.plan(value_at(self._running, frame))
        return Room(self._history, plan, frame) if plan else None
