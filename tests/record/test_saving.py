"""Nothing about the disk holds up a record's writer, or ends its saving."""

import errno
import json
import os
import shutil
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.world import Action
from lanterncast.record import tables
from lanterncast.record.record import AirWriter, RecordWriter
from lanterncast.record.tables import COLUMNS, TableWriter, trim
from lanterncast.system import durable
from lanterncast.system.durable import FOREVER, Saver, whole_spans
from tests.audit.stage import city

KILL = Action("kill", relays=(1,))


@pytest.fixture(autouse=True)
def quick_saves(monkeypatch):
    monkeypatch.setattr(durable, "SAVE_S", 0.01)


def until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def on_writing(patch, hook):
    """Calls `hook` before any file is opened for writing, or folder made."""
    opened, made = Path.open, os.mkdir

    def open_file(path, mode="r", *args, **kwargs):
        if "r" not in mode:
            hook()
        return opened(path, mode, *args, **kwargs)

    patch.setattr(Path, "open", open_file)
    patch.setattr(os, "mkdir", lambda *args: (hook(), made(*args)))


def no_room():
    raise OSError(errno.ENOSPC, "No space left on device")


def rows_of(table, frame):
    rows = np.zeros(1, list(COLUMNS[table].items()))
    rows["frame"] = frame
    return rows


@pytest.mark.real_time
def test_a_frozen_disk_holds_up_nobody_who_adds_to_the_record(tmp_path, monkeypatch):
    """T8."""
    frozen, thawed, caller = threading.Event(), threading.Event(), threading.current_thread()

    def freeze():
        assert threading.current_thread() is not caller
        frozen.set()
        thawed.wait()

    with RecordWriter(tmp_path, city(), mode="run") as record, monkeypatch.context() as patch:
        try:
            on_writing(patch, freeze)
            record.event(1, KILL)
            frozen.wait()
            record.event(2, KILL), record.start_counting(2), record.pace(2, 0.02)
            record.real_viewers(2, 0, [1, 0])
            air = AirWriter(tmp_path)
            air.sent.add(rows_of("sent", 0)), air.reached(1)
        finally:
            thawed.set()
    air.close()
    assert len((tmp_path / "events.jsonl").read_text().splitlines()) == 2


@pytest.mark.real_time
def test_a_line_can_be_read_without_waiting_for_a_save(tmp_path, monkeypatch):
    monkeypatch.setattr(durable, "SAVE_S", 3600)
    with RecordWriter(tmp_path, city(), mode="run") as record:
        record.event(7, KILL)
        until(record.written())
        assert json.loads((tmp_path / "events.jsonl").read_text())["frame"] == 7


def test_a_broadcast_begins_on_a_full_disk_and_its_record_follows_when_there_is_room(tmp_path, monkeypatch):
    """T7."""
    out = tmp_path / "record"
    with monkeypatch.context() as patch:
        on_writing(patch, no_room)
        with pytest.raises(UserError, match="No space"):
            RecordWriter(out, city(), mode="simulate")
        record, air = RecordWriter(out, city(), mode="run"), AirWriter(out)
        record.event(7, KILL), air.sent.add(rows_of("sent", 0)), air.reached(1)
    air.close(), record.close()
    assert (whole_spans(out, "main"), whole_spans(out, "air")) == ([(0, FOREVER)], [(0, 1)])
    assert (out / "mesh.json").exists() and json.loads((out / "events.jsonl").read_text())["frame"] == 7


@pytest.mark.real_time
def test_saving_goes_on_after_any_error(tmp_path, caplog):
    """D11."""

    class Part:
        unsaved_rows, faults = 0, 1

        def save(self):
            self.faults -= 1
            if self.faults >= 0:
                raise MemoryError

    saver = Saver(tmp_path, "air", [Part()], 0, patient=False)
    saver.reached(5)
    until(lambda: whole_spans(tmp_path, "air") == [(0, 5)] or not saver._thread.is_alive())
    assert saver._thread.is_alive() and "MemoryError" in caplog.text
    saver.close()


@pytest.mark.parametrize("stray", ["sent/all.parquet", "keep/sent/{}", "sent/old/{}"])
def test_a_cap_neither_trips_over_nor_deletes_what_somebody_has_put_in_the_record(tmp_path, stray):
    """D11, D15."""
    writer = TableWriter(tmp_path, "sent")
    for frame in (10, 20, 30):
        writer.add(rows_of("sent", frame)), writer.flush()
    oldest, *_, newest = own = sorted((tmp_path / "sent").iterdir())
    (copy := tmp_path / stray.format(oldest.name)).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(oldest, copy)

    trim(tmp_path, sum(path.stat().st_size for path in (*own, oldest.parent)))
    assert all(path.exists() for path in own)
    trim(tmp_path, 1)
    assert set(tmp_path.rglob("*.parquet")) == {newest, copy}


def test_restless_viewers_cannot_fill_the_disk_past_the_cap(tmp_path, monkeypatch):
    """T22."""
    monkeypatch.setattr(tables, "FILE_FRAMES", 100)
    monkeypatch.setattr("lanterncast.record.history_cap.MARGIN_FRAMES", 50)
    with RecordWriter(tmp_path, city(), mode="simulate", cap_bytes=200_000) as record:
        (tmp_path / "mine.jsonl").write_text(mine := '{"frame": 1}\n' * 3)
        for frame in range(3000):
            for count in range(10):
                record.real_viewers(frame, 0, [count, 0])
            record.sent.add(rows_of("sent", frame)), record.pictures.add(rows_of("pictures", frame))
            if frame % 100 == 99:
                record._air._saver.save(), record._saver.save()
    assert (tmp_path / "viewers.jsonl").stat().st_size < 200_000
    assert (tmp_path / "mine.jsonl").read_text() == mine


def test_w57_a_save_that_never_returns_is_trouble_too(tmp_path):
    thawed = threading.Event()
    saver = Saver(tmp_path, "main", [SimpleNamespace(save=lambda: thawed.wait(60))], 0, False)
    until(lambda: saver.trouble == "its disk does not answer")
    thawed.set()
    saver.close()
    assert saver.trouble is None


def test_d2563_files_that_wait_are_encoded_side_by_side_into_the_same_bytes(tmp_path, monkeypatch):
    def saved(folder, *, at_once):
        writer = tables.TableWriter(folder, "lost", saved_elsewhere=at_once)
        for frame in range(2 * tables.FILES_AT_ONCE):
            writer.add([(frame, 1, 2, 3)])
            writer.flush()
        writer.save()
        assert not writer.unsaved_rows
        return {path.name: path.read_bytes() for path in folder.glob("lost/*")}

    one_by_one = saved(tmp_path / "a", at_once=False)
    together, write = threading.Barrier(tables.FILES_AT_ONCE, timeout=20), tables.pq.write_table
    monkeypatch.setattr(tables.pq, "write_table", lambda *a, **k: (together.wait(), write(*a, **k)))
    assert saved(tmp_path / "b", at_once=True) == one_by_one and len(one_by_one) == 2 * tables.FILES_AT_ONCE
