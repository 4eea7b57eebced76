"""How long a mesh can take to bring the base layer back, and which failures it cannot meet in time.

The slowest recovery is from a reboot of everything. Relays start while the head-end starts and waits out a
lease. Then the time crosses the mesh hop by hop, since each relay must measure its clock and think before it
speaks. A cut during the reboot sends that the long way round. Where the rescue has no room for every relay,
failures must also be reported and repaired.
"""

import math

import numpy as np
from scipy.sparse.csgraph import connected_components

from lanterncast.model.mesh import USABLE_LOSS, Mesh
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.darkness import CURE_S, FRAMES_PER_HOP, STARTING_RELAYS, STARTS_S
from lanterncast.nodes.controller.installation import Installation, install
from lanterncast.nodes.controller.lease_length import lease_frames, sender_hops
from lanterncast.planner.time_reach import guard_warning
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.bursts import BURST_S, depth_of, waits_s
from lanterncast.protocol.messages.cable import PROMISE_S
from lanterncast.protocol.messages.leases import THINKING_FRAMES

AIM_S = 2.0
"""Outages are meant to end by now, which leaves the rest of the promise for what nobody has foreseen."""
HEAD_END_S, KEYFRAME_S = 0.5, 0.35
"""For the head-end to start, and for a keyframe to follow the time."""
WAYS = 4
"""At each distance, only so many of the widest ways are tried."""
NEEDED_SIGMAS, LEAST_SIGMAS = 5, 2
"""A delay is to outlast the waits that bursts cause along a path, up to the first of these above their mean.
Under the second, those waits alone break promise 4. journal/bugs has the figures for both, under F54."""


def worst_recovery_s(mesh: Mesh, plan: Plan) -> float:
    """The outage to expect when everything reboots. Failures that force a long detour add its hops."""
    installation = install(mesh, Turns.of(plan))
    return _recovery_s(installation, plan, sender_hops(mesh, installation.rescue or plan))


def longest_recovery_s(mesh: Mesh, plan: Plan) -> float:
    """The same, if one cut also forces the longest detour. Several failures can force a longer one."""
    installation = install(mesh, Turns.of(plan))
    hops = max(sender_hops(mesh, installation.rescue or plan), detour_hops(mesh))
    return _recovery_s(installation, plan, hops)


def recovery_warning(mesh: Mesh, plan: Plan) -> str | None:
    """Which kind of failure can keep the base layer away for over 3 s, and why, if there is one."""
    if warning := guard_warning(mesh, plan):
        return warning
    installation = install(mesh, Turns.of(plan))
    opening = f"The base layer cannot always be back in {PROMISE_S:g} s:"
    frames = f"frames of {mesh.radio.frame_ms:g} ms"
    if left_out := _left_out(installation):
        return (
            f"{opening} the frame is too crowded to give {left_out:,} of the relays a rescue slot, so a mass "
            "failure that only they can bridge waits for reports and repairs, and heavy loss may find no "
            "slots to mend it. More slots, a smaller base layer or less interference would make room."
        )
    hops = sender_hops(mesh, installation.rescue or plan)
    if (seconds := _recovery_s(installation, plan, hops)) > PROMISE_S:
        return (
            f"{opening} with {hops} hops and {frames}, a reboot of everything can take about {seconds:g} s. "
            f"Another gateway near the far end or shorter frames would cut that.{_bound(mesh, hops)}"
        )
    if (seconds := _recovery_s(installation, plan, detour := detour_hops(mesh))) > PROMISE_S:
        return (
            f"{opening} a cut can force a detour of {detour} hops, and with {frames} a reboot of everything "
            f"then takes {seconds:g} s or more. Another gateway on the far side or shorter frames may help."
            f"{_bound(mesh, detour)}"
        )
    return None


def delay_warning(mesh: Mesh, plan: Plan, delay_s: float) -> str | None:
    """If bursts on usable links would often hold a picture up for longer."""
    hops, crossing_s = depth_of(mesh), lease_frames(mesh, plan) * mesh.radio.frame_ms / 1000
    needed_s = math.ceil(10 * (waits_s(hops, NEEDED_SIGMAS) + crossing_s)) / 10
    if not hops or delay_s >= needed_s:
        return None
    is_hopeless = delay_s < waits_s(hops, LEAST_SIGMAS)
    return (
        f"A delay of {delay_s:g} s is too short for {hops}-hop paths and frames of {mesh.radio.frame_ms:g} "
        f"ms if links lose {USABLE_LOSS:.0%} in bursts of {BURST_S:g} s. Viewers can then go over "
        f"{PROMISE_S:g} s without a steady picture. That needs --delay {needed_s:g}, and longer bursts more."
    ) + " Where such a path is the only way, no plan or radio could do with this delay." * is_hopeless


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


def _bound(mesh: Mesh, hops: int) -> str:
    """A sentence, if thinking alone takes longer than the promise."""
    if (least_s := THINKING_FRAMES * hops * mesh.radio.frame_ms / 1000) <= PROMISE_S:
        return ""
    return f" No plan can do it in under {least_s:g} s, since a relay takes two frames to pass the time on."


def _recovery_s(installation: Installation, plan: Plan, hops: int) -> float:
    mesh = installation.mesh
    frame_s, lease = mesh.radio.frame_ms / 1000, lease_frames(mesh, plan)
    repairs_s = bool(_left_out(installation)) * 2 * (CURE_S + lease * frame_s)
    stamped_s = HEAD_END_S + max(lease, installation.rescue_lease_frames) * frame_s
    started_s = STARTS_S * min(1, len(mesh.relays) / STARTING_RELAYS)
    return round(max(stamped_s, started_s) + FRAMES_PER_HOP * hops * frame_s + KEYFRAME_S + repairs_s, 1)


def _left_out(installation: Installation) -> int:
    """How many relays could forward, but have no rescue slot."""
    mesh, rescue = installation.mesh, installation.rescue
    forwarders = (relay for relay in mesh.hops() if len(mesh.neighbours[relay]) > 1)
    return sum(not (rescue and rescue.rows[relay].slots) for relay in forwarders)
