"""Extra base slots for hubs, so that resending keeps up with the losses of all their listeners.

A relay that hears two senders seldom misses a packet. One that hears only one asks it to resend, and the
losses of many such listeners add up to more than the encoder leaves spare. Once given, the slots are part of
the row, so repairs and improvements move them like any other.
"""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.world import USABLE_LOSS
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.grant import Effort, always, make_room

VIDEO_SHARE, BUSIEST_SHARE = 0.85, 0.92
"""Of a layer's slots: what the encoder fills, and the most at which a keyframe's queue drains in time."""
MOST_SENDS = 6
CHAINS = 12


def with_headroom(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    """`plan` itself if no hub lacks a slot that can be found. Anything but the floor gives way."""
    draft, usual = Draft(mesh, plan, conditions), mesh.layers[0].slots
    listeners = sole_listeners(draft)
    needs = base_slots(usual, listeners)
    lacking = np.flatnonzero((draft.level > 0) & (needs > (draft.air.layer == 1).sum(axis=1)))
    effort = Effort(0, CHAINS, max(draft.floor, draft.asked_floor(draft.heard())), always, take_rings=True)
    found = False
    for hub in lacking[np.argsort(-listeners[lacking], kind="stable")].tolist():
        before = draft.checkpoint()
        if draft.level[hub] and make_room(draft, hub, np.array([hub]), 1, effort, int(needs[hub]) - usual):
            found = True
        else:
            draft.restore(before)
    return draft.finish() if found else plan


def sole_listeners(draft: Draft) -> Ints:
    """For each sender, the neighbours that hear the base layer from it alone."""
    size, links = len(draft.level), draft.links
    listener = np.repeat(np.arange(size), np.diff(links.start))
    sends = (draft.level > 0) & draft.live
    alone = np.bincount(listener[sends[links.to]], minlength=size) == 1
    alone[links.gateways] = False
    return np.bincount(links.to[alone[listener]], minlength=size) * sends


def base_slots(layer_slots: int, listeners: Ints) -> Ints:
    """Enough to send each packet until all of so many listeners have it."""
    sends = 1 + sum(1 - (1 - USABLE_LOSS**tries) ** listeners for tries in range(1, MOST_SENDS))
    return np.asarray(np.ceil(layer_slots * sends * VIDEO_SHARE / BUSIEST_SHARE), np.int64)
