"""The watches of a page under the emulator. It is part of the run, and keeps them itself.

An order that is told to wait shows in the world only later, so its watch begins then.
"""

import secrets
from contextlib import suppress
from dataclasses import dataclass

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.outbox import Order
from lanterncast.model.resolving import would_change
from lanterncast.model.scenario import ORDERS, Event
from lanterncast.model.waiting_orders import NOT_STORED_YET, STORED_S
from lanterncast.model.watches import NO_WATCHES, Watches
from lanterncast.model.world import Action, World
from lanterncast.tools.web.operator.mirror import Mirror
from lanterncast.tools.web.operator.take_backs import opposite, watch_for, watches_after


@dataclass(eq=False)
class _Given:
    order: Order
    event: Event
    found: World
    due_frame: int | None = None
    """By when it must show."""
    compared: Mesh | None = None
    """The last that an `apply` was compared with."""

    def shows_in(self, world: World) -> bool:
        if not self.event.mesh:
            named = {world.mesh.relay_index.get(name) for name in self.event.relays or ()}
            return not named.isdisjoint(world.drained_by_order - self.found.drained_by_order)
        is_new, self.compared = world.mesh not in (self.found.mesh, self.compared), world.mesh
        with suppress(UserError):
            return is_new and not would_change(self.event, world.mesh)
        return False


class RunWatches:
    def __init__(self, run: Mirror) -> None:
        self.watches: Watches = NO_WATCHES
        self._run, self._given = run, list[_Given]()
        """Recent orders, oldest first, but for those whose watch has begun."""

    async def give(self, order: Order) -> Action:
        event, world = order.event, self._run.world
        assert event
        if event.do not in ORDERS:
            return await self._run.perform(event)
        self.watches = watches_after(self.watches, order, world.mesh)
        self._given.append(given := _Given(order, event, world.copy()))
        try:
            return await self._run.perform(event)
        except UserError as error:
            if not str(error).startswith(NOT_STORED_YET):
                self._given = [each for each in self._given if each is not given]
            raise

    async def end(self, order: Order) -> None:
        watch, world = order.ends, self._run.world
        assert watch
        if order.taken_back:
            event, guarantees = opposite(watch, order.taken_back, world.mesh, world)
            await self._run.perform(event)
            for point, mbps in guarantees.items():
                await self._run.perform(Event(0, "guarantee", ap=point, least_mbps=mbps))
        self.watches = self.watches.ended(watch, order.taken_back)

    def sample(self, *, has_waiting: bool) -> None:
        run, world = self._run, self._run.world
        for given in list(self._given):
            if given.due_frame is None or has_waiting:
                given.due_frame = run.frame + world.mesh.radio.frames(2 * STORED_S)
            has_shown = given.order.takes_back and given.shows_in(world)
            if has_shown:
                self._begin(given)
            if has_shown or run.frame > given.due_frame:
                self._given.remove(given)

    def _begin(self, given: _Given) -> None:
        """This page sees the detour from its start, so the watch need not say how things were."""
        mesh, found = self._run.world.mesh, given.found
        watch = watch_for(secrets.randbits(62), given.event, found, None, frozenset(), found.mesh, mesh)
        new = NO_WATCHES.plus(watch)
        for later in self._given[self._given.index(given) + 1 :]:
            new = watches_after(new, later.order, mesh)
        self.watches = self.watches.plus(next(iter(new.standing), None))
