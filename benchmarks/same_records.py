"""Checks that a change alters no behaviour, by comparing the records of 22 simulated runs.

    python -m benchmarks.same_records BEFORE [AFTER] [--only WORD] [--ignore PATTERN ...]

BEFORE and AFTER are commits. Without AFTER it is the working tree. For each run that differs it names the
first file or table that does, and the first row in it, and then exits 1.

It knows only the command line, so packages may move. A commit's records are kept for the next comparison.
"""

import argparse
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from itertools import count, zip_longest
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

ROOT = Path(__file__).parents[1]
KEPT = Path(tempfile.gettempdir()) / f"lanterncast-records-{os.getuid()}"
CORES = len(os.sched_getaffinity(0))
READING_ORDER = ("city.json", "scenario.jsonl", "mesh.json", "events.jsonl", "commits.jsonl", "epochs")
"""Causes come before their effects, so that the first difference is near the change."""


def swarm(seed: int, options: str) -> list[str]:
    return [f"swarm --seed {seed} --relays 30 {options} --out record"]


def simulate(city: str, scenario: str, options: str) -> list[str]:
    return [
        f"generate city {city} --out city.json",
        f"generate {scenario} city.json --seconds 20 --out scenario.jsonl",
        f"simulate city.json --scenario scenario.jsonl {options} --out record",
    ]


RUNS = {
    "districts": simulate("--relays 70 --gateways 2", "festival", "--cores 2"),
    "storm": simulate("--relays 24 --lossy-share 0.3", "storm", "--cores 1 --head-ends 2 --delay 1.5"),
    **{f"everything-{n}": swarm(n, "--maintenance --growth --lossy --head-ends 2") for n in range(1, 5)},
    **{f"growth-{n}": swarm(n, "--growth") for n in range(5, 9)},
    **{f"orders-{n}": swarm(n, "--maintenance") for n in range(9, 13)},
    **{f"standby-{n}": swarm(n, "--maintenance --head-ends 2") for n in range(13, 16)},
    **{f"loss-{n}": swarm(n, "--lossy") for n in range(16, 18)},
    **{f"faults-{n}": swarm(n, "") for n in range(18, 20)},
    "absence": swarm(20, "--absences"),
}
WARM_UP = simulate("--relays 3", "calm", "")
"""It compiles on several cores, where the runs would each compile everything."""


def git(*arguments: str) -> bytes:
    return subprocess.run(["git", *arguments], cwd=ROOT, stdout=subprocess.PIPE, check=True).stdout


def digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:10]


def play(source: Path, commands: list[str], folder: Path) -> None:
    """A broken promise is behaviour like any other, but a run with no record compares nothing."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    for command in commands:
        done = subprocess.run(
            [sys.executable, "-m", "lanterncast", *command.split()],
            cwd=folder,
            env=os.environ | {"PYTHONPATH": str(source)},
            capture_output=True,
            text=True,
        )
        if done.returncode not in (0, 1, 3) or "Traceback" in done.stderr:
            break
    if not (folder / "record/report.json").exists():
        sys.exit(f"with {source}, `lanterncast {command}` left no whole record:\n{done.stdout}{done.stderr}")
    (folder / "done").touch()


def export(commit: str, folder: Path) -> Path:
    """It borrows the working tree's compiled code, of which only what fits its own source is ever loaded."""
    shutil.rmtree(folder / "src", ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-xC", folder], input=git("archive", commit, "src"), check=True)
    for compiled in ROOT.glob("src/**/__pycache__/*.nb[ic]"):
        (copy := folder / compiled.relative_to(ROOT)).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(compiled, copy)
    return folder / "src"


def records_of(commit: str | None, names: list[str]) -> dict[str, Path]:
    tree = git("rev-parse", f"{commit}:src") if commit else ROOT
    home = KEPT / digest(tree, sys.version, (ROOT / "requirements.lock").read_bytes())
    folders = {name: home / f"{name}-{digest(RUNS[name])}" for name in names}
    if missing := [name for name in names if not (commit and (folders[name] / "done").exists())]:
        print(f"playing {len(missing)} runs of {commit or 'the working tree'} in {home}", flush=True)
        source = export(commit, home) if commit else ROOT / "src"
        play(source, WARM_UP, home / "warm-up")
        with ThreadPoolExecutor(CORES) as pool:
            list(pool.map(lambda name: play(source, RUNS[name], folders[name]), missing))
    return folders


def parts_of(folder: Path) -> dict[str, Path]:
    """A table's files count as one part, since it does not matter where one ends and the next begins."""
    files = [path for path in folder.rglob("*") if path.is_file() and path.parent.name != "whole"]
    parts = {path.parent if path.suffix == ".parquet" else path for path in files}
    return {str(path.relative_to(folder)).removeprefix("record/"): path for path in parts}


def reading_order(name: str) -> tuple[int, bool, str, int, str]:
    top = name.split("/")[0]
    rank = READING_ORDER.index(top) if top in READING_ORDER else len(READING_ORDER)
    return rank, name == "report.json", top, len(name), name


def table_difference(before: Path, after: Path) -> str | None:
    old, new = (pa.concat_tables(map(pq.read_table, sorted(d.glob("*.parquet")))) for d in (before, after))
    if old.schema != new.schema:
        return f"has other columns or types: {old.column_names}, and then {new.column_names}"
    if old.equals(new):
        return None
    old, new = (table.take(pc.sort_indices(table["frame"])) for table in (old, new))
    for one, other in zip_longest(old.to_pylist(), new.to_pylist()):
        if one != other:
            return f"differs first in this row:\n    before: {one}\n    after:  {other}"
    return "has the same rows in another order"


def text_difference(before: Path, after: Path) -> str | None:
    lines = zip_longest(before.read_bytes().splitlines(), after.read_bytes().splitlines(), fillvalue=b"")
    for number, (one, other) in enumerate(lines, 1):
        if one != other:
            start = max(next(i for i in count() if one[i : i + 1] != other[i : i + 1]) - 60, 0)
            old, new = (line[start : start + 160].decode(errors="replace") for line in (one, other))
            return f"differs first in line {number}:\n    before: {old}\n    after:  {new}"
    return None


def differences(before: Path, after: Path, ignored: list[str]) -> Iterator[tuple[str, str]]:
    old, new = parts_of(before), parts_of(after)
    for name in sorted(old.keys() | new.keys(), key=reading_order):
        if any(fnmatch(name, pattern) for pattern in ignored):
            continue
        if name not in old or name not in new:
            yield name, "is gone" if name in old else "is new"
        elif found := (table_difference if old[name].is_dir() else text_difference)(old[name], new[name]):
            yield name, found


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("before")
    parser.add_argument("after", nargs="?")
    parser.add_argument("--only", default="", metavar="WORD", help="the runs with this in their name")
    parser.add_argument("--ignore", nargs="+", default=[], metavar="PATTERN", help="such as 'epochs/*'")
    args = parser.parse_args()
    if not (names := [name for name in RUNS if args.only in name]):
        parser.error(f"the runs are {', '.join(RUNS)}")
    after = records_of(args.after, names)  # First, so that the other can borrow what it compiles.
    before = records_of(args.before, names)
    differing = 0
    for name in names:
        if found := list(differences(before[name], after[name], args.ignore)):
            differing += 1
            print(f"{name}: {' '.join(found[0])}")
            print(f"    all that differ: {', '.join(dict.fromkeys(part.split('/')[0] for part, _ in found))}")
    print(f"{differing} of {len(names)} runs differ" if differing else f"all {len(names)} runs are the same")
    return int(bool(differing))


if __name__ == "__main__":
    sys.exit(main())
