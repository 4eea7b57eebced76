"""`lanterncast page`: the operator's page from what a cluster's own nodes know, with no emulator."""

import argparse
import asyncio
import json
import logging
import signal
from pathlib import Path

from lanterncast.cli.arguments import between
from lanterncast.model.mesh import load_mesh
from lanterncast.net import names
from lanterncast.net.config import LOOPBACK, MESH_FILE, Address, load_cluster
from lanterncast.net.connections import listen
from lanterncast.net.processes import first_of
from lanterncast.web.operator.process import Page

PORT = 8801

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="as `lanterncast setup` wrote it")
    parser.add_argument("--host", default=LOOPBACK, help="the address to listen on (default %(default)s)")
    parser.add_argument("--port", type=between(int, 0, 65535), default=PORT, help="(default %(default)s)")


def run(args: argparse.Namespace) -> int:
    mesh = load_mesh(args.folder / MESH_FILE)
    cluster = load_cluster(args.folder).placed(mesh)
    names.learn(cluster.hosts)

    async def until_stopped() -> None:
        stopped = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
        await first_of(stopped.wait(), Page(cluster, mesh).serve(listener, args.host))

    with listen(Address(args.host, args.port)) as listener:
        url = f"http://{Address(args.host, listener.getsockname()[1])}/"
        log.info("the operator's page is at %s, once a controller answers", url)
        if args.json:
            print(json.dumps({"url": url}), flush=True)
        asyncio.run(until_stopped())
    return 0
