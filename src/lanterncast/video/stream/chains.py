"""Which layers a viewer decodes between two keyframes.

Layers form chains. The first of a chain follows the motion, and each of the others touches up the result.
A viewer decodes only the chain of its top layer. A layer starts a chain if it has twice the slots of the
one below, and as many as that one's whole chain. With fewer, it would look worse alone than they do.
"""

from itertools import pairwise

from lanterncast.model.plan import Ladder


def touches_up(ladder: Ladder) -> list[bool]:
    result, chain_slots = [False], ladder[0]
    for below, slots in pairwise(ladder):
        result.append(slots < max(2 * below, chain_slots))
        chain_slots = slots + chain_slots * result[-1]
    return result
