"""The epoch from which each added roof may use its turn. Commits keep it, so all pages write one site file.

Invariant: a revision's birth is an epoch whose commit has it, and stays for as long as the revision does.
"""

from msgspec.structs import replace

from lanterncast.model.lineage import shared_revisions
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.formats import FIRST


def with_births(commit: Commit, before: Commit | None, mesh: Mesh) -> Commit:
    """`before` is the store's newest, of whichever run."""
    now = commit.orders.mesh_in(mesh)
    if commit.orders.format == FIRST:
        return replace(commit, births=())
    kept = before.births[: shared_revisions(before.orders.mesh_in(mesh), now)] if before else ()
    return replace(commit, births=kept + (commit.plan.epoch,) * (len(now.revisions) - len(kept)))
