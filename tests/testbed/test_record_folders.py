"""What `--out` may move, and what becomes of a record when the next run comes."""

import asyncio
import errno
import itertools
import json
import os
import shutil
import signal
import threading
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import load_mesh
from lanterncast.model.record import AirWriter, RecordWriter, check_unused
from lanterncast.model.scenario import MAX_SECONDS, Scenario
from lanterncast.testbed import backlog, folders, record_place
from lanterncast.testbed.folders import make_way_for_record
from lanterncast.testbed.job import Job
from tests.testbed.rig import LEAN, Command, eventually, write_scenario

RELEASED = Path(__file__).parent.parent / "released"


def begin_record(out, ladder):
    RecordWriter(make_way_for_record(out), load_mesh(ladder), mode="run").close()


@pytest.mark.parametrize("files", [["epochs/good.json"], ["epochs/1.json", "mesh.json"], ["commits.jsonl"]])
def test_a_folder_that_only_resembles_a_record_is_not_moved(tmp_path, files):
    """D13."""
    for path in (paths := [tmp_path / "harbor" / name for name in files]):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    make_way_for_record(tmp_path / "harbor")
    assert all(path.exists() for path in paths)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_a_released_record_makes_way(tmp_path, release):
    out = shutil.copytree(RELEASED / release / "record", tmp_path / "record")
    assert not make_way_for_record(out).exists()


def test_a_power_cut_at_any_point_of_discarding_a_record_does_not_block_the_next(
    tmp_path, ladder, monkeypatch
):
    """T28."""
    out, cuts = tmp_path / "record", []
    begin_record(out, ladder)
    (out / "epochs/1.json").touch()

    def cutting(remove):
        def remove_and_cut(*args, **kwargs):
            remove(*args, **kwargs)
            cuts.append(shutil.copytree(out, tmp_path / f"cut{len(cuts)}"))

        return remove_and_cut

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", cutting(os.unlink)), patch.setattr(os, "rmdir", cutting(os.rmdir))
        folders.empty_record(out)
    assert len(cuts) > 10 and not any(out.iterdir())
    for left in cuts:
        begin_record(left, ladder)


def test_a_record_that_has_lost_its_plans_makes_way(tmp_path, ladder):
    """T28."""
    begin_record(out := tmp_path / "record", ladder)
    (out / "epochs").rmdir()
    begin_record(out, ladder)
    assert (tmp_path / "record.1/pictures").exists()


def test_a_link_to_a_record_survives_a_start_that_got_no_further_than_making_way(tmp_path, ladder):
    """T20."""
    (target := tmp_path / "big disk/record").mkdir(parents=True)
    (link := tmp_path / "record").symlink_to(target)
    begin_record(link, ladder)
    make_way_for_record(link)
    begin_record(link, ladder)
    assert (link / "run.json").exists() and (tmp_path / "big disk/record.1/run.json").exists()


def with_patch(lines):
    return "-c", f"{lines}\nfrom lanterncast.cli.main import main\nraise SystemExit(main())"


NEXT_RUN_COMES = """
import sys, pathlib
from lanterncast.cli import cluster_options as options
from lanterncast.testbed.folders import make_way_for_record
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
from lanterncast.testbed import conductor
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


def test_a_record_that_somebody_has_renamed_is_kept_even_if_its_name_ends_in_digits(tmp_path, ladder):
    """D17."""
    out = tmp_path / "record"
    for run in range(6):
        begin_record(out, ladder)
        (out / folders.OPEN_ENDED).touch()
        folders.cap_earlier_records(out, 1)
        if run == 1:
            (tmp_path / "record.1").rename(tmp_path / "record.50"), out.rename(tmp_path / "record.70")
    names = {path.name for path in tmp_path.glob("record*")}
    assert names == {"record.50", "record.70", "record.73", "record"}


@pytest.mark.parametrize(
    ("ended_in", "reported", "is_due"), [(900, 900, False), (900, 300, True), (None, 300, True)]
)
def test_a_report_from_the_middle_of_a_run_does_not_stand_for_its_audit(
    tmp_path, ladder, ended_in, reported, is_due
):
    """W19."""
    begin_record(out := tmp_path / "record", ladder)
    (out / "run.json").write_text(json.dumps({"last_frame": ended_in}))
    (out / "report.json").write_text(json.dumps({"ok": True, "last_frame": reported}))
    begin_record(out, ladder)
    assert backlog.unaudited(out) == [tmp_path / "record.1"] * is_due


def test_a_full_record_outlasts_quick_restarts_until_it_has_been_audited(tmp_path, ladder):
    """D22."""
    out, full = tmp_path / "record", tmp_path / "record.1"
    for size in (10**6, 0, 0, 0):
        begin_record(out, ladder)
        (out / folders.OPEN_ENDED).write_bytes(bytes(size))
        folders.cap_earlier_records(out, 10**6)
    assert full.exists()
    (full / folders.AUDITED).touch()
    folders.cap_earlier_records(out, 10**6)
    assert {path.name for path in tmp_path.glob("record*")} == {"record", "record.2", "record.3"}


def test_what_a_run_wrote_after_its_record_was_deleted_makes_way_too(ladder, tmp_path):
    """T40."""
    with RecordWriter(out := tmp_path / "record", load_mesh(ladder), mode="run") as record:
        record._saver.save()
        shutil.rmtree(out)
        record.start_counting(7)
    begin_record(out, ladder)
    assert (tmp_path / "record.1/pictures").exists()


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
from lanterncast.testbed import conductor, record_place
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


def test_no_part_of_a_record_blocks_the_next_start(tmp_path, ladder):
    """T44. By themselves, `mesh.json` and `run.json` are likelier to be the user's."""
    begin_record(whole := tmp_path / "whole", ladder)
    (whole / folders.OPEN_ENDED).touch()
    names = [path.name for path in whole.iterdir() if path.suffix != ".json"]
    for number, kept in enumerate(itertools.combinations_with_replacement(names, 2)):
        (out := tmp_path / f"left{number}").mkdir()
        for name in set(kept):
            (out / name).mkdir() if (whole / name).is_dir() else shutil.copy(whole / name, out)
        check_unused(make_way_for_record(out))


@pytest.mark.parametrize("left", ["a record", "an empty folder"])
def test_a_folder_that_holds_only_later_records_takes_one_more(tmp_path, ladder, left):
    """T46."""
    (later := tmp_path / "volume/later.1").mkdir(parents=True)
    if left == "a record":
        begin_record(later, ladder)
    assert make_way_for_record(later.parent) == later.with_name("later.2")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_the_cap_on_earlier_records_neither_counts_nor_deletes_the_users_files(tmp_path, ladder, release):
    """D27."""
    first = shutil.copytree(RELEASED / release / "record", out := tmp_path / "record").with_name("record.1")
    mine = ["film.mp4", "epochs/good.json", "sent/mine.parquet", "record/run.json"]
    (out / "record").mkdir(), (out / folders.OPEN_ENDED).touch()
    for name in mine:
        (out / name).write_bytes(bytes(5_000_000))
    for _ in range(2):
        begin_record(out, ladder)
        (out / folders.OPEN_ENDED).touch()
    folders.cap_earlier_records(out, 5_000_000)
    assert (first / "mesh.json").exists()
    folders.cap_earlier_records(out, 1)
    assert {str(path.relative_to(first)) for path in first.rglob("*") if path.is_file()} == set(mine)


@pytest.mark.parametrize("linked", ["record.1", "record.1/whole"])
def test_the_cap_deletes_nothing_through_a_link(tmp_path, ladder, linked):
    """D32."""
    for _ in range(3):
        begin_record(out := tmp_path / "record", ladder)
        (out / folders.OPEN_ENDED).touch()
    archive = (tmp_path / linked).rename(tmp_path / "archive")
    (tmp_path / linked).symlink_to(archive)
    before = set(archive.rglob("*"))
    folders.cap_earlier_records(out, 1)
    assert before and set(archive.rglob("*")) == before


@pytest.mark.parametrize("name", ["events.jsonl", "viewers.jsonl", "sources.jsonl"])
def test_a_folder_that_holds_only_a_scenario_with_a_logs_name_is_refused(tmp_path, name):
    """D33."""
    (out := tmp_path / "festival").mkdir()
    (out / name).write_text('{"seconds": 5}\n')
    with pytest.raises(UserError, match="not empty"):
        check_unused(make_way_for_record(out))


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
from lanterncast.testbed.job import Job
from lanterncast.testbed.record_place import RecordPlace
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


TURNS_READ_ONLY = """
import errno, os, sys
from lanterncast.testbed import conductor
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


@pytest.mark.parametrize("is_link", [True, False])
@pytest.mark.parametrize("hangs", [True, False], ids=["hung", "dead"])
def test_an_archive_behind_an_earlier_record_costs_the_new_one_nothing(
    tmp_path, ladder, monkeypatch, hangs, is_link
):
    """T63."""
    begin_record(archive := tmp_path / ("archive" if is_link else "record.1"), ladder)
    if is_link:
        (tmp_path / "record.1").symlink_to(archive)
    stat, over = Path.stat, threading.Event()

    def stat_unless_archived(path, **options):
        if path.parent.name == "record.1":
            over.wait(20 * hangs), over.set()
            raise OSError(errno.ENOTCONN, "Transport endpoint is not connected")
        return stat(path, **options)

    monkeypatch.setattr(Path, "stat", stat_unless_archived)
    with ExitStack() as afterwards:
        afterwards.callback(over.set)
        job = Job(Scenario(MAX_SECONDS), tmp_path / "record", 10**6, is_service=True)
        place = record_place.RecordPlace(job, afterwards)
        place.claim(), place.release()
        assert place.kept and not (hangs and over.is_set())


@pytest.mark.xfail(strict=True, raises=UserError, reason="bug T54 is open")
def test_a_run_can_start_while_the_last_waits_to_close_its_record(tmp_path, ladder, monkeypatch):
    """Without having said that it leaves, as when it was killed."""
    job, thawed = Job(Scenario(1), tmp_path / "record"), threading.Event()
    with ExitStack() as afterwards:
        last = record_place.RecordPlace(job, afterwards)
        record = RecordWriter(last.out, load_mesh(ladder), mode="run", take_folder=last.claim)
        record._saver.save()
        monkeypatch.setattr(os, "fsync", lambda _: thawed.wait())
        monkeypatch.setattr(record_place, "PATIENCE_S", 60)
        (ending := threading.Thread(target=lambda: (record.close(), last.release()))).start()
        afterwards.callback(ending.join), afterwards.callback(thawed.set)
        record_place.RecordPlace(job, afterwards)
