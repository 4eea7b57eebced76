"""A record whose disk is frozen, full or read-only, as its run starts or ends."""

import asyncio
import errno
import json
import os
import shutil
import signal
import threading
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lanterncast.emulator.cluster import folders, record_place
from lanterncast.emulator.cluster.job import Job
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import MAX_SECONDS, Scenario
from lanterncast.record.record import AirWriter, RecordWriter
from tests.cluster.record_rig import RELEASED, begin_record, with_patch
from tests.cluster.rig import LEAN, eventually, write_scenario


def test_a_record_is_begun_without_waiting_for_its_disk(ladder, tmp_path, monkeypatch):
    """T43."""
    thawed, records = threading.Event(), []
    monkeypatch.setattr(os, "fsync", lambda _: thawed.wait())
    begin = threading.Thread(
        target=lambda: records.append(RecordWriter(tmp_path / "record", load_mesh(ladder), mode="run"))
    )
    begin.start()
    begin.join(10)
    waited = begin.is_alive()
    thawed.set(), begin.join(), records[0].close()
    assert not waited


FROZEN_UNTIL_READY = """
import pathlib, threading
from lanterncast.emulator.cluster import conductor
from lanterncast.emulator.cluster import record_place
thawed, touch, count = threading.Event(), pathlib.Path.touch, conductor.Conductor._count
def held_up(path, *args):
    if path.name.startswith("numbered-"):
        thawed.wait()
    touch(path, *args)
async def thaw_and_count(self, first_frame):
    thawed.set()
    await count(self, first_frame)
pathlib.Path.touch, conductor.Conductor._count, record_place.PATIENCE_S = held_up, thaw_and_count, 1
"""


def test_a_run_has_video_before_the_last_record_can_make_way_and_then_saves_all(start, ladder, tmp_path):
    """T43."""
    shutil.copytree(RELEASED / "0.2.0/record", out := tmp_path / "out")
    scenario = write_scenario(tmp_path, 0.5, controllers=1)
    run = start(
        "run", ladder, *LEAN, "--scenario", scenario, record=out, program=with_patch(FROZEN_UNTIL_READY)
    )
    assert run.wait() == 0, run.stderr
    assert (out / "whole/air-0.json").exists()
    earlier, before = tmp_path / "out.1", RELEASED / "0.2.0/record"
    names = [{path.relative_to(folder) for path in folder.rglob("*")} for folder in (earlier, before)]
    assert names[0] - {Path("numbered-1")} == names[1]


def test_a_folder_that_proves_to_be_anothers_after_the_start_is_not_written_to(tmp_path, ladder):
    """T43."""
    with ExitStack() as afterwards:
        place = record_place.RecordPlace(Job(Scenario(1), out := tmp_path / "record"), afterwards)
        out.mkdir(), (out / "notes.txt").touch()
        with pytest.raises(UserError, match="not empty"):
            RecordWriter(out, load_mesh(ladder), mode="run", take_folder=place.claim)
        AirWriter(out, claim=place.await_claim).close()
    assert [path.name for path in out.iterdir()] == ["notes.txt"]


def test_a_record_that_began_on_a_full_disk_gets_its_folders_once_there_is_room(
    tmp_path, ladder, monkeypatch
):
    """T44."""

    def full(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(os, "mkdir", full)
        record = RecordWriter(tmp_path / "record", load_mesh(ladder), mode="run")
    record.close()
    assert (tmp_path / "record/lost").is_dir()


def test_a_run_that_starts_on_a_frozen_disk_audits_and_counts_the_one_before_after_the_thaw(
    tmp_path, ladder, monkeypatch
):
    """W50."""
    begin_record(out := tmp_path / "record", ladder)
    (out / folders.OPEN_ENDED).touch()
    thawed, audited = threading.Event(), AsyncMock()
    monkeypatch.setattr(Path, "touch", lambda _: thawed.wait())
    monkeypatch.setattr(record_place, "PATIENCE_S", 0)
    monkeypatch.setattr(record_place, "audit_in_turn", audited, raising=False)
    with ExitStack() as afterwards:
        place = record_place.RecordPlace(Job(Scenario(MAX_SECONDS), out, is_service=True), afterwards)
        restarts = place.restarts
        thawed.set(), place.claim(), place.release()
        eventually(lambda: restarts, "the earlier records to be counted")  # The claim does not wait for that.
        assert len(restarts) == 1 and place.owes_audits
        asyncio.run(place.audit_earlier())
    audited.assert_awaited_once_with([tmp_path / "record.1"])


FREEZES = """
import os, sys, time
fsync, out = os.fsync, sys.argv[-1]
def held_up(descriptor):
    while os.readlink(f"/proc/self/fd/{descriptor}").startswith(out) and os.path.exists(f"{out}-frozen"):
        time.sleep(0.05)
    fsync(descriptor)
os.fsync = held_up
"""


def test_a_run_starts_while_the_last_waits_to_save_its_end_and_neither_loses_a_row(start, ladder, tmp_path):
    """T54, and D31."""
    words = ("run", ladder, *LEAN, "--state", tmp_path / "state")
    last = start(*words, program=with_patch(FREEZES)).until_ready()
    (frozen := Path(f"{last.record}-frozen")).touch()
    last.let_frames_pass(200)
    last.process.send_signal(signal.SIGTERM)
    eventually(lambda: "the next run may start" in last.stderr, "the last run to free its ports")
    last.process.send_signal(signal.SIGTERM)

    port = int(last.url.rpartition(":")[2])
    run = start(*words, "--port", port, port=port, record=last.record).until_ready()
    run.let_frames_pass(130)
    frozen.unlink()

    assert last.wait() == 0, last.stderr
    assert run.stop()["whole"]
    assert json.loads(Path(f"{run.record}.1/report.json").read_text())["whole"]


def test_the_recorders_time_to_save_its_end_begins_once_the_disk_answers(tmp_path):
    """D31."""
    thawed, seen = threading.Event(), []
    with ExitStack() as afterwards:
        place = record_place.RecordPlace(Job(Scenario(1), tmp_path / "record"), afterwards)
        place.writers.callback(thawed.wait)
        place.leave()
        threading.Timer(record_place.PATIENCE_S + 0.5, thawed.set).start()
        place.release(lambda: seen.append(thawed.is_set()))
    assert seen == [True]


def test_a_run_that_lost_the_folder_to_another_that_waited_too_gets_it_afterwards(tmp_path, ladder):
    """T54."""
    with ExitStack() as afterwards:
        job = Job(Scenario(1), tmp_path / "record")
        first, second = (record_place.RecordPlace(job, afterwards) for _ in range(2))
        first.claim(), RecordWriter(first.path, load_mesh(ladder), mode="run").close()
        with pytest.raises(UserError, match="another run"):
            second.claim()
        first.leave(), first.release(), second.claim(), second.release()
        assert (first.path.resolve().name, second.path.resolve().name) == ("record.1", "record")


TURNS_READ_ONLY = """
import errno, os, sys
from lanterncast.emulator.cluster import conductor
out, count, real = sys.argv[-1], conductor.Conductor._count, {"mkdir": os.mkdir, "rename": os.rename}
def refusing(call):
    def refuse(path, *args, **kwargs):
        if str(path).startswith(out):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return call(path, *args, **kwargs)
    return refuse
async def mend_and_count(self, first_frame):
    vars(os).update(real)
    await count(self, first_frame)
vars(os).update({name: refusing(call) for name, call in real.items()})
conductor.Conductor._count = mend_and_count
"""


@pytest.mark.parametrize("has_record", [True, False])
def test_a_disk_that_has_turned_read_only_is_waited_out(start, ladder, tmp_path, has_record):
    """T61. One that never took a record is likelier to be a mistake."""
    out, scenario = tmp_path / "out", write_scenario(tmp_path, 0.5, controllers=1)
    if has_record:
        begin_record(out, ladder)
    run = start("run", ladder, *LEAN, "--scenario", scenario, record=out, program=with_patch(TURNS_READ_ONLY))
    assert run.wait() == (0 if has_record else 2), run.stderr
    assert (out / "later.1/report.json").exists() if has_record else f"{out}: cannot start" in run.stderr


KEEPS_ITS_FILES = """
import ctypes, sys
libc, stack = ctypes.CDLL(None), ctypes.create_string_buffer(1 << 16)
top, shares_files = ctypes.c_void_p(ctypes.addressof(stack) + (1 << 15) & ~15), 0x411
print(libc.clone(libc.sleep, top, shares_files, ctypes.c_void_p(600)), flush=True)
"""


def test_t54_a_run_starts_though_the_last_was_killed_inside_its_disk(start, ladder, tmp_path):
    """A process that shares its table of open files stands for the thread that cannot end."""
    words = ("run", ladder, *LEAN, "--state", tmp_path / "state")
    last = start(*words, program=with_patch(KEEPS_ITS_FILES))
    stuck = int(eventually(lambda: last.stdout, "the stand-in"))
    try:
        last.until_ready().close()
        port = int(last.url.rpartition(":")[2])
        run = start(*words, "--port", port, port=port, record=last.record).until_ready()
    finally:
        os.kill(stuck, signal.SIGKILL)
    assert Path(f"{run.record}.1/run.json").exists()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="T54: systemd waits for the exit")
def test_t54_a_command_can_exit_while_its_record_waits_for_the_disk(tmp_path, monkeypatch):
    thawed = threading.Event()
    with ExitStack() as afterwards:
        place = record_place.RecordPlace(Job(Scenario(1), tmp_path / "record", is_service=True), afterwards)
        monkeypatch.setattr(record_place, "PATIENCE_S", 0)
        place.writers.callback(thawed.wait)
        place.leave()
        (ending := threading.Thread(target=place.release)).start()
        ending.join(0.5)
        waited = ending.is_alive()
        thawed.set(), ending.join(60)
        assert not ending.is_alive()
    if waited:
        pytest.fail("it could exit only after the thaw")


def test_t54_a_run_that_began_on_a_frozen_disk_lets_the_next_start(tmp_path, ladder, monkeypatch):
    begin_record(out := tmp_path / "record", ladder)
    job, frozen_in, thawed = Job(Scenario(1), out), threading.Event(), threading.Event()
    with ExitStack() as afterwards, monkeypatch.context() as patch:
        afterwards.callback(thawed.set)
        patch.setattr(Path, "touch", lambda _: (frozen_in.set(), thawed.wait()))
        patch.setattr(record_place, "PATIENCE_S", 0)
        last = record_place.RecordPlace(job, afterwards)
        frozen_in.wait()
        patch.setattr(record_place, "PATIENCE_S", 60)
        with pytest.raises(UserError, match="another run"):
            record_place.RecordPlace(job, afterwards)
        last.leave()
        patch.setattr(record_place, "PATIENCE_S", 0.5)
        run = record_place.RecordPlace(job, afterwards)
        thawed.set(), run.claim(), run.release()
        assert (tmp_path / "record.1/run.json").exists() and run.path.resolve() == out


@pytest.mark.parametrize("has_written", [False, True])
def test_t54_a_run_whose_successor_has_won_the_folder_saves_beside_it(tmp_path, ladder, has_written):
    with ExitStack() as afterwards:
        job = Job(Scenario(1), out := tmp_path / "record")
        last, run = (record_place.RecordPlace(job, afterwards) for _ in range(2))
        last.leave(), run.claim()
        if has_written:
            RecordWriter(run.path, load_mesh(ladder), mode="run").close()
        RecordWriter(last.path, load_mesh(ladder), mode="run", take_folder=last.claim).close()
        last.release(), run.release()
        assert (run.path.resolve(), last.out) == (out, tmp_path / "record.1")
    assert (last.out / "run.json").exists() and (last.out / "numbered-1").exists()


def test_d38_a_run_that_waited_for_the_folder_is_not_refused_once_it_is_full(tmp_path, ladder, monkeypatch):
    """If it were refused even once, its recorder would not wait for another try."""

    def first_run_ends(_):
        RecordWriter(first.path, load_mesh(ladder), mode="run").close()
        first.release()

    with ExitStack() as afterwards:
        job = Job(Scenario(1), tmp_path / "record")
        first, second = (record_place.RecordPlace(job, afterwards) for _ in range(2))
        first.claim(), first.leave(), second.leave()
        monkeypatch.setattr(
            "lanterncast.emulator.cluster.folder_lock.time", SimpleNamespace(sleep=first_run_ends)
        )
        second.claim(), second.await_claim(), second.release()
        assert (first.path.resolve().name, second.path.resolve().name) == ("record.1", "record")
