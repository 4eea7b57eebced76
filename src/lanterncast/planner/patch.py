"""A patch: a plan in which some dark relays, all that depend on them and their lit rim send the base layer.

The base layer then reaches them by whichever links work, so a patch needs no more news of what has failed.
Its slots are free ones, or else those of upper layers that the fewest relays would miss.

Invariant: no sender loses the base layer, and the ladder stays as it is.
"""

from collections.abc import Set
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.graphs import Flags, Floats, Ints
from lanterncast.planner.local.airtime import TURN, Airtime, put
from lanterncast.planner.local.dependence import dependants
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.reach import Links, flood
from lanterncast.planner.local.table import without
from lanterncast.system.native import native

SPARE, HEADROOM, LIT_RELAY = 0.01, 0.1, 10
"""The price of a slot that its sender does not need, or needs only for one listener's loss, and of a lit
relay that would lose a layer. A dark one costs 1."""
MOST_BASES, LISTENERS_FACTOR = 3, 3
"""A dark sender gets up to so many times the base layer's slots, for its listeners' repairs, tables and
reports. Each time beyond the first takes so many times more listeners, and is worth as much less."""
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
    due: Ints
    """By relay and number of layers: the slots that its listeners' losses call for."""
    slack: Floats
    """By relay: the price of one of those."""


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
    sends, stakes = (draft.level > 0) | np.isin(np.arange(len(unlit)), zone), np.where(may_wait, 1, LIT_RELAY)
    everyone, crowd, stake = _listeners(draft.network.links, sends, draft.live, unlit, unlit * stakes)
    due, slack = draft.air.need.cumsum(axis=1), HEADROOM * np.maximum(1, everyone)
    city = _City(draft.air, sure, draft.level, draft.live, np.cumsum(draft.ladder), worth, due, slack)
    _serve_crowds(city, zone, crowd, stake)
    for most in PRICES:
        _widen(city, zone, base, np.full(len(unlit), most))
        lit = draft.heard() > 0
        beside = flood(draft.network.links, lit.astype(draft.level.dtype), 1) > 0
        if not urgent and (lit | (may_wait & beside))[draft.live].all():
            break
    _widen(city, zone, base + 1, np.ones(len(unlit)))  # For tables, reports and what the dark have missed.
    if draft.is_lossy:
        every = without(draft.network.links, frozenset(mesh.links_at(unheard)))
        _widen_ways_in(city, every, unlit & ~may_wait, PRICES if urgent else PRICES[:-1])
    draft.grow_tree()
    return silenced(mesh, draft.finish(), conditions.drained)


def _listeners(links: Links, sends: Flags, *weights: Ints | Flags) -> list[Floats]:
    """For each sender, those sums over its listeners. A listener is shared among all that it hears."""
    matrix = csr_array((np.ones(len(links.to)), links.to, links.start), shape=(len(sends), len(sends)))
    heard = np.maximum(1, matrix @ sends)
    return [matrix @ (each / heard) for each in weights]


def _serve_crowds(city: _City, zone: Ints, crowd: Floats, stake: Floats) -> None:
    """Those with a `crowd` of dark listeners choose first. They pay, and then ask, what is at `stake`."""
    zone, base = zone[np.argsort(-crowd[zone], kind="stable")], city.ends[1]
    for extra in range(1, MOST_BASES):
        busy, slots = zone[crowd[zone] >= LISTENERS_FACTOR**extra], (1 + extra) * base
        _widen(city, busy, slots, stake / LISTENERS_FACTOR ** (extra - 1))
        city.due[busy], city.slack[busy] = np.maximum(city.due[busy], slots), stake[busy]


def _widen_ways_in(city: _City, links: Links, dark: Flags, prices: tuple[float, ...]) -> None:
    """Buys a spare slot for each sender, hop by hop, until the `dark` are reached by senders that have one.

    With none, a sender on lossy links can neither mend the base layer nor make the break good.
    """
    size, slots = len(dark), city.ends[1] + 1
    near = np.repeat(np.arange(size), np.diff(links.start))
    for most in prices:
        tried = np.zeros(size, bool)
        while True:
            reached = flood(links, city.level.clip(0, 1) * (city.air.held >= slots), 1) > 0
            ways_in = np.unique(near[(reached & ~tried)[near] & (dark & ~reached)[links.to]])
            if not len(ways_in):
                break
            tried[ways_in] = True
            _widen(city, ways_in, slots, np.full(size, most))


@native
def _widen(city: _City, relays: Ints, slots: int, most: Floats) -> None:
    """Brings each relay up to so many slots, if enough of them cost less than its `most` each."""
    air, links, level, live, ends, worth, due, slack = city
    harm, senders = np.full(worth.shape, np.inf), np.full(len(worth), -1)
    for relay in relays:
        lacking, near = slots - air.held[relay], air.to[air.start[relay] : air.start[relay + 1]]
        if lacking <= 0:
            continue
        for layer in range(2, len(worth)):
            sends = level >= layer
            if sends.sum() != senders[layer]:
                senders[layer] = sends.sum()
                harm[layer] = dependants(links, sends, live, worth[layer])
        prices = np.where((air.blocked[relay] >= TURN) | (air.layer[relay] > 0), np.inf, 0.0)
        for other in near[air.held[near] > 0]:
            left = air.held[other] - lacking
            price = harm[(ends <= left).sum() : level[other] + 1, other].sum()
            price += slack[other] if left < due[other, level[other]] else SPARE
            prices += np.where(air.layer[other] > 0, price if live[other] else SPARE, 0.0)
        taken = np.argsort(prices, kind="mergesort")[:lacking]
        if prices[taken[-1]] < most[relay]:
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
