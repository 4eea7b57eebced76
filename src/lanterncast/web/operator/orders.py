"""How the operator's orders stand: whether a drained relay may be switched off, and the guarantees."""

from collections.abc import Collection

from msgspec import Struct

from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import World
from lanterncast.web.operator.monitor import Monitor


class Drained(Struct, frozen=True):
    relay: str
    safe_to_switch_off: bool
    """It sends no video in the running plan or in any that is to follow."""
    is_off: bool


class Guaranteed(Struct, frozen=True):
    ap: str
    least_mbps: float
    asked_mbps: float
    """It is owed no more than this."""
    mbps: float
    met: bool
    is_ordered: bool
    """Or else it is the mesh file's."""


def drained(monitor: Monitor) -> list[Drained]:
    run, sites = monitor.run, monitor.mesh.relays
    started = [plan for plan in run.commits if plan.epoch <= run.running_epoch]
    plans = list(run.commits)[len(started) - 1 :] if started and not monitor.rescue else []
    return [
        Drained(
            sites[relay].id,
            bool(plans) and all(plan.rows[relay].drained for plan in plans),
            relay in monitor.down_relays,
        )
        for relay in sorted(run.world.drained - run.world.mesh.retired)
    ]


def guaranteed(monitor: Monitor) -> list[Guaranteed]:
    mesh, found = monitor.mesh, []
    whole, gets = mesh.rates_mbps(mesh.whole_ladder), monitor.gets()
    for point, least in sorted(monitor.run.world.least_mbps.items()):
        asks = monitor.asks[point]
        asked, mbps = whole[asks], monitor.rates_mbps[min(gets[point], asks)]
        name, met = mesh.access_points[point].id, mbps >= min(least, asked)
        found.append(Guaranteed(name, least, asked, mbps, met, name in monitor.run.world.guaranteed))
    return found


def stranded_by(world: World, relays: Collection[int]) -> list[str]:
    """The access points whose every path leads through these relays, whether those are drained yet or not."""
    return Hindrances.of(world).stranded_by_drain(world.mesh, relays) if relays else []
