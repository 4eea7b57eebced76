"""T113: histories in which gateways leave the mesh and come back, on the production code.

They are those of `test_tenure_model`. A removal takes several claims, so long ones are drawn at random.
"""

import random

import pytest
from msgspec.structs import replace

from lanterncast.nodes.head_end.fallback_rescue import FallbackRescue
from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.protocol.messages.cable import Feed, Removals
from lanterncast.protocol.messages.leases import Lessor
from lanterncast.protocol.messages.tenure import Arbiters
from lanterncast.protocol.messages.vouching import Recollection
from tests.messages import test_tenure_model as tenures
from tests.messages.test_switch_model import BreachError
from tests.simulation.stories import sketch

WALKS, STEPS = 400, 40
WISHES = frozenset(), frozenset({"gateway 0"}), frozenset({"gateway 1"})


def walk(monkeypatch):
    """Each head-end may wish any gateway away at any time. Returns how often one was active without it."""
    chance, claim, wishes, without = random.Random(1), Tenure.claim, [WISHES[0]] * 2, 0

    def wishing(tenure, frame, legacy):
        if tenure.standing is Standing.ACTIVE:
            tenure.remove_gateways(wishes[tenure._head_end_index], frame)
        return claim(tenure, frame, legacy)

    monkeypatch.setattr(Tenure, "claim", wishing)
    for _ in range(WALKS):
        tenures.answer.cache_clear()  # Another test's head-ends may know other gateways.
        tenures.granted.cache_clear()
        world = tenures.launched(tenures.TWO_GATEWAYS, ["controller 0", "gateway 0", "gateway 1"], STEPS, 0)
        reach = [range(-1, 3)] * 2
        for step in range(STEPS):
            head_end_index = step % 2
            if chance.random() < 0.2:
                wishes[head_end_index] = chance.choice(WISHES)
            if chance.random() < 0.3:
                reach[head_end_index] = [
                    place for place in range(-1, 3) if chance.random() < (0.2 if place < 0 else 0.6)
                ]
            world, made = tenures.ticked(world, head_end_index, world.heads[head_end_index].frame + 1)
            *_, world = tenures.delivered(world, made, reach[head_end_index])
            tenure = world.heads[head_end_index].tenure.thing
            without += (
                head_end_index and tenure.standing is Standing.ACTIVE and reach[head_end_index] in ([1], [2])
            )
    return without


def test_t113_tenures_never_overlap_while_gateways_leave_and_come_back(monkeypatch):
    assert walk(monkeypatch)


def test_the_model_catches_a_removed_gateway_that_still_counts_as_the_one(monkeypatch):
    is_quorum = Arbiters.is_quorum

    def lax(arbiters, names, head_end_index):
        return is_quorum(
            arbiters._replace(removals=replace(arbiters.removals, leaving=frozenset())), names, head_end_index
        )

    monkeypatch.setattr(Arbiters, "is_quorum", lax)
    with pytest.raises(BreachError):
        walk(monkeypatch)


def test_the_model_catches_a_removal_in_one_step(monkeypatch):
    monkeypatch.setattr(
        Tenure, "remove_gateways", lambda self, names, at: self._take(Removals(at, names, names))
    )
    with pytest.raises(BreachError):
        walk(monkeypatch)


@pytest.mark.parametrize("comes_back", [False, True])
def test_t113_a_stopgap_does_without_just_the_gateway_that_took_no_newer_feed(comes_back):
    def feed(frame, removed):
        return Feed(Lessor(1, frame, 9, 0).stamp, (), [], 0, frame, None, 9, None, 2, removed)

    staying, leaving = Recollection("gateway 0"), Recollection("gateway 1")
    assert staying.admits(feed(5, WISHES[2])) and not leaving.admits(feed(5, WISHES[2]))
    if comes_back:
        assert staying.admits(feed(7, WISHES[0])) and staying.admits(feed(6, WISHES[2]))
    gap = FallbackRescue(sketch("gh", gateways="gh"), 1, 10)
    gap.hear(staying.answer(gap.inquiry(100)))
    assert (gap.feed(100, []) is None) == comes_back
