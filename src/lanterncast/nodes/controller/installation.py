"""What is fixed for a mesh before it runs: the wards, the control turns and the rescue plan.

Each relay is installed with its own part, so it can speak and carry a rescue without having heard any table.

Invariant: the same mesh and turns give the same installation, and a revision of the mesh (`model.lineage`)
changes no installed relay's part. The fingerprint covers the founders' parts. So a commit that names it and
the mesh fixes the rescue plan as surely as if it held the rows.

Invariant: no installation has a rescue plan that would collide. A revision's slots are fitted among those of
one installation, so under another they may clash, and there is then no rescue.
"""

import hashlib
import logging
from dataclasses import dataclass, replace
from functools import lru_cache

import msgspec
from msgspec import structs

from lanterncast.model.alteration import with_revisions
from lanterncast.model.backhaul import ACROSS
from lanterncast.model.lineage import founding, installed_neighbours, revised, revisions_until
from lanterncast.model.mesh import Mesh, Revisions
from lanterncast.model.plan import Plan, padded
from lanterncast.model.row import Row
from lanterncast.model.rules import clashes
from lanterncast.nodes.controller.lease_length import rescue_lease_frames
from lanterncast.planner.rescue import rescue_plan
from lanterncast.planner.room import extended, roomy_rescue, roomy_turns, with_lifelines
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.site import MOST_ADDED_SLOTS, MOST_RESCUE_SLOTS, SiteConfig
from lanterncast.protocol.messages.wards import Wards, assign_wards

log = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class Installation:
    mesh: Mesh
    wards: Wards
    turns: Turns
    rescue: Plan | None
    """None if the frame has no room for one, or if it would collide."""
    rescue_lease_frames: int
    fingerprint: int
    """Of the lineage, so the same in every revision."""
    founders: "Installation | None" = None
    """That of the founding mesh, if this is another."""
    without_room: "Installation | None" = None
    """The same with a rescue plan that leaves no room for new roofs, which the commits of 0.3.0 name."""

    def revised(self, mesh: Mesh) -> "Installation":
        """For any mesh of the same lineage."""
        founders = self.founders or self
        return _revise(founders, mesh) if mesh.installed else founders

    def admit(self, mesh: Mesh) -> Mesh:
        """With turns and rescue slots in its last revision. Raises `NoRoom` if that does not fit."""
        old = self.revised(revised(mesh, earlier := mesh.revisions[:-1]))
        before = old._fixed_plan(earlier)
        whole, most_slots = revised(mesh, mesh.revisions), MOST_ADDED_SLOTS if old.rescue else 0
        plan = extended(old.mesh, before, whole, most_slots)
        plan = with_lifelines(old.mesh, plan, mesh, most_slots) if old.rescue else plan
        pairs = enumerate(zip(padded(before, mesh).rows, plan.rows, strict=True))
        last = structs.replace(
            mesh.revisions[-1],
            rows=tuple((relay, row) for relay, (had, row) in pairs if row != had),
            rescuers=frozenset(r for way in mesh.revisions[-1].links for r in way if plan.rows[r].slots),
            crowded_out=frozenset(
                relay for relay in whole.gateways if old.rescue and not plan.rows[relay].most_layers
            ),
        )
        return with_revisions(mesh, (*earlier, last))

    def site(self, relay: int, birth_epoch: int = 0) -> SiteConfig:
        """As it was issued. An added relay needs a `birth_epoch`: any whose commit has its revision."""
        revisions = revisions_until(self.mesh, relay)
        assert birth_epoch or not revisions
        rows = self._fixed_plan(revisions).rows
        return SiteConfig(
            relay=relay,
            ward=self.wards[relay],
            fingerprint=self.fingerprint,
            cycle_frames=self.turns.cycle_frames,
            turn=next(iter(rows[relay].turns), None),
            rescue_slots=next(iter(rows[relay].slots), ()),
            rescuers=tuple(
                bool(rows[n].slots if n < ACROSS else rows[relay].layers_to(n - ACROSS))
                for n in installed_neighbours(self.mesh, relay)
            ),
            birth_epoch=birth_epoch if revisions else 0,
        )

    def packed_sites(self) -> tuple[bytes, ...]:
        """The founders'."""
        return tuple(self.site(relay).pack() for relay in range(len(founding(self.mesh).relays)))

    def plans_of(self, commit: Commit) -> list[Plan]:
        """What it commits: its own plan and, as the next epoch, the rescue plan under the same ladder."""
        if self.without_room and commit.site_fingerprint == self.without_room.fingerprint:
            return self.without_room.plans_of(commit)
        plan, then = commit.plan, self.revised(commit.orders.mesh_in(self.mesh))
        ours = (commit.site_fingerprint, commit.mesh_fingerprint) == (then.fingerprint, then.mesh.fingerprint)
        if then.rescue is None or not ours:
            return [plan]
        return [plan, structs.replace(then.rescue, epoch=plan.epoch + 1, ladder=plan.ladder)]

    def _fixed_plan(self, revisions: Revisions) -> Plan:
        """The turns after these, and the rescue slots if there are any."""
        founders = self.founders or self
        turns = founders.turns
        plan = founders.rescue or Plan(0, turns.cycle_frames, tuple(Row(turns=own) for own in turns.of_relay))
        if not revisions:
            return plan
        rows = [*plan.rows, *(Row() for revision in revisions for _ in revision.relays)]
        for relay, row in (each for revision in revisions for each in revision.rows):
            rows[relay] = row
        return structs.replace(plan, rows=tuple(rows))


def install(mesh: Mesh, turns: Turns | None = None, *, spares_masts: bool | None = None) -> Installation:
    """`turns` are from a plan that may have been made elsewhere. Only the founders' count.

    A cluster's nodes must all give its `Cluster.spares_masts`. For others it follows from the revisions.
    """
    spares_masts = spares_masts_for(mesh) if spares_masts is None else spares_masts
    turns = turns and turns._replace(of_relay=turns.of_relay[: len(founding(mesh).relays)])
    return _install(founding(mesh), turns or roomy_turns(founding(mesh)), spares_masts).revised(mesh)


def spares_masts_for(mesh: Mesh, fingerprint: int = 0) -> bool:
    """Returns the `spares_masts` to go on with, given a stored mesh and its commit's `site_fingerprint`.

    That is the one among whose rescue slots the revisions were fitted. Release 0.5.0 could commit them
    under the other's fingerprint, so that decides only if both would do.
    """
    if not mesh.revisions or (not fingerprint and _fits(install(founding(mesh)), mesh)):
        return True

    def rank(spares_masts: bool) -> tuple[bool, bool]:
        founders = install(founding(mesh), spares_masts=spares_masts)
        return _fits(founders, mesh), founders.fingerprint == fingerprint

    return max((True, False), key=rank)


@lru_cache(maxsize=4)
def _fits(founders: Installation, mesh: Mesh) -> bool:
    """Whether the revisions move no founder's rescue slots, and collide with nobody's."""
    before, after = founders._fixed_plan(()), founders._fixed_plan(mesh.revisions)
    if any(old.slots and old.slots != new.slots for old, new in zip(before.rows, after.rows, strict=False)):
        return False
    linked = {end for revision in mesh.revisions for way in revision.links for end in way}
    fitted = {relay for revision in mesh.revisions for relay, _ in revision.rows}
    near = {other for relay in linked for other in mesh.neighbours[relay]}  # They gain interferers.
    return not (near | fitted and clashes(mesh, after, sorted(near | fitted)))


@lru_cache(maxsize=4)
def _revise(founders: Installation, mesh: Mesh) -> Installation:
    plan = founders._fixed_plan(mesh.revisions)
    rescue = founders.rescue and plan
    if rescue and not _fits(founders, mesh):
        rescue = None
        log.error(
            "there is no rescue plan, since the added roofs' slots were chosen for another set-up and would "
            "collide; to get one back, set up or run the mesh that the page gives at /mesh"
        )
    return replace(
        founders,
        mesh=mesh,
        wards=assign_wards(mesh),
        turns=Turns.of(plan),
        rescue=rescue,
        rescue_lease_frames=rescue_lease_frames(mesh, rescue) if rescue else 0,
        founders=founders,
    )


@lru_cache(maxsize=4)
def _install(mesh: Mesh, turns: Turns, spares_masts: bool) -> Installation:
    full = _found(mesh, turns, rescue_plan(mesh, turns, MOST_RESCUE_SLOTS, spares_masts))
    rescue = full.rescue and roomy_rescue(mesh, full.rescue, MOST_RESCUE_SLOTS, spares_masts)
    return full if rescue == full.rescue else replace(_found(mesh, turns, rescue), without_room=full)


def _found(mesh: Mesh, turns: Turns, rescue: Plan | None) -> Installation:
    """Stores keep the fingerprint, so it names the fields of a plan that it covers."""
    if rescue and clashes(mesh, rescue, range(len(rescue.rows))):
        log.error("there is no rescue plan, since the one that was found would collide")
        rescue = None
    covered = rescue and {
        "epoch": 0,
        "cycle_frames": rescue.cycle_frames,
        "rows": [(row.parent, row.slots, row.turns) for row in rescue.rows],
        "ladder": None,
    }
    digest = hashlib.sha256(msgspec.msgpack.encode((mesh.fingerprint, turns, covered))).digest()
    lease_frames = rescue_lease_frames(mesh, rescue) if rescue else 0
    return Installation(mesh, assign_wards(mesh), turns, rescue, lease_frames, int.from_bytes(digest[:8]))
