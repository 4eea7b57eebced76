"""What is fixed for a mesh before it runs: the wards, the control turns and the rescue plan.

Each relay is installed with its own part, so it can speak and carry a rescue without having heard any table.

Invariant: the same mesh and turns give the same installation, and a revision of the mesh (`model.lineage`)
changes no installed relay's part. The fingerprint covers the founders' parts. So a commit that names it and
the mesh fixes the rescue plan as surely as if it held the rows.
"""

import hashlib
from dataclasses import dataclass, replace
from functools import lru_cache

import msgspec
from msgspec import structs

from lanterncast.controller.lease_length import rescue_lease_frames
from lanterncast.model.lineage import Revision, neighbours_by_age
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan, Row
from lanterncast.planner.rescue import rescue_plan, site_turns
from lanterncast.planner.room import extended, with_room
from lanterncast.planner.turns import Turns
from lanterncast.wire.cable import Commit
from lanterncast.wire.site import MOST_ADDED_SLOTS, MOST_RESCUE_SLOTS, SiteConfig
from lanterncast.wire.wards import Wards, assign_wards


@dataclass(frozen=True, eq=False)
class Installation:
    mesh: Mesh
    wards: Wards
    turns: Turns
    rescue: Plan | None
    """None if the frame has no room for one."""
    rescue_lease_frames: int
    fingerprint: int
    """Of the lineage, so the same in every revision."""
    before: "Installation | None" = None
    without_room: "Installation | None" = None
    """The same with a rescue plan that leaves no room for new roofs, which the commits of 0.3.0 name."""

    def site(self, relay: int) -> SiteConfig:
        slots, mesh = self._rescue_slots, self.mesh
        if self.before and any(self.before.turns.of_relay[relay : relay + 1]):
            return self.before.site(relay)
        return SiteConfig(
            relay=relay,
            ward=self.wards[relay],
            fingerprint=self.fingerprint,
            cycle_frames=self.turns.cycle_frames,
            turn=next(iter(self.turns.of_relay[relay]), None),
            rescue_slots=slots(relay),
            rescuers=tuple(bool(slots(other)) for other in neighbours_by_age(mesh)[relay]),
            birth_epoch=mesh.epoch if isinstance(mesh, Revision) else 0,
        )

    def plans_of(self, commit: Commit) -> list[Plan]:
        """What it commits: its own plan and, as the next epoch, the rescue plan under the same ladder."""
        if self.without_room and commit.site_fingerprint == self.without_room.fingerprint:
            return self.without_room.plans_of(commit)
        plan = commit.plan
        ours = (commit.site_fingerprint, commit.mesh_fingerprint) == (self.fingerprint, self.mesh.fingerprint)
        if self.rescue is None or not ours:
            return [plan]
        return [plan, structs.replace(self.rescue, epoch=plan.epoch + 1, ladder=plan.ladder)]

    def _rescue_slots(self, relay: int) -> tuple[int, ...]:
        return next(iter(self.rescue.rows[relay].slots), ()) if self.rescue else ()


def install(mesh: Mesh, turns: Turns | None = None) -> Installation:
    """`turns` are those of a plan that may have been made elsewhere.

    A revision keeps the turns of its lineage instead, and raises `NoRoom` if it does not fit among them.
    """
    return _extend(mesh) if isinstance(mesh, Revision) else _install(mesh, turns or site_turns(mesh))


@lru_cache(maxsize=4)
def _extend(mesh: Revision) -> Installation:
    old = install(mesh.before)
    only_turns = Plan(0, old.turns.cycle_frames, tuple(Row(turns=own) for own in old.turns.of_relay))
    plan = extended(mesh.before, old.rescue or only_turns, mesh, MOST_ADDED_SLOTS if old.rescue else 0)
    rescue, lease_frames = (plan, rescue_lease_frames(mesh, plan)) if old.rescue else (None, 0)
    return Installation(mesh, assign_wards(mesh), Turns.of(plan), rescue, lease_frames, old.fingerprint, old)


@lru_cache(maxsize=4)
def _install(mesh: Mesh, turns: Turns) -> Installation:
    full = _found(mesh, turns, rescue_plan(mesh, turns, MOST_RESCUE_SLOTS))
    rescue = full.rescue and with_room(mesh, full.rescue)
    return full if rescue == full.rescue else replace(_found(mesh, turns, rescue), without_room=full)


def _found(mesh: Mesh, turns: Turns, rescue: Plan | None) -> Installation:
    """Stores keep the fingerprint, so it names the fields of a plan that it covers."""
    covered = rescue and {
        "epoch": 0,
        "cycle_frames": rescue.cycle_frames,
        "rows": [(row.parent, row.slots, row.turns) for row in rescue.rows],
        "ladder": None,
    }
    digest = hashlib.sha256(msgspec.msgpack.encode((mesh.fingerprint, turns, covered))).digest()
    lease_frames = rescue_lease_frames(mesh, rescue) if rescue else 0
    return Installation(mesh, assign_wards(mesh), turns, rescue, lease_frames, int.from_bytes(digest[:8]))
