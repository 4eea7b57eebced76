"""How long a plan's base layer takes over the backhaul on its way, and whom it reaches too late."""

import heapq
import math
from collections.abc import Iterable, Set

from lanterncast.model.mesh import Link, Mesh, Way, link
from lanterncast.model.plan import Conditions, Plan
from lanterncast.nodes.controller.cables import unfed_gateways


def late_relays(mesh: Mesh, plan: Plan, now: Conditions) -> frozenset[int]:
    arrivals = arrival_frames(mesh, plan, now.down_links, now.slower_ms) if now.delay_frames else {}
    return frozenset(relay for relay, frames in arrivals.items() if frames >= now.delay_frames)


def arrival_frames(
    mesh: Mesh, plan: Plan, down: Set[Link], slower_ms: Iterable[tuple[Way, int]] = ()
) -> dict[int, int]:
    """A relay takes the base layer from any neighbour that sends it, so its quickest way counts."""
    if not mesh.backhaul:
        return {}
    arrival, measured_ms = dict[int, int](), dict(slower_ms)
    queue = [(0, gateway) for gateway in sorted(set(mesh.gateways) - unfed_gateways(mesh, down))]
    while queue:
        frames, sender = heapq.heappop(queue)
        if sender in arrival:
            continue
        arrival[sender], row = frames, plan.rows[sender]
        for relay in mesh.neighbours[sender] if row.slots else ():
            if link(sender, relay) not in down:
                heapq.heappush(queue, (frames, relay))
        for relay, layers in row.backhaul:
            if layers and (each := mesh.backhaul_at[sender][relay]).name not in down:
                delay_ms = measured_ms.get((sender, relay), each.delay_ms)
                heapq.heappush(queue, (frames + 1 + math.ceil(delay_ms / mesh.radio.frame_ms), relay))
    return arrival
