"""An outage that follows both an order and a failure."""

import pytest

from tests.audit.test_delay import delayed, rows_of_r3


def r3_breaks_off(stage):
    return rows_of_r3(stage, (250, 2, 0), (1150, 0, 225), (1250, 2, 250)).play().audit()


@pytest.mark.parametrize(
    ("cut", "frames", "verdict"),
    [(["r2", "r3"], 20, "kept"), (["r2", "r3"], 0, "not judged"), (["r4", "r5"], 20, "not judged")],
)
def test_w524_only_a_failure_on_its_own_path_clears_the_order(stage, cut, frames, verdict):
    delayed(stage).event(800, "guarantee", ap=stage.mesh.access_points[0].id, least_mbps=0)
    stage.event(900, "cut", links=[cut])
    stage.event(900 + frames, "mend", links=[cut])
    assert r3_breaks_off(stage).verdicts[0] == verdict
