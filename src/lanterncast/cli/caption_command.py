"""`lanterncast caption`: sends a running cluster's viewers each line of its input, as it is typed."""

import argparse
import json
import sys
import time

from lanterncast.cli.arguments import between
from lanterncast.cli.remote import Remote, add_remote_arguments
from lanterncast.model.errors import UserError
from lanterncast.model.notices import language_problems
from lanterncast.video.stream.captions import MAX_SECONDS, TOO_FAST, USUAL_SECONDS

RETRY_S = 0.2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("language", metavar="LANGUAGE", help="a tag, such as en or es-MX")
    parser.add_argument(
        "--seconds",
        type=between(float, 0.1, MAX_SECONDS),
        default=USUAL_SECONDS,
        help=f"for which a line stays, unless another comes (default: {USUAL_SECONDS})",
    )
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    """A line that is refused does not end it, since the captioner goes on typing."""
    for problem in language_problems([args.language]):
        raise UserError(problem)
    cluster, sent, refused = Remote(args), 0, 0
    cluster.get("/status")
    for line in sys.stdin.buffer:
        try:
            _send(
                cluster,
                {"text": {args.language: line.decode(errors="replace").strip()}, "seconds": args.seconds},
            )
            sent += 1
        except UserError as error:
            print(f"lanterncast: this line failed: {error}", file=sys.stderr)
            refused += 1
    if args.json:
        print(json.dumps({"sent": sent, "refused": refused}))
    return 2 * bool(refused)


def _send(cluster: Remote, line: dict[str, object]) -> None:
    while True:
        try:
            cluster.act(line, "/captions")
            return
        except UserError as error:
            if str(error) != TOO_FAST:
                raise
            time.sleep(RETRY_S)
