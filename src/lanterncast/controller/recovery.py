"""How long a mesh can take to bring the base layer back, and so how long repairs may be tried first.

The slowest recovery is from a reboot of everything. The head-end starts and waits out a lease, and then the
time and the slot table cross the mesh hop by hop, since each relay must think before it speaks. Where a
fallback has no room for everybody, failures must also be reported and repaired: at least two more rounds.
"""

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


def patience_frames(radio: Radio, lease_frames: int) -> int:
    """How long a relay may stay without video before its district falls back."""
    return max(0, radio.frames(AIM_S - CURE_S) - lease_frames)


def worst_recovery_s(mesh: Mesh, plan: Plan) -> float:
    """The outage to expect when everything reboots. Failures that force a long detour add its hops."""
    frame_s, lease = mesh.radio.frame_ms / 1000, lease_frames(mesh, plan)
    reboot_s = RESTART_S + (lease + FRAMES_PER_HOP * _hops(mesh, plan)) * frame_s
    return round(reboot_s + _is_crowded(mesh, plan) * 2 * (CURE_S + lease * frame_s), 1)


def recovery_warning(mesh: Mesh, plan: Plan) -> str | None:
    """Why this mesh cannot always have the base layer back in 3 s, if it cannot."""
    if (seconds := worst_recovery_s(mesh, plan)) <= PROMISE_S:
        return None
    crowded = _is_crowded(mesh, plan)
    return (
        f"The base layer cannot always be back in {PROMISE_S:g} s: with {_hops(mesh, plan)} hops, frames of "
        f"{mesh.radio.frame_ms:g} ms{' and too few slots for every relay to send it' * crowded}, "
        f"a reboot of everything can take about {seconds:g} s. Another gateway near the far end"
        f"{', more slots' * crowded} or shorter frames would cut that."
    )


def _hops(mesh: Mesh, plan: Plan) -> int:
    """By the shortest way through senders, to the listeners of the farthest."""
    listeners = {relay for relay, row in enumerate(plan.rows) if not row.slots}
    return 1 + max(mesh.hops(down_relays=listeners).values(), default=0)


def _is_crowded(mesh: Mesh, plan: Plan) -> bool:
    """Relays that share a turn can share base slots, so the turns say about how many a fallback needs."""
    turns = {row.turns for row, near in zip(plan.rows, mesh.neighbours, strict=True) if len(near) > 1}
    return len(turns) * mesh.layers[0].slots > mesh.radio.slots * (1 - control_share(mesh, plan))
