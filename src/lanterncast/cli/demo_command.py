"""`lanterncast demo`: a generated city with lossy links, as large as this machine can run in real time."""

import argparse
import sys
from pathlib import Path

from lanterncast.cli import cluster_options as options
from lanterncast.cli.arguments import between
from lanterncast.cli.run_command import run_here
from lanterncast.emulator.cluster.job import Job
from lanterncast.model.mesh import MAX_RELAYS, Mesh
from lanterncast.model.scenario import MAX_SECONDS, Scenario
from lanterncast.nodes.hosting.machine import relays_in_memory, usable_cores
from lanterncast.system.scratch import scratch_folder
from lanterncast.tools.maps.generate import generate_city

RELAYS_PER_CORE = 100
"""About half of what one holds, which leaves room for a failure's burst of work, and for the browser."""
ENCODER_CORES = 3
FEWEST_RELAYS, MOST_RELAYS, RELAYS_PER_GATEWAY = 40, 2000, 1000
MOST_LOSS = 0.18
"""Every link loses something, and half lose over a quarter of this. All are usable."""
CAP_BYTES = 100_000_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--relays", type=between(int, 1, MAX_RELAYS), metavar="N", help="(default: to suit the cores)"
    )
    parser.add_argument(
        "--seconds",
        type=between(float, 0.1, MAX_SECONDS),
        metavar="S",
        help="(default: until Ctrl-C)",
    )
    parser.add_argument("--out", type=Path, metavar="DIR", help="keep the record in this folder")
    options.add_front(parser)
    options.add_settings(parser)
    parser.set_defaults(fault_buttons=True)


def fitting_relays() -> int:
    """They take at most a third of the free memory."""
    held = min(RELAYS_PER_CORE * (usable_cores() - ENCODER_CORES), relays_in_memory() // 3, MOST_RELAYS)
    return max(held, FEWEST_RELAYS)


def city(relays: int) -> Mesh:
    gateways = -(-relays // RELAYS_PER_GATEWAY)
    return generate_city(relays, gateways=gateways, lossy_share=1, max_loss=MOST_LOSS, name="demo")


def run(args: argparse.Namespace) -> int:
    mesh = city(args.relays or fitting_relays())

    def invite(url: str) -> None:
        print(
            f"\nVideo is crossing {len(mesh.relays)} relays, whose links lose up to {MOST_LOSS:.0%} of it. "
            f"Open {url}\n"
            "Click an access point to watch it, or kill a relay and see the repair. Ctrl-C stops the demo.\n",
            file=sys.stderr if args.json else sys.stdout,
            flush=True,
        )

    with scratch_folder() as scratch:
        out = args.out or scratch / "record"
        kept_cap_bytes = None if args.seconds else options.OPEN_ENDED_CAP_MB * 1_000_000
        job = Job(
            Scenario(args.seconds or MAX_SECONDS), out, kept_cap_bytes if args.out else CAP_BYTES, invite
        )
        return run_here(args, mesh, job, state=scratch / "store", shards=None)
