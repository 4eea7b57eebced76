"""A record that is moved, or followed by another, while its command goes on."""

import json
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import pytest

from lanterncast.cli import node_command
from lanterncast.cli.main import main
from lanterncast.emulator.cluster.folders import make_way_for_record
from tests.cluster.record_rig import begin_record, with_patch
from tests.cluster.rig import LEAN, Command, eventually, write_scenario

NEXT_RUN_COMES = """
import sys, pathlib
from lanterncast.cli import cluster_options as options
from lanterncast.emulator.cluster.folders import make_way_for_record
audit = options.audit_and_report
def audit_late(*args, **kwargs):
    make_way_for_record(pathlib.Path(sys.argv[-1]))
    return audit(*args, **kwargs)
options.audit_and_report = audit_late
"""


def test_a_run_audits_its_record_though_the_next_has_moved_it(start, ladder, tmp_path):
    """D13."""
    scenario = write_scenario(tmp_path, 0.5, controllers=1)
    run = start("run", ladder, *LEAN, "--scenario", scenario, program=with_patch(NEXT_RUN_COMES))
    assert run.wait() == 0, run.stderr
    assert json.loads(Path(f"{run.record}.1/report.json").read_text())["ok"] and not run.record.exists()


FIRST_RUN_IS_SHORT = """
from lanterncast.emulator.cluster import conductor
ends = iter([300])
conductor.last_frame_of_any_run = lambda radio: next(ends, 10**9)
"""


def test_a_run_without_a_scenario_is_followed_by_another_when_its_counters_run_out(start, ladder):
    """T25."""
    run = start("run", ladder, *LEAN, program=with_patch(FIRST_RUN_IS_SHORT))
    earlier = Path(f"{run.record}.1")
    eventually(lambda: run.status().get("ready") and earlier.exists(), "the second run")
    run.let_frames_pass(130)

    assert run.stop()["ok"]
    assert json.loads((earlier / "run.json").read_text())["last_frame"] == 300
    assert run.epochs()[-1] > max(int(path.stem) for path in (earlier / "epochs").iterdir())


def test_a_record_that_is_renamed_while_its_run_goes_on_stays_whole(start, ladder, tmp_path):
    """D35."""
    run = start("run", ladder, *LEAN).until_ready()
    eventually(lambda: any(run.record.glob("whole/air-0-*")), "the first rows")
    was, run.record = run.record, run.record.rename(tmp_path / "opening night")
    run.let_frames_pass(250)
    assert run.stop()["whole"] and not was.exists()


AS_AFTER_SETCAP = """
import contextlib, ctypes, os, pathlib, tempfile
from lanterncast.model.scenario import Scenario
from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.cluster.record_place import RecordPlace
if not os.getuid():
    with contextlib.suppress(OSError):
        os.setuid(65534)
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # PR_SET_DUMPABLE
with tempfile.TemporaryDirectory(dir="/tmp") as folder, contextlib.ExitStack() as afterwards:
    place = RecordPlace(Job(Scenario(1), pathlib.Path(folder, "record")), afterwards)
    place.claim()
    if not os.fork():
        os._exit(not os.access(place.path, os.W_OK))
    assert os.wait()[1] == 0
"""


def test_the_recorder_finds_the_folder_though_python_has_been_given_a_capability(start):
    """D35."""
    command = start(kind=Command, program=("-c", AS_AFTER_SETCAP))
    assert command.wait() == 0, command.stderr


@pytest.mark.parametrize(("name", "is_found"), [("record", True), ("record.1", True), ("kept", False)])
def test_the_last_line_after_sigterm_names_the_record_where_it_is(
    tmp_path, ladder, caplog, monkeypatch, name, is_found
):
    """W66."""
    places = "--air hall --controllers hall --relays hall"
    assert main(["setup", str(ladder), "--out", str(tmp_path / "cluster"), *places.split()]) == 0
    begin_record(out := tmp_path / "record", ladder)
    make_way_for_record(out) if name == "record.1" else out.rename(tmp_path / name)
    (held := tmp_path / "held").symlink_to(tmp_path / name)
    monkeypatch.setattr(node_command, "conduct", lambda *_: nullcontext(lambda: Mock(out=out, record=held)))
    monkeypatch.setattr(node_command.options, "report_without_an_audit", lambda ending: 0)
    with caplog.at_level("INFO"):
        assert main(["node", str(tmp_path / "cluster"), "air", "--out", str(out)]) == 0
    assert f"`lanterncast audit {tmp_path / name}`" in caplog.text
    assert ("the next run will audit" in caplog.text) == is_found
