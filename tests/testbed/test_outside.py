"""Signals that nobody told the launcher about, and the launcher's own end."""

import signal

import pytest

from tests.testbed.rig import LEAN, QUICK, eventually, still_running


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
    run.until_recorded("kill", controllers=[1])
    assert helpers and not still_running(helpers)
    run.let_frames_pass(300)
    run.named("relay b1").kill()
    run.until_recorded("kill", relays=["b1"])
    run.let_frames_pass(450)

    run.stop()
    assert len(run.events()) == 6


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "stalls"])
def test_the_run_goes_on_without_a_shard_that(fault, start, ladder):
    run = start("run", ladder, "--shards", 2, *LEAN).until_ready()

    run.named("lc shard:1").send_signal(fault)
    killed = lambda: sorted(r for event in run.events() if event["do"] == "kill" for r in event["relays"])  # noqa: E731
    eventually(lambda: killed() == ["b0", "b1", "b2"], "its relays to be given up")
    run.let_frames_pass(450)

    run.stop()


@pytest.mark.parametrize("part", ["hub", "recorder"])
def test_the_run_ends_with_an_error_without_its(part, start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    family = run.family()

    run.named(f"lc {part}").kill()

    assert run.wait() == 2
    assert part in run.stderr.splitlines()[-1]
    assert not still_running(family)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda n: n.name)
def test_no_process_outlives_the_launcher(number, start, ladder):
    run = start("run", ladder, *QUICK).until_ready()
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
