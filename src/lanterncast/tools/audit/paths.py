"""What was lately lost on a relay's own way from a gateway. Loss anywhere else excuses nothing there."""

from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise, takewhile

import numpy as np

from lanterncast.model.mesh import link
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.tools.audit.commits import Commits, path_up
from lanterncast.tools.audit.history import LEAD_S, SETTLE_S, History
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import Span, subtract, value_at
from lanterncast.tools.audit.tables import TableReader

RETRY_S = 0.5
"""Far more than a radio needs to ask for a packet again, and to get it."""
NO_CHANCE = 1e-6
"""Of one packet's being lost at every try."""


class Paths:
    def __init__(self, history: History, commits: Commits, running: Running, lost: TableReader) -> None:
        self._history, self._commits, self._running, self._lost = history, commits, running, lost
        self._second, self._settle = map(history.mesh.radio.frames, (1, SETTLE_S))
        self._losers_in = lru_cache(2 * round(SETTLE_S))(self._read_losers)

    def may_miss_a_switch(self, relay: int, frame: int) -> bool:
        """Whether a link on them lately changed its loss, or a packet to or from their relays was lost.

        A loss after the switch can only prolong a lag, so it counts once every relay has had a turn since.
        """
        switched = self._running[bisect_left(self._running, (frame + 1,)) - 1][0]
        first, last = span = (
            max(frame - self._settle, 0),
            frame if frame > switched + MAX_CYCLE_FRAMES else switched,
        )
        seconds = range(last // self._second * self._second, first - self._second, -self._second)
        parts = [(max(first, start), min(last + 1, start + self._second)) for start in seconds]
        return any(
            any(not self._losers_in(*part).isdisjoint(path) for part in parts)
            or any(self._history.changed_loss(link(*ends), span) for ends in pairwise(path))
            for path in self._of(relay, span)
        )

    def may_cost_a_picture(self, relay: int, frame: int) -> bool:
        """Whether a link on them lost in bursts, or so much that the delay may not suffice to mend it."""
        history, lately = self._history, self._history.lately(frame)
        tries = max(1, history.delay_frames / history.mesh.radio.frames(RETRY_S))
        links = {link(*ends) for path in self._of(relay, lately) for ends in pairwise(path)}
        most = min(NO_CHANCE ** (1 / tries), history.usable_loss)
        return any(
            history.has_bursts(ends, lately) or history.worst_loss(ends, lately) > most for ends in links
        )

    def was_struck(self, relay: int, frame: int, aired: list[Span]) -> bool:
        """Whether a relay, link or cable of them just failed, or a head-end did with a gap in `aired`."""
        history = self._history
        span = frame - history.delay_frames - self._second, frame + history.mesh.radio.frames(LEAD_S)
        paths = list(self._of(relay, span))
        relays = set[int | None]().union(*paths)
        links = {link(*ends) for path in paths for ends in pairwise(path)}
        bounds = (bisect_left(history.faults, edge, key=lambda fault: fault[0]) for edge in span)
        for number in set(range(*bounds)) - history.maintenance:
            at, fault = history.faults[number]
            left = history.situation_at(at).amiss  # What is undone in the same frame stops no packet.
            stopped = fault.relays if fault.do == "kill" else left.relays.intersection(fault.relays)
            if (fault.do in ("kill", "pause", "cut", "isolate") or number in history.links_failed) and (
                relays.intersection((*stopped, *(gateway for _, gateway in fault.cables)))
                or links.intersection(left.links, links if fault.links is None else fault.links)
                or (fault.head_ends and subtract([(at, at + self._second)], aired))
            ):
                return True
        return False

    def _of(self, relay: int, span: Span) -> Iterator[list[int]]:
        """Its path up the tree of each plan that ran."""
        for _, epoch in takewhile(lambda step: step[0] <= span[1], running_from(self._running, span[0])):
            yield path_up(plan, relay) if (plan := self._commits.plan(epoch)) else [relay]

    def _read_losers(self, start: int, end: int) -> frozenset[int]:
        rows = self._lost.read(start, end)
        return frozenset(np.union1d(rows["relay"], rows["sender"]).tolist())


def running_from(running: Running, frame: int) -> Iterator[tuple[int, int]]:
    yield frame, value_at(running, frame)
    yield from (running[at] for at in range(bisect_left(running, (frame + 1,)), len(running)))
