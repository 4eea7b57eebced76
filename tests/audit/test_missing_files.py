"""W3, W4: what a record lacks is never read as a promise kept, nor as one broken."""

import os
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.resolving import resolve
from lanterncast.model.world import World
from lanterncast.record import tables
from lanterncast.tools.audit import extent, run_audit
from lanterncast.tools.audit.spans import covers
from tests.audit.stage import FIRST_PLAN, LAST_FRAME, revised, verdict_on
from tests.audit.test_cut_short import Recording

UNSHOWN = {1: "not shown", 2: "not shown", 3: "not shown", 4: "not shown", 0: "kept", -1: "kept"}


@pytest.fixture
def recording(stage, monkeypatch):
    """Each table gets a new file every 200 frames. Each 100 lose a control packet and cost r5 a layer."""
    monkeypatch.setattr(tables, "FILE_FRAMES", 150)
    stage.commit(1100, revised(FIRST_PLAN, 2))
    stage.lost += [(frame, 119, 2, 3) for frame in range(3, 1700, 100)]
    stage.serve([5], *[(4 + 100 * k, 1 + k % 2) for k in range(1, 16)])
    recording = Recording(stage.play())
    yield recording
    recording.close()


def play(recording, start, end):
    for frame in range(start, end, 100):
        recording.write_main(frame, frame + 100), recording.write_air(frame, frame + 100)
    recording.main._saver.save(), recording.air._saver.save()
    return recording.stage.directory


@pytest.fixture
def record(recording):
    play(recording, 0, 1700), recording.close()
    assert run_audit(recording.stage.directory).all_kept
    return recording.stage.directory


@pytest.mark.parametrize("table", ["sent", "lost"])
@pytest.mark.parametrize(
    "which", [slice(1), slice(2, 3), slice(-2, None)], ids=["first", "third", "last two"]
)
def test_a_missing_file_of_the_air_is_a_gap_and_shows_nothing(record, table, which, capsys):
    for path in sorted((record / table).iterdir())[which]:
        path.unlink()
    report = run_audit(record)
    assert report.ok and report.air_gaps and not report.whole and report.verdicts == UNSHOWN
    assert main(["audit", str(record)]) == 3
    assert "Promises 1, 2, 3 and 4 are not shown: the record lacks the" in capsys.readouterr().out


@pytest.mark.parametrize("table", ["pictures", "served"])
@pytest.mark.parametrize("number", [0, 2, -1], ids=["first", "third", "last"])
def test_without_a_file_of_pictures_or_of_claims_nothing_can_be_judged(record, table, number):
    sorted((record / table).iterdir())[number].unlink()
    with pytest.raises(UserError, match=f"the file of {table}/ for frames"):
        run_audit(record)


@pytest.mark.parametrize("table", tables.COLUMNS)
@pytest.mark.parametrize("keep_folder", [False, True])
def test_nor_without_a_whole_table(record, table, keep_folder):
    shutil.rmtree(record / table)
    if keep_folder:
        (record / table).mkdir()
    with pytest.raises(UserError, match=f"the files of {table}/ are missing"):
        run_audit(record)


@pytest.mark.parametrize("spoil", [lambda path: path.unlink(), lambda path: path.write_text("{")])
def test_a_lost_plan_is_the_records_fault_and_not_the_stores(record, spoil):
    spoil(record / "epochs/2.json")
    report = run_audit(record)
    assert report.ok and report.verdicts == UNSHOWN and "epochs/2.json" in report.not_shown


def test_a_gap_hides_no_breach_beside_it(recording):
    recording.stage.packet(1300, relay=1).bytes = 541
    record = play(recording, 0, 1700)
    recording.close()
    sorted((record / "sent").iterdir())[2].unlink()
    assert run_audit(record).verdicts == UNSHOWN | {1: "broken"}


def test_w54_a_missing_file_of_losses_hides_no_breach_in_its_frames(recording):
    recording.stage.packet(500, relay=1).bytes = 541
    record = play(recording, 0, 1700)
    recording.close()
    sorted((record / "lost").iterdir())[1].unlink()
    report = run_audit(record)
    assert covers(report.air_gaps, 500) and report.verdicts == UNSHOWN | {1: "broken"}


@pytest.mark.parametrize("early", ["commits.jsonl", *tables.COLUMNS])
def test_a_backup_of_a_live_record_is_judged_as_far_as_its_oldest_part_goes(recording, tmp_path, early):
    recording.stage.commits.insert(1, (700, revised(FIRST_PLAN, 2)))
    recording.stage.commits[2] = (1100, revised(FIRST_PLAN, 3))
    for packet in recording.stage.sent:
        packet.epoch = 1 + (packet.frame >= 750) + (packet.frame >= 1150)
    before = shutil.copytree(play(recording, 0, 900), tmp_path / "before")
    backup = shutil.copytree(play(recording, 900, 1700), tmp_path / "backup")
    shutil.move(backup / early, tmp_path / "too late")
    shutil.move(before / early, backup / early)
    report = run_audit(backup)
    assert report.all_kept and not report.whole and 400 < report.last_frame < 900


def test_a_live_record_is_judged_as_it_was_when_the_audit_began(recording, monkeypatch):
    """The run goes on between the listing of the tables and their reading, and its cap deletes files."""
    record = play(recording, 0, 900)

    def go_on(directory):
        tables.trim(play(recording, 900, 1700), 1)
        return stated_ends(directory)

    stated_ends = extent.stated_ends
    monkeypatch.setattr(extent, "stated_ends", go_on)
    report = run_audit(record)
    assert report.all_kept and report.last_frame == 699 < LAST_FRAME


def test_a_backup_that_is_made_twice_into_one_folder_is_the_later_record(recording, tmp_path):
    """W27."""
    shutil.copytree(play(recording, 0, 400), tmp_path / "backup")
    play(recording, 400, 1700), recording.close()
    shutil.copytree(recording.stage.directory, tmp_path / "backup", dirs_exist_ok=True)
    assert run_audit(tmp_path / "backup") == run_audit(recording.stage.directory)


def test_a_backup_during_which_the_run_ended_is_not_whole(recording, tmp_path):
    """W28."""
    early = shutil.copy(play(recording, 0, 900) / "commits.jsonl", tmp_path)
    os.utime(early, (0, 0))
    record = play(recording, 900, 1700)
    recording.close()
    shutil.move(early, record / "commits.jsonl")
    os.utime(record / "mesh.json", (0, 0))  # As in a run that took real time.
    with pytest.raises(UserError, match="cannot be judged"):  # Its only commit is in frame 0.
        run_audit(record)


def test_a_log_that_has_been_cut_or_removed_shows_nothing(recording):
    """W29."""
    recording.stage.event(300, "kill", controllers=[2])
    recording.main.event(300, resolve(World(recording.stage.mesh), recording.stage.events[0][1]), "crash")
    record = play(recording, 0, 1700)
    recording.close()
    assert not run_audit(record).ok
    (record / "events.jsonl").unlink()
    assert set(run_audit(record).verdicts.values()) == {"not shown"}


def test_what_a_full_disk_never_took_is_not_shown_until_it_does(recording, monkeypatch):
    """W30."""
    record = play(recording, 0, 900)
    with monkeypatch.context() as full:
        full.setattr(tables, "write_together", lambda *_: Path("/dev/full").write_text("x"))
        play(recording, 900, 1700)
        assert run_audit(record).not_shown == "the run could not save its record from frame 900 on"
    assert run_audit(play(recording, 0, 0)).all_kept


def test_a_backup_whose_cap_mark_is_older_than_its_tables_blames_nobody(record):
    """W31."""
    tables.raise_mark(record, tables.TRIMMED, 300)
    for path in sorted((record / "sent").iterdir())[:3]:
        path.unlink()
    report = run_audit(record)
    assert report.ok and report.air_checked_from_frame == 600
    assert [verdict_on(promise, report) for promise in (1, 2, 3, 4, 0, -1)] == ["unchecked"] * 5 + ["kept"]


def test_w60_a_cap_that_leaves_no_transmission_to_check_leaves_the_rest_to_judge(recording):
    record = play(recording, 0, 900)
    tables.raise_mark(record, tables.TRIMMED, 800)
    report = run_audit(record)
    assert not report.transmissions and report.verdicts == UNSHOWN | {0: "not shown"}


def test_w2023_air_that_a_cap_took_unchecked_is_not_shown(record):
    tables.raise_mark(record, tables.TRIMMED, 300)
    report = run_audit(record)
    assert report.transmissions and report.verdicts == UNSHOWN | {0: "not shown"}
    assert report.not_shown == "a size cap removed transmissions before frame 300 unchecked"
    assert main(["audit", str(record)]) == 3


def test_files_that_share_a_number_and_no_frame_are_all_read(record):
    """W27."""
    expected = run_audit(record)
    for path in list((record / "sent").iterdir()):
        path.rename(path.with_stem(f"{path.stem[:21]}-split-0"))
    (record / "whole/air-0.json").unlink()
    assert run_audit(record) == expected


@pytest.mark.parametrize("early", ["commits.jsonl", "pictures"])
def test_such_a_backup_blames_nobody_after_a_copy_that_keeps_no_times(recording, early):
    """W38."""
    recording.stage.commits.insert(1, (700, revised(FIRST_PLAN, 2)))
    recording.stage.commits[2] = (1100, revised(FIRST_PLAN, 3))
    for packet in recording.stage.sent:
        packet.epoch = 1 + (packet.frame >= 750) + (packet.frame >= 1150)
    record = play(recording, 0, 1700)
    recording.close()
    if early == "pictures":
        pq.write_table(pq.read_table(newest := max((record / early).iterdir()))[:30], newest)
    else:
        (record / early).write_text("".join((record / early).read_text().splitlines(keepends=True)[:2]))
    for path in record.rglob("*"):
        os.utime(path, (1e9, 1e9))
    report = run_audit(record)
    assert report.ok and not report.whole and not report.all_kept


def test_a_log_that_was_edited_after_a_real_run_is_judged_as_it_stands(record):
    """W38."""
    os.utime(record / "mesh.json", (0, 0))
    (record / "commits.jsonl").write_text((record / "commits.jsonl").read_text().splitlines()[0])
    os.utime(record / "commits.jsonl", (4e9, 4e9))
    assert "uncommitted-epoch" in run_audit(record).breach_counts


class TestAPlanThatACapRemoved:
    """W37."""

    def capped(self, stage):
        stage.commit(300, revised(FIRST_PLAN, 2))
        return stage.play()

    def verdicts(self, stage):
        tables.trim(record := stage.write(), 1)
        assert not (record / "epochs/1.json").exists()
        report = run_audit(record)
        return {promise: verdict_on(promise, report) for promise in (1, 2, 3, 4)}

    def test_is_not_missed_unless_something_rests_on_it(self, stage):
        assert set(self.verdicts(self.capped(stage)).values()) == {"unchecked"}

    def test_cannot_show_that_a_relay_which_lagged_kept_to_its_slots(self, stage):
        stage.event(200, "pause", relays=["r3"])
        stage.event(1690, "resume", relays=["r3"])
        for packet in self.capped(stage).sent:
            if packet.relay == 3 and packet.frame >= 1690:
                packet.epoch, packet.slot = 1, 77
        record = stage.write()
        tables.raise_mark(record, tables.TRIMMED, 400)
        min((record / "sent").iterdir()).unlink()
        tables.trim(record, 10**9)
        assert not (record / "epochs/1.json").exists()
        assert verdict_on(1, run_audit(record)) == "not shown"

    def test_excuses_no_outage(self, stage):
        stage.event(100, "kill", controllers=[0, 1])
        stage.commit(900, revised(FIRST_PLAN, 2))
        stage.serve([3], (500, 0), (1004, 2))
        assert self.verdicts(stage.play())[4] == "not shown"


def test_a_mirror_that_holds_two_runs_is_not_judged(record, stage, tmp_path):
    """W44."""
    shutil.copytree(record, mirror := tmp_path / "mirror")
    shutil.rmtree(record)
    play(later := Recording(stage), 0, 900), later.close()
    shutil.copytree(record, mirror, dirs_exist_ok=True)
    with pytest.raises(UserError, match="cannot be judged: it holds the files of 2 runs"):
        run_audit(mirror)


@pytest.mark.parametrize("had_losses", [False, True])
def test_a_killed_run_needs_no_folder_for_a_table_without_rows(recording, tmp_path, had_losses):
    """D30: on a full disk none is made until it has a file. Nor does git or every archive keep one."""
    recording.stage.lost *= had_losses
    killed = shutil.copytree(play(recording, 0, 900), tmp_path / "killed")
    shutil.rmtree(killed / "lost")
    os.utime(killed / "whole", (0, 0))
    if had_losses:
        with pytest.raises(UserError, match="the files of lost/ are missing"):
            run_audit(killed)
    else:
        assert run_audit(killed).verdicts[3] == "kept"


@pytest.mark.parametrize("short", ["events.jsonl", "served"])
def test_a_short_part_of_a_copy_without_times_hides_no_breach_that_rests_on_others(recording, short):
    """W52."""
    stage = recording.stage
    stage.commits.append((1500, revised(FIRST_PLAN, 1)))
    stage.packet(1651, relay=3, layer=0).epoch = 9
    for frame, do in ((300, "kill"), (1400, "restart")):
        stage.event(frame, do, controllers=[2])
    stage.actions += [
        (frame, resolve(World(stage.mesh), replace(event, do="kill"))) for frame, event in stage.events
    ]
    stage.serve([1], (1580, 2))
    record = play(recording, 0, 1700)
    recording.close()
    if short == "served":
        pq.write_table(pq.read_table(newest := max((record / short).iterdir()))[:1], newest)
    else:
        (record / short).write_text((record / short).read_text().splitlines()[0])
    for path in record.rglob("*"):
        os.utime(path, (1e9, 1e9))
    report = run_audit(record)
    assert report.breach_counts.keys() >= {"commit-does-not-rise", "uncommitted-epoch"} and not report.whole


def test_a_short_lost_table_in_a_copy_without_times_hides_no_outage(recording):
    """W54."""
    recording.stage.serve([3], (1250, 0), (1600, 2))
    recording.stage.served.sort()
    record = play(recording, 0, 1700)
    recording.close()
    assert "outage" in run_audit(record).breach_counts or pytest.fail("no outage was planted")
    for path in sorted((record / "lost").iterdir())[-2:]:
        pq.write_table(pq.read_table(path)[:0], path)
    for path in record.rglob("*"):
        os.utime(path, (1e9, 1e9))
    assert "outage" in run_audit(record).breach_counts
