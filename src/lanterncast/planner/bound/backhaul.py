"""What backhaul does to a bound. It relieves the air, and its own `mbps` limits whoever lies beyond it."""

import dataclasses
import heapq
import math

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import Conditions
from lanterncast.model.score import reachable


def relieved(mesh: Mesh, conditions: Conditions) -> Mesh:
    """The air alone, with every end of a backhaul link fed for nothing. No plan needs less airtime."""
    if not mesh.backhaul:
        return mesh
    joined = mesh.hops(conditions.down_links)
    fed = [
        relay for relay in (*mesh.gateways, *mesh.backhaul_at) if relay in joined and mesh.neighbours[relay]
    ]
    return dataclasses.replace(mesh, backhaul=()).with_gateways(fed)


def narrowest(mesh: Mesh, conditions: Conditions) -> tuple[Backhaul, int] | None:
    """The thinnest link on the widest path to an access point that asks for more, and that access point."""
    down, widest = conditions.down_links, dict[int, tuple[float, int]]()
    queue = [(-math.inf, -1, gateway) for gateway in mesh.gateways if mesh.backhaul]
    place = {each.pair: number for number, each in enumerate(mesh.backhaul)}
    while queue:
        negated, number, relay = heapq.heappop(queue)
        if relay in widest:
            continue
        widest[relay] = -negated, number
        for other in mesh.neighbours[relay]:
            if other not in widest and link(relay, other) not in conditions.down_links:
                heapq.heappush(queue, (negated, number, other))
        for other, each in mesh.backhaul_at.get(relay, {}).items():
            if other not in widest and each.name not in down:
                heapq.heappush(queue, (*max((negated, number), (-each.mbps, place[each.pair])), other))
    rates, counted = mesh.rates_mbps(mesh.whole_ladder), reachable(mesh, conditions) if widest else {}
    short = (
        (*widest[point.relay], position)
        for position, (point, asks) in enumerate(zip(mesh.access_points, conditions.asks, strict=True))
        if point.relay in counted and widest[point.relay][0] < rates[min(asks, len(mesh.layers))]
    )
    return next(((mesh.backhaul[number], point) for _, number, point in sorted(short)), None)
