"""Signals that nobody told the launcher about, and the launcher's own end."""

import os
import signal
from functools import partial

import psutil
import pyarrow.parquet as pq
import pytest

from tests.cluster.rig import LEAN, QUICK, eventually, still_running


def test_kills_and_stops_from_outside_are_recorded_and_survived(start, ladder):
    run = start("run", ladder, *QUICK).until_ready()

    run.named("relay a1").suspend()
    run.until_recorded("pause", relays=["a1"])
    run.let_frames_pass(150)
    run.named("relay a1").resume()
    run.until_recorded("resume", relays=["a1"])
    run.named("head-end").suspend()
    run.until_recorded("pause", head_end=True)
    run.let_frames_pass(50)
    run.named("head-end").resume()
    run.until_recorded("resume", head_end=True)
    controller = run.named("controller 1")
    helpers = controller.children(recursive=True)
    controller.kill()
    run.until_recorded("restart", controllers=[1])
    assert helpers and not still_running(helpers)
    run.let_frames_pass(300)
    run.named("relay b1").kill()
    run.until_recorded("restart", relays=["b1"])
    run.named("head-end").terminate()
    run.until_recorded("restart", head_end=True)
    run.let_viewers_see(450)

    run.stop()
    steps = {"a1": ("pause", "resume"), 1: ("kill", "restart"), "b1": ("kill", "restart")}
    expected = [(verb, node, "outside") for node, verbs in steps.items() for verb in verbs]
    expected[2:2] = [(verb, "head-end", "outside") for verb in ("pause", "resume")]
    assert run.story() == [*expected, ("kill", "head-end", "outside"), ("restart", "head-end", "outside")]
    assert "will restart b1 at once" in run.stderr


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "is stopped"])
def test_the_run_goes_on_without_a_shard_and_takes_it_back_when_it(fault, start, ladder):
    run = start("run", ladder, "--shards", 2, *LEAN).until_ready()
    shard, relay = run.named("lc shard:1"), run.named("relay b2")

    shard.send_signal(fault)
    run.until_recorded("pause")
    if fault is signal.SIGSTOP:
        run.let_frames_pass(400)
        shard.resume()
    back = run.until_recorded("resume")
    run.let_viewers_see(450)

    assert still_running([relay])
    run.stop()
    assert run.story() == [(verb, "b0", "b1", "b2", "outside") for verb in ("pause", "resume")]
    senders = pq.read_table(run.record / "sent", filters=[("frame", ">", back["frame"])])["relay"]
    assert set(senders.to_pylist()) == set(range(6))


def test_a_keeper_that_alone_is_stopped_costs_its_nodes_nothing(start, ladder):
    """T62."""
    run = start("run", ladder, *LEAN).until_ready()
    for role in ("head-end", "controller:0", "relays:0"):
        run.named(f"lc {role}").suspend()
    run.let_viewers_see(200)
    assert run.story() == []
    assert run.stop()["ok"]


def test_a_keeper_that_is_killed_comes_back_with_all_but_the_relay_that_the_operator_killed(start, ladder):
    run = start("run", ladder, "--shards", 2, *LEAN).until_ready()
    run.act(do="kill", relays=["b2"])

    run.named("lc relays:1").kill()
    run.until_recorded("restart", relays=["b0", "b1"], cause="outside")
    run.let_viewers_see(450)

    assert "relay b2" not in [process.name() for process in run.family()]
    run.stop()


@pytest.mark.parametrize("victim", ["relay b1", "lc shard:0", "lc head-end"])
def test_a_crash_is_healed_and_fails_the_run(victim, start, ladder):
    run = start("run", ladder, *LEAN).until_ready()

    crashed = run.named(victim)
    crashed.rlimit(psutil.RLIMIT_CORE, (0, 0))
    crashed.send_signal(signal.SIGSEGV)
    run.until_recorded("resume" if victim == "lc shard:0" else "restart", cause="crash")
    run.let_frames_pass(50)

    assert run.named(victim).pid != crashed.pid
    assert not run.stop(exit_code=1)["ok"]


def test_a_shards_crash_is_recorded_when_the_launcher_sees_it_before_the_hub(start, ladder):
    """Z2."""
    run = start("run", ladder, *LEAN).until_ready()
    hub, crashed = run.named("lc hub"), run.named("lc shard:0")

    hub.suspend()
    crashed.rlimit(psutil.RLIMIT_CORE, (0, 0))
    crashed.send_signal(signal.SIGSEGV)
    eventually(lambda: run.named("lc shard:0").pid != crashed.pid, "a new shard")
    hub.resume()

    assert run.until_recorded("resume") and "crash" in [event["cause"] for event in run.events()]
    run.let_frames_pass(50)
    assert not run.stop(exit_code=1)["ok"]


@pytest.mark.parametrize(
    ("relay", "fault", "story"),
    [
        ("b1", "1 / 0", [("kill", "crash"), ("restart", "crash")]),
        ("a0", "1 / 0", [("kill", "crash"), ("restart", "crash")]),
        ("b1", "time.sleep(1e6)", [("pause", "stall"), ("kill", "stall"), ("restart", "stall")]),
    ],
)
def test_a_fault_planted_in_a_relay_is_recorded_as_its_own(relay, fault, story, start, ladder, tmp_path):
    trigger = tmp_path / "trigger"
    script = f"""
import os, sys, time
from lanterncast.cli.main import main
from lanterncast.nodes.relay.relay import Relay

def step(self, inbox, step=Relay.step):
    if os.path.exists({str(trigger)!r}) and open("/proc/self/comm").read() == "relay {relay}\\n":
        os.remove({str(trigger)!r})
        {fault}
    return step(self, inbox)

Relay.step = step
sys.exit(main())
"""
    run = start("run", ladder, *LEAN, program=("-c", script)).until_ready()

    trigger.touch()
    run.until_recorded("restart")
    run.process.terminate()

    assert run.wait() == 1
    assert run.story() == [(verb, relay, cause) for verb, cause in story]


def test_the_run_ends_with_an_error_if_its_hub_dies_with_every_copy_of_the_air(start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    family = run.family()

    victims = [run.named(f"lc {name}") for name in ("hub", "shard:0", "recorder")]
    victims[0].suspend()
    for victim in reversed(victims):
        victim.kill()

    assert run.wait() == 2
    assert "hub" in run.stderr.splitlines()[-1]
    assert not still_running(family)


@pytest.mark.parametrize(
    "number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL], ids=lambda n: n.name
)
def test_no_process_or_scratch_file_outlives_the_launcher(number, start, ladder, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    heed_hang_ups = partial(signal.signal, signal.SIGHUP, signal.SIG_DFL)
    run = start("run", ladder, *QUICK, env=os.environ | {"TMPDIR": str(scratch)}, preexec_fn=heed_hang_ups)
    run.until_ready()
    assert any(scratch.iterdir())
    run.named("relay b2").suspend()
    for process in (controller := run.named("controller 2"), *controller.children()):
        process.suspend()
    family = run.family()
    assert sum(process.name() == "etcd" for process in family) == 3

    run.process.send_signal(number)

    if number is signal.SIGKILL:
        eventually(lambda: not still_running(family), "every process to end")
    else:
        run.report()
        assert not still_running(family)
    assert not any(scratch.iterdir())


def test_an_interrupt_while_starting_leaves_nothing_behind(start, ladder):
    def as_in_a_background_job():
        signal.signal(signal.SIGINT, signal.SIG_IGN)

    words = ("run", ladder, "--encoding", "replay", "--plan-seconds", 600)
    run = start(*words, preexec_fn=as_in_a_background_job)
    run.named("lc recorder")
    family = run.family()

    run.process.send_signal(signal.SIGINT)

    assert run.wait() == 130
    assert not still_running(family)
    assert "Traceback" not in run.stderr
