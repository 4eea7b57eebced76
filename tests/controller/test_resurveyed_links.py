"""T602: the controllers believe a `link_loss` that `apply` has changed, as they do one from launch."""

import pytest

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.protocol.messages.cable import LinkState
from tests.simulation.test_maintenance import DIAMOND


@pytest.mark.parametrize(("before", "after"), [(0.9, 0), (0, 0.9), (0.9, 0.1)])
def test_t602_a_new_survey_replaces_the_old_one_and_what_was_measured_under_it(before, after):
    beliefs = Beliefs(DIAMOND.with_way_loss({(0, 1): before}))
    (losses := beliefs.links.losses).measure((0, 1), LinkState(before, 1000), 1)
    beliefs.take_mesh(mesh := DIAMOND.with_way_loss({(0, 1): after}))
    losses.review(10_000, hurried=True)
    assert losses.rates == mesh.link_loss and bool(losses.unusable) == (after > 0.2)
