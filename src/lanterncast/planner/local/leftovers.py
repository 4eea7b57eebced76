"""Spends the airtime that nobody reachable needs, as the last step of every plan on a lossy mesh.

It goes to the other ways into faint districts, to upper layers beyond weak links, and then to room for more
loss than was planned for. None of it is a need: the next draft takes it back if somebody else wants it.
"""

import numpy as np

from lanterncast.model.mesh import WEAK_LOSS
from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.airtime import Airtime, fill, give_back, top_up, write
from lanterncast.planner.local.losses import worst_children
from lanterncast.planner.local.network import Network
from lanterncast.planner.local.tree import levels_for, walk_down
from lanterncast.planner.price import price_by_layer

SQUALLS = (1.25, 1.5, 2, 2.5)
"""Idle slots go to the senders that could not bear so many times their loss, the smallest multiple first."""
DISTRICT_RELAYS, MOVING_TRIES = 10, 3
"""For a sender on which so many faint relays depend, others move their slots and give up idle ones."""


def send_base(air: Airtime, old: Airtime, relays: Ints, level: Ints, ladder: Ints) -> None:
    """Makes these listeners send the base layer, wherever slots are free."""
    for relay in relays.tolist():
        if air.free[relay] >= ladder[1]:
            level[relay] = 1
            give_back(air, old, np.array([relay]), level)
            _fill_to(air, relay, 1, ladder, 0)


def feed_faint(
    air: Airtime, old: Airtime, parent: Ints, level: Ints, ladder: Ints, asks: Ints, network: Network
) -> None:
    """Passes what faint relays ask for down the tree, a layer at a time, wherever free slots pay for it."""
    top, asks = len(ladder) - 1, asks * (network.faint & ~network.hopeless)
    wanted, (gets, depth) = levels_for(parent, asks), walk_down(network.links, parent, level, top)
    senders, paid = np.flatnonzero((wanted > 1) & (level > 0)), np.minimum(level, 1)
    below, fed = (asks > 1).astype(np.int64), np.flatnonzero(depth * network.faint)
    for relay in fed[np.argsort(-depth[fed], kind="stable")].tolist():
        below[parent[relay]] += below[relay]
    for layer in range(2, top + 1):
        carried = np.where(network.faint, layer, top) * network.live
        due = price_by_layer(ladder, worst_children(network, parent, carried, top))
        for relay in senders[np.argsort(depth[senders], kind="stable")].tolist():
            has_it = paid[parent[relay]] >= layer or (gets[relay] >= layer and not network.faint[relay])
            new, alone = ladder[layer] * (level[relay] < layer), np.array([relay])
            target = max(due[relay, max(layer, level[relay])], air.held[relay] + new)
            if not (has_it and paid[relay] + 1 == layer <= wanted[relay]):
                continue
            if target - air.held[relay] > air.free[relay] and below[relay] >= DISTRICT_RELAYS:
                _clear_slots(air, relay, level[relay], target)
            if target - air.held[relay] <= air.free[relay]:
                paid[relay], level[relay] = layer, max(layer, level[relay])
                give_back(air, old, alone, level)
                top_up(air, alone, level, np.full(len(level), target))
                _fill_to(air, relay, level[relay], ladder, 0)  # Those given back may all be lower layers'.


def _clear_slots(air: Airtime, relay: int, layers: int, target: int) -> None:
    """Tries to leave the relay enough free slots to hold so many."""
    held, wanted = air.holds[relay, layers], air.holds[relay].copy()
    wanted[layers] += target - air.held[relay]
    _fill_to(air, relay, layers, wanted, MOVING_TRIES)
    rows = air.layer[[relay]]
    rows[0, np.flatnonzero(rows[0] == layers)[held:]] = 0
    write(air, np.array([relay]), rows)


def _fill_to(air: Airtime, relay: int, layers: int, wanted: Ints, tries: int) -> None:
    needs, air.need[relay] = air.need[relay].copy(), wanted
    fill(air, relay, layers, tries, np.array([relay], np.uint64))
    air.need[relay] = needs


def hand_out_idle(air: Airtime, senders: Flags, level: Ints, ladder: Ints, worst: Floats) -> None:
    for times in SQUALLS:
        target = price_by_layer(ladder, np.minimum(times * worst, WEAK_LOSS))[np.arange(len(level)), level]
        top_up(air, np.flatnonzero(senders & (air.held < target)), level, target)


def widen_base(air: Airtime, senders: Flags, level: Ints, ladder: Ints) -> None:
    """A sender of the base alone has no layer to shed, so it gets a slot more whatever its loss."""
    target = np.full(len(level), ladder[1] + 1)
    top_up(air, np.flatnonzero(senders & (level == 1) & (air.held < target)), level, target)
