"""T85: the hub is killed, and another goes on from where it was."""

import json

import pytest

from tests.air.test_real_districts import is_sound
from tests.cluster.rig import LEAN, Command, write_scenario
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401
from tests.outside.verdict import judge_folder

pytestmark = pytest.mark.real_time

DIES_AS_IT_SENDS = """
import os, pathlib, signal
from lanterncast.model import districts
from lanterncast.emulator.air import air_messages as air, replicas
districts.DISTRICT_RELAYS = 3
advance, sent = replicas.Replicas.advance, []
def advance_or_die(self, feed, handout, **named):
    mark = pathlib.Path({mark!r})
    is_time = air.Switch(3, "silence") in handout.advance.commands and not mark.exists()
    if not is_time or {replicas}:
        advance(self, feed, handout, **named)
    sent.extend([feed] * is_time)
    if is_time and len(sent) >= {replicas}:
        mark.touch()
        os.kill(os.getpid(), signal.SIGKILL)
replicas.Replicas.advance = advance_or_die
import lanterncast.__main__
"""


def test_no_node_and_no_row_is_lost_with_the_hub_however_far_the_shards(start, folder):  # noqa: F811
    start("node", folder, *" ".join(MACHINES).split(), kind=Command)
    run = start_air(start, folder).until_ready()
    for _ in range(2):
        run.named("lc hub").kill()
        run.let_frames_pass(50)
    run.act(do="kill", relays=["b2"])
    run.let_viewers_see(150)
    assert is_sound(run) and run.story() == [("kill", "b2", None)]
    assert json.loads((run.record / "report.json").read_text())["longest_outage_s"] == 0


def test_a_hub_that_is_stopped_is_continued(start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    run.named("lc hub").suspend()
    run.let_frames_pass(150)
    assert run.stop()["whole"] and run.story() == []


@pytest.mark.parametrize("replicas", [0, 1, 3], ids=["nobody", "one shard", "every replica"])
def test_an_event_takes_force_once_and_in_its_frame_if_the_hub_dies_having_told(start, ladder, replicas):
    scenario = write_scenario(ladder.parent, 4, {"at": 1.2, "do": "kill", "relays": ["b1"]}, controllers=1)
    program = "-c", DIES_AS_IT_SENDS.format(mark=str(ladder.with_name("died")), replicas=replicas)
    run = start("run", ladder, "--scenario", scenario, *LEAN, program=program)
    report = run.report()

    assert ladder.with_name("died").exists()
    assert run.story() == [("kill", "b1", None)]
    assert report["ok"] and report["whole"] and not list(judge_folder(run.record)[0])
