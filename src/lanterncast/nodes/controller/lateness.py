"""How long a plan's base layer takes over the backhaul on its way, and whom it reaches too late."""

import heapq
from collections.abc import Set

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.cables import unfed_gateways


def late_relays(mesh: Mesh, plan: Plan, down: Set[Link], delay_frames: int) -> set[int]:
    arrivals = arrival_frames(mesh, plan, down) if delay_frames else {}
    return {relay for relay, frames in arrivals.items() if frames >= delay_frames}


def arrival_frames(mesh: Mesh, plan: Plan, down: Set[Link]) -> dict[int, int]:
    """A relay takes the base layer from any neighbour that sends it, so its quickest way counts."""
    if not mesh.backhaul:
        return {}
    arrival: dict[int, int] = {}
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
                heapq.heappush(queue, (frames + 1 + each.delay_frames(mesh.radio.frame_ms), relay))
    return arrival
