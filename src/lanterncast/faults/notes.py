"""What the nodes last said of themselves: what each relay serves and to whom, and who leads or is active."""

import logging
from collections.abc import Callable, Mapping
from operator import itemgetter

from lanterncast.faults.faults import Faults
from lanterncast.faults.service import Service
from lanterncast.machines.keeper_messages import FromKeeper
from lanterncast.machines.misconfiguring import complaint
from lanterncast.machines.roles import Role
from lanterncast.model.mesh import Link, link
from lanterncast.model.world import Action, State
from lanterncast.net.reporting import (
    Active,
    Believed,
    Leading,
    Misconfigured,
    Served,
    Serving,
    StoreWaits,
    Watching,
)
from lanterncast.record.record import RecordWriter
from lanterncast.wire.store import NO_MAJORITY, Awaited

log = logging.getLogger(__name__)


class Notes:
    def __init__(self, faults: Faults, record: Callable[[], RecordWriter], frame: Callable[[], int]) -> None:
        self._faults, self._world, self._mesh = faults, faults.world, faults.world.mesh
        self._record, self._frame = record, frame
        self.service = Service(faults, record)
        self.watching: dict[int, tuple[int, ...]] = {}
        """By access point. Those of a keeper that is away are left out until it is back."""
        self._said_watching: dict[int, tuple[int, ...]] = {}
        self.misconfigured: set[int] = set()
        """The relays that stay silent, because their site configuration is not this city's."""
        self.last_leader: int | None = None
        self.last_active, self._is_active = 0, False
        """The head-end that last said that it is active, and whether it may still be."""
        self._terms: dict[int, int] = {}
        self._losses, self.way_losses = dict(self._mesh.link_loss), self._mesh.way_loss
        self._awaited: dict[int, Awaited | None] = {}

    @property
    def leader(self) -> int | None:
        return max(filter(self._is_present, self._terms), key=self._terms.__getitem__, default=None)

    @property
    def active_head_end(self) -> int | None:
        working = self._is_active and self.last_active in self._world.working_head_ends()
        return self.last_active if working else None

    @property
    def store_waits(self) -> Awaited | None:
        """For whom, unless a majority finds the store working. `str` makes a clause of it."""
        everyone = range(len(self._world.controllers))
        present = list(filter(self._is_present, everyone))
        views = [awaited for c in present if (awaited := self._awaited.get(c))]
        if present and (not views or 2 * (len(present) - len(views)) > len(everyone)):
            return None
        nobody = Awaited(tuple(everyone), False, NO_MAJORITY)
        return min(views, key=lambda awaited: len(awaited.controllers), default=nobody)

    def _is_present(self, controller: int) -> bool:
        return self._world.controllers[controller] is State.LIVE and controller not in self._world.isolated

    @property
    def losses(self) -> Mapping[Link, float]:
        """What the last leader believed each link's worse direction to lose. Each change makes a new one."""
        return self._losses

    def long_dark_after(self, frame: int) -> bool:
        return self.service.long_dark_after(frame, self._frame())

    def hear(self, role: Role, message: FromKeeper, *, ending: bool) -> None:
        """Any other kind of message is passed over."""
        nodes = self._faults.kept[role]
        match message:
            case Served(relay, changes) if changes and role.kind == "relays" and relay in nodes:
                self.service.hear_layers(relay, changes, self._frame())
            case Serving(relay) if role.kind == "relays" and relay in nodes:
                self.service.hear_line(message)
            case Believed(changes, afresh) if role.kind == "controller" and role.number == self.last_leader:
                merged = dict(changes) if afresh else self.way_losses | dict(changes)
                self.way_losses = {way: loss for way, loss in merged.items() if loss}
                self._losses = {
                    link(*way): loss for way, loss in sorted(self.way_losses.items(), key=itemgetter(1))
                }
            case Watching(relay, position, counts) if role.kind == "relays" and relay in nodes:
                for point in self._mesh.access_points_at[relay][position : position + 1]:
                    self._said_watching[point] = counts
                    self._count_watchers(relay)
            case Misconfigured(relay) if role.kind == "relays" and relay in nodes:
                self.misconfigured.add(relay)
                log.warning("%s", complaint(self._mesh, relay))
            case Leading(controller, term) if role.kind == "controller" and controller in nodes:
                self._terms.pop(controller, None)
                if term:
                    self._terms[controller], self.last_leader = term, controller
                    log.debug("frame %d: controller %d leads in term %d", self._frame(), controller, term)
            case StoreWaits(controller, awaited) if role.kind == "controller" and controller in nodes:
                self._awaited[controller] = awaited
            case Active(active) if role.kind == "head-end" and (active or role.number == self.last_active):
                if active and role.number != self.last_active and not ending:
                    log.info("%6.2f s: head-end %d has taken over", self._faults.at, role.number)
                self.last_active, self._is_active = role.number, active

    def forget(self, frame: int, killed: Action) -> None:
        """When a kill is recorded, and again once its keeper has obeyed: last notes come in between."""
        self._is_active &= self.last_active not in killed.head_ends
        for controller in killed.controllers:
            self._terms.pop(controller, None)
            self._awaited.pop(controller, None)
        self.misconfigured.difference_update(killed.relays)
        for relay in killed.relays:
            self.service.forget(frame, relay)
            for point in self._mesh.access_points_at[relay]:
                self._said_watching.pop(point, None)
            self._count_watchers(relay)

    def recount_watchers(self, role: Role) -> None:
        """It has gone out of reach, or come back."""
        for relay in self._faults.kept[role] if role.kind == "relays" else ():
            self._count_watchers(relay)

    def _count_watchers(self, relay: int) -> None:
        node, nobody = self._faults.relays[relay], (0,) * len(self._mesh.layers)
        is_gone = node.keeper in self._faults.out_of_reach or node.process is State.DEAD
        for point in self._mesh.access_points_at[relay]:
            counts = nobody if is_gone else self._said_watching.get(point, nobody)
            if counts != self.watching.get(point, nobody):
                self._record().real_viewers(self._frame(), point, counts)
                self.watching[point] = counts
                if not any(counts):
                    del self.watching[point]
