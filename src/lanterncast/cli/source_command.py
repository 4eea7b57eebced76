"""`lanterncast source`: puts one of the head-ends' sources before the others, or undoes that."""

import argparse
import json
from typing import Any

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments
from lanterncast.model.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "source",
        metavar="NUMBER",
        help='its place among the --video options, from 1, or "auto" for their order',
    )
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    if args.source != "auto" and not args.source.isdecimal():
        raise UserError('NUMBER must be a whole number, or "auto"')
    cluster, number = Remote(args), None if args.source == "auto" else int(args.source)
    cluster.act({"source": number}, "/source")

    def place(status: dict[str, Any], mark: str) -> int | None:
        return next((n for n, each in enumerate(status["sources"], start=1) if each[mark]), None)

    def is_done(status: dict[str, Any]) -> bool:
        return place(status, "chosen") == number and number in (None, place(status, "on_air"))

    status = cluster.wait_until(is_done)
    if place(status, "chosen") != number:
        raise UserError(f"no head-end has taken this choice after {PATIENCE_S} s; it goes on being sent")
    on_air = place(status, "on_air")
    choice = f"source {number} is chosen" if number else "the sources are taken in their order"
    words = f"{choice}, {'and' if is_done(status) else 'but'} source {on_air} is on the air"
    print(json.dumps({"chosen": number, "on_air": on_air}) if args.json else words)
    return 0 if is_done(status) else 1
