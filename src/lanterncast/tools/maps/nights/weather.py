"""The uneven, drifting loss of rooftop links.

The standing losses follow the link quality that 3,434 radio links of seven Freifunk networks reported in 2020
(github.com/mwarning/meshnet-lab): a median of 14%, and 39% of links over 20%. The drift, the bursts and the
squalls are invented.

Invariant: each relay that has a path keeps one whose links never lose over 18%, so promise 4 covers it.
"""

import heapq
import math
from bisect import bisect
from collections.abc import Iterator, Mapping
from random import Random

from lanterncast.model.mesh import Link, Mesh, Way, link
from lanterncast.model.scenario import Event

REAL, FAIR = 1, 1 / 6
"""Scales of the measured losses. A fair network is an engineered one."""
BACKBONE_LOSS, MOST_LOSS = 0.18, 0.95
_QUANTILES = (0, 0.1, 0.25, 0.5, 0.75, 0.9, 1)
_LOSSES = (0, 0.016, 0.049, 0.137, 0.312, 0.588, MOST_LOSS)


def with_weather(chance: Random, mesh: Mesh, seconds: float, scale: float) -> tuple[Mesh, list[Event]]:
    """The mesh with a standing loss on each direction of each link, and the changes to those losses."""
    usual = {ends: _measured_loss(chance) * scale for ends in mesh.links}
    backbone = _backbone(mesh, usual)

    def bounded(ends: Link, rate: float) -> float:
        return round(min(rate, BACKBONE_LOSS if ends in backbone else MOST_LOSS), 3)

    bursts_ms = {ends: chance.choice((20, 50, 100)) for ends in usual if chance.random() < 0.1}
    changes = [*((0.0, ends, usual[ends]) for ends in bursts_ms), *_drift(chance, mesh, seconds, usual)]
    standing: dict[Way, float] = {}
    for ends, rate in usual.items():
        standing[ends] = bounded(ends, rate)
        standing[ends[::-1]] = bounded(ends, standing[ends] * chance.lognormvariate(0, 0.7))
    events = []
    for at, ends, rate in changes:
        sender, hearer = (mesh.relays[relay].id for relay in ends[:: chance.choice((1, -1))])
        events.append(one_way_loss(at, (sender, hearer), bounded(ends, rate), bursts_ms.get(ends, 0)))
    return mesh.with_way_loss(standing), sorted(events, key=lambda event: event.at)


def one_way_loss(at: float, way: tuple[str, str], rate: float, burst_ms: float = 0) -> Event:
    return Event(round(at, 2), "loss", links=(way,), rate=rate, burst_ms=burst_ms, one_way=True)


def _measured_loss(chance: Random) -> float:
    share = chance.random()
    k = bisect(_QUANTILES, share)
    rise, run = _LOSSES[k] - _LOSSES[k - 1], _QUANTILES[k] - _QUANTILES[k - 1]
    return _LOSSES[k - 1] + rise * (share - _QUANTILES[k - 1]) / run


def _backbone(mesh: Mesh, loss: Mapping[Link, float]) -> set[Link]:
    """The links of a tree in which each relay has its least lossy short path to a gateway."""
    heap = [(0.0, gateway, gateway) for gateway in mesh.gateways]
    parents: dict[int, int] = {}
    while heap:
        cost, relay, parent = heapq.heappop(heap)
        if relay not in parents:
            parents[relay] = parent
            for other in mesh.neighbours[relay]:
                heapq.heappush(heap, (cost + 0.1 + loss[link(relay, other)], other, relay))
    return {link(relay, parent) for relay, parent in parents.items()}


def _drift(
    chance: Random, mesh: Mesh, seconds: float, usual: Mapping[Link, float]
) -> Iterator[tuple[float, Link, float]]:
    """Each link changes about every 15 s, and each of two squalls triples the loss round one roof."""
    for ends, rate in usual.items():
        at = 0.0
        while (at := at + chance.expovariate(1 / 15)) < seconds:
            yield at, ends, rate * chance.lognormvariate(0, 0.4)
    places = [(site.x, site.y) for site in mesh.relays]
    for start in (chance.uniform(0.15, 0.35) * seconds, chance.uniform(0.55, 0.75) * seconds):
        centre = places[mesh.relay_index[chance.choice(sorted(mesh.relay_index))]]
        for ends in sorted(usual, key=lambda ends: math.dist(places[ends[0]], centre))[: len(usual) // 10]:
            yield start, ends, 3 * usual[ends]
            yield start + 0.12 * seconds, ends, usual[ends]
