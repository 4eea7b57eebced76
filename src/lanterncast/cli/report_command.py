"""`lanterncast report DIR...`."""

import argparse
import hashlib
import json
from collections.abc import Hashable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import get_args

from lanterncast.cli.audit_command import examine_with_progress
from lanterncast.model.errors import UNJUDGEABLE, UserError
from lanterncast.nodes.standalone.network import is_network
from lanterncast.record.record import RUN_MARK
from lanterncast.tools.audit.findings import Verdict
from lanterncast.tools.audit.report import as_sentence
from lanterncast.tools.audit.run import recall
from lanterncast.tools.web.logbook import SUFFIX, night_files
from lanterncast.tools.web.report import audience, sheets
from lanterncast.tools.web.report.night import Night
from lanterncast.tools.web.report.night_page import Chapter, gravest, night_page
from lanterncast.tools.web.report.page import check_replaceable
from lanterncast.tools.web.report.roofs import RoofsNight

_TELLING = ("run.json", "mesh.json", "commits.jsonl", "events.jsonl", "pacing.jsonl")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "records",
        metavar="DIR",
        type=Path,
        nargs="+",
        help="what `run` or `simulate` left in its --out; several are taken as one night. "
        "Without the emulator: the page's folder for the last night, or files from its nights/",
    )
    parser.add_argument(
        "--out",
        type=Path,
        metavar="FILE",
        help="the page to write (default: DIR/report.html, or night.html for several)",
    )
    parser.add_argument("--csv", type=Path, metavar="FOLDER", help="also write the audience there, as CSV")


def run(args: argparse.Namespace) -> int:
    if any(is_network(path) or (path.suffix == SUFFIX and path.is_file()) for path in args.records):
        return _report_roofs(args)
    out = args.out or (Path("night.html") if args.records[1:] else args.records[0] / "report.html")
    emptied = [record for record in args.records if args.records[1:] and _is_emptied(record)]
    records = [record for record in args.records if record not in emptied] or args.records
    _check_records(records)
    check_replaceable(out)
    if args.csv:
        sheets.check_folder(args.csv)
    chapters, left_out = [], [f"{record} no longer holds a record" for record in emptied]
    for record in records:
        try:
            chapters.append(Chapter(str(record), recall(record) or examine_with_progress(record)))
        except UserError as error:  # A night of restarts leaves records of runs that never began.
            left_out.append(str(error))
            if UNJUDGEABLE not in str(error) or len(left_out) == len(args.records):
                raise
    night = Night(chapters)
    out.write_text(night_page(night, left_out), "utf-8", "backslashreplace")
    written = sheets.write_sheets(night, args.csv) if args.csv else []
    reports = [chapter.report for chapter in night.runs]
    found = {
        "page": str(out),
        "ok": all(report.ok for report in reports),
        "verdicts": {
            promise: min((r.verdicts[promise] for r in reports), key=get_args(Verdict).index)
            for promise in reports[0].verdicts
        },
        "began_at": next(filter(None, (report.began_at for report in reports)), None),
        "viewers_peak": night.busiest.peak,
        "viewer_hours": round(night.hours.sum(), 6),
        "csv": list(map(str, written)),
        "left_out": left_out,
    }
    print(json.dumps(found) if args.json else "\n".join(_lines(night, out, written, left_out)))
    return 0 if found["ok"] else 1


def _report_roofs(args: argparse.Namespace) -> int:
    if args.csv:
        raise UserError("--csv needs a record, which only the emulator keeps")
    files = [
        file for path in args.records for file in (night_files(path)[-1:] if is_network(path) else [path])
    ]
    night = RoofsNight(files)
    check_replaceable(out := args.out or files[-1].with_suffix(".html"))
    out.write_text(night.page(), "utf-8", "backslashreplace")
    lines = [f"Wrote {out}.", *(f"BROKEN: {promise}: {how}" for promise, how in night.broken.items())]
    lines += (f"{name:<28}{value}" for name, value in night.figures())
    lines += ("Not judged:", *(f"  {words}" for words in night.not_judged()))
    print(json.dumps({"page": str(out)} | night.summary()) if args.json else "\n".join(lines))
    return int(bool(night.broken))


def _is_emptied(record: Path) -> bool:
    """The size cap leaves the folder of a record that it deletes, if that holds a page or other files."""
    return record.suffix[1:].isdecimal() and record.is_dir() and not (record / "mesh.json").exists()


def _check_records(records: list[Path]) -> None:
    """Before any is audited, which takes time."""
    seen: dict[Hashable, Path] = {}
    for record in records:
        if not (record / "mesh.json").is_file():
            raise UserError(f"{record} is not a record: it has no mesh.json")
        if (run := _identity(record)) in seen:
            raise UserError(f"{seen[run]} and {record} are the same run, whose viewers would count twice")
        seen[run] = record


def _identity(record: Path) -> Hashable:
    """A simulation has no mark, and nor has a run of an early release. Two that never aired can be alike."""
    if marks := frozenset(mark.name for mark in record.glob(f"{RUN_MARK}*")):
        return marks
    digests = []
    for name in _TELLING:
        with suppress(OSError), (record / name).open("rb") as file:
            digests.append(hashlib.file_digest(file, "sha256").digest())
    return tuple(digests) if any(record.glob("sent/*.parquet")) else record.resolve()


def _lines(night: Night[Chapter], out: Path, written: list[Path], left_out: list[str]) -> Iterator[str]:
    report, several = gravest(night).report, len(night.runs) > 1
    verdict = report.verdict.lower() if report.all_kept else report.verdict.upper()
    yield f"Wrote {out}: {verdict}." + f" Dark: {report.dark_words}." * (not several)
    for run in night.runs:
        if several:
            yield f"{run.name}: {run.report.verdict.lower()}. Dark: {run.report.dark_words}."
        yield from ("  " * several + as_sentence(caveat) for caveat in run.report.caveats())
    yield from (f"Left out: {why}." for why in left_out)
    yield from (
        f"{name:<28}{value}" for name, value in [("When", audience.when(night)), *audience.figures(night)]
    )
    if written:
        yield f"Wrote {', '.join(map(str, written))}."
