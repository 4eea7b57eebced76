"""The rate that a run could have had: that of fresh plans which know the true failures, asks and losses.

A fresh plan keeps no reserve and switches in no time, so a run is not expected to reach it. The worst-served
place moves, so a run can also pass it. Bursts count as their mean loss.
"""

from collections.abc import Iterable
from statistics import fmean

from msgspec import structs

from lanterncast.model.plan import Conditions
from lanterncast.model.score import score
from lanterncast.model.world import World
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.what_if import as_carried

EVERY_S = 5
STEPS = 200


def moments_s(seconds: float) -> list[float]:
    """The middles of equal parts of a run."""
    parts = max(1, round(seconds / EVERY_S))
    return [(part + 0.5) * seconds / parts for part in range(parts)]


def hindsight_mbps(worlds: Iterable[World], *, whole_layers: bool = False) -> float | None:
    """The mean of the fresh plans' lowest rates, over the moments at which anybody was reachable."""
    rates = [_lowest_mbps(world, whole_layers) for world in worlds if world.reachable()]
    return round(fmean(rates), 4) if any(rates) else None


def _lowest_mbps(world: World, whole_layers: bool) -> float:
    mesh, dead = world.mesh.with_way_loss(world.way_loss), frozenset(world.down_relays())
    across = {name: world.loss.get(name, 0) for name in (each.name for each in mesh.backhaul)}
    now = structs.replace(
        Conditions.of(mesh),
        asks=tuple(map(world.asks, range(len(mesh.access_points)))),
        down_links=mesh.links_at(dead) | world.cut | mesh.retired_links,
        losses=tuple(sorted((*mesh.link_loss, *across.items()))),
        dead_relays=dead,
        drained=frozenset(world.drained),
        least_mbps=tuple(sorted(world.least_mbps.items())),
    )
    plan = best_plan(mesh, now, steps=STEPS, seed=1, reserve=False, whole_layers=whole_layers)
    return score(mesh, as_carried(mesh, plan, now), now).floor_mbps
