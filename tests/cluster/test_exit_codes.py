"""A run's exit code covers what its record has lost."""

import asyncio
import random
import signal
from unittest.mock import Mock

import pytest

from lanterncast.cli.cluster_options import audit_and_report, report_without_an_audit
from lanterncast.cli.main import main
from lanterncast.emulator.air.air_messages import Began, Recorded
from lanterncast.emulator.cluster import backlog
from lanterncast.emulator.cluster.launcher import Ending
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import Action
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.system.durable import FOREVER
from tests.cluster.rig import QUICK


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


def test_a_service_that_gets_sigterm_tells_of_a_breach_and_leaves_word_for_the_next(
    start, ladder, tmp_path, monkeypatch, caplog
):
    """W56."""
    host = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1"
    hosts = ["--air", host, "--controllers", host, "--relays", host, "--first-port", "12000"]
    assert main(["setup", str(ladder), "--out", str(tmp_path / "cluster"), *hosts, *QUICK]) == 0
    roles = ("air", "head-end", "controller:0", "shard:0", "relays:0")
    air = start("node", tmp_path / "cluster", *roles, port=12000)
    air.url = f"http://{host}:12000"
    air.until_ready().named("relay b2").send_signal(signal.SIGABRT)
    frame = air.until_recorded("kill", cause="crash")["frame"]
    air.let_frames_pass(130)
    air.process.send_signal(signal.SIGTERM)
    assert air.wait() == 1 and f"BROKEN by a crash in frame {frame}" in air.stderr

    monkeypatch.setattr(backlog, "sys", Mock(executable="true"))  # an audit that finds nothing
    asyncio.run(backlog._audit(air.record))
    assert f"BROKEN by a crash in frame {frame}" in caplog.text


@pytest.mark.parametrize(("outage_s", "code"), [(3, 0), (3.01, 1)])
def test_w65_an_outage_that_the_page_is_sure_of_counts_unless_there_is_an_audit(
    tmp_path, monkeypatch, outage_s, code
):
    monkeypatch.setattr("lanterncast.cli.audit_command.audit_and_print", lambda *_: 0)
    (tmp_path / "whole").mkdir()
    (tmp_path / f"whole/main-0-{FOREVER}").touch()
    ending = Ending(tmp_path, tmp_path, True, True, True, None, outage_s=outage_s)
    assert report_without_an_audit(ending) == code
    assert audit_and_report(ending, Mock(open_ended=True), as_json=False) == 0


def test_w69_a_node_that_hangs_and_is_then_killed_has_failed_once(ladder):
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        live = LiveRun(cluster, mesh)
    live.record = Mock()
    for verb in ("pause", "kill", "restart", "pause", "resume", "kill", "restart"):
        live._record_event(900, Action(verb, relays=(1,), controllers=(0,)), "stall")
    for verb, cause in (("pause", None), ("kill", "crash")):
        live._record_event(900, Action(verb, relays=(1,)), cause)
    assert live.unasked == {"stall": 6, "crash": 1}


@pytest.mark.parametrize(("still_s", "seen"), [(2.99, False), (3.01, True)])
def test_the_conductor_remembers_a_standstill_that_the_cap_may_forget(ladder, still_s, seen):
    """W34."""
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        live = LiveRun(cluster, mesh)
    live.record, live.hub = Mock(), Mock(deposed=None)
    for frame in range(3):
        live._begin_frame(Began(frame, frame / 100 + still_s * (frame > 1), 0, Recorded(0, 0, 0)))
    assert bool(live.breach_seen) == seen and live.longest_still_s == pytest.approx(still_s)
