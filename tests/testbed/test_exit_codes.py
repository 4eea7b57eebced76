"""A run's exit code covers what its record has lost."""

import asyncio
from unittest.mock import Mock

import pytest

from lanterncast.cli.cluster_options import audit_and_report
from lanterncast.model.durable import FOREVER
from lanterncast.model.mesh import load_mesh
from lanterncast.model.world import Action
from lanterncast.net.config import LOOPBACK, Settings
from lanterncast.testbed import conductor
from lanterncast.testbed.air_messages import Began, Recorded
from lanterncast.testbed.launcher import Ending
from lanterncast.testbed.layout import on_this_machine
from lanterncast.testbed.live_run import LiveRun


@pytest.mark.parametrize(
    ("cause", "collisions", "saved_to", "code"),
    [
        ("outside", 0, FOREVER, 0),
        ("outside", 0, 600, 2),
        ("crash", 0, 600, 1),
        ("stall", 0, 600, 1),
        (None, 1, FOREVER, 1),
    ],
)
def test_what_the_conductor_saw_counts_though_the_audit_finds_nothing(
    ladder, tmp_path, monkeypatch, cause, collisions, saved_to, code
):
    """W30."""
    monkeypatch.setattr("lanterncast.cli.audit_command.audit_and_print", lambda *_: 0)
    (tmp_path / "whole").mkdir()
    (tmp_path / f"whole/main-0-{saved_to}").touch()
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        live = LiveRun(cluster, mesh)
    live.record, live.collisions = Mock(), collisions
    live._record_event(900, Action("pause", relays=(1,)), cause)

    ending = Ending(tmp_path, tmp_path, True, True, False, live.breach_seen)
    assert audit_and_report(ending, Mock(open_ended=True), as_json=False) == code


@pytest.mark.parametrize(("air", "code"), [("air-0-900-unsaved", 2), ("air-0-600", 2), ("air-0-900", 0)])
def test_a_run_that_could_not_save_its_last_transmissions_says_so(tmp_path, monkeypatch, air, code):
    """W33, and D31: a recorder that is killed leaves no word of it."""
    monkeypatch.setattr("lanterncast.cli.audit_command.audit_and_print", lambda *_: 0)
    (tmp_path / "whole").mkdir()
    for mark in (f"main-0-{FOREVER}", air):
        (tmp_path / "whole" / mark).touch()
    ending = Ending(tmp_path, tmp_path, True, True, False, None, last_frame=700)
    assert audit_and_report(ending, Mock(open_ended=True), as_json=False) == code


def test_a_run_that_stops_gives_its_recorder_time_once_the_disk_answers(monkeypatch):
    """D31."""
    monkeypatch.setattr(conductor, "STOP_S", 0.1)
    stopping = Mock(live=Mock(halted=False))

    async def thaw_late():
        stop = asyncio.create_task(conductor.Conductor._stop(stopping, everywhere=False))
        await asyncio.sleep(0.5)
        assert not stop.done()
        stopping.live.record.is_held_up = False
        await stop

    asyncio.run(thaw_late())


@pytest.mark.parametrize(("still_s", "seen"), [(2.99, False), (3.01, True)])
def test_the_conductor_remembers_a_standstill_that_the_cap_may_forget(ladder, still_s, seen):
    """W34."""
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        live = LiveRun(cluster, mesh)
    live.record, live.hub = Mock(), Mock()
    for frame in range(3):
        live._begin_frame(Began(frame, frame / 100 + still_s * (frame > 1), 0, Recorded(0, 0, 0)))
    assert bool(live.breach_seen) == seen and live.longest_still_s == pytest.approx(still_s)
