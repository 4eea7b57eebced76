"""`lanterncast compare`: methods on meshes, scenarios and seeds, with confidence intervals."""

import argparse
import json
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from importlib.metadata import version
from pathlib import Path
from typing import get_args

import msgspec

from lanterncast.cli.arguments import add_delay, add_restraints, between, method_named
from lanterncast.cli.progress import progress_bar
from lanterncast.emulator.comparison import tables
from lanterncast.emulator.comparison.estimates import panels
from lanterncast.emulator.comparison.folder import (
    SUMMARY,
    Folder,
    Records,
    check_usable,
    locked,
    read_comparison,
)
from lanterncast.emulator.comparison.plots import comparison_page
from lanterncast.emulator.comparison.provenance import build_digest
from lanterncast.emulator.comparison.results import FAILED, Comparison, Result
from lanterncast.emulator.comparison.runs import Case, Method, NightCase, Run, Settings, mesh_cases
from lanterncast.emulator.comparison.workers import Workers
from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.machine import free_memory, usable_cores
from lanterncast.planner.methods import METHODS
from lanterncast.system.durable import write_durably
from lanterncast.tools.maps.nights.nights import NIGHTS
from lanterncast.tools.maps.scenarios import KINDS
from lanterncast.tools.web.report.page import counted, duration

MOST_RUNS = 100_000
FAILURES_SHOWN = 20
SHEET, PAGE = "runs.csv", "index.html"
_WRITING_SHARE = 0.02
"""The most of its time that a large comparison spends on writing its tables before it ends."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("meshes", nargs="*", type=Path, metavar="MESH", help="mesh files")
    parser.add_argument(
        "--out",
        type=Path,
        required=True,
        metavar="DIR",
        help="a new folder, or that of a comparison to go on with",
    )
    parser.add_argument(
        "--seeds", type=between(int, 1, MOST_RUNS), default=10, metavar="N", help="default: 10"
    )
    parser.add_argument(
        "--first-seed", type=between(int, 0, 2**62), default=1, metavar="N", help="default: 1"
    )
    parser.add_argument(
        "--method",
        type=lambda text: Method(text, method_named(text)),
        action="append",
        help=f"{', '.join(METHODS)}, or your own MODULE:FUNCTION. Repeat it, and the others are set against "
        "the first (default: those three)",
    )
    parser.add_argument(
        "--scenario",
        action="append",
        metavar="FILE",
        help=f"a file, or {', '.join(KINDS)} to draw one from each seed; may be repeated (default: festival)",
    )
    parser.add_argument(
        "--nights",
        choices=NIGHTS,
        action="append",
        default=[],
        help="draw a city and a scenario from each seed",
    )
    parser.add_argument("--relays", type=int, metavar="N", help="in each night's city (default: 300 to 900)")
    parser.add_argument("--seconds", type=float, metavar="S", help="of each drawn scenario (default: 60)")
    parser.add_argument(
        "--against",
        type=Path,
        metavar="DIR",
        help="set each method against itself in this earlier comparison. With no MESH or --nights, none runs",
    )
    parser.add_argument(
        "--hindsight", action="store_true", help="also give each rate as a share of fresh plans'"
    )
    parser.add_argument(
        "--records", choices=get_args(Records), default="none", help="which to keep (default: none)"
    )
    parser.add_argument(
        "--cores", type=between(int, 1, 4096), metavar="N", help="the most runs at once (default: one a core)"
    )
    add_delay(parser)
    add_restraints(parser)
    parser.add_argument("--steps", type=between(int, 1, 2**62), help="the search's budget for the first plan")


def run(args: argparse.Namespace) -> int:
    earlier = read_comparison(args.against) if args.against else None
    if earlier and args.out.exists() and args.out.samefile(args.against):
        raise UserError("--against names the same folder as --out")
    if cases := _cases(args):
        comparison = _compare(args, cases, earlier)
    elif (args.out / SUMMARY).exists():
        with locked(args.out):
            _write(args.out, comparison := read_comparison(args.out), earlier)
    else:
        raise UserError(
            "name a MESH or give --nights, or give --out the folder of a comparison to show again"
        )
    shown, failed = (
        panels(comparison, earlier),
        [each for each in comparison.results if each.verdict in FAILED],
    )
    notes = list(tables.notes(comparison, earlier))
    if args.json:
        print(json.dumps({"out": str(args.out), **tables.as_builtins(comparison, shown), "notes": notes}))
    else:
        lines = [
            *tables.as_plain_text(shown),
            tables.READING,
            *notes,
            *map(_verdict, failed[:FAILURES_SHOWN]),
        ]
        lines += [f"and {len(failed) - FAILURES_SHOWN:,} more, in {SHEET}"] * bool(failed[FAILURES_SHOWN:])
        print(*lines, f"wrote {args.out / SHEET} and {args.out / PAGE}", sep="\n")
    return int(bool(failed))


def _cases(args: argparse.Namespace) -> list[Case]:
    if args.scenario and not args.meshes:
        raise UserError("--scenario is for a MESH. A night has its own scenario")
    if args.relays is not None and not args.nights:
        raise UserError("--relays is for --nights")
    seconds = 60.0 if args.seconds is None else args.seconds
    files = mesh_cases(args.meshes, args.scenario or ["festival"], seconds)
    if args.seconds is not None and not (
        args.nights or any(isinstance(case.scenario, str) for case in files)
    ):
        raise UserError("--seconds is for drawn scenarios. A scenario file says how long it lasts")
    return [*files, *(NightCase(kind, args.relays, seconds) for kind in dict.fromkeys(args.nights))]


def _compare(args: argparse.Namespace, cases: Sequence[Case], earlier: Comparison | None) -> Comparison:
    methods = list(dict.fromkeys(args.method or [Method(name, name) for name in METHODS]))
    if (count := len(cases) * len(methods) * args.seeds) > MOST_RUNS:
        raise UserError(f"that is {count:,} runs, and the limit is {MOST_RUNS:,}")
    check_usable(args.out, build := build_digest())
    for case in cases:
        case.draw(args.first_seed)  # So that a length or a size which cannot be drawn is refused at once.
    schedulers = [method.planner for method in methods if method.planner not in METHODS]
    workers = Workers(args.cores or usable_cores(), free_memory(), schedulers)
    settings = Settings(
        delay_s=args.delay,
        reserve=not args.no_reserve,
        whole_layers=args.whole_layers,
        steps=args.steps,
        hindsight=args.hindsight,
    )
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    runs = [Run(case, method, seed, settings) for case in cases for method in methods for seed in seeds]

    def write() -> Comparison:
        comparison = Comparison(
            release=version("lanterncast"),
            build=build,
            settings=settings,
            cases=[case.title for case in cases],
            methods=[method.name for method in methods],
            runs=len(runs),
            results=[results[run.key] for run in runs if run.key in results],
        )
        _write(args.out, comparison, earlier)
        return comparison

    with locked(args.out):
        folder = Folder(args.out, build, args.records)
        results = {run.key: result for run in runs if (result := folder.stored(run))}
        write()
        try:
            _play(runs, results, workers, folder, write)
        finally:
            comparison = write()
            if len(results) < len(runs):
                _say(f"{len(results):,} of {len(runs):,} runs are over; the same command goes on from there")
    return comparison


def _play(
    runs: Sequence[Run],
    results: dict[str, Result],
    workers: Workers,
    folder: Folder,
    write: Callable[[], object],
) -> None:
    """Adds to `results`. It goes seed by seed, so that a comparison which is cut short has whole pairs."""
    due, stored = (
        sorted((run for run in runs if run.key not in results), key=lambda run: run.seed),
        len(results),
    )
    if not due:
        return
    already = f"; {stored:,} more are stored already" * bool(stored)
    _say(f"simulating {counted(len(due), 'run')}, {workers.at_once(due)} at a time{already}")
    workers.prepare(due)
    began_s = write_s = time.monotonic()
    # The runs are forked from this process, so the bar may have no thread of its own.
    with folder.scratch() as scratch, progress_bar(auto_refresh=False) as bar:
        task, in_play = bar.add_task("simulating", total=len(due)), 0.0

        def progress(shares: float) -> None:
            nonlocal in_play
            in_play = shares
            bar.update(task, completed=len(results) - stored + shares, refresh=True)

        with closing(workers.play(due, scratch, progress)) as played:
            for run, result, played_in in played:
                results[run.key] = folder.store(run, result, played_in)
                now_s, over = time.monotonic(), len(results) - stored
                left_s = (now_s - began_s) * (len(due) / min(len(due), max(over, over - 1 + in_play)) - 1)
                left = f", about {duration(max(1, round(left_s)))} left" * (over < len(due))
                _say(f"{len(results):,} of {len(runs):,}{left}: {_verdict(result)}")
                if now_s >= write_s:
                    write()
                    write_s = now_s + (time.monotonic() - now_s) / _WRITING_SHARE


def _write(out: Path, comparison: Comparison, earlier: Comparison | None) -> None:
    write_durably(out / SUMMARY, msgspec.json.encode(comparison))
    write_durably(out / SHEET, tables.runs_csv(comparison))
    write_durably(out / PAGE, comparison_page(comparison, earlier, panels(comparison, earlier)).encode())


def _verdict(result: Result) -> str:
    return f"{result.name}: {result.verdict}" + f": {result.problem}" * bool(result.problem)


def _say(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
