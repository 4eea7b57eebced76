"""The simulator's charges against the slowest planning jobs in journal/bugs/bug-W67-*.md."""

import pytest

from lanterncast.simulation.costs import JOB_S

STILL_TOO_KIND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug W67 is open")


@pytest.mark.parametrize(
    ("kind", "took_ms", "for_its_size_ms"),
    [
        ("repair", 49, 13),
        ("search", 178, 91),
        ("improve", 235, 12),
        pytest.param("repair", 80, 11, marks=STILL_TOO_KIND),
        pytest.param("search", 199, 20, marks=STILL_TOO_KIND),
    ],
)
def test_w67_a_job_is_charged_no_less_than_it_took(kind, took_ms, for_its_size_ms):
    assert 1000 * JOB_S[kind][0] + for_its_size_ms >= took_ms
