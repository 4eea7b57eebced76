"""The audit's peak memory on a long festival: `python -m benchmarks.long_audit [--hours H] [--relays N]`.

One simulated minute of changing asks is repeated for so many hours. As after a size cap, only the last minute
has its transmissions and plans. It alone has the festival's failures on record, so the others' layer changes
read as unasked. Each repeat of the launch reads as an outage.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from lanterncast.record.tables import TRIMMED, TRIMMED_PLANS, Name

COMMAND = Path(sys.executable).with_name("lanterncast")
SEQS = 10**6
"""More than a minute uses."""
AUDIT = """
import json, sys
from lanterncast.tools.audit import run_audit
report = run_audit(sys.argv[1])
peak_kb = int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
print(json.dumps({"peak_mb": peak_kb // 1000, "epochs": report.epochs, "breaches": report.breach_counts}))
"""


def simulate(folder, relays):
    for words in (
        f"generate --relays {relays} --seed 1 -o city.json",
        "generate festival city.json -o festival.jsonl",
        "simulate city.json --scenario festival.jsonl --out minute",
    ):
        subprocess.run([COMMAND, *words.split()], cwd=folder, check=True, capture_output=True)
    return folder / "minute"


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_table(record, name, table, number, **shifts):
    for column, by in shifts.items():
        values = table[column]
        table = table.set_column(table.column_names.index(column), column, pc.add(values, by))
    frames = table["frame"].to_numpy() if len(table) else np.zeros(1, int)
    pq.write_table(
        table, record / name / str(Name("0", number, frames.max(), frames.min())), compression="zstd"
    )


def later_covers(sent, by):
    covers = [row and [[layer, seq + by] for layer, seq in row] for row in sent["covers"].to_pylist()]
    return sent.set_column(sent.column_names.index("covers"), "covers", pa.array(covers, sent["covers"].type))


def lengthen(minute, record, hours):
    info, plans = json.loads((minute / "run.json").read_text()), list(minute.glob("epochs/*.json"))
    tables = {name: pq.read_table(minute / name) for name in ("sent", "lost", "pictures", "served")}
    events, commits = lines(minute / "events.jsonl"), lines(minute / "commits.jsonl")
    cycle, epochs = json.loads(plans[0].read_text())["cycle_frames"], len(commits)
    length = -(-(int(tables["sent"]["frame"].to_numpy().max()) + 1) // cycle) * cycle
    last, relays = round(hours * 360_000 / length), np.unique(tables["served"]["relay"].to_numpy())
    launch = {"frame": 0 * relays, "relay": relays, "layers": 0 * relays, "picture": [None] * len(relays)}
    tables["served"] = pa.concat_tables([pa.table(launch, tables["served"].schema), tables["served"]])
    for name in ("epochs", *tables):
        (record / name).mkdir(parents=True)
    logs = {name: (record / f"{name}.jsonl").open("w") for name in ("events", "viewers", "commits", "pacing")}

    def log(name, rows, frame):
        logs[name].writelines(json.dumps(row | {"frame": row["frame"] + frame}) + "\n" for row in rows)

    viewers = [{key: e[key] for key in ("frame", "ap", "counts")} for e in events if e["do"] == "viewers"]
    for k in range(last + 1):
        frame, seq = k * length, k * SEQS
        write_table(
            record, "pictures", tables["pictures"], k, frame=frame, picture=frame, first_seq=seq, last_seq=seq
        )
        write_table(record, "served", tables["served"], k, frame=frame, picture=frame)
        log("viewers", viewers, frame)
        log("commits", (row | {"epoch": row["epoch"] + k * epochs} for row in commits), frame)
        log("pacing", ({"frame": f, "wall_s": (frame + f) / 100} for f in range(0, length, 10)), frame)
    log("events", (event for event in events if event["do"] != "viewers"), frame)
    write_table(
        record, "sent", later_covers(tables["sent"], seq), 0, frame=frame, epoch=last * epochs, seq=seq
    )
    write_table(record, "lost", tables["lost"], 0, frame=frame)
    for plan in (json.loads(path.read_text()) for path in plans):
        plan["epoch"] += last * epochs
        (record / f"epochs/{plan['epoch']}.json").write_text(json.dumps(plan))
    for name in (f"{TRIMMED}{frame}", f"{TRIMMED_PLANS}{last * epochs + 1}"):
        (record / name).touch()
    (record / "run.json").write_text(json.dumps(info | {"last_frame": info["last_frame"] + frame}))
    shutil.copy(minute / "mesh.json", record)
    for file in logs.values():
        file.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=float, nargs="+", default=[1, 72])
    parser.add_argument("--relays", type=int, default=100)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        minute = simulate(Path(scratch), args.relays)
        for hours in args.hours:
            lengthen(minute, record := Path(scratch, "record"), hours)
            began, size = time.monotonic(), sum(path.stat().st_size for path in record.rglob("*"))
            audit = subprocess.run([sys.executable, "-c", AUDIT, record], check=True, stdout=subprocess.PIPE)
            figures = {"hours": hours, "record_mb": round(size / 1e6), **json.loads(audit.stdout)}
            figures["audit_s"] = round(time.monotonic() - began)
            print(json.dumps(figures), flush=True)
            shutil.rmtree(record)


if __name__ == "__main__":
    main()
