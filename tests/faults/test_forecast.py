"""T1460: a scenario's weather and viewers hold from their own frames, and the air does not wait for them."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.losses import bundled
from lanterncast.emulator.air.replica import Replica
from lanterncast.emulator.cluster import live_run, throttle
from lanterncast.emulator.faults.forecast import split_foreseeable
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import Event
from lanterncast.model.world import Action
from tests.air.rig import line
from tests.air.test_hub_takeover import DIES_AS_IT_SENDS
from tests.cluster.rig import LEAN, write_scenario
from tests.faults.test_real_cuts import Staged
from tests.outside.verdict import judge_folder


class Told(Staged):
    """It keeps what the hub is told."""

    def __init__(self, ladder, monkeypatch, events):
        self.told = []
        super().__init__(ladder, monkeypatch)
        self.link = self.mesh.links[0]
        names = (tuple(self.mesh.relays[relay].id for relay in self.link),)
        events = [Event(at, "loss", links=names, rate=rate) for at, rate in events]
        self.conductor._foreseeable = events
        self.live.throttle.expect_event(1)

    def to_hub(self, message):
        super().to_hub(message)
        self.told.append(message)

    def run_for(self, frames):
        for _ in range(frames):
            applied, self.applied = self.applied, 0
            self.live._begin_frame(air.Began(self.live.frame + 1, 0, applied, air.Recorded(0, 0, 0)))


def test_the_air_may_run_far_ahead_through_weather_in_every_frame(ladder, monkeypatch):
    run = Told(ladder, monkeypatch, [(frame / 100, 0.1) for frame in range(200)])
    first = asyncio.run(run.conductor._begin_forecast())
    run.run_for(100)

    allowed = 0
    for message in run.told:
        allowed = max(allowed, message.frame) if isinstance(message, air.Allow) else allowed
        assert not isinstance(message, air.Weather) or message.frame > allowed
    assert allowed == run.live.frame + run.mesh.radio.frames(throttle.LAG_S)
    assert [m.frame for m in run.told if isinstance(m, air.Weather)] == list(range(first, allowed + 1))
    assert [call.args[0] for call in run.live.record.event.mock_calls] == list(range(first, first + 100))


def test_an_operators_loss_that_reaches_the_air_after_the_weather_stands(ladder, monkeypatch):
    run = Told(ladder, monkeypatch, [(0, 0.1)])
    first = asyncio.run(run.conductor._begin_forecast())
    run.live.faults.carry_out([Action("loss", links=(run.link,), rate=0.3)])
    run.live._begin_frame(air.Began(first, 0, 0, air.Recorded(0, 0, 0)))
    run.run_for(1)

    assert [call.args[1].rate for call in run.live.record.event.mock_calls] == [0.1, 0.3]
    assert run.live.world.loss[run.link] == 0.3


@pytest.mark.parametrize(
    ("due_in", "behind_s", "waits"), [(None, 0, 0), (60, 0, 0), (12, 0, 3), (49, 0, 10), (500, 1, 10)]
)
def test_a_slow_page_gives_way_to_the_conductor(ladder, monkeypatch, due_in, behind_s, waits):
    async def sleep(seconds):
        slept.append(seconds)
        run.run_for(run.mesh.radio.frames(seconds))
        if run.live.frame >= due_in:
            run.live.throttle.expect_event(None)

    run, slept = Told(ladder, monkeypatch, []), []
    monkeypatch.setattr(throttle, "PAGE_S_PER_LINK", 0.501 / len(run.mesh.links))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    monkeypatch.setattr(live_run, "time", SimpleNamespace(monotonic=lambda: behind_s))
    run.run_for(1)
    run.live.first_frame = 0
    run.live.throttle.expect_event(due_in)
    asyncio.run(run.live.throttle.until_calm())
    assert len(slept) == waits


def with_a_mill(ladder):
    """An `apply` that adds a roof and its access point, and removes the access point at-b2."""
    mesh = json.loads(ladder.read_text())
    mesh["relays"].append({"id": "mill", "x": 900, "y": 100})
    mesh["links"].append(["a2", "mill"])
    mesh["access_points"] = [point for point in mesh["access_points"] if point["id"] != "at-b2"]
    mesh["access_points"].append({"id": "at-mill", "relay": "mill", "asks": 2})
    return mesh


OLD_LOSS, NEW_LOSS = (Event(2, "loss", links=(("a2", end),), rate=0.1) for end in ("a1", "mill"))
OLD_CROWD, NEW_CROWD, LOST_CROWD = (Event(2, "viewers", ap=f"at-{roof}") for roof in ("a1", "mill", "b2"))


def test_t1681_an_apply_keeps_from_the_forecast_only_what_it_adds_or_removes(ladder):
    others = [Event(1, "apply", mesh=with_a_mill(ladder)), Event(1, "kill"), NEW_LOSS, NEW_CROWD, LOST_CROWD]
    plain = [OLD_LOSS, OLD_CROWD]
    assert split_foreseeable([*others, *plain], load_mesh(ladder)) == (plain, others)


@pytest.mark.parametrize("links", [("busiest",), None, (("a2", "a1"), ("a2", "mill"))])
def test_no_loss_is_foreseen_that_could_overtake_another_of_the_same_link(ladder, links):
    others = [Event(1, "apply", mesh=with_a_mill(ladder)), Event(2, "loss", links=links, rate=0.5), OLD_LOSS]
    assert split_foreseeable([*others, OLD_CROWD], load_mesh(ladder)) == ([OLD_CROWD], others)


def test_bundled_losses_leave_the_channel_as_single_ones_do():
    commands = [
        air.Loss(0.1, ((0, 1), (3, 4))),
        air.Loss(0.2, ((0, 1),), 40, ways=((1, 0),)),
        air.Loss(0.05, None),
        air.Loss(0.3, ((2, 3),), 25),
        air.Loss(0, ((2, 3),), ways=((2, 3),)),
    ]

    def edges_after(commands):
        replica = Replica(line()._mesh, [])
        replica.air = line()
        for command in commands:
            replica._apply(command)
        replica.air.step(b"")
        return replica.air._channel.edges.tolist()

    assert len(bundled(commands)) == 3
    for count in range(1, len(commands) + 1):
        assert edges_after(bundled(commands[:count])) == edges_after(commands[:count])


@pytest.mark.real_time
@pytest.mark.parametrize("replicas", [0, 1], ids=["nobody", "one shard"])
def test_weather_holds_from_its_own_frame_if_the_hub_dies_having_told(start, ladder, replicas):
    rates = [(round(0.8 + frame / 100, 2), frame % 2) for frame in range(81)]
    events = [{"at": at, "do": "loss", "links": [["a1", "a2"]], "rate": rate} for at, rate in rates]
    events.insert(40, {"at": 1.2, "do": "kill", "relays": ["b1"]})
    scenario = write_scenario(ladder.parent, 4, *events, controllers=1)
    program = "-c", DIES_AS_IT_SENDS.format(mark=str(ladder.with_name("died")), replicas=replicas)
    run = start("run", ladder, "--scenario", scenario, *LEAN, program=program)
    report = run.report()

    lines = map(json.loads, (run.record / "events.jsonl").read_text().splitlines())
    assert [line["frame"] - report["first_frame"] for line in lines if line["do"] == "loss"] == [
        *range(80, 161)
    ]
    assert ladder.with_name("died").exists()
    assert report["ok"] and report["whole"] and not list(judge_folder(run.record)[0])


@pytest.mark.real_time
def test_t1681_weather_holds_from_its_own_frame_across_an_apply(start, ladder):
    events = [
        {"at": frame / 100, "do": "loss", "links": [["a1", "a2"]], "rate": frame % 2 / 10}
        for frame in range(80, 300)
    ]
    events.insert(40, {"at": 1.2, "do": "apply", "mesh": with_a_mill(ladder)})
    events.insert(41, {"at": 1.2, "do": "loss", "links": [["a2", "mill"]], "rate": 0.15})
    events.insert(42, {"at": 1.2, "do": "viewers", "ap": "at-a1", "counts": [1, 2]})
    run = start("run", ladder, "--scenario", write_scenario(ladder.parent, 5, *events, controllers=1), *LEAN)
    report = run.report()

    lines = [json.loads(line) for line in (run.record / "events.jsonl").read_text().splitlines()]
    weather = [line for line in lines if line.get("links") == [["a1", "a2"]]]
    assert [line["frame"] - report["first_frame"] for line in weather] == [*range(80, 300)]
    assert [line["do"] for line in lines if line not in weather][:3] == ["apply", "loss", "viewers"]
    assert report["ok"] and report["whole"] and not list(judge_folder(run.record)[0])
