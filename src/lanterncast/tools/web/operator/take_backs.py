"""The page's undoing of a drain or an `apply` whose detour brings no video, if its giver has asked for that.

It is the page's job and not the giver's, since an order may be stored long after it was given, and the old
paths of an `apply` may go later still.

Invariant: an order is taken back at most once, and only until its detour has first worked, since somebody
may then be switching a roof off. Only what that order changed is undone, and no later order on it.
"""

import asyncio
import json
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from msgspec import Struct, structs

from lanterncast.model.alteration import bridged, edition, named
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.outbox import Order
from lanterncast.model.resolving import would_change
from lanterncast.model.scenario import Event
from lanterncast.model.waiting_orders import KEPT_OUTCOMES, STORED_S, in_words
from lanterncast.model.world import World
from lanterncast.tools.web.operator.detours import Detour
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.orders import left_out

log = logging.getLogger(__name__)


class TakenBack(Struct, frozen=True):
    order: str
    frame: int
    relays: tuple[str, ...]
    """Those that are undrained again. An `apply` has none."""
    darkened: list[str]
    left_out: list[str]
    """Those for which its plan had no room."""
    is_answered: bool = False
    trouble: str = ""
    """Why the opposite order has not been stored."""


@dataclass(eq=False)
class Given:
    """An order, and what it found."""

    order: Order
    event: Event
    roofs: frozenset[str]
    """Those that it drains, and that were not drained before."""
    mesh: Mesh
    least_mbps: dict[int, float]
    serial: int = 0
    """On real roofs, that of the orders which first had it."""
    applied: Mesh | None = None
    """The mesh that it has brought, once that has shown."""
    compared: Mesh | None = None
    """The last that it was compared with to find that."""
    has_shown: bool = False
    was_in_force: bool = False
    due_frame: int | None = None
    """By when it must show."""

    @staticmethod
    def to(world: World, order: Order, applied: Mesh) -> "Given":
        assert order.event
        index, names = world.mesh.relay_index, order.event.relays or ()
        roofs = (name for name in names if name in index and index[name] not in world.drained_by_order)
        return Given(order, order.event, frozenset(roofs), applied, dict(world.least_mbps))


class TakeBacks:
    def __init__(self, give: Callable[[Order], Awaitable[object]]) -> None:
        self.listed: list[TakenBack] = []
        self._give, self._tasks = give, set[asyncio.Task[None]]()
        self._watched: list[Given] = []

    def note(self, given: Given) -> None:
        """Call with each order in turn. One on the same thing ends a watch, unless it only repeats it."""
        event = given.event
        if event.do == "undrain" or (event.do == "drain" and event.may_strand is None):
            names = frozenset(event.relays or ())
            is_all = "all" in names and "all" not in given.mesh.relay_index
            for each in self._watched:
                each.roofs = frozenset() if is_all else each.roofs - names
        elif event.mesh and event.may_strand is None:
            self._watched = [each for each in self._watched if not each.event.mesh]
        if given.order.takes_back and (given.roofs or event.mesh):
            self._watched.append(given)

    def forget(self, given: Given) -> None:
        """It has been refused."""
        self._watched = [each for each in self._watched if each is not given]

    def sample(self, monitor: Monitor, applied: Mesh, *, has_waiting: bool) -> None:
        for given in list(self._watched):
            if given.due_frame is None or has_waiting:
                given.due_frame = monitor.frame + monitor.mesh.radio.frames(2 * STORED_S)
            detours = _of_apply(given, monitor, applied) if given.event.mesh else _of_drain(given, monitor)
            points = (n for each in detours or () for r in each.darkened for n in applied.access_points_at[r])
            darkened = {applied.access_points[n].id for n in points}.difference(given.event.may_strand or ())
            if detours is None:
                is_over = given.has_shown or monitor.frame > given.due_frame
            else:
                given.has_shown, is_over = True, bool(darkened) or all(each.works for each in detours)
            if is_over:
                self._watched.remove(given)
            if darkened:
                self._take_back(given, monitor, applied, sorted(darkened))

    def _take_back(self, given: Given, monitor: Monitor, applied: Mesh, darkened: list[str]) -> None:
        async def give() -> None:
            trouble = ""
            try:
                await self._give(opposite)
            except UserError as error:
                log.warning("`%s` could not be taken back: %s", entry.order, trouble := str(error))
            done = structs.replace(entry, is_answered=True, trouble=trouble)
            self.listed = [done if each is entry else each for each in self.listed]

        opposite = Order(is_by_restart=given.order.is_by_restart, undoes=given.serial)
        if given.event.mesh:
            file = _file_without(given, applied)
            filed = {point["id"]: point.get("least_mbps", 0) for point in file["access_points"]}
            event = Event(0, "apply", mesh=file, compared_with=edition(applied))
            opposite = structs.replace(opposite, guarantees=tuple(_ended(given, monitor.run.world, filed)))
        else:
            event = Event(0, "undrain", relays=tuple(sorted(given.roofs)))
        opposite = structs.replace(opposite, event=event)
        entry = TakenBack(
            in_words(given.event), monitor.frame, event.relays or (), darkened, left_out(monitor)
        )
        log.warning("`%s` is taken back: its way round brings no video to %s", entry.order, named(darkened))
        self.listed = [*self.listed, entry][-KEPT_OUTCOMES:]
        self._tasks.add(task := asyncio.create_task(give()))
        task.add_done_callback(self._tasks.discard)


def _of_drain(given: Given, monitor: Monitor) -> list[Detour] | None:
    """None unless it stands."""
    drains, index = monitor.detours.drains, monitor.mesh.relay_index
    if not (standing := frozenset(name for name in given.roofs if index.get(name) in drains)):
        return None
    given.roofs = standing
    return [drains[index[name]] for name in standing]


def _of_apply(given: Given, monitor: Monitor, applied: Mesh) -> list[Detour] | None:
    """None until it has been applied. No detour begins while its old paths stand."""
    if not given.has_shown and applied is not given.mesh and applied is not given.compared:
        given.compared = applied
        with suppress(UserError):
            given.applied = None if would_change(given.event, applied) else applied
    if not given.applied:
        return None
    if bridged(applied, given.mesh) is applied:
        return []
    given.was_in_force |= monitor.mesh is applied
    if not given.was_in_force:
        return [Detour(frozenset())]  # It does not work yet.
    return [monitor.detours.removal] if monitor.detours.removal else []


def _file_without(given: Given, applied: Mesh) -> dict[str, Any]:
    """Returns the mesh as it was or, after a later `apply`, that one with what this removed put back."""

    def name(entry: Any) -> object:
        ends = entry if isinstance(entry, list) else entry.get("ends")
        return frozenset(ends[:2]) if ends else entry["id"]

    def roofs(entry: Any) -> list[str]:
        return list(entry[:2] if isinstance(entry, list) else entry.get("ends") or [entry["relay"]])

    assert given.applied
    before, own, file = (json.loads(mesh_json(each)) for each in (given.mesh, given.applied, applied))
    if applied is given.applied:
        return dict(before)
    for key in ("relays", "links", "link_loss", "backhaul", "access_points"):
        kept, ids = {name(e) for it in (own, file) for e in it.get(key, ())}, set(map(name, file["relays"]))
        gone = (each for each in before.get(key, ()) if name(each) not in kept)
        file[key] = [*file.get(key, ()), *(e for e in gone if key == "relays" or ids.issuperset(roofs(e)))]
    had, has = ({site["id"] for site in it["relays"] if site.get("gateway")} for it in (before, own))
    file["relays"] = [
        site | {"gateway": True} if site["id"] in had - has else site for site in file["relays"]
    ]
    return dict(file)


def _ended(given: Given, world: World, again: dict[str, float]) -> Iterator[tuple[str, float]]:
    """Yields the ordered guarantees that an `apply` has ended, unless others have been ordered since.

    `again` has those of the file that takes it back.
    """
    now = {point.id: (point.least_mbps, n) for n, point in enumerate(world.mesh.access_points)}
    for number, point in enumerate(given.mesh.access_points):
        (filed, place), stood = now.get(point.id, (None, -1)), given.least_mbps.get(number, 0)
        is_as_filed = world.least_mbps.get(place, 0) == (filed or 0) and point.id not in world.guaranteed
        if filed != point.least_mbps != stood and is_as_filed and again.get(point.id) == point.least_mbps:
            yield point.id, stood
