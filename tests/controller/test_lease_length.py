import dataclasses
import random

import pytest

from lanterncast.controller.lease_length import SLACK_FRAMES, lease_frames
from lanterncast.maps.generate import SHAPES, generate_city
from lanterncast.model.plan import Plan, Row


@pytest.mark.parametrize("seed", range(24))
def test_the_lease_covers_the_worst_single_failure_and_no_more(seed):
    chance = random.Random(seed)
    mesh = generate_city(40, seed, SHAPES[seed % len(SHAPES)], gateways=1 + seed % 3)
    mesh = dataclasses.replace(mesh, links=tuple(pair for pair in mesh.links if chance.random() < 0.8))
    idle = {relay for relay in range(40) if relay not in mesh.gateways and chance.random() < 0.2}
    plan = Plan(1, 1, tuple(Row(None, () if relay in idle else ((0,),)) for relay in range(40)))
    down = set(mesh.links[:2])

    failures = [(down, idle | {relay}) for relay in range(40)] + [
        (down | {pair}, idle) for pair in mesh.links
    ]
    worst = max(max(mesh.hops(*failure).values(), default=0) for failure in failures)

    assert lease_frames(mesh, plan, down) == 1 + worst + SLACK_FRAMES
