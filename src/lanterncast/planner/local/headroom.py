"""Extra base slots for hubs, so that resending keeps up with the losses of all their listeners.

A relay that hears two senders seldom misses a packet. One that hears only one asks it to resend, and the
losses of many such listeners add up to more than the encoder leaves spare. Once given, the slots are part of
the row, so repairs and improvements move them like any other.
"""

import numpy as np

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import Effort, always, make_room
from lanterncast.planner.local.reach import Links
from lanterncast.planner.local.table import without

VIDEO_SHARE, BUSIEST_SHARE = 0.85, 0.92
"""Of a layer's slots: what the encoder fills, and the most at which a keyframe's queue drains in time."""
MOST_SENDS = 6
CHAINS = 12


def with_headroom(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    since: Plan | None = None,
    down_then: frozenset[Link] = frozenset(),
) -> Plan:
    """`plan` itself if no hub lacks a slot that can be found. Anything but the floor gives way, and
    even that if resending would need more than all of a hub's slots, which leaves its listeners dark.

    Hubs that went without in `since`, which was planned round `down_then`, are not tried again unless they
    have more listeners now. Failing to find room is the slow part.
    """
    draft, usual = Draft(mesh, plan, conditions), mesh.layers[0].slots
    firmly = Effort(0, CHAINS, 1, always, take_rings=True)
    gently = firmly._replace(take_above=max(draft.floor, draft.asked_floor(draft.heard())))
    refused = _refused(without(draft.all_links, down_then), since, usual) if since else 0

    def give(hub: int, slots: int, effort: Effort) -> bool:
        before = draft.checkpoint()
        if (draft.air.layer[hub] == 1).sum() >= slots or not draft.level[hub]:
            return False
        while not make_room(draft, hub, np.array([hub]), 1, effort, slots - usual):
            if effort is gently or draft.level[hub] == 1:
                draft.restore(before)
                return False
            draft.cut(np.array([hub]), draft.level[hub] - 1)
        return True

    # A standby that gives way leaves others with more sole listeners, so it can take several rounds.
    found = False
    while True:
        listeners = sole_listeners(draft.links, (draft.level > 0) & draft.live)
        needs = slots_to_resend(usual, listeners)
        hubs = np.flatnonzero((needs > usual) & (listeners > refused))
        hubs = hubs[needs[hubs] > (draft.air.layer[hubs] == 1).sum(axis=1)]
        hubs = hubs[np.argsort(-listeners[hubs], kind="stable")].tolist()
        least = slots_to_resend(usual, listeners, busiest=1)
        if not sum(give(hub, int(needs[hub]), gently) or give(hub, int(least[hub]), firmly) for hub in hubs):
            return draft.finish() if found else plan
        found = True


def _refused(links: Links, plan: Plan, layer_slots: int) -> Ints:
    """For each sender that lacks a base slot, its sole listeners; else 0."""
    held = np.array([len(row.slots[0]) if row.slots else 0 for row in plan.rows])
    listeners = sole_listeners(links, held > 0)
    return np.asarray(listeners * (slots_to_resend(layer_slots, listeners) > held))


def sole_listeners(links: Links, sends: Flags) -> Ints:
    """For each sender, the neighbours that hear the base layer from it alone."""
    size = len(sends)
    listener = np.repeat(np.arange(size), np.diff(links.start))
    alone = np.bincount(listener[sends[links.to]], minlength=size) == 1
    alone[links.gateways] = False
    return np.bincount(links.to[alone[listener]], minlength=size) * sends


def slots_to_resend(layer_slots: int, listeners: Ints, busiest: float = BUSIEST_SHARE) -> Ints:
    """Enough to send each packet until all of so many listeners have it."""
    sends = 1 + sum(1 - (1 - 0.02**tries) ** listeners for tries in range(1, MOST_SENDS))
    return np.asarray(np.ceil(layer_slots * sends * VIDEO_SHARE / busiest), np.int64)
