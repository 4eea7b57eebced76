"""How a page ends the watch on a drain or an `apply`, and undoes the order if its detour brings no video.

Every page does this for every watch (`model.watches`), and the store lets only the first succeed. It is not
the giver's job, since an order may be stored long after it was given, and old paths may go later still.

Invariant: only what the watched order changed is undone, and no later order on it.
"""

import asyncio
import json
import logging
from collections.abc import Awaitable, Callable, Iterator, Set
from contextlib import suppress
from typing import Any

from msgspec import structs

from lanterncast.model.alteration import alteration, altered, edition, named
from lanterncast.model.backhaul import ACROSS, is_backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.outbox import OVERTAKEN, Order
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import would_change
from lanterncast.model.scenario import Event
from lanterncast.model.waiting_orders import KEPT_OUTCOMES, in_words
from lanterncast.model.watches import TakenBack, Watch, Watches
from lanterncast.model.world import World
from lanterncast.tools.web.operator.detours import Detour, feeders_in, removal_of
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.orders import left_out

AGAIN_S = 1
"""After an answer, before the end of the same watch is asked for again."""
TAKEN_BACK_ALREADY = "it has been taken back already"

log = logging.getLogger(__name__)


class Listed(TakenBack, frozen=True):
    frame: int = 0
    """When this page learnt of it."""
    is_answered: bool = False
    trouble: str = ""
    """Why the opposite order has not been stored."""


class TakeBacks:
    def __init__(self, give: Callable[[Order], Awaitable[object]]) -> None:
        self._give, self._listed = give, dict[int, Listed]()
        self._asking: dict[int, asyncio.Task[None]] = {}
        self._overdue: dict[int, Watch] = {}
        """Those that have long been due to be taken back. A proof that has waited may yet end their watch."""
        self._again_at: dict[int, int] = {}
        """All four are by the watch's number."""

    @property
    def listed(self) -> list[Listed]:
        return [*self._listed.values()]

    def sample(self, monitor: Monitor, watches: Watches, applied: Mesh) -> None:
        """Call after the monitor has sampled with these watches."""
        for stored in watches.taken_back:
            self._list(stored, monitor.frame, is_answered=True)
            self._overdue.pop(stored.number, None)
        self._again_at = {number: at for number, at in self._again_at.items() if at > monitor.frame}
        again_frames = monitor.mesh.radio.frames(AGAIN_S)
        standing = {watch.number: watch for watch in watches.standing}
        for number, watch in reversed((self._overdue | standing).items()) if monitor.is_current else ():
            order = _verdict(watch, monitor, applied)
            if not (order and order.taken_back):
                self._overdue.pop(number, None)
                order = order if number in standing and monitor.majority else None
            elif number in self._listed and monitor.frame >= self._listed[number].frame + again_frames:
                self._overdue[number], order = watch, structs.replace(order, is_overdue=True)
            if order and number not in self._asking and number not in self._again_at:
                self._ask(number, order, monitor)

    def _ask(self, number: int, order: Order, monitor: Monitor) -> None:
        if entry := order.taken_back:
            self._list(entry, monitor.frame, is_answered=False)
            dark = named(entry.darkened)
            log.warning("`%s` is taken back: its way round brings no video to %s", entry.order, dark)
        self._asking[number] = asyncio.create_task(self._end(number, order, monitor))

    async def _end(self, number: int, order: Order, monitor: Monitor) -> None:
        trouble = ""
        try:
            await self._give(order)
        except UserError as error:
            trouble = "" if str(error) == TAKEN_BACK_ALREADY else str(error)
        finally:
            del self._asking[number]
            self._again_at[number] = monitor.frame + monitor.mesh.radio.frames(AGAIN_S)
        if order.is_overdue and trouble in ("", OVERTAKEN):
            self._overdue.pop(number, None)
        if entry := order.taken_back:
            if trouble:
                log.warning("`%s` could not be taken back: %s", entry.order, trouble)
            self._list(entry, monitor.frame, is_answered=True, trouble=trouble)

    def _list(self, entry: TakenBack, frame: int, *, is_answered: bool, trouble: str = "") -> None:
        frame = self._listed[entry.number].frame if entry.number in self._listed else frame
        now = Listed(**structs.asdict(entry), frame=frame, is_answered=is_answered, trouble=trouble)
        self._listed = dict([*(self._listed | {entry.number: now}).items()][-KEPT_OUTCOMES:])


def _verdict(watch: Watch, monitor: Monitor, applied: Mesh) -> Order | None:
    """Returns what ends the watch, unless it is to go on. No detour begins while old paths stand."""
    index, drains = monitor.mesh.relay_index, monitor.detours.drains
    roofs = tuple(name for name in watch.roofs if index.get(name) in drains)
    detours = [drains[index[name]] for name in roofs]
    if removal_of(watch, applied) and not (detours := monitor.detours.of_removal(watch)):
        return None
    points = (n for each in detours for relay in each.darkened for n in applied.access_points_at[relay])
    if darkened := {applied.access_points[n].id for n in points}.difference(watch.may_strand):
        words = in_words(Event(0, "drain", relays=roofs) if roofs else Event(0, "apply"))
        found = "" if roofs else edition(altered(applied, watch.before))
        entry = TakenBack(
            watch.number, words, roofs, tuple(sorted(darkened)), tuple(left_out(monitor)), found
        )
        return Order(ends=watch, taken_back=entry)
    return Order(ends=watch) if all(each.works for each in detours) else None


def watches_after(watches: Watches, order: Order, applied: Mesh) -> Watches:
    """Returns those that an order leaves standing. `applied` is the mesh that it found."""
    event = order.event
    assert event

    def repeats(watch: Watch) -> bool:
        with suppress(UserError):
            return not all(would_change(event, mesh) for mesh in (applied, altered(applied, watch.after)))
        return False

    names_all = "all" in (event.relays or ()) and "all" not in applied.relay_index
    return watches.after(event, repeats, names_all=names_all)


def watch_for(
    number: int, event: Event, world: World, plan: Plan | None, dark: Set[int], before: Mesh, after: Mesh
) -> Watch | None:
    """None if the order takes nothing away. The world, the plan and the `dark` are from before it."""
    mesh, watch = world.mesh, Watch(number, founding(world.mesh).digest, may_strand=event.may_strand or ())
    if event.mesh:
        if not (detour := Detour.between(before, after).gone_from(after)):
            return None
        was, now = (alteration(each, each) if each.installed else None for each in (before, after))
        stood = ((point, world.least_mbps.get(n, 0)) for n, point in enumerate(mesh.access_points))
        least = tuple((point.id, mbps) for point, mbps in stood if mbps != point.least_mbps)
        watch = structs.replace(watch, before=was, after=now, least_mbps=least)
    else:
        relays = {mesh.relay_index[name] for name in event.relays or () if name in mesh.relay_index}
        if not (detour := Detour(frozenset(relays - world.drained_by_order))).relays:
            return None
        watch = structs.replace(watch, roofs=tuple(sorted(mesh.relays[relay].id for relay in detour.relays)))
    tree = feeders_in(mesh, plan) if plan else {}
    concerned = detour.fed_in(tree).union(hearer for _, hearer, _ in detour.ways(after))
    feeders: dict[int, int] = {}
    for relay in concerned:
        while relay in tree and relay not in feeders:
            parent, pair = tree[relay]
            feeders[relay], relay = parent + ACROSS * is_backhaul(pair), parent
    return structs.replace(
        watch, feeders=tuple(sorted(feeders.items())), dark=tuple(sorted(concerned & dark))
    )


def opposite(watch: Watch, entry: TakenBack, applied: Mesh, world: World) -> tuple[Event, dict[str, float]]:
    """Returns the order that undoes the watched one, and the guarantees that go with it."""
    if watch.roofs:
        return Event(0, "undrain", relays=entry.relays), {}
    before = altered(applied, watch.before)
    file = _file_without(before, altered(applied, watch.after), applied)
    event = Event(0, "apply", mesh=file, compared_with=edition(applied))
    filed = {point["id"]: point.get("least_mbps", 0) for point in file["access_points"]}
    return event, dict(_ended(before, dict(watch.least_mbps), world, filed))


def _file_without(found: Mesh, brought: Mesh, applied: Mesh) -> dict[str, Any]:
    """Returns the mesh that an `apply` found or, after a later one, that with what this removed put back."""

    def name(entry: Any) -> object:
        ends = entry if isinstance(entry, list) else entry.get("ends")
        return frozenset(ends[:2]) if ends else entry["id"]

    def roofs(entry: Any) -> list[str]:
        return list(entry[:2] if isinstance(entry, list) else entry.get("ends") or [entry["relay"]])

    before, own, file = (json.loads(mesh_json(each)) for each in (found, brought, applied))
    if applied is brought:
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


def _ended(
    found: Mesh, ordered: dict[str, float], world: World, again: dict[str, float]
) -> Iterator[tuple[str, float]]:
    """Yields the ordered guarantees that an `apply` has ended, unless others have been ordered since.

    `again` has those of the file that takes it back.
    """
    now = {point.id: (point.least_mbps, n) for n, point in enumerate(world.mesh.access_points)}
    for point in found.access_points:
        (filed, place), stood = now.get(point.id, (None, -1)), ordered.get(point.id, point.least_mbps)
        is_as_filed = world.least_mbps.get(place, 0) == (filed or 0) and point.id not in world.guaranteed
        if filed != point.least_mbps != stood and is_as_filed and again.get(point.id) == point.least_mbps:
            yield point.id, stood
