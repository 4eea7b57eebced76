"""How far ahead the head-end must stamp a plan.

A stamp moves one hop a frame through the base senders, and a sender whose stamp arrives expired is silent.
So the lease must outlast the longest path, even when one failure has pushed the stamp round a detour. Every
frame of it also delays every later change of plan, so it is no longer than that.
"""

from collections.abc import Container

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.native import native
from lanterncast.model.plan import Plan

SLACK_FRAMES = 25
"""For the cable, for lost packets, and for a relay that takes a frame to act."""
FAR = 1 << 30


def lease_frames(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> int:
    senders = [relay for relay, row in enumerate(plan.rows) if row.slots]
    node = {relay: number for number, relay in enumerate(senders, 1)}
    # Node 0 is the head-end, one hop from each gateway.
    links = [[node[gateway] for gateway in mesh.gateways if gateway in node]]
    for relay in senders:
        near = [node[n] for n in mesh.neighbours[relay] if n in node and link(relay, n) not in down_links]
        links.append([0, *near] if mesh.relays[relay].gateway else near)
    starts = np.cumsum([0, *map(len, links)], dtype=np.int64)
    ends = np.array([other for near in links for other in near], dtype=np.int64)
    return int(_worst_hops(starts, ends)) + SLACK_FRAMES


@native
def _worst_hops(starts: NDArray[np.int64], ends: NDArray[np.int64]) -> int:
    """The most hops from node 0 to a node that is still joined to it, with any one node or link gone."""
    count = len(starts) - 1
    hops, parent = np.full(count, FAR), np.full(count, -1)
    hops[0] = 0
    order = [0]
    for node in order:
        for other in ends[starts[node] : starts[node + 1]]:
            if hops[other] == FAR:
                hops[other], parent[other] = hops[node] + 1, node
                order.append(other)
    worst = hops[order[-1]]
    for top in order[1:]:
        branch = [top]  # Only those whose shortest path crosses the failure can be pushed further away.
        for node in branch:
            for other in ends[starts[node] : starts[node + 1]]:
                if parent[other] == node:
                    branch.append(other)
        before = [hops[node] for node in branch]
        # First its link to its parent fails (a gateway has none), then the node itself.
        for survivors in (branch[1:] if parent[top] == 0 else branch, branch[1:]):
            for node in branch:
                hops[node] = FAR
            changed = True
            while changed:
                changed = False
                for node in survivors:
                    for other in ends[starts[node] : starts[node + 1]]:
                        if hops[other] + 1 < hops[node] and not (node == top and other == parent[top]):
                            hops[node], changed = hops[other] + 1, True
            for node in survivors:
                if hops[node] < FAR:
                    worst = max(worst, hops[node])
        for position, node in enumerate(branch):
            hops[node] = before[position]
    return int(worst)
