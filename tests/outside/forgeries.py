"""Breaches written into a record's files, each of which `audit` must notice."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .record import Record


def a_relay_sends_in_its_neighbours_slot(folder: Path, record: Record) -> None:
    row = _a_row_of_video(record)
    neighbour = np.flatnonzero(record.link_number[row["relay"]] >= 0)[0]
    _add_rows(folder / "sent", [row | {"relay": int(neighbour)}])


def a_commit_goes_back(folder: Path, record: Record) -> None:
    with (folder / "commits.jsonl").open("a") as commits:
        commits.write(json.dumps({"epoch": 1, "frame": record.last}) + "\n")


def a_relay_claims_video_that_it_lost(folder: Path, record: Record) -> None:
    """For two seconds it loses all that its neighbours send."""
    sent, relay = record.sent, _a_served_roof(record)
    heard = (record.link_number[relay, sent["relay"]] >= 0) & (
        (sent["frame"] - record.first) // record.second < 3
    )
    heard &= sent["frame"] >= record.first + record.second
    rows = zip(*(sent[name][heard].tolist() for name in ("frame", "slot", "relay")), strict=True)
    _add_rows(folder / "lost", [{"frame": f, "slot": s, "relay": relay, "sender": r} for f, s, r in rows])


def a_relay_is_dark_for_too_long(folder: Path, record: Record) -> None:
    served = pq.read_table(folder / "served").to_pylist()
    relay, start = _a_served_roof(record), record.first + record.second // 2
    end = start + 31 * record.second // 10
    kept = [row for row in served if row["relay"] != relay or not start <= row["frame"] < end]
    _write(
        folder / "served",
        [*kept, *({"frame": f, "relay": relay, "layers": n} for f, n in ((start, 0), (end, 1)))],
    )


FORGERIES = (
    a_relay_sends_in_its_neighbours_slot,
    a_commit_goes_back,
    a_relay_claims_video_that_it_lost,
    a_relay_is_dark_for_too_long,
)


def _a_row_of_video(record):
    row = np.flatnonzero((record.sent["frame"] >= record.first) & (record.sent["seq"] >= 0))[0]
    return {name: int(column[row]) for name, column in record.sent.items()} | {"seq_from": None}


def _a_served_roof(record):
    served = record.served["relay"][(record.served["frame"] <= record.first) & (record.served["layers"] > 0)]
    return next(relay for relay in record.home.values() if relay in served and not record.gateway[relay])


def _add_rows(table, rows):
    _write(table, [*pq.read_table(table).to_pylist(), *rows])


def _write(table, rows):
    schema = pq.read_table(table).schema
    for path in table.glob("*.parquet"):
        path.unlink()
    pq.write_table(pa.Table.from_pylist(rows, schema), table / "forged.parquet")
