"""What is fixed for a mesh before it runs: the control turns and the rescue plan.

Each relay is installed with its own part, so it can speak and carry a rescue without having heard any table.

Invariant: the same mesh and turns give the same installation, and the fingerprint covers all of it. So a
commit that names the fingerprint fixes the rescue plan as surely as if it held the rows.
"""

import hashlib
from dataclasses import dataclass
from functools import lru_cache

import msgspec
from msgspec import structs

from lanterncast.controller.lease_length import rescue_lease_frames
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.planner.rescue import rescue_plan, site_turns
from lanterncast.planner.turns import Turns
from lanterncast.wire.cable import Commit
from lanterncast.wire.site import MOST_RESCUE_SLOTS, SiteConfig


@dataclass(frozen=True, eq=False)
class Installation:
    mesh: Mesh
    turns: Turns
    rescue: Plan | None
    """None if the frame has no room for one."""
    rescue_lease_frames: int
    fingerprint: int

    def site(self, relay: int) -> SiteConfig:
        slots = self._rescue_slots
        return SiteConfig(
            relay=relay,
            relays=len(self.mesh.relays),
            fingerprint=self.fingerprint,
            cycle_frames=self.turns.cycle_frames,
            turn=next(iter(self.turns.of_relay[relay]), None),
            rescue_slots=slots(relay),
            rescuers=tuple(bool(slots(other)) for other in self.mesh.neighbours[relay]),
        )

    def plans_of(self, commit: Commit) -> list[Plan]:
        """What it commits: its own plan and, as the next epoch, the rescue plan under the same ladder."""
        plan = commit.plan
        if self.rescue is None or commit.site_fingerprint != self.fingerprint:
            return [plan]
        return [plan, structs.replace(self.rescue, epoch=plan.epoch + 1, ladder=plan.ladder)]

    def _rescue_slots(self, relay: int) -> tuple[int, ...]:
        return next(iter(self.rescue.rows[relay].slots), ()) if self.rescue else ()


def install(mesh: Mesh, turns: Turns | None = None) -> Installation:
    """`turns` are those of a plan that may have been made elsewhere."""
    return _install(mesh, turns or site_turns(mesh))


@lru_cache(maxsize=4)
def _install(mesh: Mesh, turns: Turns) -> Installation:
    rescue = rescue_plan(mesh, turns, MOST_RESCUE_SLOTS)
    digest = hashlib.sha256(msgspec.msgpack.encode((mesh.fingerprint, turns, rescue))).digest()
    lease_frames = rescue_lease_frames(mesh, rescue) if rescue else 0
    return Installation(mesh, turns, rescue, lease_frames, int.from_bytes(digest[:8]))
