"""Z10: the air waits for a recorder that is a second behind, so its first frame must load no library."""

import subprocess
import sys

FIRST_FRAME = """
import pathlib, sys
from lanterncast.model.mesh_file import load_mesh
from lanterncast.emulator.air.air_messages import Physics
from lanterncast.emulator.air.recorder import _Recorder
import pytest

pytestmark = pytest.mark.real_time

mesh = load_mesh(path := pathlib.Path(sys.argv[1]))
recorder = _Recorder(mesh, path.with_name("record"), None, lambda: None)
recorder._hear(Physics("run", mesh.digest, 1, 2, 20, districts=[0]))
recorder.air.step(recorder.air.compact([]))
before = set(sys.modules)
recorder.played()
print("pandas" in set(sys.modules) - before)
"""


def test_a_recorder_does_not_import_pandas_while_the_air_runs(ladder):
    assert subprocess.check_output([sys.executable, "-c", FIRST_FRAME, ladder], text=True) == "False\n"
