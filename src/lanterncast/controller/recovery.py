"""How long a mesh can take to bring the base layer back, and so how long repairs may be tried first.

The slowest recovery is from a reboot of everything. The head-end starts and waits out a lease, and then the
time and the slot table cross the mesh hop by hop, since each relay must think before it speaks. Where a
fallback has no room for everybody, failures must also be reported and repaired: at least two more rounds.
A cut during the reboot sends all of that the long way round.
"""

import numpy as np
from scipy.sparse.csgraph import connected_components

from lanterncast.controller.lease_length import lease_frames
from lanterncast.model.mesh import Mesh, Radio
from lanterncast.model.plan import Plan
from lanterncast.model.score import control_share

PROMISE_S = 3.0
AIM_S = 2.0
"""Outages are meant to end by now, which leaves the rest of the promise for what nobody has reported."""
CURE_S = 0.6
"""A cure takes a lease and this: to notice the failure, plan, commit, and get a keyframe through."""
RESTART_S = 1.0
"""For the head-end and the store to start, and for the first keyframe."""
FRAMES_PER_HOP = 2.9
WAYS = 4
"""At each distance, only so many of the widest ways are tried."""


def patience_frames(radio: Radio, lease_frames: int) -> int:
    """How long a relay may stay without video before its district falls back."""
    return max(0, radio.frames(AIM_S - CURE_S) - lease_frames)


def worst_recovery_s(mesh: Mesh, plan: Plan) -> float:
    """The outage to expect when everything reboots. Failures that force a long detour add its hops."""
    lease = lease_frames(mesh, plan)
    repairs_s = _is_crowded(mesh, plan) * 2 * _cure_s(mesh.radio, lease)
    leases = 1 + reboot_needs_fallback(mesh, plan, lease, detour_hops(mesh))
    return round(_reboot_s(mesh.radio, leases * lease, _hops(mesh, plan)) + repairs_s, 1)


def detour_hops(mesh: Mesh) -> int:
    """About how deep the mesh can become when one of the ways out from the gateways is cut right across.

    Relays at one distance fall into a group for each way. Early cuts force the longest detours.
    """
    hops = mesh.hops()
    longest = depth = max(hops.values(), default=0)
    for distance in {round(1.5**power) for power in range(2 * depth.bit_length())}:
        band = np.array([relay for relay, away in hops.items() if 0 <= away - distance <= 1], dtype=int)
        _, ways = connected_components(mesh.adjacency[band][:, band], directed=False)
        for way in np.argsort(-np.bincount(ways), kind="stable")[:WAYS]:
            longest = max(longest, *mesh.hops(down_relays=set(band[ways == way].tolist())).values())
    return longest


def reboot_needs_fallback(mesh: Mesh, plan: Plan, lease: int, detour: int) -> bool:
    """Whether a failure that a reboot uncovers last would be cured too late, and more senders could help."""
    hops = max(detour, _hops(mesh, plan))
    late = _reboot_s(mesh.radio, lease, hops) + _cure_s(mesh.radio, lease) > PROMISE_S
    idle = any(len(near) > 1 and not row.slots for row, near in zip(plan.rows, mesh.neighbours, strict=True))
    return late and idle and not _is_crowded(mesh, plan)


def recovery_warning(mesh: Mesh, plan: Plan) -> str | None:
    """Why this mesh cannot always have the base layer back in 3 s, if it cannot."""
    opening = f"The base layer cannot always be back in {PROMISE_S:g} s:"
    frames = f"frames of {mesh.radio.frame_ms:g} ms"
    seconds, detour = worst_recovery_s(mesh, plan), detour_hops(mesh)
    detour_s = round(_reboot_s(mesh.radio, lease_frames(mesh, plan), detour), 1)
    if detour_s > max(seconds, PROMISE_S):
        return (
            f"{opening} a cut can force a detour of {detour} hops, and with {frames} a reboot of everything "
            f"then takes {detour_s:g} s or more. Another gateway on the far side or shorter frames may help."
        )
    if seconds <= PROMISE_S:
        return None
    crowded = _is_crowded(mesh, plan)
    return (
        f"{opening} with {_hops(mesh, plan)} hops, {frames}"
        f"{' and too few slots for every relay to send it' * crowded}, "
        f"a reboot of everything can take about {seconds:g} s. Another gateway near the far end"
        f"{', more slots' * crowded} or shorter frames would cut that."
    )


def _reboot_s(radio: Radio, lease: int, hops: int) -> float:
    return RESTART_S + (lease + FRAMES_PER_HOP * hops) * radio.frame_ms / 1000


def _cure_s(radio: Radio, lease: int) -> float:
    return CURE_S + lease * radio.frame_ms / 1000


def _hops(mesh: Mesh, plan: Plan) -> int:
    """By the shortest way through senders, to the listeners of the farthest."""
    listeners = {relay for relay, row in enumerate(plan.rows) if not row.slots}
    return 1 + max(mesh.hops(down_relays=listeners).values(), default=0)


def _is_crowded(mesh: Mesh, plan: Plan) -> bool:
    """Relays that share a turn can share base slots, so the turns say about how many a fallback needs."""
    turns = {row.turns for row, near in zip(plan.rows, mesh.neighbours, strict=True) if len(near) > 1}
    return len(turns) * mesh.layers[0].slots > mesh.radio.slots * (1 - control_share(mesh, plan))
