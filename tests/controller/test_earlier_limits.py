"""Fault tests with the limits that they had in 0.3.0."""

import random

import pytest

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.protocol.messages.cable import Light, LinksFact, LinkState
from tests.controller.test_beliefs import CITY, down_after, loses, losses_after, lost, strained_sender
from tests.controller.test_controller import GRID, settled
from tests.controller.test_rescue import cut_in_bursts


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K7")
def test_k7_in_bursts_the_silence_of_those_behind_a_cut_calls_the_rescue_within_30_frames():
    if not cut_in_bursts().after(30):
        pytest.fail("no rescue")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K8")
def test_links_that_come_back_soon_with_only_a_drizzles_loss_delay_no_later_failure():
    beliefs = Beliefs(CITY)
    for frame, other in ((100, 1), (200, 2)):
        down_after(beliefs, frame, lost(4, other, frame))
        down_after(beliefs, frame + 10, loses(4, other, frame + 10, 0.02))
        assert not beliefs.links.reported
    if (3, 4) not in down_after(beliefs, 300, lost(4, 3, 300)):
        assert (3, 4) in down_after(beliefs, 340)
        pytest.fail("the failure is believed 0.4 s late")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K14")
def test_k14_losses_do_not_wait_for_a_dark_relay_to_be_overdue():
    room = settled()
    room.wait(300)
    for loss in (0.05, 0.15):
        links = tuple(LinkState(loss, 300) for _ in GRID.neighbours[7])
        room.facts.append(LinksFact(7, room.frame, 0, links, Light.DARK))
        room.wait(70)

    def planned_loss():
        return max((rate for _, rate in room.jobs[-1][1].conditions.losses), default=0)

    if planned_loss() <= 0.07:
        room.wait(300)
        assert planned_loss() == 0.15
        pytest.fail("it is planned for up to 3 s late")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K14")
def test_k14_a_rate_that_wavers_round_8_percent_is_followed_at_once_to_15():
    beliefs, chance = Beliefs(CITY), random.Random(1)
    wavering = [losses_after(beliefs, at, loses(4, 1, at, chance.uniform(0.07, 0.09))) for at in range(50)]
    assert len({losses[1, 4] for losses in wavering}) <= 2
    if losses_after(beliefs, 60, loses(4, 1, 60, 0.15)) != {(1, 4): 0.15}:
        facts = loses(4, 1, 500, 0.15), strained_sender(beliefs, 500)
        assert losses_after(beliefs, 500, *facts) == {(1, 4): 0.15}
        pytest.fail("it is followed only once its sender is strained")
