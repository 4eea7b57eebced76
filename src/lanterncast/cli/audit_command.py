"""`lanterncast audit DIR`."""

import argparse
import logging
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from lanterncast.cli.progress import progress_bar
from lanterncast.model.terms import TERMS
from lanterncast.system.garbage import collect_rarely
from lanterncast.tools.audit import Audit, Report, examine
from lanterncast.tools.audit.findings import PROMISES
from lanterncast.tools.audit.report import as_sentence
from lanterncast.tools.audit.run import save_report
from lanterncast.tools.follower import Follower

BREACHES_SHOWN = 20
REPAIRS_SHOWN = 12
DARK_SHOWN = 5
NOT_SHOWN = 3
FAILURE_TERMS = ("dark", "outage", "floor", "rows changed", "bystanders")

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", metavar="DIR", type=Path, help="what `run` or `simulate` left in its --out")


def run(args: argparse.Namespace) -> int:
    return audit_and_print(args.record, args.json, not_shown=NOT_SHOWN)


def audit_and_print(
    directory: Path, as_json: bool, follower: Follower | None = None, not_shown: int = 0
) -> int:
    """How every command that makes a record ends. Returns the exit code, which is 1 only for a breach.

    A broadcast on a slow machine has still been made, so only `audit` itself fails for what it cannot tell.
    """
    report = _followed(follower) or _examined(directory)
    try:
        save_report(directory, report)
    except OSError as error:
        log.warning("%s: report.json was not written: %s", directory.resolve(), error.strerror)
    _print_report(report, as_json)
    return 0 if report.all_kept else not_shown if report.ok else 1


def _followed(follower: Follower | None) -> Report | None:
    with progress_bar() as bar:
        bar.add_task("Checking the end of the record", total=None)
        answer = follower and follower.report()
    return msgspec.json.decode(answer, type=Report) if answer else None


def _examined(directory: Path) -> Report:
    audit = examine_with_progress(directory)
    with suppress(OSError):
        audit.keep()
    return audit.report


def examine_with_progress(directory: Path) -> Audit:
    collect_rarely()
    with progress_bar() as bar:
        task = bar.add_task("Checking the record", total=1)
        return examine(directory, lambda share: bar.update(task, completed=share))


def _print_report(report: Report, as_json: bool) -> None:
    print(msgspec.json.encode(report).decode() if as_json else "\n".join(_lines(report)))


def _lines(report: Report) -> Iterator[str]:
    yield from (f"{name:<28}{value}" for name, value in report.figures())
    for point in report.dark[:DARK_SHOWN]:
        yield f"{point.ap} was dark for {point.dark_s:g} s ({', '.join(point.why)})"
    if len(report.dark) > DARK_SHOWN:
        yield f"and {len(report.dark) - DARK_SHOWN:,} more were dark, listed in report.json"
    # In changing weather, hundreds of links turn unusable and cost nobody anything.
    failures = report.failures
    costly = [repair for repair in failures if repair.dark_aps or repair.kind != "loss"]
    shown = sorted(costly if failures[REPAIRS_SHOWN:] else failures, key=lambda repair: -repair.dark_ap_s)
    for repair in sorted(shown[:REPAIRS_SHOWN], key=lambda repair: repair.frame):
        rest = (
            f"for the {repair.reachable_aps:,} still reachable, outage {repair.outage_s:g} s,"
            f" floor {report.floor_words(repair)},"
            f" rows changed {repair.relays_changed}, bystanders {repair.bystanders}"
        )
        if not repair.reachable_aps:
            rest = "no access point was left reachable"
            rest += f"; outage {repair.outage_s:g} s after that" if repair.outage_s else ""
        yield f"frame {repair.frame}, {repair.failure}: {repair.dark_words}; {rest}"
    if shown[REPAIRS_SHOWN:]:
        yield f"and {len(shown) - REPAIRS_SHOWN:,} more failures, none of them darker, in report.json"
    if harmless := len(failures) - len(shown):
        yield f"{harmless:,} changes of loss made a link unusable and nobody dark; report.json lists them"
    for orders in (report.maintenance, report.guarantees):
        yield from map(str, orders[:REPAIRS_SHOWN])
        yield from [f"and {len(orders) - REPAIRS_SHOWN:,} more, in report.json"] * bool(
            orders[REPAIRS_SHOWN:]
        )
    yield from (f"  {term}: {TERMS[term]}" for term in FAILURE_TERMS if report.failures)
    yield from (f"note: {note}" for note in report.notes)
    yield ""
    for number, promise in PROMISES.items():
        label = f"{number}. {promise}" if number > 0 else promise
        verdict = report.verdicts[number]
        yield f"{verdict if verdict == 'kept' else verdict.upper():<6}  {label}"
    yield from (as_sentence(caveat) for caveat in report.caveats())
    if report.ok and not report.whole:
        yield f"{report.verdict}."
    if not report.ok:
        yield ""
        yield ", ".join(f"{clause}: {count:,}" for clause, count in report.breach_counts.items())
        firsts = {breach.clause: breach for breach in reversed(report.breaches)}.values()
        yield from (str(b) for at, b in enumerate(report.breaches) if at < BREACHES_SHOWN or b in firsts)
