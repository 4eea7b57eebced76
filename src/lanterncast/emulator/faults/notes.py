"""What the nodes last said of themselves: what each relay serves and to whom, and who leads or is active."""

import logging
from collections import deque
from collections.abc import Callable

from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.faults.service import Service
from lanterncast.emulator.machines.keeper import MAX_KEPT_NOTES
from lanterncast.emulator.machines.keeper_messages import FromKeeper
from lanterncast.emulator.machines.misconfiguring import complaint
from lanterncast.model.world import Action, State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.reporting import (
    Active,
    Leading,
    MemberState,
    Misconfigured,
    Served,
    Serving,
    StoreWaits,
    Watching,
)
from lanterncast.record.record import RecordWriter
from lanterncast.tools.web.operator.standing import Standing

log = logging.getLogger(__name__)


class Notes:
    def __init__(self, faults: Faults, record: Callable[[], RecordWriter], frame: Callable[[], int]) -> None:
        self._faults, self._mesh = faults, faults.world.mesh
        self._record, self._frame = record, frame
        self.service = Service(faults.books, record)
        self.watching: dict[int, tuple[int, ...]] = {}
        """By access point. Those of a keeper that is away are left out until it is back."""
        self._said_watching: dict[int, dict[int, tuple[int, ...]]] = {}
        """By relay and position."""
        self.waiting: dict[int, dict[int, tuple[int, ...]]] = {}
        """The same by its server's word, from a relay's death until they have gone or it speaks again."""
        self.misconfigured: set[int] = set()
        """The relays that stay silent, because their site configuration is not this city's."""
        self._early = deque[tuple[Role, FromKeeper]](maxlen=MAX_KEPT_NOTES)
        """From added roofs, which a conductor that joins a show knows only once it has read the store."""
        self.bad_disks: set[int] = set()
        """The controllers that say that theirs take no writes."""
        self.standing = Standing(faults.world)

    def long_dark_after(self, frame: int) -> bool:
        return self.service.long_dark_after(frame, self._frame())

    def hear(self, role: Role, message: FromKeeper, *, ending: bool) -> None:
        """Any other kind of message is passed over."""
        nodes = self._faults.books.kept[role]
        match message:
            case Served(relay) | Serving(relay) | Watching(relay) if relay >= len(self._faults.books.relays):
                self._early.append((role, message))
            case Served(relay, changes) if changes and role.kind == "relays" and relay in nodes:
                self.service.hear_layers(relay, changes, self._frame())
            case Serving(relay) if role.kind == "relays" and relay in nodes:
                self.service.hear_line(message)
            case Watching(relay, position, counts) if role.kind == "relays" and relay in nodes:
                self._said_watching.setdefault(relay, {})[position] = counts
                self.waiting.pop(relay, None)
                self.count_watchers(relay)
            case Misconfigured(relay) if role.kind == "relays" and relay in nodes:
                self.misconfigured.add(relay)
                log.warning("%s", complaint(self._mesh, relay))
            case MemberState(trouble, is_disks) if is_disks != (role.number in self.bad_disks) and not ending:
                self.bad_disks ^= {role.number}
                self._record().disk(self._frame(), role.number, trouble if is_disks else None)
            case Leading() | StoreWaits() | Active():
                was_active = self.standing.last_active
                self.standing.hear(role, message)
                if isinstance(message, Active) and self.standing.last_active != was_active and not ending:
                    log.info("%6.2f s: head-end %d has taken over", self._faults.books.at, role.number)
                    self._record().takeover(message.frame, role.number)
                if isinstance(message, Leading) and message.term:
                    log.debug(
                        "frame %d: controller %d leads in term %d", self._frame(), role.number, message.term
                    )

    def forget(self, frame: int, killed: Action) -> None:
        """When a kill is recorded, and again once its keeper has obeyed: last notes come in between."""
        for head_end_index in killed.head_ends:
            self.standing.forget(Role("head-end", head_end_index))
        for controller in killed.controllers:
            self.standing.forget(Role("controller", controller))
        self.misconfigured.difference_update(killed.relays)
        for relay in killed.relays:
            self.service.forget(frame, relay)
            if any(map(any, self._said_watching.pop(relay, {}).values())):
                self.waiting.setdefault(relay, {})
            self.count_watchers(relay)

    def hear_waiting(self, relay: int, counts: dict[int, tuple[int, ...]]) -> None:
        if self.waiting.pop(relay, None) is not None:
            self.waiting |= {relay: counts} if counts else {}
            self.count_watchers(relay)

    def recount_watchers(self, role: Role) -> None:
        """It has gone out of reach, or come back."""
        for relay in self._faults.books.kept[role] if role.kind == "relays" else ():
            self.count_watchers(relay)

    def take_mesh(self) -> None:
        """Whoever watched at an access point that has moved or gone is sent away."""
        before, watching, self._mesh = self._mesh, dict(self.watching), self._faults.world.mesh
        self.watching.clear()
        self.service.take_mesh()
        for at, counts in ((before.access_points[point], counts) for point, counts in watching.items()):
            point = self._mesh.access_point_index.get(at.id)
            if point is not None and self._mesh.access_points[point].relay == at.relay:
                self.watching[point] = counts
            else:
                self._record().real_viewers(self._frame(), at.id, (0,) * len(counts))
        for _ in range(len(self._early)):
            self.hear(*self._early.popleft(), ending=False)
        for relay in self._said_watching:
            self.count_watchers(relay)

    def count_watchers(self, relay: int) -> None:
        node, nobody = self._faults.books.relays[relay], (0,) * len(self._mesh.layers)
        is_gone = node.keeper in self._faults.books.out_of_reach or node.process is State.DEAD
        said = self.waiting.get(relay, {} if is_gone else self._said_watching.get(relay, {}))
        positions = self._faults.housing.positions_at(relay)
        for point in self._mesh.access_points_at[relay]:
            position = positions.get(name := self._mesh.access_points[point].id, -1)
            counts = said.get(position, nobody)
            if counts != self.watching.get(point, nobody):
                self._record().real_viewers(self._frame(), name, counts)
                self.watching[point] = counts
                if not any(counts):
                    del self.watching[point]
