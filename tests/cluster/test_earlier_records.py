"""Which earlier records are audited, kept and deleted."""

import errno
import json
import shutil
import threading
from contextlib import ExitStack
from pathlib import Path

import pytest

from lanterncast.emulator.cluster import backlog, folders, record_place
from lanterncast.emulator.cluster.job import Job
from lanterncast.model.scenario import MAX_SECONDS, Scenario
from tests.cluster.record_rig import RELEASED, begin_record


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


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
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
