"""How long a mesh can take to bring the base layer back, and so how long repairs may be tried first.

The slowest recovery is from a reboot of everything. The store is founded, the head-end waits out a lease, and
then the slot table and the time cross the mesh hop by hop, since each relay must think before it speaks.
"""

from lanterncast.controller.lease_length import lease_frames
from lanterncast.model.mesh import Mesh, Radio
from lanterncast.model.plan import Plan
from lanterncast.model.score import score

PROMISE_S = 3.0
AIM_S = 2.0
"""Outages are meant to end by now, which leaves the rest of the promise for what nobody has reported."""
CURE_S = 0.6
"""A cure takes a lease and this: to notice the failure, plan, commit, and get a keyframe through."""
RESTART_S = 1.1
"""For the controllers and the store to start and give the head-end its epoch, and for the first keyframe."""
FRAMES_PER_HOP = 2.5


def patience_frames(radio: Radio, lease_frames: int) -> int:
    """How long a relay may stay without video before its district falls back."""
    return max(0, radio.frames(AIM_S - CURE_S) - lease_frames)


def worst_recovery_s(mesh: Mesh, plan: Plan) -> float:
    """The longest outage to expect under this plan."""
    frames = lease_frames(mesh, plan, frozenset()) + FRAMES_PER_HOP * score(mesh, plan).depth
    return round(RESTART_S + frames * mesh.radio.frame_ms / 1000, 1)


def recovery_warning(mesh: Mesh, plan: Plan) -> str | None:
    """Why this mesh cannot always have the base layer back in 3 s, if it cannot."""
    if (seconds := worst_recovery_s(mesh, plan)) <= PROMISE_S:
        return None
    return (
        f"The base layer cannot always be back in {PROMISE_S:g} s: with {score(mesh, plan).depth} hops and "
        f"frames of {mesh.radio.frame_ms:g} ms, a reboot of everything takes about {seconds:g} s. "
        "Another gateway near the far end, or shorter frames, would cut that."
    )
