"""The keeper of a node that has no conductor."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.standalone.lone_site import site_file

KEEPER = """
import os, signal
from lanterncast.nodes.standalone.keeping import keep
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


@pytest.mark.real_time
def test_t1024_a_keeper_that_has_been_stopped_still_replaces_it():
    with subprocess.Popen(["timeout", "60", sys.executable, "-c", KEEPER], stdout=subprocess.PIPE) as keeper:
        child = psutil.Process(int(keeper.stdout.readline()))
        child.parent().suspend()
        child.kill()
        successor = keeper.stdout.readline()
        keeper.terminate()
    assert successor and int(successor) != child.pid


STARVED = """
import sys, time
from lanterncast.nodes.standalone import keeping

async def serve():
    await keeping.asyncio.sleep(0.01)
    time.sleep(1.5)

keeping.HUNG_S, keeping.crowding.waited_s = 1, time.monotonic if sys.argv[1] == "starved" else float
keeping.run_watched(serve(), gives_way=True)
"""


@pytest.mark.real_time
@pytest.mark.parametrize(("why", "code"), [("starved", 0), ("blocked", -signal.SIGALRM)])
def test_t2782_a_viewer_server_that_only_waits_for_a_core_is_not_taken_for_hung(why, code):
    assert subprocess.run([sys.executable, "-c", STARVED, why], timeout=60).returncode == code


ROOF = """
import os, resource, signal, socket, sys, time, types
from pathlib import Path
from lanterncast.nodes.standalone import rooftop
from lanterncast.nodes.standalone.network import load_site
from lanterncast.model.errors import UserError
from lanterncast.nodes.relay.viewers import process

async def no_address(*_):
    print(resource.getrlimit(resource.RLIMIT_NOFILE)[0], flush=True)
    raise UserError("cannot listen")

resource.setrlimit(resource.RLIMIT_NOFILE, (512, 1024))
process.run_viewers, rooftop.load_code, rooftop._Rooftop = no_address, int, lambda *_: time.sleep(60)
rooftop.Interface = lambda *_: types.SimpleNamespace(transmit=signal.pause, socket=socket.socket(), queue=())
rooftop.run_rooftop(load_site(Path(sys.argv[1])), "none", Path(os.devnull))
"""


@pytest.mark.real_time
def test_t103_f104_a_relay_outlives_its_viewer_server_and_gives_it_all_the_files_allowed(tmp_path):
    command = ["timeout", "60", sys.executable, "-c", ROOF, site_file(tmp_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as keeper:
        tries = [keeper.stdout.readline() for _ in range(2)]
        keeper.terminate()
    assert tries == [b"1024\n"] * 2


HUNG_DISK = """
import asyncio, os, signal, socket, sys, types
from pathlib import Path
from lanterncast.nodes.standalone import replay_mark, rooftop
from lanterncast.nodes.standalone.network import load_site
from lanterncast.nodes.relay.viewers import process

async def play(self):
    os.write(1, b"%d\\n" % self._roof.left.frame)
    self._roof.left = self._roof.left._replace(frame=self._roof.left.frame + 1)
    await asyncio.sleep(0.3)
    raise rooftop.StartAfresh

replay_mark.write_durably = lambda *_: os.write(1, b"writing %d\\n" % quiet.fileno()) and signal.pause()
process.run_viewers, rooftop.load_code, rooftop._Rooftop._play = lambda *_: asyncio.sleep(60), int, play
quiet = socket.socket(type=socket.SOCK_DGRAM)
radio = types.SimpleNamespace(transmit=signal.pause, socket=quiet, queue=(), arrivals=list, follow=bool)
rooftop.Interface = lambda *_: radio
rooftop.run_rooftop(load_site(Path(sys.argv[1])), "none", Path(sys.argv[2]))
"""


@pytest.mark.real_time
def test_t740_a_relay_starts_afresh_with_its_mark_while_its_disk_hangs(tmp_path):
    """T840: what hangs holds no socket of the roof's."""
    site = site_file(tmp_path)
    command, awaited = (
        ["timeout", "30", sys.executable, "-c", HUNG_DISK, site, tmp_path / "state"],
        {b"3\n", b"writing -1\n"},
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE) as keeper:
        while awaited and (line := keeper.stdout.readline()):
            awaited.discard(line)
        keeper.terminate()
    assert not awaited
