"""The audit's cost as it follows a long show: `python -m benchmarks.following_audit [--hours H]`.

One simulated minute of changing asks on lossy links is written again and again, far faster than real time and
with all its transmissions. The second minute has one collision, which the cap removes long before the end.
"""

import argparse
import json
import multiprocessing
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.long_audit import COMMAND, SEQS, lines
from lanterncast.record.tables import COLUMNS, Name, trim
from lanterncast.system.durable import FOREVER
from lanterncast.system.garbage import collect_rarely
from lanterncast.tools.audit.following import Following

MINUTES_A_ROUND = 10


def simulate(folder, relays):
    def run(words):
        subprocess.run([COMMAND, *words.split()], cwd=folder, check=True, capture_output=True)

    run(f"generate city --relays {relays} --seed 1 --lossy-share 1 --out city.json")
    run("generate festival city.json --out festival.jsonl")
    asks = [line for line in lines(folder / "festival.jsonl") if line.get("do") in (None, "viewers")]
    (folder / "asks.jsonl").write_text("".join(json.dumps(line) + "\n" for line in asks))
    run("simulate city.json --scenario asks.jsonl --out minute")


def shifted(table, **shifts):
    for name in shifts.keys() & set(table.column_names):
        column = table[name].combine_chunks()
        if name == "covers":
            pairs = column.values
            numbers = pairs.values.to_numpy() + np.arange(len(pairs.values)) % 2 * shifts[name]
            pairs = pa.ListArray.from_arrays(pairs.offsets, numbers)
            column = pa.ListArray.from_arrays(column.offsets, pairs, mask=column.is_null())
        else:
            column = pc.add(column, shifts[name])
        table = table.set_column(table.column_names.index(name), name, column)
    return table


class Repeater:
    def __init__(self, minute, record, cap_bytes):
        self.record, self.cap_bytes, self.info = (
            record,
            cap_bytes,
            json.loads((minute / "run.json").read_text()),
        )
        self.plans = [json.loads(path.read_text()) for path in minute.glob("epochs/*.json")]
        self.commits, self.asks = lines(minute / "commits.jsonl"), lines(minute / "events.jsonl")
        paths = {name: sorted(minute.glob(f"{name}/*.parquet")) for name in COLUMNS}
        self.files = {name: list(map(pq.read_table, own)) for name, own in paths.items()}
        cycle = int(np.lcm.reduce([plan["cycle_frames"] for plan in self.plans]))
        self.length = (Name.of(paths["sent"][-1]).last_frame // cycle + 1) * cycle
        served = [table.filter(pc.less(table["frame"], self.length)) for table in self.files["served"]]
        relays = np.unique(pa.concat_tables(served)["relay"].to_numpy())
        launch = {"frame": 0 * relays, "relay": relays, "layers": 0 * relays, "picture": [None] * len(relays)}
        self.files["served"] = [
            pa.concat_tables([pa.table(launch, served[0].schema), served[0]]),
            *served[1:],
        ]
        self.files = {name: list(filter(len, own)) for name, own in self.files.items()}
        for name in ("epochs", "whole", *COLUMNS):
            (record / name).mkdir(parents=True)
        shutil.copy(minute / "mesh.json", record)
        (record / "run.json").write_text(json.dumps(self.info | {"last_frame": None, "keeps_outages": True}))

    def write(self, number):
        frame, seq, epoch = number * self.length, number * SEQS, number * len(self.commits)
        seqs = dict.fromkeys(("seq", "covers", "first_seq", "last_seq"), seq)
        for name, tables in self.files.items():
            for at, table in enumerate(tables):
                if (name, number, at) == ("sent", 1, 0):
                    table = pa.concat_tables([table.slice(0, 1), table])
                table = shifted(table, frame=frame, picture=frame, epoch=epoch, **seqs)
                first, last = pc.min_max(table["frame"]).as_py().values()
                pq.write_table(table, unfinished := self.record / name / ".next", use_dictionary=False)
                unfinished.rename(self.record / name / str(Name("0", number * len(tables) + at, last, first)))
        for plan in self.plans:
            own = plan["epoch"] + epoch
            (self.record / f"epochs/{own}.json").write_text(json.dumps(plan | {"epoch": own}))
        self.log("commits", (line | {"epoch": line["epoch"] + epoch} for line in self.commits), frame)
        self.log(
            "viewers", ({key: ask[key] for key in ("frame", "ap", "counts")} for ask in self.asks), frame
        )
        self.log(
            "pacing", ({"frame": f, "wall_s": (frame + f) / 100} for f in range(0, self.length, 10)), frame
        )
        self.mark(frame + self.length)

    def log(self, name, rows, frame):
        with (self.record / f"{name}.jsonl").open("a") as file:
            file.writelines(json.dumps(row | {"frame": row["frame"] + frame}) + "\n" for row in rows)

    def mark(self, frame):
        for share in ("air", "main"):
            path = self.record / f"whole/{share}-0-{frame}"
            before = next(self.record.glob(f"whole/{share}-*"), None)
            before.rename(path) if before else path.touch()

    def end(self, minutes):
        last = self.info["last_frame"] + (minutes - 1) * self.length
        (self.record / "run.json").write_text(
            json.dumps(self.info | {"last_frame": last, "keeps_outages": True})
        )
        self.mark(FOREVER)


def write_show(minute, record, args, line):
    """It writes a round's minutes while the audit plays the round before."""
    repeater = Repeater(minute, record, args.cap_mb * 1_000_000)
    minutes = round(args.hours * 360_000 / repeater.length)
    for number in range(minutes):
        repeater.write(number)
        if number % MINUTES_A_ROUND == 0 or number == minutes - 1:
            line.send(True)
            line.recv()
            trim(record, repeater.cap_bytes)
    line.send(False)
    line.recv()
    repeater.end(minutes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=float, default=6)
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--cap-mb", type=int, default=1000)
    parser.add_argument("--folder", type=Path, help="keeps the minute for the next run, and the last record")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = args.folder or Path(scratch)
        if not (folder / "minute").exists():
            simulate(folder, args.relays)
        shutil.rmtree(record := folder / "record", ignore_errors=True)
        ours, theirs = multiprocessing.Pipe()
        writer = multiprocessing.Process(target=write_show, args=(folder / "minute", record, args, theirs))
        writer.start()
        theirs.close()
        collect_rarely()
        following, peaks_mb = Following(record, is_capped=True), []
        while ours.recv():
            following.read()
            ours.send(None)
            following.play()
            peaks_mb.append(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000)
        ours.send(None)
        writer.join()
        began_s = time.monotonic()
        (audit := following.finish()).keep()
        figures = {
            "last_wait_s": round(time.monotonic() - began_s, 1),
            "cpu_s": round(time.process_time()),
            "peak_mb": [
                *peaks_mb[:: len(peaks_mb) // 6 or 1],
                resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000,
            ],
            "record_mb": sum(path.stat().st_size for path in record.rglob("*")) // 1_000_000,
            "beginnings": following.beginnings,
        }
        names = "whole", "last_frame", "air_checked_from_frame", "transmissions", "breach_counts", "notes"
        print(json.dumps(figures | {name: getattr(audit.report, name) for name in names}))


if __name__ == "__main__":
    main()
