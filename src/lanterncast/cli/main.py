"""The `lanterncast` command.

Each subcommand is a module here with `add_arguments(parser)` and `run(args) -> int`. Only the one that
was asked for is imported.
"""

import argparse
import importlib
import json
import logging
import mmap
import os
import resource
import signal
import sys
import traceback
from contextlib import suppress

from lanterncast.cli.output import outlive_readers
from lanterncast.model.errors import UserError
from lanterncast.protocol.net.releases import own_release
from lanterncast.system.interrupts import interrupted_by

COMMANDS = {
    "demo": "run a built-in city, sized to this machine, and watch video cross it",
    "plan": "find the fairest tree, slots and layers for a mesh",
    "run": "start the whole cluster, one process a node, and keep a record",
    "drain": "move everybody off a roof of a running cluster, and say when it is safe to switch off",
    "undrain": "let a drained roof carry video again",
    "apply": "add or remove access points, links, roofs and gateways in a running cluster",
    "guarantee": "serve one access point of a running cluster a rate before all others",
    "notice": "show a text to the viewers of a running cluster, everywhere or at some access points",
    "caption": "send a running cluster's viewers the lines that a captioner types",
    "source": "put one of a running cluster's sources before the others",
    "restart": "take roofs through drain, restart and undrain one by one, as for an upgrade",
    "releases": "list what a running cluster's nodes run, or have them all write another format",
    "simulate": "play a scenario on a virtual clock, so that it repeats exactly",
    "compare": "simulate methods on many meshes and seeds, and say how sure each difference is",
    "swarm": "simulate and audit random cities under random faults",
    "audit": "check a record against the four promises",
    "report": "turn the records of a night into a page: the audience, and how each run went",
    "explain": "draw a plan, and find its weakest relays",
    "advise": "rank the links, roofs and gateways to buy or mend, by what each gains",
    "import": "turn a map (CSV, GeoJSON, KML, NetJSON, meshviewer) into a mesh",
    "generate": "draw a city or a scenario of any size",
    "export": "write a plan as GeoJSON or as an EMANE TDMA schedule",
    "setup": "write a cluster file and its credentials, to run on several machines",
    "prepare": "compile and fetch what the nodes need, so that they start at once",
    "node": "start one role of a cluster file on this machine",
    "relay": "run one relay with no emulator, on a real network interface or on UDP",
    "trial": "run a small network with no emulator, in network namespaces, and check a packet capture",
    "page": "serve the operator's page from what a cluster's own nodes know",
}
EXIT_CODES = (
    "exit codes: 0 done, 1 a promise or rule is broken, 2 bad input or could not go on, "
    "3 (audit) something is not shown or not judged, 130 interrupted"
)
LIBRARY_BYTES = 256 << 20


def main(argv: list[str] | None = None) -> int:
    """Only a command's own verdict exits 1. Left alone, Python would give that code to every fault."""
    outlive_readers()
    argv = sys.argv[1:] if argv is None else argv
    code = 2
    try:
        heeds_ctrl_c = signal.getsignal(signal.SIGINT) is signal.default_int_handler
        with interrupted_by([signal.SIGINT] * heeds_ctrl_c):
            return _run(argv)
    except KeyboardInterrupt:
        exec("")  # If it came out of an `exec`, Python would end by SIGINT. The next one makes it forget.
        return 130
    except MemoryError:
        cause = f"out of memory{_memory_limit()}"
    except (UserError, OSError) as error:
        cause = str(error) + _memory_limit() * isinstance(error, OSError)
        code = getattr(error, "exit_code", code)
    except Exception as error:
        traceback.print_exc()
        cause = f"could not go on{_memory_limit()}: {error!r}"
    print(f"lanterncast: {cause}", file=sys.stderr)
    if "--json" in argv:
        with suppress(OSError):
            print(json.dumps({"error": cause}), flush=True)
    return code


def _run(argv: list[str]) -> int:
    _make_room_for_libraries()
    args = _parse(argv)
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logging.getLogger("lanterncast").setLevel(logging.DEBUG if args.verbose else logging.INFO)
    code = int(args.run(args))
    print(end="", flush=True)
    return code


def _make_room_for_libraries() -> None:
    """OpenBLAS, which numpy loads, takes memory for a thread on every core, and exits 1 if it gets none."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        mmap.mmap(-1, LIBRARY_BYTES, mmap.MAP_PRIVATE).close()
    except OSError as error:
        raise MemoryError from error


def _memory_limit() -> str:
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    limits = [limit for limit in limits if limit != resource.RLIM_INFINITY]
    return f" (`ulimit` allows {min(limits) / 1e6:,.0f} MB of memory)" if limits else ""


def _parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="lanterncast", description="Live layered video across a rooftop radio mesh.", epilog=EXIT_CODES
    )
    parser.add_argument("--version", action="version", version=f"lanterncast {own_release().version}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary, epilog=EXIT_CODES)
        if argv[:1] == [name]:
            module = importlib.import_module(f"lanterncast.cli.{name}_command")
            module.add_arguments(command)
            command.add_argument("--json", action="store_true", help="print the result as one JSON object")
            command.add_argument("-v", "--verbose", action="store_true", help="log more detail")
            command.set_defaults(run=module.run)
    return parser.parse_args(argv)
