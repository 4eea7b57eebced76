"""What the controllers' beliefs say of each roof. They never say what it serves, only why it is silent."""

from collections.abc import Set

from lanterncast.model.mesh import Mesh
from lanterncast.tools.web.operator.believed import Belief
from lanterncast.tools.web.operator.tallies import Sign


def signs_of(mesh: Mesh, belief: Belief, maybe_fed: Set[int]) -> list[Sign]:
    """The gateways that are `maybe_fed` could have video although no controller hears them.

    A silent gateway may only have lost its cables, so its death is no surer than any other loss of a path.
    """
    hopeful = maybe_fed & belief.dead
    joined, perhaps = (
        mesh.hops(belief.cut | mesh.links_at(dead), dead, belief.unfed)
        for dead in (belief.dead, belief.dead - hopeful)
    )
    dead = belief.dead.difference(mesh.gateways)

    def sign(relay: int) -> Sign:
        if relay in joined:
            return Sign.NONE
        return Sign.DEAD if relay in dead else Sign.UNSEEN if relay in perhaps else Sign.CUT_OFF

    return [sign(relay) for relay in range(len(mesh.relays))]
