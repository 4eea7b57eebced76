"""What the judges make of the first and last seconds of a run."""

import pandas as pd

from lanterncast.emulator.simulation import costs, swarm
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.emulator.simulation.stories import AFTERMATH_S
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.video.stream.playout import Playout
from tests.outside.verdict import judge_folder
from tests.simulation.stories import quick_line, sketch, unaudited


def test_the_swarm_catches_relays_that_hear_pictures_but_never_play_again(monkeypatch):
    def stop_for_good(playout, *_, **__):
        playout.due = lambda encoded_frame: encoded_frame + 10_000

    events = Event(0, "kill", head_end=True), Event(0.1, "restart", head_end=True)
    drawn = sketch("ga"), Scenario(0.1 + AFTERMATH_S, events=events), PlannerOptions()
    monkeypatch.setattr(swarm, "draw_run", lambda *_, **__: drawn)
    monkeypatch.setattr(Playout, "stop", stop_for_good)
    assert any("promise 4 (outage)" in problem for problem in swarm.run_seed(0).problems)


def test_the_outside_judge_does_not_take_the_launch_for_the_freeze_of_an_early_takeover(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(costs, "ENCODER_WAKE_S", 0.3)  # With a quicker one there is no freeze.
    with RecordWriter(tmp_path, mesh := sketch("ga"), mode="simulate", controllers=3) as record:
        Simulation(mesh, Scenario(6, head_ends=2, events=(Event(0.1, "kill", head_end=True),)), record).play()
    assert run_audit(tmp_path).all_kept
    breaches, figures = judge_folder(tmp_path)
    assert not breaches and 0 < figures["takeover_freeze_s"] < 1


def test_f1642_the_record_has_the_losses_of_its_last_slots(tmp_path):
    """They are still on the air as the last frame ends. Without their losses they read as heard."""
    line, plan = quick_line(4)
    with unaudited(line, tmp_path, first_plan=plan, keep_plan=True) as city:
        city.do("loss", rate=1)
    sent, lost = (pd.read_parquet(tmp_path / table) for table in ("sent", "lost"))
    last = sent[sent["frame"] == sent["frame"].max()]
    assert last["slot"].max() == 119 and lost["frame"].max() == last["frame"].max()
    assert set(lost[lost["frame"] == lost["frame"].max()]["slot"]) == set(last["slot"])
