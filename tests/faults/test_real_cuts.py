"""A cable that is really cut stays cut on record until it connects, and does not end a start."""

import asyncio
from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.air_messages import Apply
from lanterncast.emulator.cluster.conductor import Conductor
from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import MAX_SECONDS, Event, Scenario
from lanterncast.model.world import Cable
from lanterncast.protocol.net.config import Settings

CABLE = Cable(0, 0)


class Staged:
    """A conductor with no processes and no clock, whose air takes up each message in the next frame."""

    def __init__(self, ladder, monkeypatch, host="roof", seconds=MAX_SECONDS):
        self.mesh, self.due, self.applied = load_mesh(ladder), [], 0
        places = {"air": "air", "head_ends": ["studio"], "controllers": ["air"], "groups": [host]}
        cluster = on_machines(self.mesh, Settings(), **places, first_port=9000)
        monkeypatch.setattr(LiveRun, "_later", self.later)
        monkeypatch.setattr("lanterncast.emulator.cluster.live_run.HubLine.send", self.to_hub)
        self.conductor = Conductor(cluster, self.mesh, Job(Scenario(seconds=seconds), ladder), Mock())
        self.conductor._next_frame = self.next_frame
        self.live = self.conductor.live
        self.live.record = Mock()

    def later(self, seconds, call):
        self.due.append((self.live.frame + self.mesh.radio.frames(seconds), call))

    def to_hub(self, message):
        self.applied += isinstance(message, Apply)

    def run_for(self, frames):
        for _ in range(frames):
            self.live.frame += 1
            applied, self.applied = self.applied, 0
            self.live.faults.in_force(self.live.frame, applied)
            for call in [call for frame, call in self.due if frame == self.live.frame]:
                call()

    async def next_frame(self):
        self.run_for(1)

    def connect(self, is_up=True):
        self.live.cable_watch.hear(0, frozenset(["gateway 0"] * is_up))
        self.run_for(self.mesh.radio.frames(1))

    def act(self, verb):
        [done], _ = self.live.faults.carry_out(
            [self.live.acting.resolve(Event(at=0, do=verb, cables=("all",)))]
        )
        self.run_for(1)
        return done.cables

    def story(self):
        return [(action.do, cause) for action, cause in self.live.take_events() if action.cables]


def test_t82_a_start_goes_on_without_a_cable_that_was_cut_before_it(ladder, monkeypatch):
    run = Staged(ladder, monkeypatch)
    asyncio.run(run.conductor._warm_up())
    run.run_for(run.mesh.radio.frames(10))
    assert run.story() == [("cut", "outside")]
    run.connect()
    assert run.story() == [("mend", "outside")] and run.live.world.reachable()


def test_t82_a_dark_district_does_not_end_the_show_for_the_rest(ladder, monkeypatch):
    service, trial = (Staged(ladder, monkeypatch, "studio", seconds) for seconds in (MAX_SECONDS, 60))
    for run in (service, trial):
        run.live.received[run.mesh.access_points[0].relay] = 1
    assert "no video" in asyncio.run(service.conductor._warm_up())
    with pytest.raises(UserError, match="no video"):
        asyncio.run(trial.conductor._warm_up())


@pytest.mark.parametrize("why_not", ["it is connected", "one machine", "a scenario", "it connects late"])
def test_t82_no_other_dark_start_is_put_down_to_a_cut(ladder, monkeypatch, why_not):
    host, seconds = "studio" if why_not == "one machine" else "roof", MAX_SECONDS
    run = Staged(ladder, monkeypatch, host, 60 if why_not == "a scenario" else seconds)
    if why_not.startswith("it "):
        run.later(
            5 if "late" in why_not else 1, lambda: run.live.cable_watch.hear(0, frozenset(["gateway 0"]))
        )
    with pytest.raises(UserError, match="no video"):
        asyncio.run(run.conductor._warm_up())
    assert not run.story()


@pytest.mark.parametrize("cut_by_hand_first", [False, True])
def test_w70_no_action_mends_a_real_cut(ladder, monkeypatch, cut_by_hand_first):
    run = Staged(ladder, monkeypatch)
    run.connect()
    if cut_by_hand_first:
        run.act("cut")
    run.connect(is_up=False)
    assert run.act("mend") == () and run.live.world.cut_cables == {CABLE}
    run.connect()
    assert run.story() == [("cut", None if cut_by_hand_first else "outside"), ("mend", "outside")]
    assert run.act("cut") == run.act("mend") == (CABLE,)


def test_w70_a_cut_by_hand_outlasts_a_real_one(ladder, monkeypatch):
    run = Staged(ladder, monkeypatch)
    run.connect(), run.act("cut"), run.connect(is_up=False), run.connect()
    assert run.story() == [("cut", None)] and run.act("mend") == (CABLE,)
