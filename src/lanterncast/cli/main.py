"""The `lanterncast` command.

Each subcommand is a module here with `add_arguments(parser)` and `run(args) -> int`. Only the one that
was asked for is imported.
"""

import argparse
import importlib
import io
import json
import logging
import sys
from importlib.metadata import version

from lanterncast.model.errors import UserError

COMMANDS = {
    "demo": "run a built-in city, sized to this machine, and watch video cross it",
    "plan": "find the fairest tree, slots and layers for a mesh",
    "run": "start the whole cluster, one process a node, and keep a record",
    "simulate": "play a scenario in one process on a virtual clock",
    "swarm": "simulate and audit random cities under random faults",
    "audit": "check a record against the four promises",
    "report": "turn a record into a self-contained HTML report",
    "explain": "draw a plan, and find its weakest relays and what another gateway would gain",
    "import": "turn a map (CSV, GeoJSON, KML, NetJSON, meshviewer) into a mesh",
    "generate": "draw a city or a scenario of any size",
    "export": "write a plan as GeoJSON or as an EMANE TDMA schedule",
    "setup": "write a cluster file and its credentials, to run on several machines",
    "node": "start one role of a cluster file on this machine",
}
EXIT_CODES = "exit codes: 0 done, 1 a promise or rule is broken, 2 bad input or set-up, 130 interrupted"


def main(argv: list[str] | None = None) -> int:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    argv = sys.argv[1:] if argv is None else argv
    parser = argparse.ArgumentParser(
        prog="lanterncast", description="Live layered video across a rooftop radio mesh.", epilog=EXIT_CODES
    )
    parser.add_argument("--version", action="version", version=f"lanterncast {version('lanterncast')}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary, epilog=EXIT_CODES)
        if argv[:1] == [name]:
            module = importlib.import_module(f"lanterncast.cli.{name}_command")
            module.add_arguments(command)
            command.add_argument("--json", action="store_true", help="print the result as one JSON object")
            command.add_argument("-v", "--verbose", action="store_true", help="log more detail")
            command.set_defaults(run=module.run)
    args = parser.parse_args(argv)
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logging.getLogger("lanterncast").setLevel(logging.DEBUG if args.verbose else logging.INFO)
    try:
        return int(args.run(args))
    except (UserError, OSError) as error:
        print(f"lanterncast: {error}", file=sys.stderr)
        if args.json:
            print(json.dumps({"error": str(error)}))
        return 2
    except KeyboardInterrupt:
        return 130
