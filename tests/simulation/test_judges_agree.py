"""The outside checker and the audit, on a run of the swarm."""

import pytest

from lanterncast.simulation.swarm import run_seed
from tests.outside.verdict import judge_folder


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="W284")
def test_w284_both_judges_find_the_same_figures(tmp_path):
    problems = run_seed(7, keep_in=tmp_path, maintenance=True, lossy=True).problems
    clauses = {breach.clause for breach in judge_folder(tmp_path)[0]}
    if problems:
        pytest.fail(f"{problems} is worse than W284")
    assert not clauses
