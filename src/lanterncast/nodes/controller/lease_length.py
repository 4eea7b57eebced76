"""How far ahead the head-end must stamp a plan.

Each sender's radio passes a stamp on in its next slot, and a sender whose stamp arrives expired is silent.
So the lease must outlast the slowest path, even when one failure has pushed the stamp round a detour. Every
frame of it also delays every later change of plan, so it is no longer than that. A stamp that crosses a
border between districts is heard only as the next frame begins. One that crosses backhaul leaves as a frame
ends, whatever the plan, and is heard as another ends. A relay that sends only on
backhaul needs no lease for its video. It counts only so that it switches in the same frame as the others.
"""

from collections.abc import Container
from dataclasses import replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.districts import districts_of
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import FORWARD_SLOTS, Plan
from lanterncast.protocol.messages.leases import SLACK_FRAMES
from lanterncast.system.native import native

REPEATS_PER_HOP = 0.25
"""On the worst link that counts, so many packets are lost before one brings the stamp."""
AMPLE_S = 1.5
FAR = 1 << 40
SILENT = -1
"""The lag of a link on the air from a relay that sends only on backhaul."""

Ints = NDArray[np.int64]


def lease_frames(mesh: Mesh, plan: Plan, down_links: Container[Link] = (), *, on_air: bool = False) -> int:
    """With `on_air`, only for those who send in slots."""
    senders = [relay for relay, row in enumerate(plan.rows) if row.slots or relay in mesh.backhaul_at]
    node = {relay: number for number, relay in enumerate(senders, 1)}
    # Node 0 is the head-end, which is cabled to each gateway.
    links = [[node[gateway] for gateway in mesh.gateways if gateway in node]]
    lags = [0] * len(links[0])
    for relay in senders:
        near = [(n, pair) for n, pair in mesh.links_from[relay] if n in node and pair not in down_links]
        links.append([0] * mesh.relays[relay].gateway + [node[n] for n, _ in near])
        lags += [0] * mesh.relays[relay].gateway
        lags += [_lag_frames(mesh, plan, n, pair) for n, pair in near] if mesh.backhaul else [0] * len(near)
    frame, waits = mesh.radio.slots, np.zeros((len(senders) + 1, mesh.radio.slots), np.int64)
    waits.flat[[node[r] * frame + slot for r in senders for own in plan.rows[r].slots for slot in own]] = 1
    starts = np.cumsum([0, *map(len, links)], dtype=np.int64)
    ends = np.array([[other for near in links for other in near], lags], dtype=np.int64)
    repeats = REPEATS_PER_HOP * mesh.radio.slots / np.maximum(1, waits.sum(axis=1))
    homes = np.append(0, districts_of(mesh)[senders])
    counts = np.array([True, *(bool(plan.rows[relay].slots) or not on_air for relay in senders)])
    return -(-_slowest_slots(starts, ends, homes, waits, repeats, counts) // mesh.radio.slots) + SLACK_FRAMES


def _lag_frames(mesh: Mesh, plan: Plan, sender: int, pair: Link) -> int:
    if is_backhaul(pair):
        return 1 + mesh.backhaul_at[pair[0]][pair[1]].delay_frames(mesh.radio.frame_ms)
    return 0 if plan.rows[sender].slots else SILENT


def rescue_lease_frames(mesh: Mesh, rescue: Plan) -> int:
    """For paths twice as slow as any one failure makes them. After a failure, relays may switch late.

    A restarted head-end waits it out, so backhaul's delays count twice only up to `AMPLE_S`.
    """
    frames = quick_frames = lease_frames(mesh, rescue, on_air=True)
    if any(each.delay_ms for each in mesh.backhaul):
        quick = tuple(structs.replace(each, delay_ms=0) for each in mesh.backhaul)
        quick_frames = lease_frames(replace(mesh, backhaul=quick), rescue, on_air=True)
    return max(
        frames + quick_frames - SLACK_FRAMES, min(2 * frames - SLACK_FRAMES, mesh.radio.frames(AMPLE_S))
    )


def sender_hops(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> int:
    """By the shortest way through senders, to the listeners of the farthest."""
    listeners = {relay for relay, row in enumerate(plan.rows) if not (row.slots or row.backhaul)}
    return 1 + max(mesh.hops(down_links, listeners).values(), default=0)


@native
def _slowest_slots(
    starts: Ints,
    ends: Ints,
    homes: Ints,
    waits: Ints,
    repeats: NDArray[np.float64],
    counts: NDArray[np.bool_],
) -> int:
    """When the last node that `counts` and is joined to node 0 sends a stamp, with any one node or link gone.

    `ends` has each link's sender, and then the frames that it takes if it is backhaul.
    `waits` marks each node's slots, and is turned into how long it takes to pass on what it hears in each.
    """
    count, frame = waits.shape
    own = np.zeros(frame, np.int64)
    for node in range(1, count):
        if not waits[node].any():
            continue
        wait = 0
        for slot in range(frame - 1, -1, -1):
            own[slot], wait = waits[node, slot], 0 if waits[node, slot] else wait + 1
        for slot in range(frame - 1, -1, -1):
            wait = 0 if own[slot] else wait + 1
            waits[node, slot - FORWARD_SLOTS] = wait + FORWARD_SLOTS
    sent, parent, path = np.full(count, FAR), np.full(count, -1), np.zeros(count)
    sent[0] = 0
    _settle(starts, ends, homes, waits, repeats, sent, parent, path, np.arange(1, count), -1, -1)
    worst = max([sent[node] + path[node] for node in range(count) if sent[node] < FAR and counts[node]])
    found_from = np.zeros(count, np.int64)
    for top in [node for node in range(count) if parent[node] >= 0]:
        branch = [top]  # Only those whose quickest path crosses the failure can be pushed further away.
        for node in branch:
            for other in ends[0, starts[node] : starts[node + 1]]:
                if parent[other] == node and found_from[other] != top:  # Links of both kinds may lead to it.
                    found_from[other] = top
                    branch.append(other)
        nodes = np.array(branch)
        before = sent[nodes], parent[nodes], path[nodes]
        # First its link to its parent fails (a gateway has none), then the node itself.
        for survivors in (nodes[1:] if parent[top] == 0 else nodes, nodes[1:]):
            sent[nodes] = FAR
            _settle(starts, ends, homes, waits, repeats, sent, parent, path, survivors, top, before[1][0])
            for node in survivors:
                if sent[node] < FAR and counts[node]:
                    worst = max(worst, sent[node] + path[node])
        sent[nodes], parent[nodes], path[nodes] = before
    return int(worst)


@native
def _settle(
    starts: Ints,
    ends: Ints,
    homes: Ints,
    waits: Ints,
    repeats: NDArray[np.float64],
    sent: Ints,
    parent: Ints,
    path: NDArray[np.float64],
    nodes: Ints,
    deaf: int,
    to: int,
) -> None:
    """Finds when each of `nodes` first sends the stamp, and what loss would add along that `path`."""
    changed, forward, frame = True, True, waits.shape[1]
    while changed:
        changed = False
        for place in range(len(nodes)):
            node = nodes[place if forward else -1 - place]  # A branch may be entered from either end.
            for edge in range(starts[node], starts[node + 1]):
                other, heard, lag = ends[0, edge], sent[ends[0, edge]], ends[1, edge]
                if heard >= sent[node] or (node == deaf and other == to) or lag == SILENT:
                    continue
                if lag:
                    heard = (heard // frame + lag + 1) * frame - FORWARD_SLOTS
                elif other and homes[other] != homes[node]:  # As if it were sent just in time for slot 0.
                    heard += (-FORWARD_SLOTS - heard) % frame
                then = heard + waits[node, heard % frame]
                if then < sent[node]:
                    sent[node], parent[node], changed = then, other, True
                    path[node] = path[other] + repeats[node]
        forward = not forward
