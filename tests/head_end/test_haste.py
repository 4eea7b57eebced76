"""Bug F54: the head-end's own queue took half of a short delay."""

import pytest

from lanterncast.nodes.head_end.haste import HEEDED_S, Haste
from lanterncast.protocol.messages.cable import LinkState, Report
from tests.controller.facts import about
from tests.simulation.stories import sketch

MESH = sketch("gabc")


def told(loss, delay_frames):
    haste = Haste(MESH)
    haste.hear(
        Report(0, 100, [about(MESH, 2, 1, 100, LinkState(loss, 200))], delay_frames=delay_frames), MESH
    )
    return haste


@pytest.mark.parametrize(
    ("loss", "delay_frames", "is_on"), [(0.2, 50, True), (0.2, 250, False), (0.01, 50, False), (1, 50, False)]
)
def test_only_a_short_delay_on_lossy_links_pays_for_it(loss, delay_frames, is_on):
    assert told(loss, delay_frames).is_on(101) == is_on


def test_keyframes_come_each_half_second_until_nobody_has_spoken_of_loss_for_a_while():
    haste = told(0.2, 50)
    ticks = [request.tick for frame in range(100, 6000) for request in haste.take_requests(frame)]
    assert ticks == [*range(45, 30 * (1 + HEEDED_S) + 1, 15)]
