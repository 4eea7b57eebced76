"""How the operator's orders stand: whether a drained relay may be switched off, and the guarantees."""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import astuple

from lanterncast.model.plan import Plan
from lanterncast.model.score import heard_layers
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import World
from lanterncast.tools.web.operator.detours import Detour
from lanterncast.tools.web.operator.monitor import Monitor


class Drained(Struct, frozen=True):
    relay: str
    safe_to_switch_off: bool
    """It `sends_nothing`, its detour `is_settled`, nobody is `left_out`, and the page is up to date."""
    is_off: bool
    sends_nothing: bool
    """In the running plan, and in any that is to follow."""
    awaited: list[str]
    darkened: list[str]
    """These two are as in `Unproven`."""


class Unproven(Struct, frozen=True):
    """What stands against a detour."""

    awaited: list[str]
    """The relays that have yet to say that they get the base layer by it."""
    darkened: list[str]
    """The access points that had a picture before it, and that it brings none."""


class Guaranteed(Struct, frozen=True):
    ap: str
    least_mbps: float
    asked_mbps: float
    """It is owed no more than this."""
    mbps: float
    met: bool
    is_ordered: bool
    """Or else it is the mesh file's."""
    is_known: bool = True
    """If not, `met` is false, and `mbps` is only the least that it is known to get."""


def drained(monitor: Monitor) -> list[Drained]:
    world, sites, plans = monitor.run.world, monitor.mesh.relays, _plans_from_now(monitor)
    relays = sorted(world.drained - world.mesh.retired)
    is_sure, found = bool(relays) and monitor.is_current and not left_out(monitor), []
    for relay in relays:
        detour = monitor.detours.drains.get(relay) or Detour(frozenset({relay}))
        is_idle = bool(plans) and all(plan.rows[relay].drained for plan in plans)
        is_safe, is_off = is_sure and is_idle and detour.is_settled, relay in monitor.down_relays
        found.append(Drained(sites[relay].id, is_safe, is_off, is_idle, *astuple(_unproven(monitor, detour))))
    return found


def removal(monitor: Monitor) -> Unproven | None:
    """None once all that an `apply` has removed may be switched off, or while that is still in use."""
    return _unproven(monitor, *detours) if (detours := monitor.detours.removals) else None


def _unproven(monitor: Monitor, *detours: Detour) -> Unproven:
    mesh = monitor.mesh
    awaited = {relay for each in detours for relay in each.awaited | each.dark}
    darkened = {relay for each in detours for relay in each.darkened}
    return Unproven(
        [mesh.relays[relay].id for relay in sorted(awaited)],
        [mesh.access_points[n].id for relay in sorted(darkened) for n in mesh.access_points_at[relay]],
    )


def left_out(monitor: Monitor) -> list[str]:
    """Once anything is drained or removed, those who have a path, and no video in the newest plan."""
    world, plans = monitor.run.world, monitor.run.commits
    mesh = world.mesh
    if not (plans and (world.drained or mesh.retired_links or mesh.uncabled)):
        return []
    heard = heard_layers(
        mesh.with_gateways(world.gateways.union(mesh.gateways)), plans[-1], mesh.retired_links, most=1
    )
    dark = {relay for relay in world.reachable() if not heard[relay]}
    return [point.id for point in mesh.access_points if point.relay in dark] if dark else []


def _plans_from_now(monitor: Monitor) -> list[Plan]:
    run = monitor.run
    started = [plan for plan in run.commits if plan.epoch <= run.running_epoch]
    return list(run.commits)[len(started) - 1 :] if started and not monitor.rescue else []


def guaranteed(monitor: Monitor) -> list[Guaranteed]:
    mesh, found = monitor.mesh, []
    whole, gets = mesh.rates_mbps(mesh.whole_ladder), monitor.gets() * ~monitor.darkness.unknown
    for point, least in sorted(monitor.run.world.least_mbps.items()):
        asks = monitor.asks[point]
        asked, mbps = whole[asks], monitor.rates_mbps[min(gets[point], asks)]
        name, met = mesh.access_points[point].id, mbps >= min(least, asked)
        is_ordered, is_known = name in monitor.run.world.guaranteed, met or monitor.known.has_layers[point]
        found.append(Guaranteed(name, least, asked, mbps, met, is_ordered, bool(is_known)))
    return found


def stranded_by(world: World, relays: Collection[int]) -> list[str]:
    """The access points whose every path leads through these relays, whether those are drained yet or not."""
    return Hindrances.of(world).stranded_by_drain(world.mesh, relays) if relays else []
