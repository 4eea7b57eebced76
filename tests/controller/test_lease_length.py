import dataclasses
import heapq
import math
import random

import pytest

from lanterncast.model import districts
from lanterncast.model.mesh import link
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.lease_length import REPEATS_PER_HOP, lease_frames
from lanterncast.protocol.messages.leases import SLACK_FRAMES
from lanterncast.tools.maps.generate import SHAPES, generate_city


def slowest_slots(mesh, plan, down_links, down_relay):
    """Dijkstra from scratch, over the slots in which each sender passes a stamp on."""

    def next_send(relay, heard):
        return min(heard + 2 + (slot - heard - 2) % 120 for slot in plan.rows[relay].slots[0])

    sends = {relay for relay, row in enumerate(plan.rows) if row.slots} - {down_relay}
    todo, sent = sorted((next_send(g, 0), g) for g in mesh.gateways if g in sends), {}
    while todo:
        slot, relay = heapq.heappop(todo)
        if relay not in sent:
            sent[relay] = slot
            for other in sends.intersection(mesh.neighbours[relay]):
                if link(relay, other) not in down_links:
                    late = ((slot + 1) // 120 + 1) * 120 - 2
                    crosses = districts.districts_of(mesh)[relay] != districts.districts_of(mesh)[other]
                    heapq.heappush(todo, (next_send(other, late if crosses else slot), other))
    return max(sent.values(), default=0)


@pytest.mark.parametrize("loss", [False, True])
@pytest.mark.parametrize("seed", range(32))
def test_the_lease_covers_the_worst_single_failure_and_no_more(seed, loss, monkeypatch):
    chance = random.Random(seed)
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 40 if seed < 24 else 10)
    mesh = generate_city(40, seed, SHAPES[seed % len(SHAPES)], gateways=1 + seed % 3)
    mesh = dataclasses.replace(mesh, links=tuple(pair for pair in mesh.links if chance.random() < 0.8))
    idle = {relay for relay in range(40) if relay not in mesh.gateways and chance.random() < 0.2}
    own = [(tuple(chance.sample(range(120), chance.choice([1, 1, 5]))),) for _ in range(40)]
    plan = Plan(1, 1, tuple(Row(None, () if relay in idle else own[relay]) for relay in range(40)))
    down = set(mesh.links[:2])
    failures = [(down, relay) for relay in range(40)] + [(down | {pair}, None) for pair in mesh.links]
    worst = math.ceil(max(slowest_slots(mesh, plan, *failure) for failure in failures) / 120) + SLACK_FRAMES

    if loss:
        assert worst <= lease_frames(mesh, plan, down) <= worst + math.ceil(REPEATS_PER_HOP * 40)
    else:
        monkeypatch.setattr("lanterncast.nodes.controller.lease_length.REPEATS_PER_HOP", 0)
        assert lease_frames(mesh, plan, down) == worst
