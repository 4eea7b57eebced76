"""A patch: a plan in which some dark relays, all that depend on them and their lit rim send the base layer.

The base layer then reaches them by whichever links work, so a patch needs no more news of what has failed.
Its slots are free ones, or else those of upper layers that the fewest relays would miss.

Invariant: no sender loses the base layer, and the ladder stays as it is.
"""

from collections.abc import Set
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.airtime import TURN, Airtime, put
from lanterncast.planner.local.dependence import dependants
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links, flood
from lanterncast.planner.local.table import without
from lanterncast.system.native import native

SPARE, HEADROOM, LIT_RELAY = 0.01, 0.1, 10
"""The price of a slot that its sender does not need, or needs only for loss, and of a lit relay that would
lose a layer. A dark one costs 1."""
MAST_ROOFS = 8
PRICES = 3.0, 30.0, 100.0, np.inf
"""Limits for a slot. The next is tried only while somebody would stay dark, or is overdue."""


class _City(NamedTuple):
    air: Airtime
    links: Links
    level: Ints
    live: Flags
    ends: Ints
    """The slots that a sender of so many layers must hold."""
    worth: Ints
    """By layer and relay."""


def patch(
    mesh: Mesh,
    plan: Plan,
    conditions: Conditions,
    dark: Set[int],
    *,
    urgent: bool = False,
    unheard: Set[int] = frozenset(),
) -> Plan:
    """A valid plan with the same turns and epoch. A relay for which there is no room stays a listener.

    The `unheard` may be dead, so nobody counts on them for an upper layer. Nor are dear slots taken for one
    that has a lit neighbour, through which it will soon be heard.
    """
    draft = Draft(mesh, plan, as_leaves(mesh, conditions, plan))
    named = np.isin(np.arange(len(mesh.relays)), list(dark))
    unlit = draft.live & (named | (flood(draft.network.links, draft.level * ~named, 1) == 0))
    forwards = draft.live & (np.diff(draft.network.links.start) > 1)
    zone = np.flatnonzero(forwards & (unlit | mesh.adjacency @ unlit))
    zone, base = zone[np.argsort(unlit[zone], kind="stable")], int(draft.ladder[1])
    worth = np.where(unlit, 1, LIT_RELAY) * (draft.heard() >= np.arange(draft.top + 1)[:, None])
    sure = without(draft.links, frozenset(mesh.links_at(unheard)))
    may_wait = np.isin(np.arange(len(mesh.relays)), list(unheard))
    city = _City(draft.air, sure, draft.level, draft.live, np.cumsum(draft.ladder), worth)
    # A dark mast must also carry the tables, reports and repairs of all the roofs that hear only it.
    lone_roofs = mesh.adjacency @ (np.diff(mesh.adjacency.indptr) == 1).astype(int)
    _widen(city, zone[unlit[zone] & (lone_roofs[zone] >= MAST_ROOFS)], 3 * base, PRICES[1])
    for most in PRICES:
        _widen(city, zone, base, most)
        lit = draft.heard() > 0
        beside = flood(draft.network.links, lit.astype(draft.level.dtype), 1) > 0
        if not urgent and (lit | (may_wait & beside))[draft.live].all():
            break
    _widen(city, zone, base + 1, 1.0)  # For the table, the reports and what the dark have missed.
    draft.grow_tree()
    return silenced(mesh, draft.finish(), conditions.drained)


@native
def _widen(city: _City, relays: Ints, slots: int, most: float) -> None:
    """Brings each relay up to so many slots, if enough of them cost less than `most` each."""
    air, links, level, live, ends, worth = city
    harm, senders = np.full(worth.shape, np.inf), np.full(len(worth), -1)
    for relay in relays:
        lacking, near = slots - air.held[relay], air.to[air.start[relay] : air.start[relay + 1]]
        if lacking <= 0:
            continue
        for layer in range(2, len(worth)):
            sends = level >= layer
            if sends.sum() != senders[layer]:
                senders[layer] = sends.sum()
                harm[layer] = HEADROOM + dependants(links, sends, live, worth[layer])
        prices = np.where((air.blocked[relay] >= TURN) | (air.layer[relay] > 0), np.inf, 0.0)
        for other in near[air.held[near] > 0]:
            left = air.held[other] - lacking
            price = harm[(ends <= left).sum() : level[other] + 1, other].sum()
            if left >= ends[level[other]]:
                price = SPARE if left >= air.need[other, : level[other] + 1].sum() else HEADROOM
            prices += np.where(air.layer[other] > 0, price if live[other] else SPARE, 0.0)
        taken = np.argsort(prices, kind="mergesort")[:lacking]
        if prices[taken[-1]] < most:
            level[relay], air.touched[relay] = max(1, level[relay]), True
            for slot in taken:
                for other in near:
                    if air.layer[other, slot]:
                        _give_up(air, level, ends, other, slot)
                put(air, relay, slot, 1)


@native
def _give_up(air: Airtime, level: Ints, ends: Ints, sender: int, slot: int) -> None:
    """It goes on sending as many layers as its other slots carry."""
    put(air, sender, slot, 0)
    kept = np.flatnonzero(air.layer[sender])
    level[sender], air.touched[sender] = min(level[sender], (ends[1:] <= len(kept)).sum()), True
    for place, each in enumerate(kept[np.argsort(air.layer[sender][kept], kind="mergesort")]):
        put(air, sender, each, min(level[sender], (ends <= place).sum()))


def warm_up() -> None:
    sites = Site("a", 0, 0, gateway=True), Site("b", 0, 0)
    mesh = Mesh("pair", Radio(slots=3), (Layer(1, 1),), sites, ((0, 1),), ())
    patch(mesh, Plan(1, 2, (Row(None, ((0,),), ((0, 2),)), Row(0, (), ((1, 2),)))), Conditions.of(mesh), {1})
