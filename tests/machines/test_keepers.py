"""Real keepers and supervisors, with nodes that only sleep and the test standing in for the conductor."""

import asyncio
import ctypes
import errno
import os
import platform
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from lanterncast.emulator.cluster import keepers as keepers_module
from lanterncast.emulator.cluster.keepers import Keepers
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.machines import children as children_module
from lanterncast.emulator.machines import supervisor as supervisor_module
from lanterncast.emulator.machines.briefing import Briefing
from lanterncast.emulator.machines.keeper import Keeper
from lanterncast.emulator.machines.keeper_messages import (
    Added,
    Changed,
    Obeyed,
    Order,
    Replace,
    Roster,
    Taken,
    ToKeeper,
    Welcome,
)
from lanterncast.emulator.machines.supervisor import Supervisor
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net import processes
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.protocol.net.connections import listen, serve
from lanterncast.protocol.net.processes import adopt_orphans, first_of
from lanterncast.protocol.net.transport import Channel
from tests.cluster.rig import eventually

RELAYS = Role("relays", 0)


@pytest.fixture
def city(ladder):
    mesh = load_mesh(ladder)
    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster:
        yield cluster, mesh
    adopt_orphans(False)


class Sleepers(Keeper):
    def __init__(self, city, nodes):
        super().__init__(*city, str(RELAYS), range(nodes))

    def title(self, node):
        return f"sleeper {node}"

    def main(self, node, life, welcome, line):
        time.sleep(600)


def conduct(city, keeper, story):
    """`story` gets a way to give orders, and one to await a kind of message. A keeper's error is raised."""
    cluster, mesh = city

    async def run():
        heard = asyncio.Queue()
        keepers = Keepers(cluster, lambda role, message: heard.put_nowait(message), lambda role: None)
        keepers.welcome(Welcome("run", cluster.agreement(mesh)))

        async def hear(kind):
            while not isinstance(message := await heard.get(), kind):
                pass
            return message

        async def play():
            await hear(Roster)
            await story(lambda order: keepers.send(RELAYS, order), hear)

        await first_of(serve(listen(cluster.conductor), cluster.secret, keepers.admit), keeper, play())

    asyncio.run(run())


def test_a_node_that_cannot_be_forked_is_reported_dead_and_the_others_live(city, monkeypatch):
    """T12."""
    keeper = Sleepers(city, 2)

    def no_fork(*_):
        raise OSError(errno.EAGAIN, "too many processes")

    async def story(give, hear):
        give(Order("restart", (0,), life=1, number=1))
        await hear(Obeyed)
        monkeypatch.setattr(children_module, "fork", no_fork)
        give(Order("restart", (1,), life=2, number=2))
        assert await hear(Changed) == Changed(1, 2, State.DEAD)
        os.kill(keeper._children.children[0].pid, 0)

    conduct(city, keeper.run(), story)


def test_an_order_does_not_wait_behind_a_crowd_of_forks(city):
    """T16."""
    keeper, alive_at_resume = Sleepers(city, 30), []
    resume = keeper._children.resume
    keeper._children.resume = lambda nodes: (
        alive_at_resume.append(len(keeper._children.children)),
        resume(nodes),
    )

    async def story(give, hear):
        give(Order("restart", (0,), life=1, number=1))
        give(Order("pause", (0,), number=2))
        give(Order("restart", tuple(range(1, 30)), life=2, number=3))
        give(Order("resume", (0,), number=4))
        give(Order("kill", (29,), number=5))
        give(Order("pause", (28,), number=6))
        while (await hear(Obeyed)).number < 6 or keeper._children._unborn:
            give(Order("kill", (), number=7))
        assert alive_at_resume[0] < 10
        assert (
            sorted(keeper._children.children) == list(range(29))
            and keeper._children.children[28].state is State.PAUSED
        )

    conduct(city, keeper.run(), story)


def test_a_mass_kill_does_not_flood_the_keeper_with_signals(city, monkeypatch):
    """Y7: past a few hundred, each gave a traceback, and a SIGTERM was lost."""
    keeper, faults, end_groups = Sleepers(city, 1), [], children_module.end_groups

    def end_very_many(*args):
        for _ in range(5000):
            signal.raise_signal(signal.SIGCHLD)
        return end_groups(*args)

    async def story(give, hear):
        give(Order("kill", (0,), number=1))
        await hear(Obeyed)

    monkeypatch.setattr(sys, "unraisablehook", faults.append)
    monkeypatch.setattr(children_module, "end_groups", end_very_many)
    conduct(city, keeper.run(), story)
    assert not faults


def test_a_second_keeper_does_not_take_the_role_from_one_that_answers(city, monkeypatch):
    """T11, T34."""
    monkeypatch.setattr(keepers_module, "DEAD_PEER_S", 0.05)

    async def story():
        lost, heard = [], asyncio.Queue()
        keepers = Keepers(city[0], lambda *_: None, lost.append)
        keepers.welcome(Welcome("run", ""))
        tasks = []
        for process, answer in (("first", Welcome), ("second", Taken)):
            ours, theirs = socket.socketpair()
            tasks.append(asyncio.create_task(keepers.admit(f"{RELAYS} {process}", theirs)))
            await (channel := Channel(ToKeeper, heard.put_nowait)).open(ours)
            tasks.append(asyncio.create_task(channel.until_closed()))
            assert isinstance(await heard.get(), answer)
        assert not lost

    asyncio.run(story())


@pytest.mark.parametrize(
    ("error", "young_s", "ends_the_launcher"),
    [(OSError, 600, False), (UserError, 0, False), (OSError, 0, True)],
    ids=["soon, beside the air", "refused, beside the air", "late, on another machine"],
)
def test_a_role_that_fails_once_in_a_run_is_started_again(
    city, tmp_path, monkeypatch, error, young_s, ends_the_launcher
):
    """T12."""
    monkeypatch.setattr(supervisor_module, "LONGEST_WAIT_S", young_s)
    supervisor, failed, mark = Supervisor(), tmp_path / "failed", tmp_path / "started again"

    async def work():
        if not failed.exists():
            failed.touch()
            raise error("for a moment")
        mark.touch()
        await asyncio.Event().wait()

    async def until_started_again():
        while not mark.exists():
            await asyncio.sleep(0.01)

    supervisor.start("relays:0", work)
    try:
        supervising = supervisor.run(city[0], lambda reason: ends_the_launcher, near=True)
        asyncio.run(asyncio.wait_for(first_of(supervising, until_started_again()), 60))
    finally:
        supervisor.close()


@pytest.fixture
def disk(monkeypatch):
    """While `hangs`, as for a process inside a disk, a signal to a group is put off and its state is D."""
    disk, killpg, put_off = SimpleNamespace(hangs=False), os.killpg, []

    def thaw():
        disk.hangs = False
        while put_off:
            with suppress(ProcessLookupError):
                killpg(*put_off.pop(0))

    monkeypatch.setattr(os, "killpg", lambda *args: put_off.append(args) if disk.hangs else killpg(*args))
    monkeypatch.setattr(processes, "_stat", lambda _: [b"D" if disk.hangs else b"S"], raising=False)
    disk.thaw, give_up = thaw, threading.Timer(20, thaw)
    give_up.start()
    yield disk
    give_up.cancel(), thaw()


@pytest.mark.parametrize("do", ["pause", "kill", "restart"])
def test_a_node_that_is_stuck_in_a_disk_holds_up_only_its_own_next_life(city, disk, do):
    """T45."""
    keeper = Sleepers(city, 2)

    async def story(give, hear):
        give(Order("restart", (0,), life=1, number=1))
        await hear(Obeyed)
        disk.hangs = True
        give(Order(do, (0,), life=2, number=2))
        give(Order("restart", (0, 1), life=3, number=3))
        await hear(Obeyed), await hear(Obeyed)
        assert disk.hangs and list(keeper._children.children) == [1]
        disk.thaw()
        while 0 not in keeper._children.children:
            await asyncio.sleep(0.01)

    conduct(city, keeper.run(), story)


def test_a_node_that_is_slow_to_die_and_once_waits_for_a_lock_is_not_stuck(disk, monkeypatch):
    states = [b"R", b"R", b"D"]

    def look(_):
        if len(states) == 1:
            disk.thaw()
        return [states.pop()] if states else []

    monkeypatch.setattr(processes, "_stat", lambda task: look(task) if task.name == str(child.pid) else [])
    with subprocess.Popen(["sleep", "600"], start_new_session=True) as child:
        disk.hangs = True
        stuck = processes.end_groups([child.pid])
        disk.thaw()
    assert stuck == []


@pytest.mark.parametrize(("status", "is_stuck"), [(b"\nFDSize:\t64\n", False), (b"\nFDSize:\t0\n", True)])
def test_w2700_a_node_that_queues_to_free_its_memory_is_not_stuck(disk, monkeypatch, status, is_stuck):
    """Neither has any memory left. The second has also let go of its files, and is closing one."""
    looks, read_bytes = [], Path.read_bytes

    def read(path):
        if path != Path(f"/proc/{child.pid}/task/{child.pid}/status"):
            return read_bytes(path)
        looks.append(path)
        if len(looks) == 4:
            disk.thaw()
        return status + b"voluntary_ctxt_switches:\t7\n"

    with subprocess.Popen(["sleep", "600"], start_new_session=True) as child:
        monkeypatch.setattr(Path, "read_bytes", read)
        disk.hangs = True
        stuck = processes.end_groups([child.pid])
        disk.thaw()
    assert stuck == [child.pid] * is_stuck


def test_a_part_is_started_again_though_one_of_its_threads_cannot_end(city, tmp_path):
    """T47: its parent is then sent no signal."""
    cluster, lives = city[0], tmp_path / "lives"

    async def main():
        with lives.open("a") as file:
            file.write("x")
        threading.Thread(target=time.sleep, args=(600,)).start()
        if lives.read_text() == "x":
            ctypes.CDLL(None).syscall({"x86_64": 60}.get(platform.machine(), 93), 0)  # this thread's exit
        await asyncio.sleep(600)

    async def second_life():
        while not lives.exists() or lives.read_text() != "xx":
            await asyncio.sleep(0.01)

    async def admit(name, connection):
        await asyncio.sleep(600)

    async def run():
        conductor = serve(listen(cluster.conductor), cluster.secret, admit)
        await first_of(conductor, supervisor.run(cluster, lambda _: False, near=True), second_life())

    with closing(Supervisor()) as supervisor:
        supervisor.start("recorder", main)
        asyncio.run(asyncio.wait_for(run(), 30))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug Y3 is open")
def test_a_crowd_of_restarts_is_forked_within_the_3_s(city, monkeypatch):
    """These 32 forks take as long in all as those of a few hundred relays on a busy machine."""
    keeper, fork = Sleepers(city, 32), children_module.fork
    monkeypatch.setattr(children_module, "fork", lambda *args: time.sleep(0.1) or fork(*args))

    async def story(give, hear):
        began_s = time.monotonic()
        give(Order("restart", tuple(range(32)), life=1, number=1))
        while len(keeper._children.children) < 32:
            await asyncio.sleep(0.01)
        assert time.monotonic() - began_s < 3

    conduct(city, keeper.run(), story)


def test_a_node_that_waits_for_its_stuck_forerunner_is_not_started_by_a_pause(city, disk):
    """W51: it crashed, since the other still held its ports."""
    keeper = Sleepers(city, 1)

    async def story(give, hear):
        give(Order("restart", (0,), life=1, number=1))
        await hear(Obeyed)
        disk.hangs = True
        give(Order("restart", (0,), life=2, number=2))
        give(Order("pause", (0,), number=3))
        await hear(Obeyed), await hear(Obeyed)
        assert not keeper._children.children
        disk.thaw()
        while keeper._children._remains:
            await asyncio.sleep(0.01)
        assert not keeper._children.children
        give(Order("resume", (0,), number=4))
        while not keeper._children.children:
            await asyncio.sleep(0.01)

    conduct(city, keeper.run(), story)


@pytest.fixture
def untold(monkeypatch):
    """As while one of a child's threads is in a disk: no wait tells that it has stopped or ended."""
    waitpid = os.waitpid
    monkeypatch.setattr(os, "waitpid", lambda pid, how: (0, 0) if how & os.WUNTRACED else waitpid(pid, how))


@pytest.mark.parametrize(("number", "state"), [(signal.SIGKILL, State.DEAD), (signal.SIGSTOP, State.PAUSED)])
def test_a_signal_from_outside_is_known_though_the_node_is_stuck_in_a_disk(city, untold, number, state):
    """W51."""
    keeper = Sleepers(city, 1)

    async def story(give, hear):
        give(Order("restart", (0,), life=1, number=1))
        await hear(Obeyed)
        os.kill(keeper._children.children[0].pid, number)
        changed = await asyncio.wait_for(hear(Changed), 20)
        assert (changed.state, changed.cause) == (state, "outside")

    conduct(city, keeper.run(), story)


def test_a_part_that_may_not_pause_is_continued_though_it_is_stuck_in_a_disk(city, untold, tmp_path):
    """T55."""
    cluster, continued = city[0], tmp_path / "continued"

    async def main():
        os.kill(os.getpid(), signal.SIGSTOP)
        continued.touch()

    async def until_continued():
        while not continued.exists():
            await asyncio.sleep(0.01)

    async def run():
        conductor = serve(listen(cluster.conductor), cluster.secret, lambda *_: asyncio.sleep(600))
        await first_of(conductor, supervisor.run(cluster, lambda _: False, near=True), until_continued())

    with closing(Supervisor()) as supervisor:
        supervisor.start("recorder", main, pause_s=0)
        asyncio.run(asyncio.wait_for(run(), 20))


def test_a_part_that_is_only_short_of_cpu_is_not_taken_for_hung(tmp_path, monkeypatch):
    """T55."""
    signals = []

    async def main():
        (tmp_path / "busy").touch()
        while True:
            pass

    with closing(Supervisor()) as supervisor, monkeypatch.context() as patch:
        supervisor.start("recorder", main)
        eventually((tmp_path / "busy").exists, "it to start")
        time.sleep(0.5)
        patch.setattr(supervisor_module, "signal_group", lambda _, number: signals.append(number))
        supervisor._obey(Replace("recorder", unless_busy=True))
        assert not signals
        supervisor._obey(Replace("recorder"))
        assert signals == [signal.SIGKILL]


TRACER = """
import ctypes, sys, time
print(ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), 0, 0), flush=True)  # PTRACE_SEIZE
time.sleep(30)
"""


def test_a_killed_child_that_a_debugger_holds_is_not_waited_for():
    """T55."""
    with subprocess.Popen(["sleep", "600"], start_new_session=True) as child, ExitStack() as ending:
        ending.callback(child.kill)
        words = [sys.executable, "-c", TRACER, str(child.pid)]
        tracer = ending.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        ending.callback(tracer.kill)
        if int(tracer.stdout.readline()):
            pytest.skip("tracing is not allowed here")
        assert processes.end_groups([child.pid]) == [child.pid]


def test_t464_a_keepers_successor_knows_the_roofs_that_an_earlier_conductor_added(city):
    async def story():
        (keeper := Sleepers(city, 1))._briefing = Briefing()
        keeper._obey(Welcome("run", city[0].agreement(city[1])))
        keeper._obey(Added((), {6: b"first"}, {6: 1}))
        keeper._obey(Added((), {7: b"second"}, {6: 1, 7: 2}))
        await asyncio.sleep(0)
        return keeper._briefing.load()

    assert asyncio.run(story())[1].sites == {6: b"first", 7: b"second"}
