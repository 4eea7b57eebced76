"""Spends the airtime that nobody reachable needs, as the last step of every plan on a lossy mesh.

It goes to upper layers beyond weak links, and then to room for more loss than was planned for. None of it is
a need: the next draft takes it back as soon as somebody else wants it.
"""

import numpy as np

from lanterncast.model.world import WEAK_LOSS
from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.airtime import Airtime, give_back, top_up
from lanterncast.planner.local.losses import worst_children
from lanterncast.planner.local.network import Network
from lanterncast.planner.local.tree import levels_for, walk_down
from lanterncast.planner.price import slots_needed

SQUALLS = (1.25, 1.5, 2, 2.5)
"""Idle slots go to the senders that could not bear so many times their loss, the smallest multiple first."""


def feed_faint(
    network: Network, air: Airtime, old: Airtime, parent: Ints, level: Ints, ladder: Ints, asks: Ints
) -> None:
    """Passes what faint relays ask for down the tree, a layer at a time, wherever free slots pay for it."""
    top = len(ladder) - 1
    asks = asks * (network.faint & ~network.hopeless)
    wanted, (gets, depth) = levels_for(parent, asks), walk_down(network.links, parent, level, top)
    worst = worst_children(network, parent, np.maximum(asks, wanted) * network.faint, top)
    needed, senders = slots_needed(ladder, worst), np.flatnonzero((wanted > 1) & (level > 0))
    paid = np.minimum(level, 1)
    for layer in range(2, top + 1):
        for relay in senders[np.argsort(depth[senders], kind="stable")].tolist():
            above = (
                paid[parent[relay]] if depth[relay] and (network.faint[relay] or gets[relay] < layer) else top
            )
            due = max(needed[relay, layer], air.need[relay, : max(layer, level[relay]) + 1].sum())
            new = air.need[relay, layer] * (level[relay] < layer)
            lacking = max(new, due - air.held[relay])
            if min(above, wanted[relay], paid[relay] + 1) >= layer and lacking <= air.free[relay]:
                paid[relay], level[relay] = layer, max(layer, level[relay])
                give_back(air, old, np.array([relay]), level)
                due = max(due, air.held[relay] + (new and new - air.holds[relay, layer]))
                top_up(air, np.array([relay]), level, np.full(len(level), due))


def hand_out_idle(air: Airtime, senders: Flags, level: Ints, ladder: Ints, worst: Floats) -> None:
    for times in SQUALLS:
        target = slots_needed(ladder, np.minimum(times * worst, WEAK_LOSS))[np.arange(len(level)), level]
        top_up(air, np.flatnonzero(senders & (air.held < target)), level, target)
