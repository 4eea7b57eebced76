"""`lanterncast report DIR`."""

import argparse
import json
from pathlib import Path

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
    verdict = audit.report.verdict.lower() if audit.report.ok else audit.report.verdict.upper()
    words = f"Wrote {out}: {verdict}. Dark: {audit.report.dark_words}."
    print(json.dumps({"page": str(out), "ok": audit.report.ok}) if args.json else words)
    return 0 if audit.report.ok else 1
