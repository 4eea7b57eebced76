"""What was lately lost on a relay's own way from a gateway. Loss anywhere else excuses nothing there."""

from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache

import numpy as np

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Link
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.tools.audit.commits import Commits, links_up, path_up
from lanterncast.tools.audit.events import Events
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import LEAD_S, SETTLE_S, History
from lanterncast.tools.audit.shelf import Running, running_in
from lanterncast.tools.audit.spans import Span, subtract

RETRY_S = 0.5
"""Far more than a radio needs to ask for a packet again, and to get it."""
NO_CHANCE = 1e-6
"""Of one packet's being lost at every try."""


class SwitchPaths:
    def __init__(self, events: Events, commits: Commits, running: Running, extent: Extent) -> None:
        self._events, self._commits, self._running = events, commits, running
        self._lost, self._backhaul = extent.tables["lost"].twin(), extent.tables["backhaul"].twin()
        self._second, self._settle = map(events.mesh.radio.frames, (1, SETTLE_S))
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
            or any(self._events.weather.changed_loss(ends, span) for ends in links)
            for path, links in _paths(self._events, self._commits, self._running, relay, span)
        )

    def _read_losers(self, start: int, end: int) -> frozenset[int]:
        """Backhaul also lists as lost what a cut or a dead end stopped, which does not count."""
        rows, across = self._lost.read(start, end), self._backhaul.read(start, end)
        ways = set(zip(*(across[name][across["lost"] > 0].tolist() for name in ("relay", "to")), strict=True))
        lossy = (way for way in ways if self._events.may_drop(backhaul_link(*way), (start, end)))
        return frozenset(np.union1d(rows["relay"], rows["sender"]).tolist()).union(*lossy)


class Paths:
    def __init__(self, history: History, commits: Commits, running: Running) -> None:
        self._history, self._commits, self._running = history, commits, running
        self._second = history.mesh.radio.frames(1)

    def may_cost_a_picture(self, relay: int, frame: int) -> bool:
        """Whether a link on them lost in bursts, or so much that the delay may not suffice to mend it."""
        history, weather, lately = self._history, self._history.weather, self._history.lately(frame)
        tries = max(1, history.delay_frames / history.mesh.radio.frames(RETRY_S))
        links = {ends for _, links in self._of(relay, lately) for ends in links}
        most = min(NO_CHANCE ** (1 / tries), history.usable_loss)
        return any(
            weather.has_bursts(ends, lately) or weather.worst_loss(ends, lately) > most for ends in links
        )

    def was_struck(self, relay: int, frame: int, aired: list[Span]) -> bool:
        """Whether a relay, link or cable of them just failed, or a head-end did with a gap in `aired`."""
        history = self._history
        span = frame - history.delay_frames - self._second, frame + history.mesh.radio.frames(LEAD_S)
        paths = list(self._of(relay, span))
        relays = set[int | None]().union(*(path for path, _ in paths))
        links = {ends for _, own in paths for ends in own}
        for number in set(history.faults.numbers_in(*span)) - history.maintenance:
            at, fault = history.faults[number]
            left = history.situation_at(at).down  # What is undone in the same frame stops no packet.
            stopped = fault.relays if fault.do == "kill" else left.intersection(fault.relays)
            hit = links if fault.links is None else links.intersection(fault.links)
            if (
                fault.do in ("kill", "pause", "cut", "isolate") or number in history.events.links_failed
            ) and (
                relays.intersection((*stopped, *(gateway for _, gateway in fault.cables)))
                or any(history.is_unusable(ends, at) for ends in hit)
                or (fault.head_ends and subtract([(at, at + self._second)], aired))
            ):
                return True
        return False

    def _of(self, relay: int, span: Span) -> Iterator[tuple[list[int], list[Link]]]:
        return _paths(self._history.events, self._commits, self._running, relay, span)


def _paths(
    events: Events, commits: Commits, running: Running, relay: int, span: Span
) -> Iterator[tuple[list[int], list[Link]]]:
    """Gives the relays and the links of its path up the tree of each plan that ran, to the span's end."""
    for _, epoch in running_in(running, (span[0], span[1] + 1)):
        plan = commits.plan(epoch)
        yield (path_up(plan, relay), links_up(events.mesh, plan, relay)) if plan else ([relay], [])
