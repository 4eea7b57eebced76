"""Anneals who sends how many layers, and within which `limits`, against the prices of overfilled crowds.

Invariant: every sender is joined to a gateway by open links, through senders of at least its own level. So a
relay receives as much as its highest open neighbour sends, and a move is judged from the neighbourhood alone.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.planner.crowds import Crowds
from lanterncast.planner.graphs import Dice, Flags, Graph, Ints, roll
from lanterncast.planner.search.limits import NO_LIMIT, Limits, dearest, pay_for, set_limit, within
from lanterncast.system.native import native, native_borrowing

HEAT = 1000
"""The unit of cost: at this heat, a move that costs this much is taken about one time in e."""
SENDER_COST = 4 * HEAT
"""Low enough that spare senders come and go, and so open other ways round."""
FORBIDDEN = 1 << 46
SEARCH_LIMIT = 256
"""A relay keeps its level if this many senders show no way round it."""
HANDOVER_LIMIT = 12
"""The same when it hands its level on: then the way round is close by, or almost surely missing."""
LIMIT_MOVES = 4
"""On a lossy mesh, so many moves change a limit for each eight that change levels."""
LUCK = np.round(-np.log((np.arange(1024) + 0.5) / 1024) * 256).astype(np.int64)
"""Quantiles of the exponential distribution, in 256ths: how far uphill a move may go."""


class Costs(NamedTuple):
    hearing: Ints
    """Relay by level: the cost of its receiving that many layers."""
    sending: Ints
    """Relay by level: the cost of its sending that many."""
    choices: Ints
    """The levels that a move may propose."""
    repulsion: float = 0.0
    """The cost of two senders that interfere is this times the product of their loads."""
    hearing_rise: int = 0
    """After each sweep, a relay that pays for what it does not hear pays this much more."""


def sender_costs(loads: Ints, usual: int) -> Ints:
    """For a sender of the `usual` number of slots, half the cost is for sending at all, half for those."""
    return np.asarray(SENDER_COST * (loads + usual * (loads > 0)) // (2 * usual))


@native
def sweep(
    limits: Limits,
    clash: Graph,
    costs: Costs,
    crowds: Crowds,
    level: Ints,
    free: Flags,
    dice: Dice,
    phase: tuple[int, int],
    moves: int,
    rise: int,
) -> None:
    """Anneals at the phase's heat for so many sweeps. After each, whatever is still wrong grows dearer."""
    heat, sweeps = phase
    for _ in range(sweeps):
        heard = anneal(limits, clash, costs, crowds, level, free, dice, heat, moves)
        crowds.price[:] += rise * (crowds.excess > 0)
        for relay in range(len(level)):
            if costs.hearing[relay, heard[relay]]:
                for layers in range(costs.hearing.shape[1]):
                    costs.hearing[relay, layers] += costs.hearing_rise * (costs.hearing[relay, layers] > 0)


@native
def anneal(
    limits: Limits,
    clash: Graph,
    costs: Costs,
    crowds: Crowds,
    level: Ints,
    free: Flags,
    dice: Dice,
    heat: int,
    moves: int,
) -> Ints:
    """Tries `moves` moves among the `free` relays, and returns what each relay then hears.

    In a move one changes its level or its limit, or two close by swap their levels.
    """
    size, loads, is_lossy = len(level), limits.loads, len(limits.price) > 0
    links, gateway, top = limits.links, limits.gateway, loads.shape[1] - 1
    best, second = np.zeros(size, np.int64), np.zeros(size, np.int64)
    near = np.zeros(size, np.int64)  # The load of each relay's interferers.
    for relay in range(size):
        _listen(limits, level, relay, best, second)
        _add_near(clash, near, relay, loads[relay, level[relay]])
    focus = np.flatnonzero(free)
    near_riser = np.full(size, -1)
    scratch = np.zeros((4, size + 2), np.int64)
    for move in range(moves):
        faller = riser = focus[roll(dice, len(focus))]
        kind = roll(dice, 8 + LIMIT_MOVES * is_lossy)
        rises_to = falls_to = -1  # The links that set new limits.
        for _ in range(4 * (kind >= 3)):
            if level[faller] == 0:
                faller = riser = focus[roll(dice, len(focus))]
        if kind < 3:
            low = high = costs.choices[roll(dice, len(costs.choices))]
            if high == level[riser]:
                continue
            if high > level[riser]:
                faller = -1
            else:
                riser = -1
        elif kind < 8:
            for _ in range(1 + (kind == 7)):
                degree = links.start[riser + 1] - links.start[riser]
                if degree:
                    riser = links.to[links.start[riser] + roll(dice, degree)]
            low, high = level[riser], level[faller]
            if low >= high or not free[riser]:
                continue
        else:
            low = high = level[riser]
            edge = _draw_limit(limits, riser, high, dice) if high else -1
            if edge < 0 or limits.price[edge, high] == loads[riser, high]:
                continue
            if limits.price[edge, high] > loads[riser, high]:
                faller, rises_to = -1, edge
            else:
                riser, falls_to = -1, edge
        if riser >= 0 and best[riser] < high:
            continue
        if is_lossy and riser >= 0 and level[riser] == 0:
            rises_to = _draw_limit(limits, riser, high, dice)

        change = -(heat * LUCK[roll(dice, len(LUCK))] >> 8)
        rise = fall = 0
        if riser >= 0:
            limit, fed = limits.loss[rises_to] if rises_to >= 0 else limits.of[riser], top * gateway[riser]
            rise = limits.price[rises_to, high] if rises_to >= 0 else loads[riser, high]
            rise -= loads[riser, level[riser]]
            change += costs.sending[riser, high] - costs.sending[riser, level[riser]]
            for edge in range(links.start[riser], links.start[riser + 1]):
                other = links.to[edge]
                if not is_lossy or within(limits, edge, limit, other):
                    near_riser[other], fed = move, max(fed, level[other])
                    if best[other] < high:
                        change += costs.hearing[other, high] - costs.hearing[other, best[other]]
            if fed < high:
                continue
            change += costs.hearing[riser, fed] - costs.hearing[riser, best[riser]]
        if faller >= 0:
            limit, fed = limits.loss[falls_to] if falls_to >= 0 else NO_LIMIT, top * gateway[faller]
            fall = loads[faller, level[faller]]
            fall -= limits.price[falls_to, low] if falls_to >= 0 else loads[faller, low]
            change += costs.sending[faller, low] - costs.sending[faller, level[faller]]
            for edge in range(links.start[faller], links.start[faller + 1]):
                if not limits.is_open[edge]:
                    continue
                other, stays = links.to[edge], limits.loss[edge] <= limit
                fed = max(fed, level[other] * stays)
                if second[other] < best[other] == level[faller] and near_riser[other] != move:
                    left = max(second[other], low * stays)
                    change += costs.hearing[other, left] - costs.hearing[other, best[other]]
                    if level[other] > left:
                        change = FORBIDDEN
            change += costs.hearing[faller, fed] - costs.hearing[faller, best[faller]]
        if change > FORBIDDEN // 2:
            continue

        change += int((rise * (near[riser] - fall) - fall * near[faller]) * costs.repulsion)
        change += _load(crowds, faller, -fall) + _load(crowds, riser, rise)
        if change <= 0:
            was, had = level[faller], limits.of[faller]
            if riser >= 0:
                level[riser] = high
            if faller >= 0:
                level[faller] = low
            if rises_to >= 0:
                pay_for(limits, riser, rises_to)
            if falls_to >= 0:
                set_limit(limits, faller, limits.loss[falls_to])
            most = SEARCH_LIMIT if riser < 0 else HANDOVER_LIMIT
            if faller < 0 or _still_joined(limits, level, faller, was, had, scratch, most):
                if falls_to >= 0:
                    pay_for(limits, faller, falls_to)
                elif is_lossy and faller >= 0 and low == 0:
                    set_limit(limits, faller, NO_LIMIT)
                _add_near(clash, near, faller, -fall)
                _add_near(clash, near, riser, rise)
                for moved in (faller, riser):
                    if moved >= 0:
                        _announce(limits, level, moved, best, second)
                continue
            level[faller] = was
            if riser >= 0:
                level[riser] = low
            if rises_to >= 0:
                set_limit(limits, riser, NO_LIMIT)
            if falls_to >= 0:
                set_limit(limits, faller, had)
        _load(crowds, faller, fall)
        _load(crowds, riser, -rise)
    return best


@native_borrowing
def _draw_limit(limits: Limits, relay: int, level: int, dice: Dice) -> int:
    """Of the relay's links at the price of one drawn at random, the lossiest; or -1."""
    first, degree = limits.links.start[relay], limits.links.start[relay + 1] - limits.links.start[relay]
    return dearest(limits, relay, level, limits.price[first + roll(dice, degree), level]) if degree else -1


@native_borrowing
def _add_near(clash: Graph, near: Ints, relay: int, slots: int) -> None:
    if slots:
        for edge in range(clash.start[relay], clash.start[relay + 1]):
            near[clash.to[edge]] += slots


@native_borrowing
def _announce(limits: Limits, level: Ints, moved: int, best: Ints, second: Ints) -> None:
    for edge in range(limits.links.start[moved], limits.links.start[moved + 1]):
        _listen(limits, level, limits.links.to[edge], best, second)
    _listen(limits, level, moved, best, second)


@native_borrowing
def _listen(limits: Limits, level: Ints, relay: int, best: Ints, second: Ints) -> None:
    """Notes the two highest levels among a relay's open neighbours."""
    links = limits.links
    high = next_high = (limits.loads.shape[1] - 1) * limits.gateway[relay]
    for edge in range(links.start[relay], links.start[relay + 1]):
        heard = level[links.to[edge]] * limits.is_open[edge]
        next_high = max(next_high, min(high, heard))
        high = max(high, heard)
    best[relay], second[relay] = high, next_high


@native_borrowing
def _load(crowds: Crowds, relay: int, slots: int) -> int:
    """Adds slots to a relay's crowds, and returns what that costs."""
    cost = 0
    if slots:
        for edge in range(crowds.of_relay.start[relay], crowds.of_relay.start[relay + 1]):
            crowd = crowds.of_relay.to[edge]
            excess = crowds.excess[crowd]
            crowds.excess[crowd] = excess + slots
            after = (excess + slots + crowds.toll) * (excess + slots > 0)
            cost += crowds.price[crowd] * (after - (excess + crowds.toll) * (excess > 0))
    return cost


@native_borrowing
def _still_joined(
    limits: Limits, level: Ints, faller: int, was: int, had: float, scratch: Ints, most: int
) -> bool:
    """Whether the invariant holds now that `faller` is below the level `was`, or the limit it `had`."""
    links, layer = limits.links, was
    while layer > level[faller] * (level[faller] < was):
        if not _meet(limits, level, faller, layer, had, scratch, most):
            return False
        below = 0
        for edge in range(links.start[faller], links.start[faller + 1]):
            if level[links.to[edge]] < layer:
                below = max(below, level[links.to[edge]])
        layer = below
    return True


@native_borrowing
def _meet(limits: Limits, level: Ints, faller: int, layer: int, had: float, scratch: Ints, most: int) -> bool:
    """Whether the senders of `layer` beside `faller` still meet each other, all gateways counting as one.

    A search spreads from each at the same pace, so a branch that is cut off costs only its own size.
    """
    queue, search_of, merged_into, frontier = scratch[0], scratch[1], scratch[2], scratch[3]
    links, gateway = limits.links, limits.gateway
    cable = 1  # The search that all gateways belong to. It is under way once it has a frontier.
    merged_into[cable], frontier[cable] = cable, gateway[faller]
    apart, tail = np.int64(gateway[faller]), 0
    first = np.int64(links.start[faller])
    for edge in range(first - 1, links.start[faller + 1]):  # From one before, which stands for itself.
        relay: int = faller if edge < first else np.int64(links.to[edge])  # type: ignore[assignment]
        if level[relay] >= layer and (edge < first or within(limits, edge, had, relay)):
            queue[tail], search_of[relay] = relay, tail + 2
            merged_into[tail + 2], frontier[tail + 2] = tail + 2, 1
            tail += 1
            apart += 1
    head, sources = 0, tail
    while apart > 1 and head < min(tail, most + sources):
        relay = queue[head]
        head += 1
        search = search_of[relay]
        while merged_into[search] != search:
            search = merged_into[search]
        if gateway[relay] and search != cable:
            apart -= frontier[cable] > 0
            frontier[cable] += frontier[search] + (frontier[cable] == 0)
            merged_into[search], search = cable, cable
        for edge in range(links.start[relay], links.start[relay + 1]):
            other = links.to[edge]
            if level[other] < layer or not limits.is_open[edge]:
                continue
            met = search_of[other]
            if met == 0:
                queue[tail], search_of[other] = other, search
                frontier[search] += 1
                tail += 1
                continue
            while merged_into[met] != met:
                met = merged_into[met]
            if met != search:
                search, met = min(search, met), max(search, met)
                merged_into[met] = search
                frontier[search] += frontier[met]
                apart -= 1
        frontier[search] -= 1
        if frontier[search] == 0:
            break
    for index in range(tail):
        search_of[queue[index]] = 0
    return bool(apart <= 1)
