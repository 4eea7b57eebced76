"""Failures stay local: the dark get the base layer from a patch, and nobody else pays."""

import pytest

from lanterncast.nodes.controller.links import Links
from lanterncast.protocol.messages.cable import DARK_S
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running, sketch
from tests.simulation.test_rescue_on_the_air import TOWN
from tests.simulation.watching import held_at, layers_at, longest_break_s, play_out


def test_f11_the_far_side_of_town_is_spared(tmp_path, monkeypatch):
    """The controllers learn of no broken link, so no repair can light the dark."""
    monkeypatch.setattr(Links, "hear", lambda links, fact: None)
    with running(sketch("gacd", "gbec", "gxyz"), tmp_path, reserve=False) as city:
        city.do("kill", relays=["a"])
        city.wait(2)
        assert held_at(city, "d") >= 1
        for _ in range(round(10 * (2.5 + DELAY_S))):
            city.wait(0.1)
            assert layers_at(city, "z") == 3
    assert any(change.kind == "darkness" for commit in city.commits.values() for change in commit.reason)
    assert city.report.longest_starvation_s > 2 * DARK_S


@pytest.mark.parametrize("loss", [0, 0.05])
def test_a_mass_failure_needs_no_rescue_and_costs_no_base_picture(loss, tmp_path):
    with running(TOWN, tmp_path) as city:
        city.do("loss", rate=loss)
        city.wait(2 * bool(loss))
        city.do("kill", relays=["busiest"] * 12)
        city.wait(4)
        assert sum(bool(row.slots) for row in city.plan.rows) < 60
        play_out(city)
    assert (city.rescues, city.report.longest_outage_s) == ([], 0)
    assert longest_break_s(city.report) < (2 if loss else 1.5)
