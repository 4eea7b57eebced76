"""The keeper of a node that has no conductor."""

import os
import signal
import subprocess
import sys

import pytest

KEEPER = """
import os, signal
from lanterncast.field.keeping import keep
keep({"child": lambda: print(os.getpid(), flush=True) or signal.pause()})
"""


@pytest.mark.real_time
def test_a_process_that_is_killed_or_stays_stopped_is_replaced():
    with subprocess.Popen(["timeout", "60", sys.executable, "-c", KEEPER], stdout=subprocess.PIPE) as keeper:
        children = [int(keeper.stdout.readline())]
        for number in (signal.SIGKILL, signal.SIGSTOP):
            os.kill(children[-1], number)
            children.append(int(keeper.stdout.readline()))
        keeper.terminate()
    assert len(set(children)) == 3
