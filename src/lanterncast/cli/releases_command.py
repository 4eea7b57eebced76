"""`lanterncast releases`: what the nodes have stated that they run, and the format that they write."""

import argparse
import json

from lanterncast.cli.arguments import between
from lanterncast.cli.remote import Remote, add_remote_arguments
from lanterncast.model.alteration import named


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--use-format",
        type=between(int, 1, 127),
        metavar="N",
        help="once every node is upgraded, or before any is rolled back; it is refused unless all speak it",
    )
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster = Remote(args)
    if args.use_format:
        cluster.act({"format": args.use_format}, "/format")
    status = cluster.wait_until(lambda status: args.use_format in (None, status["format"]))
    lines = [f"format {status['format']} is in use"]
    for each in status["releases"]:
        oldest, newest = each["formats"]
        formats = f"format {newest}" if oldest == newest else f"formats {oldest} to {newest}"
        lines.append(f"{each['release']} ({formats}){', REFUSED' * each['refused']}: {named(each['nodes'])}")
    print(
        json.dumps({name: status[name] for name in ("format", "releases")}) if args.json else "\n".join(lines)
    )
    return int(any(each["refused"] for each in status["releases"]))
