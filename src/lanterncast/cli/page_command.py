"""`lanterncast page`: the operator's page from what a cluster's own nodes know, with no emulator."""

import argparse
import asyncio
import json
import logging
from pathlib import Path

from msgspec.structs import replace

from lanterncast.cli.arguments import between
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting.closer import closing_files_if_killed
from lanterncast.nodes.hosting.log_pipe import LAST_LINES_S, log_never_waits
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.nodes.standalone.network import is_network
from lanterncast.protocol.net import names
from lanterncast.protocol.net.config import (
    LOOPBACK,
    MESH_FILE,
    PAGE_CREDENTIAL_FILE,
    Address,
    load_cluster,
    page_credential_in,
)
from lanterncast.protocol.net.connections import listen
from lanterncast.protocol.net.processes import first_of, until_stopped
from lanterncast.system.hosts import is_loopback
from lanterncast.tools.web.operator.process import Page

PORT = 8801

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="as `lanterncast setup` wrote it")
    parser.add_argument("--host", default=LOOPBACK, help="the address to listen on (default %(default)s)")
    parser.add_argument("--port", type=between(int, 0, 65535), default=PORT, help="(default %(default)s)")


def run(args: argparse.Namespace) -> int:
    mesh = load_mesh(args.folder / MESH_FILE)
    is_emulated = not is_network(args.folder)
    cluster = (
        load_cluster(args.folder).placed(mesh) if is_emulated else CabledNodes(args.folder, mesh).cluster
    )
    cluster = replace(cluster, page_credential=page_credential_in(args.folder))
    with (
        closing_files_if_killed(),
        log_never_waits(LAST_LINES_S),
        listen(Address(args.host, args.port)) as listener,
    ):
        names.learn(cluster.hosts)
        url = f"http://{Address(args.host, listener.getsockname()[1])}/"
        log.info("the operator's page is at %s, once a controller answers", url)
        if not is_loopback(args.host):
            log.info("its credential is in %s", args.folder / PAGE_CREDENTIAL_FILE)
        if args.json:
            print(json.dumps({"url": url}), flush=True)
        asyncio.run(
            first_of(
                until_stopped(),
                Page(cluster, mesh, None if is_emulated else args.folder).serve(listener, args.host),
            )
        )
    return 0
