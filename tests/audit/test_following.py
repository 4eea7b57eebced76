"""An audit that follows a record as it grows finds what one audit of the finished record does."""

import gc
import json
from contextlib import nullcontext
from dataclasses import replace
from functools import cache
from types import SimpleNamespace

import pytest
from msgspec import structs

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.record import history_cap
from lanterncast.record import tables as written
from lanterncast.record.record import RecordWriter
from lanterncast.system import durable
from lanterncast.tools.audit import examine, following, replay, run, schedule, tables
from lanterncast.tools.audit.following import Following
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.web.report.night_page import Chapter
from tests.audit.stage import CYCLE, FIRST_PLAN, Stage, revised

DELAY = 100


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(tables, "WINDOW_FRAMES", 90)
    monkeypatch.setattr(written, "FILE_FRAMES", 200)
    monkeypatch.setattr(durable, "SAVE_S", 3600)
    monkeypatch.setattr(durable.os, "fsync", lambda _: None)


def save(record):
    record._saver.save()
    record._air._saver.save()


def follow_every_record(monkeypatch, follower, period=130):
    reached = RecordWriter.reached

    def reach_and_follow(record, frame):
        reached(record, frame)
        if frame % period == 0:
            save(record)
            follower.read()
            follower.play()

    monkeypatch.setattr(RecordWriter, "reached", reach_and_follow)


@pytest.mark.parametrize(
    ("seed", "options"),
    [
        (1, {"lossy": True}),
        (2, {"maintenance": True, "head_ends": 2}),
        (3, {"growth": True, "maintenance": True}),
    ],
)
def test_a_simulated_night_is_judged_alike(tmp_path, monkeypatch, seed, options):
    follow_every_record(monkeypatch, follower := Following(tmp_path, is_capped=False))
    run_seed(seed, 12, tmp_path, **options)
    whole = examine(tmp_path).report
    assert follower.position > whole.last_frame - 700 and (follower.beginnings == 1 or "growth" in options)
    assert follower.finish().report == whole


class Show:
    """The stage's city for any length of time, with a delay. It saves 200 frames at a time."""

    def __init__(self, directory, frames, cap_bytes=None):
        self.directory, self.frames, self.cap_bytes = directory, frames, cap_bytes
        self.stage = Stage(None).play()
        self.collisions, self.unheard, self.late_rows = (), (), {}
        self.follower = Following(directory, is_capped=bool(cap_bytes))

    def write(self, between=lambda frame: None):
        stage = self.stage
        with RecordWriter(
            self.directory, stage.mesh, mode="simulate", cap_bytes=self.cap_bytes, delay_s=1
        ) as record:
            record.info.version = 1  # Its relays forward in the very next slot.
            record.start_counting(200)
            record.serve([(DELAY, relay, 2, 0) for relay in range(6)])
            for start in range(0, self.frames, 100):
                self._write_from(record, start)
                if start == self.frames - 300:
                    record.stop_counting(start)
                record.reached(start + 100)
                if start % 200:
                    save(record)
                    between(start + 100)
        return self.directory

    def follow(self, _frame):
        self.follower.read()
        self.follower.play()

    def _write_from(self, record, start):
        epoch = 1 + start // 500
        if start % 500 == 0:
            record.commit(start, revised(FIRST_PLAN, epoch, r2={"slots": ((2, 3 + epoch % 2), (12,))}))
        first = [packet for packet in self.stage.sent if packet.frame < 100]
        sent = [
            replace(p, frame=p.frame + start, seq=p.seq + start * (p.layer > 0), epoch=epoch) for p in first
        ]
        sent += [
            replace(p, slot=0) for p in sent if p.frame in self.collisions and (p.relay, p.layer) == (1, 0)
        ]
        record.sent.add(tuple(vars(packet).values()) for packet in sent)
        record.lost.add((frame, 2, 3, 2) for frame in self.unheard if start <= frame < start + 100)
        left = range(start, start + 100, CYCLE)
        record.pictures.add(
            (f, f // 4, k, f, f + 4, 2000, f % 100 == 0, 1, 0) for f in left for k in (1, 2, 3)
        )
        record.serve(self.late_rows.get(start, []))


def spoilt(directory, frames, cap_bytes=None):
    show = Show(directory, frames, cap_bytes)
    show.collisions, show.unheard = (701, frames - 699), (1210, frames - 1290)
    return show


SPOILT = {"slot-not-given": 2, "collision": 2, "served-unheard-video": 2}


def test_z1743_what_earlier_rounds_have_read_is_let_go(tmp_path):
    """It is held in cycles, and a follower's collector seldom gets as far as those."""
    show, held = Show(tmp_path, 9000), []

    def follow_and_count(frame):
        show.follow(frame)
        if frame % 1000 == 0:
            held.append(sum(type(each) is Footage for each in gc.get_objects()))

    gc.collect()
    gc.disable()
    try:
        show.write(follow_and_count)
    finally:
        gc.enable()
    assert max(held) <= 16  # There are 45 rounds, and 15 in each 30 s.


class OneThread(nullcontext):
    """Does each job as soon as it is given, or only when its result is needed."""

    def __init__(self, is_eager):
        super().__init__(self)
        self._is_eager = is_eager

    def submit(self, job, *arguments):
        result = cache(lambda: job(*arguments))
        if self._is_eager:
            result()
        return SimpleNamespace(result=result)


@pytest.mark.parametrize("is_eager", [True, False], ids=["soonest", "latest"])
def test_threads_find_the_same_collisions_as_one(tmp_path, monkeypatch, is_eager):
    show = spoilt(tmp_path, 3000)
    show.collisions = range(701, 2301, CYCLE)
    threaded = examine(record := show.write()).report
    monkeypatch.setattr(replay, "ThreadPoolExecutor", lambda _: OneThread(is_eager))
    assert threaded.collisions == len(show.collisions) and examine(record).report == threaded


def test_each_frame_is_played_once_and_its_breaches_are_found(tmp_path, monkeypatch):
    show, frames, check = spoilt(tmp_path, 3000), [], schedule.ScheduleCheck.check
    monkeypatch.setattr(
        schedule.ScheduleCheck, "check", lambda own, sent: frames.extend({*sent.frame}) or check(own, sent)
    )
    show.write(show.follow)
    assert len(frames) > 2500
    report = show.follower.finish().report
    assert sorted(frames) == list(range(3000))
    assert report.breach_counts == SPOILT and report == examine(tmp_path).report


def test_a_row_that_comes_after_its_frame_was_played_makes_it_begin_anew(tmp_path):
    show = Show(tmp_path, 3000)
    show.late_rows = {
        2000: [(500, 3, 0, -1), (700, 3, 2, 170)]
    }  # It then played 20 frames behind the encoder.
    show.write(show.follow)
    assert show.follower.beginnings == 2 and show.follower.finish().report == examine(tmp_path).report


@pytest.fixture
def short_memory(monkeypatch):
    for module in (replay, run):
        monkeypatch.setattr(module, "WARM_UP_S", 9)
    monkeypatch.setattr(following, "SEAL_BEHIND_S", 5)
    monkeypatch.setattr(history_cap, "MOST_SHARE", 1)  # The air of so small a city takes little room.


def without_notes(report):
    return structs.replace(report, notes=[])


@pytest.mark.parametrize("killed_at", [None, 4000])
def test_a_capped_show_is_judged_whole_even_if_its_follower_is_replaced(tmp_path, short_memory, killed_at):
    show = spoilt(tmp_path / "capped", 6000, cap_bytes=160_000)

    def follow(frame):
        if frame == killed_at:
            show.follower = Following(show.directory, is_capped=True)
        show.follow(frame)

    record, uncut = show.write(follow), examine(spoilt(tmp_path / "whole", 6000).write()).report
    assert written.trimmed_before(record) > 2000 and not (record / "epochs/1.json").exists()
    assert without_notes(examine(record).report) == uncut  # as if it had been killed at the very end
    (audit := show.follower.finish()).keep()
    assert without_notes(audit.report) == uncut and uncut.whole and uncut.breach_counts == SPOILT
    assert examine(record).report == audit.report


def test_breaches_outlast_even_the_frames_that_a_cap_forgets(tmp_path, short_memory, monkeypatch):
    monkeypatch.setattr(history_cap, "MOST_SHARE", 0.5)
    monkeypatch.setattr(history_cap, "MARGIN_FRAMES", 300)
    show = spoilt(tmp_path, 9000, cap_bytes=170_000)
    show.write(show.follow)
    assert written.trimmed_before(tmp_path, written.FORGOTTEN) > 1500
    assert sum(path.stat().st_size for path in tmp_path.rglob("*") if path.is_file()) < 1.1 * show.cap_bytes
    (audit := show.follower.finish()).keep()
    assert audit.report.breach_counts == SPOILT and not audit.report.whole
    assert examine(tmp_path).report == audit.report and len(list(tmp_path.glob("whole/audit-*"))) < 60


def test_what_the_cap_took_before_it_was_checked_is_not_claimed(tmp_path, short_memory):
    show = spoilt(tmp_path, 6000, cap_bytes=160_000)
    show.write(lambda frame: show.follow(frame) if frame <= 1000 else None)
    report = show.follower.finish().report
    assert not report.whole and report.air_checked_from_frame == written.trimmed_before(tmp_path) > 1500
    assert report.collisions == 2 and report.breach_counts["served-unheard-video"] == 1


def test_a_follower_that_the_cap_has_overtaken_gets_ahead_of_it_again(tmp_path, short_memory):
    """1281. Between its reading and its playing, the cap always takes another file."""
    show = spoilt(tmp_path, 7000, cap_bytes=10**9)

    def trim():
        path, name = min(written.written_files(tmp_path, "sent").items())
        written.raise_mark(tmp_path, written.TRIMMED, name.last_frame + 1)
        path.unlink()

    def follow(frame):
        if frame >= 6000:
            show.follower.read()
        if frame >= 5800:
            trim()
            show.follower.play()

    show.write(follow)
    assert show.follower.position > 6000
    report = show.follower.finish().report
    assert 0 < report.air_checked_from_frame < written.trimmed_before(tmp_path)


def test_air_that_a_chapter_covers_is_checked_again_while_it_is_on_record(tmp_path, short_memory):
    """1280."""
    show = Show(tmp_path, 6000, cap_bytes=160_000)
    show.write(show.follow)
    show.follower.finish().keep()
    frame = written.trimmed_before(tmp_path) + 410
    assert examine(tmp_path).report.all_kept and frame > 2000
    rows = {"sent": (frame, 0, 1, 1 + frame // 500, 1, frame - 9, -1, 540, 0), "lost": (frame + 20, 2, 3, 2)}
    for name, row in rows.items():
        table = written.TableWriter(tmp_path, name, "planted")
        table.add([row])
        table.close()
    assert examine(tmp_path).report.breach_counts.keys() == SPOILT.keys()


def test_no_chapter_stands_for_air_that_is_all_still_on_record(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "WORTH_KEEPING", 1)
    examine(spoilt(tmp_path, 3000, cap_bytes=80_000).write()).keep()
    assert written.trimmed_before(tmp_path) and any(tmp_path.glob("whole/audit-checked-*"))
    (tmp_path / "events.jsonl").write_text(json.dumps({"frame": 2600, "do": "kill", "relays": ["r1"]}) + "\n")
    assert "sent-unheard-video" in examine(tmp_path).report.breach_counts


def test_a_damaged_chapter_counts_for_nothing(tmp_path, short_memory):
    show = spoilt(tmp_path, 6000, cap_bytes=160_000)
    show.write(show.follow)
    [first] = tmp_path.glob("whole/audit-checked-0-*")
    first.write_bytes(first.read_bytes()[:-9])
    report = examine(tmp_path).report
    assert not report.whole and report.collisions == 1


def test_an_audit_is_recalled_until_the_record_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "WORTH_KEEPING", 1)
    audit = examine(spoilt(tmp_path, 3000).write())
    assert run.recall(tmp_path) is None
    audit.keep()
    with monkeypatch.context() as patch:
        patch.delattr(replay.Replay, "play")
        recalled = run.recall(tmp_path)
        assert (
            recalled.report == audit.report and Chapter("a", recalled).details == Chapter("a", audit).details
        )
    (tmp_path / "events.jsonl").write_text(json.dumps({"frame": 900, "do": "kill", "relays": ["r1"]}) + "\n")
    assert run.recall(tmp_path) is None and "sent-unheard-video" in examine(tmp_path).report.breach_counts
