"""Records after a kill, a power cut, a full disk or a restarted recorder."""

import errno
import os
import shutil
import time
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.record.record import AirWriter, RecordWriter
from lanterncast.system import durable
from lanterncast.tools.audit import run_audit
from tests.audit.stage import END, FIRST_FRAME, LAST_FRAME, city


class Recording:
    """Writes a stage's run as a real one is written: frame by frame, and the air's share apart."""

    def __init__(self, stage):
        self.stage = stage
        self.main = RecordWriter(stage.directory, stage.mesh, mode="run")
        self.air = AirWriter(stage.directory)
        self.main.info.version = stage.version
        self.main.start_counting(FIRST_FRAME)

    def write_main(self, start, end):
        """A relay reports a second late."""
        for frame, plan in (commit for commit in self.stage.commits if start <= commit[0] < end):
            self.main.commit(frame, plan)
        for frame, action in (entry for entry in self.stage.actions if start <= entry[0] < end):
            self.main.event(frame, action)
        self.main.pictures.add(row for row in self.stage.pictures if start <= row[0] < end)
        self.main.served.add(row for row in self.stage.served if start <= row[0] + 100 < end)
        self.main.pace(end, end / 100)

    def write_air(self, start, end):
        self.air.sent.add(tuple(vars(p).values()) for p in self.stage.sent if start <= p.frame < end)
        self.air.lost.add(row for row in self.stage.lost if start <= row[0] < end)
        self.air.reached(end)

    def wait_for_marks(self, main_end, air_end):
        deadline = time.monotonic() + 60
        marks = [self.stage.directory / "whole" / name for name in (f"main-0-{main_end}", f"air-0-{air_end}")]
        while not all(mark.exists() for mark in marks):
            assert time.monotonic() < deadline
            time.sleep(0.01)

    def close(self):
        self.main.stop_counting(LAST_FRAME)
        self.air.close()
        self.main.close()


class Disk:
    """Remembers what has been synced, which is all that a power cut leaves."""

    def __init__(self, monkeypatch):
        self._contents, self._entries = {}, {}
        monkeypatch.setattr(os, "fsync", self._fsync)

    def _fsync(self, descriptor):
        path, inode = Path(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor).st_ino
        if path.is_dir():
            self._entries[inode] = {e.name: (e.inode(), e.is_dir()) for e in os.scandir(path)}
        else:
            self._contents[inode] = path.read_bytes()

    def after_power_cut(self, inode, into):
        into.mkdir()
        for name, (child, is_folder) in self._entries.get(inode, {}).items():
            if is_folder:
                self.after_power_cut(child, into / name)
            else:
                (into / name).write_bytes(self._contents.get(child, b""))
        return into


@pytest.fixture(autouse=True)
def quick_saves(monkeypatch):
    monkeypatch.setattr(durable, "SAVE_S", 0.02)


@pytest.fixture
def broken_at_910(stage):
    stage.lost.append((910, 2, 3, 2))
    stage.serve([3], (912, 0), (1004, 2))
    return stage.play()


@pytest.mark.parametrize(("main_end", "air_end"), [(1000, 1300), (1300, 950), (1300, 1300)])
def test_a_power_cut_leaves_a_record_that_is_judged_as_far_as_all_of_it_goes(
    broken_at_910, tmp_path, monkeypatch, main_end, air_end
):
    disk, recording = Disk(monkeypatch), Recording(broken_at_910)
    recording.write_main(0, 500), recording.write_air(0, 500), recording.wait_for_marks(500, 500)
    recording.write_main(500, main_end), recording.write_air(500, air_end)
    recording.wait_for_marks(main_end, air_end)
    recording.main._saver.save(), recording.air._saver.save()  # the mark's own sync may be under way
    left = disk.after_power_cut(tmp_path.stat().st_ino, tmp_path / "left") / "record"
    recording.close()
    report = run_audit(left)
    assert report.ok and not report.whole and "cut short" in report.notes[0]
    assert (report.first_frame, report.last_frame) == (100, min(main_end, air_end) - 201)
    assert report.longest_outage_s == (0.92 if report.last_frame > 1004 else 0)


@pytest.fixture
def killed(stage, tmp_path):
    """After 13 s, with an oversize packet in frame 600."""
    stage.play().packet(600, relay=1).bytes = 541
    recording = Recording(stage)
    for start, end in ((0, 1000), (1000, 1300)):
        recording.main.pictures.flush()
        recording.write_main(start, end), recording.write_air(start, end), recording.wait_for_marks(end, end)
    recording.main._saver.save()
    left = shutil.copytree(stage.directory, tmp_path / "left")
    recording.close()
    return left


def test_torn_ends_cost_only_themselves_and_hide_no_breach(killed):
    with (killed / "events.jsonl").open("ab") as events, (killed / "commits.jsonl").open("ab") as commits:
        events.write(b'{"frame": 1310, "do": "ki')
        commits.write(b'{"epoch": 2, "frame": 1310}\n\0\0\0\0"frame": 1320}\n')
    max((killed / "pictures").iterdir()).write_bytes(b"")
    report = run_audit(killed)
    assert (report.breach_counts, report.last_frame) == ({"oversize-packet": 1}, 799)


def test_an_empty_record_is_no_pass(tmp_path, capsys):
    with RecordWriter(tmp_path / "record", city(), mode="run") as record:
        record.start_counting(78)
    assert main(["audit", str(tmp_path / "record")]) == 2
    assert "holds no transmissions" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["run.json", "pacing.jsonl", "viewers.jsonl"])
def test_a_truncated_optional_file_costs_nothing_else(broken_at_910, name):
    expected = broken_at_910.audit()
    (broken_at_910.directory / name).write_text('{"frame": 8')
    report = run_audit(broken_at_910.directory)
    assert report.ok and report.figures() == expected.figures() and name in report.notes[0]


@pytest.mark.parametrize(("lie", "counts"), [(False, {}), (True, {"served-unheard-video": 1})])
def test_a_restarted_recorder_leaves_a_stated_gap_and_both_sides_are_checked(stage, lie, counts):
    stage.lost += [(1310, 2, 3, 2)] * lie
    recording = Recording(stage.play())
    recording.write_main(0, END), recording.write_air(0, 500), recording.air.close()
    recording.air = AirWriter(stage.directory, 900)
    recording.write_air(900, END), recording.close()
    report = run_audit(stage.directory)
    assert (report.breach_counts, report.whole, report.air_gaps) == (counts, False, [(500, 900)])
    assert "500 to 899" in report.notes[0] and report.last_frame == LAST_FRAME


@pytest.mark.parametrize(
    ("freed", "room_rows", "gaps", "last_frame"),
    [(True, 10**6, [], LAST_FRAME), (True, 2000, [(600, 1000)], LAST_FRAME), (False, 10**6, [], 399)],
    ids=["for a while", "for longer than memory lasts", "for good"],
)
def test_a_full_disk_raises_nothing_and_spoils_nothing(
    broken_at_910, monkeypatch, caplog, freed, room_rows, gaps, last_frame
):
    def refuse(path, mode="r", *args, **kwargs):
        if "r" not in mode:
            raise OSError(errno.ENOSPC, "No space left on device")
        return opened(path, mode, *args, **kwargs)

    opened, recording = Path.open, Recording(broken_at_910)
    recording.write_main(0, 600), recording.write_air(0, 600), recording.wait_for_marks(600, 600)
    with monkeypatch.context() as full:
        full.setattr(Path, "open", refuse)
        full.setattr(durable, "MAX_UNSAVED_ROWS", room_rows)
        recording.write_main(600, 1000), recording.write_air(600, 999)
        recording.air.sent.flush(), recording.write_air(999, 1000), recording.main._saver.save()
        if not freed:
            recording.close()
    if freed:
        recording.write_main(1000, END), recording.write_air(1000, END), recording.close()
    report = run_audit(broken_at_910.directory)
    assert (report.ok, report.air_gaps, report.last_frame) == (True, gaps, last_frame)
    assert report.whole == (freed and not gaps) and "No space left" in caplog.text
