"""The page's own copy of a run, so that its sums can be done on a thread that the air does not wait for.

Invariant: the run is touched only on its own event loop, and all that is done there is to copy it or to carry
out an action. Nothing is queued: a page that is slow just looks less often.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from lanterncast.model.scenario import Cause, Event
from lanterncast.model.world import Action
from lanterncast.protocol.messages.cable import Typed
from lanterncast.record.shows import SourceState
from lanterncast.tools.web.operator.run import Ailment, RunView
from lanterncast.tools.web.operator.threads import ask

GiveWay = Callable[[], Awaitable[None]]
"""Awaited on the run's loop before each copy, since the sums that follow share its interpreter."""


class _Look:
    """A `RunState` as it was at one moment."""

    def __init__(self, run: RunView) -> None:
        self.frame, self.first_frame, self.ending = run.frame, run.first_frame, run.ending
        self.real_time_factor, self.longest_still_s = run.real_time_factor, run.longest_still_s
        self.commits, self.running_epoch, self.rescue = list(run.commits), run.running_epoch, run.rescue
        self.reasons, self.notices = list(run.reasons), run.notices
        self.boards = run.boards._replace(held=dict(run.boards.held))
        self.leader, self.active_head_end, self.store_waits = run.leader, run.active_head_end, run.store_waits
        self.misconfigured, self.out_of_reach = set(run.misconfigured), dict(run.out_of_reach)
        self.unasked, self.collisions, self.restarts = dict(run.unasked), run.collisions, list(run.restarts)
        self.served, self.served_since = list(run.served), list(run.served_since)
        self.watching, self.unserved, self.losses = dict(run.watching), set(run.unserved), run.losses
        self.way_losses, self.belief, self.is_emulated = run.way_losses, run.belief, run.is_emulated
        self.beyond_reach, self.delay_s = run.beyond_reach, run.delay_s
        self._ailments, self._source = list(run.ailments()), run.source_state()
        self.world = run.world.copy()
        self._events = list(run.take_events())

    def ailments(self) -> Sequence[Ailment]:
        return self._ailments

    def source_state(self) -> SourceState:
        return self._source

    def take_events(self) -> Sequence[tuple[Action, Cause | None]]:
        events, self._events = self._events, []
        return events


class Mirror(_Look):
    """Made on the run's event loop, and then used on another."""

    def __init__(self, run: RunView, give_way: GiveWay | None = None) -> None:
        super().__init__(run)
        self._give_way = give_way
        self._run, self._loop = run, asyncio.get_running_loop()

    async def refresh(self) -> None:
        async def copy() -> _Look:
            if self._give_way:
                await self._give_way()
            return _Look(self._run)

        look = await ask(self._loop, copy())
        self.world.follow(look.world)
        look.world, look._events = self.world, self._events + look._events
        vars(self).update(vars(look))

    async def perform(self, event: Event) -> Action:
        return await ask(self._loop, self._run.perform(event))

    async def caption(self, line: Typed) -> None:
        await ask(self._loop, self._run.caption(line))

    async def choose_source(self, source: int | None) -> None:
        async def choose() -> None:
            self._run.choose_source(source)

        await ask(self._loop, choose())
