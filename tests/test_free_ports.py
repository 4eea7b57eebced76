"""A port that a test has picked is still free when it comes to bind it."""

import pytest

from lanterncast.emulator.cluster.viewer_ports import VIEWER_PORTS
from tests.encoding import clips
from tests.outside import launch


@pytest.mark.parametrize("module", [launch, clips], ids=["outside", "video"])
def test_z9_it_is_below_those_that_runs_and_the_kernel_hand_out(module):
    assert module.free_port() < VIEWER_PORTS.start
