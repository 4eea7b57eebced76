import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from lanterncast.model.errors import UserError
from lanterncast.record import tables
from lanterncast.record.record import AirWriter, RecordWriter
from lanterncast.record.tables import COLUMNS, TableWriter, trimmed_before
from lanterncast.system import durable
from tests.audit.stage import Stage, city


def contents(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_record_is_never_overwritten(tmp_path):
    RecordWriter(tmp_path, city(), mode="run").close()
    before = contents(tmp_path)
    with pytest.raises(UserError, match="never overwritten"):
        RecordWriter(tmp_path, city(spare_link=True), mode="run")
    assert contents(tmp_path) == before


def test_the_same_run_gives_the_same_bytes(tmp_path):
    first, second = (contents(Stage(tmp_path / name).play().write()) for name in "ab")
    assert len(first) > 10 and first == second


def test_parts_make_one_table_with_nulls_even_if_the_caller_reuses_its_array(tmp_path):
    rows = np.zeros(2, [(name, np.int32) for name in reversed(COLUMNS["sent"])])
    rows["seq"], rows["seq_from"] = (7, -1), -1
    writers = [TableWriter(tmp_path, "sent", part) for part in ("air0", "air1")]
    for relay, writer in enumerate(writers):
        rows["relay"] = relay
        writer.add(rows)
    for writer in writers:
        writer.close()
    table = pq.read_table(tmp_path / "sent")
    assert table.column_names == list(COLUMNS["sent"])
    assert table["relay"].to_pylist() == [0, 0, 1, 1] and table["seq"].to_pylist() == [7, None, 7, None]


def test_a_cap_keeps_the_newest_frames_whole_and_marks_where_they_start(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "FILE_ROWS", 5000)
    rows = np.zeros(100, list(COLUMNS["sent"].items()))
    with RecordWriter(tmp_path, city(), mode="simulate", cap_bytes=100_000) as record:
        for frame in range(1000):
            rows["frame"], rows["error_ns"] = frame, np.random.default_rng(frame).integers(-999, 999, 100)
            record.sent.add(rows)
    assert 50_000 < sum(map(len, contents(tmp_path).values())) <= 100_000
    frames = pq.read_table(tmp_path / "sent")["frame"].to_numpy()
    assert np.array_equal(frames, np.repeat(np.arange(trimmed_before(tmp_path), 1000), 100))


def test_pacing_keeps_both_ends_of_a_stall(tmp_path):
    with RecordWriter(tmp_path, city(), mode="run") as record:
        for frame in range(8):
            record.pace(frame, frame / 100 + 4 * (frame > 5))
    paces = [json.loads(line) for line in (tmp_path / "pacing.jsonl").read_text().splitlines()]
    assert [pace["frame"] for pace in paces] == [0, 5, 6]


@pytest.mark.parametrize(("relays", "is_whole"), [(4000, True), (100, False)])
def test_more_of_a_large_citys_rows_may_wait_for_the_disk(tmp_path, monkeypatch, relays, is_whole):
    """F1023: 4,000 lossy relays make more rows between two saves than were allowed to wait."""
    monkeypatch.setattr(durable, "SAVE_S", 3600)
    writer = AirWriter(tmp_path, relays=relays)
    rows = np.zeros(36_000, list(COLUMNS["lost"].items()))
    for frame in range(100):
        rows["frame"] = frame
        writer.lost.add(rows)
        writer.reached(frame + 1)
    writer.close()
    assert (durable.whole_spans(tmp_path, "air") == [(0, 100)]) == is_whole
