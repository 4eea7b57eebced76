"""What the checker has found before."""

import pytest

from tests.outside.draw import draw_trial
from tests.outside.schedule import Schedule
from tests.outside.trial import simulate
from tests.outside.verdict import judge_folder


def clauses_in(folder, seed, seconds):
    """Of the trial's first seconds."""
    mesh, schedule = draw_trial(seed)
    simulate(folder, mesh, Schedule(schedule.header | {"seconds": seconds}, schedule.events).in_order())
    return {breach.clause for breach in judge_folder(folder)[0]}


def test_a_leaf_whose_only_link_loses_20_percent_has_the_base_layer(tmp_path):
    assert not clauses_in(tmp_path / "trial", 2082365, 21)


def test_among_many_kills_an_outage_is_charged_to_the_one_that_began_it(tmp_path):
    """Y7."""
    assert not clauses_in(tmp_path / "trial", 622004, 32)


@pytest.mark.parametrize(
    ("seed", "seconds"),
    [
        pytest.param(2623001, 15, id="bursts while nobody is dark"),
        pytest.param(1622003, 42, id="97 links are cut"),
    ],
)
@pytest.mark.long
def test_a_rescue_has_a_cause_and_ends_in_time(tmp_path, seed, seconds):
    """Y5."""
    assert not clauses_in(tmp_path / "trial", seed, seconds)
