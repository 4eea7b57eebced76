"""The date, the audience and the words for a server's death, in report.json."""

import json
from datetime import UTC, datetime

import pytest

from lanterncast.record.record import RecordWriter
from lanterncast.record.tables import FORGOTTEN, TRIMMED
from lanterncast.tools.audit import audience, examine
from tests.audit.stage import END, Stage, city


def append(record, name, *lines):
    with (record / f"{name}.jsonl").open("a") as log:
        log.writelines(json.dumps(line) + "\n" for line in lines)


def date(record, wall_zero, wall_s_at=lambda frame: frame / 100):
    info = json.loads((record / "run.json").read_text())
    (record / "run.json").write_text(json.dumps(info | {"mode": "run", "wall_zero": wall_zero}))
    append(record, "pacing", *({"frame": f, "wall_s": wall_s_at(f)} for f in range(0, END, 10)))
    return record


@pytest.mark.parametrize("block_frames", [64, 1 << 12])
def test_the_peak_is_of_one_frame_and_only_the_counted_span_counts(tmp_path, monkeypatch, block_frames):
    monkeypatch.setattr(audience, "_BLOCK_FRAMES", block_frames)
    stage = Stage(tmp_path / "record")
    for frame, point, counts in ((400, "ap1", [3, 4]), (700, "ap2", [0, 8]), (700, "ap1", [0])):
        stage.event(frame, "viewers", ap=point, counts=counts)
    real = ((20, [90]), (60, [0, 2]), (1000, [1]), (1650, [70]))
    append(
        record := stage.play().write(), "viewers", *({"frame": f, "ap": "ap1", "counts": c} for f, c in real)
    )

    audit = examine(record)
    assert (audit.report.viewers_peak, audit.crowd.peak()) == (10, (10, 700))
    assert audit.report.viewer_hours == pytest.approx((7 * 3 + 8 * 9 + 2 * 9 + 1 * 6) / 3600, abs=1e-6)
    assert audit.report.began_at is None


def test_the_count_began_when_the_wall_clock_says_however_slow_the_launch(tmp_path):
    record = Stage(tmp_path / "record").play().write()
    date(record, "2027-03-01T23:59:50+01:00", lambda frame: 7 + min(frame, 100) * 0.04 + frame / 100)
    assert examine(record).report.began_at == "2027-03-02T00:00:02.000+01:00"


def test_a_size_cap_moves_the_start_with_the_first_frame(tmp_path):
    record = date(Stage(tmp_path / "record").play().write(), "2027-03-01T20:00:00Z", lambda frame: frame / 50)
    for mark in (f"{TRIMMED}800", f"{FORGOTTEN}500"):
        (record / mark).touch()
    report = examine(record).report
    assert (report.first_frame, report.began_at) == (500, "2027-03-01T20:00:10.000+00:00")


@pytest.mark.parametrize("mode", ["run", "simulate"])
def test_only_a_real_run_notes_the_date(tmp_path, mode):
    with RecordWriter(tmp_path / "record", city(), mode=mode) as record:
        record.start_counting(1)
    noted = json.loads((tmp_path / "record" / "run.json").read_text()).get("wall_zero")
    assert datetime.fromisoformat(noted) < datetime.now(UTC) if mode == "run" else noted is None


def test_a_servers_death_is_told_from_an_order_that_found_nobody(tmp_path):
    record = Stage(tmp_path / "record").play().write()
    nobody = {"do": "kill", "relays": [], "controllers": []}
    append(record, "events", nobody | {"frame": 500, "cause": "outside"}, nobody | {"frame": 600})
    history = examine(record).history
    assert [history.in_words(*fault) for fault in history.faults] == [
        "a viewer server or front port died",
        "kill nothing",
    ]
