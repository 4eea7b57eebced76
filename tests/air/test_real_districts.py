"""Real processes, with a ladder whose two ends are two districts."""

import signal

import pytest

from lanterncast.system.durable import whole_spans
from tests.cluster.rig import LEAN, Command, eventually
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401
from tests.outside.verdict import judge_folder

pytestmark = pytest.mark.real_time

DIVIDED = "-c", "import lanterncast.model.districts as d; d.DISTRICT_RELAYS = 3; import lanterncast.__main__"
CROWDED = "-c", f"import lanterncast.emulator.machines.naps as n; n.is_crowded = bool; {DIVIDED[1]}"
"""Its relays have long naps."""


def is_sound(run):
    report = run.stop()
    assert not list(judge_folder(run.record)[0])
    return report["ok"] and report["whole"]


@pytest.mark.parametrize(
    ("shards", "fault"),
    [(2, signal.SIGKILL), (2, signal.SIGSTOP), (3, signal.SIGKILL)],
    ids=["dies", "is stopped", "dies and shares its district"],
)
def test_the_record_stays_whole_and_its_relays_come_back_when_a_shard(start, ladder, shards, fault):
    run = start("run", ladder, "--shards", shards, *LEAN, program=DIVIDED).until_ready()
    (shard := run.named("lc shard:1")).send_signal(fault)
    assert run.until_recorded("pause")["relays"] == (["b1", "a2", "b2"] if shards == 2 else ["b1", "b2"])
    if fault is signal.SIGSTOP:
        run.let_frames_pass(20)
        shard.resume()
    run.until_recorded("resume")
    run.let_viewers_see(250)
    assert not run.status()["dark_access_points"]
    assert is_sound(run)


def test_a_new_recorder_states_its_gap_and_serves_a_shard_that_died_with_the_old_one(start, ladder):
    run = start("run", ladder, *LEAN, program=DIVIDED).until_ready()
    eventually(lambda: whole_spans(run.record, "air"), "the first save")
    for victim in [run.named("lc recorder"), run.named("lc shard:0")]:
        victim.kill()
    run.until_recorded("resume")
    run.let_viewers_see(250)
    assert not run.status()["dark_access_points"]
    report = run.stop()
    assert report["ok"] and len(report["air_gaps"]) == 1


def test_districts_on_other_machines_outlive_one_of_those(start, folder):  # noqa: F811
    machines = [start("node", folder, *roles.split(), kind=Command, program=DIVIDED) for roles in MACHINES]
    run = start_air(start, folder, program=DIVIDED).until_ready()
    machines[-1].process.kill()
    run.until_recorded("pause")
    start("node", folder, *MACHINES[-1].split(), kind=Command, program=DIVIDED)
    run.until_recorded("restart")
    eventually(lambda: run.status().get("dark_access_points") == 0, "everyone to have video")
    run.let_frames_pass(150)
    assert is_sound(run)


def test_relays_with_long_naps_come_back_from_a_kill_and_a_pause(start, ladder):
    run = start("run", ladder, *LEAN, program=CROWDED).until_ready()
    run.act(do="kill", relays=["a1"])
    run.let_frames_pass(100)
    run.act(do="restart", relays=["a1"])
    run.act(do="pause", relays=["b2"])
    run.let_frames_pass(100)
    run.act(do="resume", relays=["b2"])
    run.let_viewers_see(350)
    assert not run.status()["dark_access_points"]
    assert is_sound(run)
