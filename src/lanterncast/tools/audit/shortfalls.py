"""A long lack of what is owed only where there is room. It is a breach, or else it is named as not judged."""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby

from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.room import Room
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import Span, intersect, subtract, value_at

MOST_LOOKS = 32
"""That are thorough and find no room, in one quiet spell of a lack."""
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

    def unexcused_spans(
        self, clause: Clause, points: Sequence[int], span: Span, patience: int, doubt: Doubt
    ) -> Iterator[Span]:
        """The parts of a lack that outlast `patience` with no doubt.

        It is looked at once a second, and each look has a search of its own. In a long lack, only some are
        thorough after one that found no room.
        """
        if span[1] - span[0] <= patience:
            return
        for start, end in subtract([span], self._quiet):
            self.findings.pass_over(clause, FAILING, points, end - start)
        for first, last in intersect([span], self._quiet):
            end = first
            for reason, alike in groupby(self._doubts(range(first, last, self._second), doubt)):
                start, end = end, min(end + len(list(alike)) * self._second, last)
                if reason is None and end - start > patience:
                    yield start, end
                else:
                    self.findings.pass_over(clause, reason or BRIEF, points, end - start)

    def _doubts(self, looks: range, doubt: Doubt) -> Iterator[str | None]:
        thorough_from = 0
        for number, frame in enumerate(looks):
            room = self._room_in(frame, is_thorough := number >= thorough_from)
            yield (why := doubt(room, frame) if room else NO_PLAN)
            if why == NO_ROOM and is_thorough:
                thorough_from = number + 1 + len(looks) // MOST_LOOKS

    def _find_room(self, frame: int, is_thorough: bool) -> Room | None:
        plan = self._commits.plan(value_at(self._running, frame))
        return Room(self._history, plan, frame, is_thorough) if plan else None
