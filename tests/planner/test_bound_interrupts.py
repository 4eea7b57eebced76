"""W49: CP-SAT would take Ctrl-C for itself, and then leave it to kill the process."""

import subprocess
import sys

PROGRAM = """
import signal, time
from lanterncast.planner.bound.relaxation import Relaxation
signal.signal(signal.SIGINT, lambda *_: print("heard"))
empty = object.__new__(Relaxation)
empty._columns, empty._rows, empty._frame, empty._crowd_rows = {}, [], 1, lambda _: []
empty.integer(time.monotonic() + 10)
signal.raise_signal(signal.SIGINT)
"""


def test_the_solver_leaves_ctrl_c_to_its_caller():
    done = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stdout) == (0, "heard\n"), done.stderr
