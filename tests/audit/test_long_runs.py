"""T22: what the audit holds of a long run. Memory is counted by tracemalloc, so load does not matter."""

import json
import tracemalloc
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest

from lanterncast.model import files
from lanterncast.record.record import RecordWriter
from lanterncast.record.tables import TRIMMED, TRIMMED_PLANS, TableWriter
from lanterncast.tools.audit import claims, examine, replay, shelf, spool, tables, timeline, timing
from lanterncast.tools.web.report.night_page import Chapter
from tests.audit.stage import FIRST_FRAME, FIRST_PLAN, Stage, revised
from tests.audit.test_following import OneThread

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
    """It uses no threads, since how far one has read ahead of another moves the peak by some 70 kB."""
    tracemalloc.start()
    try:
        with mock.patch.object(replay, "ThreadPoolExecutor", lambda _: OneThread(is_eager=True)):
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


def more_relays(record, count):
    """They have no links, so what they claim in the frames without transmissions is their own account."""
    mesh = json.loads((record / "mesh.json").read_text())
    mesh["relays"] += [{"id": f"more{k}", "x": 20_000, "y": 1000 * k} for k in range(count)]
    (record / "mesh.json").write_text(json.dumps(mesh))


def test_only_one_access_points_stretches_are_held_at_a_time(record):
    """T22."""
    served = TableWriter(record, "served", "changes")
    served.add((200 + 100 * k, 1, 3 - k % 2) for k in range(500))
    served.close()
    before = peak_bytes(record)
    more_access_points(record, 50)
    assert (peak_bytes(record) - before) / (50 * 500) < 10


def write_table(record, name, rows):
    table = TableWriter(record, name, "more")
    for row in rows:
        table.add([row])
    table.close()


def viewers(count):
    """Every 10 frames one of 100 access points asks for more than it gets, or stops."""
    return ({"frame": 10 * k, "ap": f"more{k % 100}", "counts": [1, 0, k // 100 % 2]} for k in range(count))


GROWTHS = {
    "pacing": lambda record, count: write_log(record, "pacing", pacing(count)),
    "viewers": lambda record, count: write_log(record, "viewers", viewers(count)),
    "events": lambda record, count: write_log(
        record, "events", (v | {"do": "viewers"} for v in viewers(count))
    ),
    "lost": lambda record, count: write_table(record, "lost", ((10 * k, 0, 1, 0) for k in range(count))),
    "served": lambda record, count: write_table(
        record, "served", ((200 + 10 * k, 6 + k % 100, k // 100 % 2) for k in range(count))
    ),
}


@pytest.mark.parametrize("part", GROWTHS)
def test_a_longer_log_or_table_takes_no_more_memory(played, tmp_path, record, monkeypatch, part):
    """T22. Of 100 relays or access points, one's share is still held at a time."""
    hold_little(monkeypatch, 500)
    peaks = []
    for count in (5000, 19_000):
        more_access_points(longer := capped(played, tmp_path / str(count), 200_000), 100)
        more_relays(longer, 100 * (part == "served"))
        GROWTHS[part](longer, count)
        peaks.append(peak_bytes(longer))
    assert (peaks[1] - peaks[0]) / 14_000 < 8


def weather(count):
    """Every 10 frames the link to r1 changes its loss, and stays usable."""
    loss = {"do": "loss", "links": [["r0", "r1"]], "one_way": True}
    return (loss | {"frame": 10 * k, "rate": (k % 19 + 1) / 100} for k in range(count))


def test_z1740_a_change_of_loss_leaves_only_its_frame_in_memory(played, tmp_path):
    """Each took over 1,000 bytes. What `Blame` keeps grows with the time, which is the same in both."""
    peaks = []
    for each_frame in (1, 4):
        longer = capped(played, tmp_path / str(each_frame), 20_000)
        write_log(longer, "events", (line for line in weather(2000) for _ in range(each_frame)))
        peaks.append(peak_bytes(longer))
    assert (peaks[1] - peaks[0]) / 6000 < 100


def test_more_commits_take_no_more_memory(played, tmp_path, record):
    """T22."""
    peaks = []
    for count in (2000, 6000):
        longer = capped(played, tmp_path / str(count), 200_000)
        write_log(longer, "commits", ({"epoch": k + 1, "frame": 30 * k} for k in range(count)))
        (longer / f"{TRIMMED_PLANS}{count + 1}").touch()
        peaks.append(peak_bytes(longer))
    assert (peaks[1] - peaks[0]) / 4000 < 8


def hold_little(monkeypatch, count):
    monkeypatch.setattr(spool, "HELD_NUMBERS", count)
    monkeypatch.setattr(shelf, "BLOCK_ROWS", count)
    monkeypatch.setattr(timeline, "BLOCK_ITEMS", count)
    monkeypatch.setattr(timing, "SAMPLES_HELD", count)
    monkeypatch.setattr(claims, "BLOCK_FRAMES", 10 * count)
    monkeypatch.setattr(tables, "BLOCK_FRAMES", 10 * count)


@pytest.mark.parametrize("disk", ["with room", "full"])
def test_how_little_is_held_changes_nothing(stage, monkeypatch, disk):
    """T22."""
    stage.event(300, "viewers", ap="ap3", counts=[0, 0, 1])
    stage.event(700, "kill", relays=["r2"])
    stage.event(900, "restart", relays=["r2"])
    for frame in (1300, 400, 1200, 420, 1220, 440, 1240):
        stage.event(frame, "loss", links=[["r1", "r2"]], rate=frame / 5000)
    for epoch in range(2, 12):
        stage.commit(140 * epoch, revised(FIRST_PLAN, epoch, r2={"slots": ((2, 3 + epoch % 2), (12,))}))
    stage.lost += [(frame, 1, 2, 1) for frame in (410, 1210)]
    stage.serve([2, 3], (700, 0), (1004, 2))
    record = stage.play().write()
    write_log(
        record,
        "pacing",
        (line | {"wall_s": line["wall_s"] + 4 * (line["frame"] > 800)} for line in pacing(170)),
    )
    whole = examine(record)
    assert whole.report.repairs and whole.report.raises and whole.report.longest_stall_s == 4

    hold_little(monkeypatch, 3)
    if disk == "full":
        monkeypatch.setattr(spool.tempfile, "TemporaryFile", partial(open, "/dev/full", "r+b"))
    parted = examine(record)
    assert parted.report == whole.report and Chapter("run", parted).details == Chapter("run", whole).details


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
    assert parted.report == whole.report and Chapter("run", parted).details == Chapter("run", whole).details
