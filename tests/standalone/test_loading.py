"""S3: what a relay's command loads before it can listen."""

import subprocess
import sys

import pytest


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="S3: a relay is slow to load")
def test_s3_a_relay_starts_without_loading_a_compiler_or_the_planners_library():
    """Those two are half of the time for its imports. Unlike a time, this is the same on any machine."""
    program = "import sys, lanterncast.cli.relay_command; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "lanterncast.nodes.standalone.rooftop" in loaded
    if slow := {"numba", "scipy"}.intersection(loaded):
        pytest.fail(f"it loads {sorted(slow)}")
