"""The simulator's charges against the slowest that were measured, in journal/bugs/bug-W67-*.md."""

import pytest

from lanterncast.maps.generate import generate_city
from lanterncast.simulation.costs import JOB_S
from tests.simulation.stories import unaudited


@pytest.mark.parametrize(
    ("kind", "took_ms", "for_its_size_ms"),
    [
        ("repair", 49, 13),
        ("search", 178, 91),
        ("improve", 235, 12),
        ("repair", 80, 11),
        ("repair", 121, 44),
        ("search", 199, 20),
    ],
)
def test_w67_a_job_is_charged_no_less_than_it_took(kind, took_ms, for_its_size_ms):
    assert 1000 * JOB_S[kind][0] + for_its_size_ms >= took_ms


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W67")
def test_w67_the_last_of_120_relays_takes_as_long_to_restart_as_under_one_keeper(tmp_path):
    with unaudited(generate_city(120), tmp_path) as city:
        city.do("kill", relays=["all"])
        city.do("restart", relays=["all"])
        since = city.frame
        while not all(node.has_started for node in city._relays) and city.frame < since + 90:
            city.wait(0.01)
        took_frames = city.frame - since
    if took_frames < 10:
        pytest.fail("that is kinder still than W67")
    assert took_frames == 90
