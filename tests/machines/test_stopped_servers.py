"""How a launcher watches the processes that viewers connect to, and what the conductor makes of it."""

import asyncio
import os
import signal
import time
from unittest.mock import Mock

import pytest

from lanterncast.emulator.faults.service import Service
from lanterncast.emulator.machines import servers
from lanterncast.emulator.machines.keeper_messages import BEAT_S, Died, Trouble
from lanterncast.emulator.machines.servers import Server
from lanterncast.emulator.machines.supervisor import Supervisor
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.hosting.restarts import BackOff
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.reporting import Cabled, MemberState, Serving
from lanterncast.tools.web.operator.ailments import Ailments


def after(server, seconds, *, pulsing=False, is_stopped=False):
    for _ in range(round(seconds / BEAT_S)):
        server._words[servers._PULSES] += pulsing
        trouble = server.look("viewers:0.0", is_stopped=is_stopped)
    return trouble and (trouble.state, trouble.relays, round(trouble.for_s, 2))


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(servers, "is_busy", lambda pid: pid == "busy")
    running = Server(None, [3, 5])
    assert after(running, 1, pulsing=True) is None
    return running


def test_t32_a_stopped_server_is_listed_within_a_pulse_and_hangs_after_a_second_in_a_row(server):
    for _ in range(2):
        assert after(server, 0.2, is_stopped=True) is None
        assert after(server, BEAT_S, is_stopped=True) == ("stopped", (3, 5), 0.25)
        assert after(server, 0.6, is_stopped=True) and not server.hangs("idle")
        assert after(server, BEAT_S, pulsing=True) is None
    assert after(server, 1, is_stopped=True) and server.hangs("idle")


def test_w77_a_silent_server_is_down_since_its_pulse_was_due_and_is_spared_only_while_busy(server):
    assert after(server, 0.95) is None
    assert after(server, 1.05) == ("stopped", (3, 5), 1.75)
    assert server.hangs("idle") and not server.hangs("busy")


def test_w77_a_server_is_down_from_its_death_until_a_successor_runs_however_many_die_first(server):
    for _ in range(10):
        server.has_ended()
        seen = after(server, 0.2)
    assert seen == ("stopped", (3, 5), 2) and after(server, 5) and not server.hangs("idle")
    assert after(server, BEAT_S, pulsing=True) is None


def test_g4_a_server_is_full_at_the_relays_that_lately_had_no_place(server):
    server._note_full(1)
    assert after(server, BEAT_S, pulsing=True) == ("full", (5,), 0)
    assert after(server, servers.FULL_S / servers.PULSE_S * BEAT_S, pulsing=True) is None


def test_w77_a_server_that_keeps_dying_is_never_kept_waiting_for_long():
    (supervisor := Supervisor())._fork = Mock()
    supervisor.start("viewers:0.0", Server(None))
    waits = [[each.next_wait_s() for _ in range(9)] for each in (supervisor._parts[0].back_off, BackOff())]
    assert list(map(max, waits)) == [0.5, 10]


@pytest.mark.parametrize(
    ("hang", "cause"),
    [(lambda: time.sleep(600), "stall"), (lambda: os.kill(os.getpid(), signal.SIGSTOP), "outside")],
    ids=["asleep", "stopped"],
)
def test_w77_a_real_server_that_hangs_is_replaced_with_the_true_cause(hang, cause, monkeypatch):
    async def main(_):
        await asyncio.sleep(2 * servers.PULSE_S)
        hang()

    async def story():
        sent = []
        supervisor._conductor = Mock(send=sent.append)
        watching = asyncio.create_task(supervisor._watch_servers())
        while not sent:
            await asyncio.sleep(BEAT_S)
            supervisor._notice_changes()
        supervisor._over = True
        watching.cancel()
        return sent

    monkeypatch.setattr("lanterncast.emulator.machines.supervisor.end_groups", Mock())
    (supervisor := Supervisor()).start("viewers:0.0", Server(main))
    assert asyncio.run(story()) == [Died("viewers:0.0", cause)]


def test_w77_viewers_are_dark_while_either_witness_says_so_whatever_their_relay_has(ladder):
    record = Mock()
    service = Service(Mock(world=World(load_mesh(ladder)), at=0), lambda: record)

    def seen():
        return service.served[0], service.served_since[0]

    service.hear_layers(0, [(50, 2, 0)], 50)
    service.begin_frame(300, [Trouble("viewers:0.0", "stopped", (0, 1), 1), Trouble("other", "full", (2,))])
    assert seen() == (0, 200)
    service.hear_line(Serving(0, False))
    service.hear_layers(0, [(310, 1, 90)], 310)
    service.begin_frame(350, [])
    assert (seen(), service.unserved, service.received[0]) == ((0, 200), {0}, 1)
    service.hear_line(Serving(0, True))
    service.begin_frame(600, [])
    assert seen() == (1, 600) and service._long_dark_until == 600
    written = [(*call.args, call.kwargs["is_over"]) for call in record.unserved.call_args_list]
    assert written == [(200, [0, 1], False), (350, [1], True), (600, [0], True)]


def test_a_change_that_a_relay_announces_counts_from_when_it_is_due_unless_the_relay_dies_first(ladder):
    service = Service(Mock(world=World(load_mesh(ladder)), at=0), Mock())
    for relay in (0, 1):
        service.hear_layers(relay, [(110, 2, 0), (120, 1, 3)], 100)
    service.forget(105, 1)
    seen = []
    for frame in (109, 110, 120):
        service.begin_frame(frame, [])
        seen.append(service.served[:2])
    assert seen == [[0, 0], [2, 0], [1, 0]]


def test_w5_every_missing_cable_between_live_nodes_is_named(ladder):
    world = World(load_mesh(ladder), controllers=2)
    ailments = Ailments(world)
    ailments.hear(Role("head-end"), Cabled(frozenset({"gateway 0", "controller 1"})))
    for number, peers in enumerate([{"gateway 0"}, {"head-end 0"}]):
        ailments.hear(Role("controller", number), Cabled(frozenset(peers)))
        ailments.hear(Role("controller", number), MemberState(None))
    ailments.look(0, store_waits=False)
    assert {found.name for found in ailments.look(200, store_waits=False)} == {
        "head-end to controller 0",
        "controller 0 to controller 1",
        "controller 1 to gateway a0",
    }
    world.apply(resolve(world, Event(0, "kill", controllers=[1])))
    assert [found.name for found in ailments.look(210, store_waits=False)] == ["head-end to controller 0"]


def test_f2703_servers_that_die_together_cost_one_search_and_start_in_separate_turns(monkeypatch):
    """The air waits for this loop, and each search reads all the thousands of processes on the machine."""
    supervisor, turn, forked_in = Supervisor(), [0], []

    async def story():
        supervisor._notice_changes()
        while len(forked_in) < 4:
            turn[0] += 1
            await asyncio.sleep(0)

    for number in range(4):
        supervisor.start(f"viewers:0.{number}", Server(lambda _: asyncio.sleep(600)))
    for pid in supervisor._running:
        os.kill(pid, signal.SIGKILL)
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    monkeypatch.setattr("lanterncast.emulator.machines.supervisor.end_groups", searches := Mock())
    monkeypatch.setattr(supervisor, "_fork", lambda _: forked_in.append(turn[0]))
    asyncio.run(story())
    assert searches.call_count == 1 and len(set(forked_in)) == 4
