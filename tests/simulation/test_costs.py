"""The simulator's charges against the slowest planning jobs in journal/bugs/bug-W67-*.md."""

import pytest

from lanterncast.simulation.costs import JOB_S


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
