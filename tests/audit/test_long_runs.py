"""T22: what the audit holds of a long run. Memory is counted by tracemalloc, so load does not matter."""

import json
import tracemalloc
from dataclasses import replace

import pytest

from lanterncast.audit import examine, tables
from lanterncast.model import files
from lanterncast.model.record import RecordWriter
from lanterncast.model.tables import TRIMMED, TableWriter
from lanterncast.web.report.record import record_page
from tests.audit.stage import FIRST_FRAME, FIRST_PLAN, Stage

AIR_FRAMES = 300


@pytest.fixture(autouse=True)
def small_reads(monkeypatch):
    """Reading a file reserves room for the limit, untouched. tracemalloc would see no peak but that."""
    monkeypatch.setattr(files, "MAX_FILE_BYTES", 50_000)


@pytest.fixture(scope="module")
def played():
    return Stage(None).play()


def capped(played, directory, frames, filmed=False):
    """A run of which a cap has left the air only after `frames`. Earlier pictures are there if `filmed`."""
    with RecordWriter(directory, played.mesh, mode="simulate") as record:
        record.info.version = played.version
        record.commit(0, FIRST_PLAN)
        record.start_counting(FIRST_FRAME)
        record.stop_counting(frames + AIR_FRAMES - 101)
        record.served.add(played.served)
        kept = (packet for packet in played.sent if packet.frame < AIR_FRAMES)
        moved = (replace(p, frame=p.frame + frames, seq=p.seq + frames * (p.layer > 0)) for p in kept)
        record.sent.add(tuple(vars(packet).values()) for packet in moved)
    pictures = TableWriter(directory, "pictures", "long")
    for start in range(0 if filmed else frames, frames + AIR_FRAMES, 4000):
        left = range(start, min(start + 4000, frames + AIR_FRAMES), 4)
        pictures.add((f, f // 4, k, f, f + 4, 2000, f % 100 == 0, 1, 0) for f in left for k in (1, 2, 3))
        pictures.flush()
    (directory / f"{TRIMMED}{frames}").touch()
    return directory


def write_log(record, name, lines):
    (record / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def peak_bytes(record):
    """The lower of two, since now and then Python enlarges a table of its own."""
    return min(traced_audit(record), traced_audit(record))


def traced_audit(record):
    tracemalloc.start()
    try:
        report = examine(record).report
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert report.ok and report.transmissions
    return peak


@pytest.fixture
def record(played, tmp_path):
    examine(directory := capped(played, tmp_path / "record", 200_000))  # It also loads the compiled loops.
    return directory


def test_pictures_are_not_held(played, tmp_path, record):
    """T22."""
    short, long = (peak_bytes(capped(played, tmp_path / str(n), 4 * n, filmed=True)) for n in (5000, 25_000))
    assert (long - short) / 20_000 < 100


def pacing(count):
    return ({"frame": 10 * k, "wall_s": k / 10} for k in range(count))


def more_access_points(record, count):
    mesh = json.loads((record / "mesh.json").read_text())
    mesh["access_points"] += [{"id": f"more{k}", "relay": "r1", "asks": 2} for k in range(count)]
    (record / "mesh.json").write_text(json.dumps(mesh))


def test_pacing_samples_are_packed(record):
    """T22."""
    before = peak_bytes(record)
    write_log(record, "pacing", pacing(20_000))
    assert (peak_bytes(record) - before) / 20_000 < 80


def test_viewers_counts_are_packed(record):
    """T22."""
    more_access_points(record, 100)
    before = peak_bytes(record)
    lines = ({"frame": 10 * k, "ap": f"more{k % 100}", "counts": [k % 7, 1]} for k in range(10_000))
    write_log(record, "viewers", lines)
    assert (peak_bytes(record) - before) / 10_000 < 40


def test_only_one_access_points_stretches_are_held_at_a_time(record):
    """T22."""
    served = TableWriter(record, "served", "changes")
    served.add((200 + 100 * k, 1, 3 - k % 2) for k in range(500))
    served.close()
    before = peak_bytes(record)
    more_access_points(record, 50)
    assert (peak_bytes(record) - before) / (50 * 500) < 10


@pytest.mark.xfail(strict=True, reason="T22: the audit still keeps a few numbers for each line of a log")
def test_a_longer_log_takes_no_more_memory(record):
    write_log(record, "pacing", pacing(10_000))
    before = peak_bytes(record)
    write_log(record, "pacing", pacing(30_000))
    assert peak_bytes(record) - before < 50_000


@pytest.mark.parametrize("part_frames", [1, 7])
def test_how_the_pictures_are_parted_changes_nothing(stage, monkeypatch, part_frames):
    """T22. Whatever is carried from one picture to the next must be carried from part to part."""
    stage.play().packet(900, relay=0).seq = 1200
    rows = [list(row) for row in stage.pictures if not 600 <= row[0] < 700]
    for row in rows:
        row[8] = 3 if 200 <= row[0] < 400 else 0
        row[3] -= 2 * (row[0] == 1000)
    stage.pictures = rows
    whole = examine(record := stage.write())
    assert whole.report.source_outages and whole.report.breach_counts["seq-repeats"] == 3

    windows = tables.TableReader.windows

    def small_windows(table, start, end):
        with monkeypatch.context() as patch:
            if "picture" in table.read(0, 0):
                patch.setattr(tables, "WINDOW_FRAMES", part_frames)
            return list(windows(table, start, end))

    monkeypatch.setattr(tables.TableReader, "windows", small_windows)
    parted = examine(record)
    assert parted.report == whole.report and record_page(parted) == record_page(whole)
