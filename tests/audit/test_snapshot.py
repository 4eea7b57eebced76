import os
import subprocess
import sys

import pytest

from tests.cluster.rig import eventually

SCRIPT = """
import os, pathlib, sys
from lanterncast.tools.audit.snapshot import snapshot

with snapshot(pathlib.Path(sys.argv[1])) as copy:
    assert (copy / "mesh.json").exists()
    os.kill(os.getpid(), 9)
"""


@pytest.mark.real_time
def test_an_audit_that_is_killed_leaves_no_snapshot(stage, tmp_path):
    """E23."""
    (scratch := tmp_path / "scratch").mkdir()
    command = [sys.executable, "-c", SCRIPT, stage.play().write()]
    assert subprocess.call(command, env=os.environ | {"TMPDIR": str(scratch)}) == -9
    eventually(lambda: not any(scratch.iterdir()), "the snapshot to go")
