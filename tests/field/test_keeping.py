"""The keeper of a node that has no conductor."""

import os
import signal
import subprocess
import sys
from pathlib import Path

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


ROOF = """
import os, resource, signal, socket, sys, time, types
from pathlib import Path
from lanterncast.field import rooftop
from lanterncast.field.network import load_site
from lanterncast.model.errors import UserError
from lanterncast.relay.viewers import process

async def no_address(*_):
    print(resource.getrlimit(resource.RLIMIT_NOFILE)[0], flush=True)
    raise UserError("cannot listen")

resource.setrlimit(resource.RLIMIT_NOFILE, (512, 1024))
process.run_viewers, rooftop.warm_up, rooftop._Rooftop = no_address, id, lambda *_: time.sleep(60)
rooftop.Interface = lambda *_: types.SimpleNamespace(transmit=signal.pause, socket=socket.socket(), queue=())
rooftop.run_rooftop(load_site(Path(sys.argv[1])), "none", Path(os.devnull))
"""


@pytest.mark.real_time
def test_t103_f104_a_relay_outlives_its_viewer_server_and_gives_it_all_the_files_allowed():
    command = ["timeout", "60", sys.executable, "-c", ROOF, Path(__file__).with_name("site-0.3.0.json")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as keeper:
        tries = [keeper.stdout.readline() for _ in range(2)]
        keeper.terminate()
    assert tries == [b"1024\n"] * 2
