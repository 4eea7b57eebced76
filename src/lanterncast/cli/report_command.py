"""`lanterncast report DIR`."""

import argparse
import json
from pathlib import Path

from lanterncast.audit.report import as_sentence
from lanterncast.cli.audit_command import examine_with_progress
from lanterncast.web.report.page import check_replaceable
from lanterncast.web.report.record import record_page


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", metavar="DIR", type=Path, help="what `run` or `simulate` left in its --out")
    parser.add_argument(
        "--out", type=Path, metavar="FILE", help="the page to write (default: DIR/report.html)"
    )


def run(args: argparse.Namespace) -> int:
    out = args.out or args.record / "report.html"
    check_replaceable(out)
    audit = examine_with_progress(args.record)
    out.write_text(record_page(audit), "utf-8")
    report = audit.report
    verdict = report.verdict.lower() if report.all_kept else report.verdict.upper()
    lines = [f"Wrote {out}: {verdict}. Dark: {report.dark_words}.", *map(as_sentence, report.caveats())]
    found = {"page": str(out), "ok": report.ok, "verdicts": report.verdicts}
    print(json.dumps(found) if args.json else "\n".join(lines))
    return 0 if report.ok else 1
