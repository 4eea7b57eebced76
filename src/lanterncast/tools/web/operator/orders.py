"""How the operator's orders stand: whether a drained relay may be switched off, and the guarantees."""

from collections.abc import Collection

from msgspec import Struct

from lanterncast.model.plan import Plan
from lanterncast.model.score import heard_layers
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import World
from lanterncast.tools.web.operator.monitor import Monitor


class Drained(Struct, frozen=True):
    relay: str
    safe_to_switch_off: bool
    """It `sends_nothing`, and nobody is `left_out`."""
    is_off: bool
    sends_nothing: bool
    """In the running plan, and in any that is to follow."""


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
    fits = not (relays and left_out(monitor))
    idle = {relay for relay in relays if plans and all(plan.rows[relay].drained for plan in plans)}
    return [Drained(sites[r].id, r in idle and fits, r in monitor.down_relays, r in idle) for r in relays]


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
