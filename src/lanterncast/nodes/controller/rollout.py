"""How the leader moves the standing orders on. Each function gives the set that follows the stored one.

    from         on                                                    to
    any          a request whose mesh replaces some path               PROVING
    any          a request with a fallback, which is a new `apply`     UNCONFIRMED
    any          any other request, such as the sender's confirmation  DONE
    PROVING      the new paths are seen to work                        UNCONFIRMED, or DONE with no fallback
    PROVING      the old gateways cannot air the proof                 the same
    not DONE     its sender is silent                                  as for a request for the fallback
    any          a set-up with another mesh                            DONE, with nothing applied
    any          an upgrade from 0.5.0                                 the same, with a later serial

Invariant: an `apply` becomes final only by a request whose sender has read it in the store. A sender that has
waited in vain may therefore call it refused, though it cannot tell whether the commit was made.
"""

from msgspec import structs

from lanterncast.model import annex
from lanterncast.model.alteration import adds_a_way, alteration, bridged
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import KEPT_RECEIPTS, Phase, Receipt, Request, StandingOrders


def answered(
    stored: StandingOrders,
    request: Request,
    mesh: Mesh,
    *,
    refusal: str = "",
    trusted: Mesh | None,
    frame: int = 0,
) -> StandingOrders:
    """`trusted` is a mesh whose paths are known to work. With none, there is no video to keep going."""
    receipt = Receipt(request.sender, request.number, request.follows, refusal)
    if is_packed := annex.is_needed(stored, request):
        request = annex.as_meant(request, stored := annex.unpacked(stored))
    changes = request.orders is not None and not (refusal or request.is_dry_run)
    after = adopted(stored, request.orders, mesh, trusted) if request.orders and changes else _next(stored)
    if changes:
        after = structs.replace(after, last_orders=stored.listing(request, after.serial, frame))
    others = (receipt for receipt in stored.receipts if receipt.sender != request.sender)
    after = structs.replace(after, receipts=(*others, receipt)[-KEPT_RECEIPTS:])
    return annex.packed(after, request) if is_packed else after


def adopted(
    stored: StandingOrders, wanted: StandingOrders, mesh: Mesh, trusted: Mesh | None
) -> StandingOrders:
    now, goal = stored.mesh_in(mesh), wanted.goal_in(mesh)
    is_proving = stored.phase is Phase.PROVING
    knows_no_old_path = is_proving and (stored.is_fallback_unproven or not stored.fallback)
    if is_proving and goal is stored.goal_in(mesh):
        bridge = now
    elif trusted and (knows_no_old_path or adds_a_way(trusted, goal)):
        bridge = bridged(goal, now)
    else:
        bridge = goal
    after = structs.replace(
        wanted.intent,
        serial=stored.serial + 1,
        aired=stored.aired,
        receipts=stored.receipts,
        last_orders=stored.last_orders,
    )
    if bridge is goal:
        return structs.replace(after, phase=Phase.UNCONFIRMED if after.fallback else Phase.DONE)
    after = structs.replace(after, is_fallback_unproven=knows_no_old_path)
    standing = alteration(bridge, bridge)
    return structs.replace(after, alteration=standing, goal=after.alteration, phase=Phase.PROVING)


def proven(stored: StandingOrders) -> StandingOrders:
    phase = Phase.UNCONFIRMED if stored.fallback else Phase.DONE
    return structs.replace(
        _next(stored), alteration=stored.goal, goal=None, phase=phase, is_fallback_unproven=False
    )


def set_up_anew(stored: StandingOrders) -> StandingOrders:
    """What was applied to an earlier mesh ends, or it would come back if that were set up again."""
    bare = structs.replace(_next(stored), alteration=None, goal=None, aired=0)
    bare = annex.without_addresses(bare)
    return structs.replace(bare, phase=Phase.DONE, is_fallback_unproven=False)


def dated(stored: StandingOrders, follows: int) -> StandingOrders:
    """As if all of them had just been asked for after that serial, so that no earlier copy outranks them."""
    receipts = (*stored.receipts, Receipt(0, 0, follows))[-KEPT_RECEIPTS:]
    return structs.replace(stored, serial=max(stored.serial, follows) + 1, receipts=receipts)


def _next(stored: StandingOrders) -> StandingOrders:
    return structs.replace(stored, serial=stored.serial + 1)
