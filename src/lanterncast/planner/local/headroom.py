"""Gives every sender the slots that its listeners' losses need (`losses`), and pays by thinning."""

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.network import DOUBT
from lanterncast.planner.local.room import NO_LAYER, Effort, make_room

FIRMLY = Effort(0, 4, take_idle=True, take_rings=True, thin_from=2, take_standbys=True, take_above=1)
UNTHINNED = FIRMLY._replace(thin_from=NO_LAYER, take_above=NO_LAYER)
MOST_ROUNDS = 4
"""A sender that gives way leaves its listeners to others, whose needs then rise."""


def with_headroom(
    mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool = False, exact: bool = False
) -> Plan:
    """Completes a first plan. It is `plan` itself if no sender lacks a slot that can be found.

    Standbys are kept only if they cost no rate, and so is the room for `DOUBT` if the losses are `exact`.
    """
    if not conditions.losses:
        return plan

    def fitted(effort: Effort, doubt: float) -> Plan:
        draft = Draft(mesh, plan, conditions, whole_layers=whole_layers, shun="idle dear", doubt=doubt)
        fit(draft, effort)
        fit(draft)
        return draft.finish()

    best, hoped_mbps = fitted(FIRMLY, DOUBT), score(mesh, plan, conditions).floor_mbps
    for effort, doubt in [(UNTHINNED, DOUBT), *[(FIRMLY, 1), (UNTHINNED, 1)] * exact]:
        if (mbps := score(mesh, best, conditions).floor_mbps) >= hoped_mbps:
            break
        if score(mesh, other := fitted(effort, doubt), conditions).floor_mbps > mbps:
            best = other
    return best


def fit(draft: Draft, effort: Effort = FIRMLY, shortcuts: int = 0) -> None:
    """Completes a draft: grows its tree, and finds the slots that the losses in that tree need.

    Where even the thinnest ladder leaves no room, senders lose layers. One that cannot have what the base
    layer needs goes on with the slots that it has.
    """
    draft.grow_tree(shortcuts)
    refused: set[int] = set()
    for _ in range(MOST_ROUNDS):
        draft.weigh_losses()
        lacking = [relay for relay in draft.lacking().tolist() if relay not in refused]
        if not lacking:
            return
        refused.update(relay for relay in lacking if not _find_headroom(draft, relay, effort))
        draft.grow_tree()
    draft.weigh_losses()


def _find_headroom(draft: Draft, relay: int, effort: Effort) -> bool:
    if draft.find_slots(relay, 0):
        return True
    before = draft.checkpoint()
    if not (found := make_room(draft, relay, 1, effort)):
        draft.restore(before)
    return found
