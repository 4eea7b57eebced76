"""`lanterncast relay`: one relay, on a real network interface or on UDP."""

import argparse
import json
import sys
from contextlib import closing
from pathlib import Path

from lanterncast.cli.arguments import between
from lanterncast.nodes.hosting.log_pipe import LAST_LINES_S, log_never_waits
from lanterncast.system.native import forgo_compiler


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("site", type=Path, metavar="SITE_FILE", help="as `setup` wrote it")
    parser.add_argument(
        "--interface", metavar="IF", help="on which it broadcasts, unless it has only backhaul"
    )
    parser.add_argument(
        "--state",
        type=Path,
        metavar="FILE",
        help="where it notes the time, to refuse replays after a restart (default: SITE_FILE.state)",
    )
    parser.add_argument(
        "--drift-ppm",
        type=between(float, -1000, 1000),
        default=0,
        metavar="PPM",
        help="make its clock run fast or slow, for tests on one machine; a gateway ignores it",
    )


def run(args: argparse.Namespace) -> int:
    if sys.argv[1:2] == ["relay"]:  # A program that only calls `main` may go on to plan or simulate.
        forgo_compiler()
    from lanterncast.nodes.relay.viewers.socket_store import SocketStore
    from lanterncast.nodes.standalone.network import load_site

    site, socket_store = load_site(args.site), SocketStore()
    with log_never_waits(LAST_LINES_S), closing(socket_store):
        if site.access_points:  # Viewers who come back after a restart then wait for the rest to load.
            socket_store.open(site.viewers)
        from lanterncast.nodes.standalone.rooftop import run_rooftop

        run_rooftop(
            site, args.interface, args.state or Path(f"{args.site}.state"), args.drift_ppm, socket_store
        )
    if args.json:
        print(json.dumps({"ended": site.id}))
    return 0
