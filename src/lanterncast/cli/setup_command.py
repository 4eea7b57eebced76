"""`lanterncast setup`: a folder to copy to every machine of a cluster."""

import argparse
import json
import logging
import shlex
import socket
import sys
from datetime import datetime
from pathlib import Path

from msgspec.structs import replace

from lanterncast.cli import cluster_options as options
from lanterncast.cli.arguments import between
from lanterncast.cli.network_setup import set_up
from lanterncast.emulator.cluster.cluster_folder import UNITS_FOLDER, cluster_in, write_cluster_folder
from lanterncast.emulator.cluster.layout import DEFAULT_PORT, hosts_of_gateways, moved_relays, on_machines
from lanterncast.emulator.cluster.units import unit_name, unit_text
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import MAX_CONTROLLERS, MAX_HEAD_ENDS
from lanterncast.nodes.hosting.roles import roles_of
from lanterncast.nodes.standalone.network import Network
from lanterncast.nodes.standalone.setup import network_in
from lanterncast.protocol.net.config import (
    MAX_GROUPS,
    PAGE_CREDENTIAL_FILE,
    Cluster,
    Settings,
    page_credential_in,
)

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("mesh", type=Path, metavar="MESH")
    parser.add_argument(
        "--out", type=Path, metavar="FOLDER", required=True, help="a new folder, or one to bring up to date"
    )
    parser.add_argument("--air", metavar="HOST", help="runs the emulator's hub, the record and the page")
    parser.add_argument(
        "--interface",
        metavar="IF",
        help="in place of --air and --relays: each relay is a machine, and broadcasts on this interface",
    )
    parser.add_argument(
        "--addresses",
        type=Path,
        metavar="FILE",
        help="the same, for relays that have backhaul: each line has a relay's id, and its HOST or HOST:PORT",
    )
    parser.add_argument(
        "--new-key-at",
        type=moment,
        metavar="TIME",
        help="with either: the relays change to a new key then, such as 2027-03-01T04:00Z",
    )
    parser.add_argument(
        "--head-end",
        "--head-ends",
        metavar="HOST",
        nargs="+",
        help="two, so that one stands by (default: one, the air's)",
    )
    parser.add_argument("--controllers", metavar="HOST", nargs="+", required=True, help="three or five")
    parser.add_argument(
        "--relays",
        metavar="HOST",
        nargs="+",
        help="one for each group of relays with its shard of the air; name a host again to give it another",
    )
    parser.add_argument(
        "--first-port",
        type=between(int, 1, 65535),
        metavar="P",
        help="the page's; the others follow it, one for each relay among them "
        f"(default: as the folder has it, or {DEFAULT_PORT})",
    )
    options.add_settings(parser)
    parser.add_argument("--no-record", action="store_true", help="undo the folder's earlier --record")
    parser.set_defaults(delay=None)


def moment(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def run(args: argparse.Namespace) -> int:
    standalone = "--interface" if args.interface else args.addresses and "--addresses"
    if standalone and (args.air or args.relays or args.no_clock_discipline or not args.head_end):
        raise UserError(
            f"{standalone} needs --head-end, and takes no --air, --relays or --no-clock-discipline"
        )
    if not standalone and (args.new_key_at or not (args.air and args.relays)):
        raise UserError(
            "give --air and --relays, or else --interface or --addresses, which --new-key-at needs"
        )
    mesh = load_mesh(args.mesh)
    if len(args.controllers) > MAX_CONTROLLERS or len(args.relays or ()) > MAX_GROUPS:
        raise UserError(
            f"a cluster has at most {MAX_CONTROLLERS} controllers and {MAX_GROUPS} groups of relays"
        )
    head_ends = args.head_end or [args.air]
    if len(head_ends) > MAX_HEAD_ENDS:
        raise UserError(f"a cluster has at most {MAX_HEAD_ENDS} head-ends")
    if standalone:
        network = network_in(args.out)
        return set_up(args, mesh, _settings(args, mesh, network), network)
    earlier = cluster_in(args.out)
    cluster = on_machines(
        mesh,
        _settings(args, mesh, earlier),
        air=args.air,
        head_ends=head_ends,
        controllers=args.controllers,
        groups=args.relays,
        first_port=args.first_port,
        earlier=earlier,
        reserved=_ports_of_sources(earlier) if earlier else (),
    )
    words = {args.air: ["air"]}
    for role in roles_of(cluster):
        words.setdefault(role.host(cluster), []).append(str(role))
    folder, units = args.out.resolve(), {}
    for host, some in words.items():
        record = ["--out", str(folder / "record")] if host == args.air else []
        start = [sys.executable, "-m", "lanterncast", "node", str(folder), *some, *record]
        units[unit_name(host)] = unit_text(host, start)
    if aside := write_cluster_folder(args.out, cluster, mesh, units):
        log.info("the files that were replaced are in %s", aside)
    page_credential_in(args.out)

    if earlier and earlier.front != cluster.front:
        log.warning("warning: links to %s must now lead to %s", earlier.front, cluster.front)
    if earlier and (moved := moved_relays(cluster, earlier)):
        log.warning("warning: viewers of %d relays, such as %s, need new addresses", len(moved), moved[0])
    if len(set(head_ends)) == 1:
        remedy = "give --head-end two hosts"
        log.warning("warning: the whole city is dark while %s is down; %s", head_ends[0], remedy)
    if len(hosts := hosts_of_gateways(cluster, mesh)) == 1:
        log.warning("warning: every gateway is on %s, so the whole city is dark while it is down", *hosts)

    words[args.air] += ["--out", "RECORD"]
    commands = {
        host: shlex.join(["lanterncast", "node", str(args.out), *some]) for host, some in words.items()
    }
    if args.json:
        print(json.dumps({"folder": str(args.out), "page": f"http://{cluster.front}/", "commands": commands}))
    else:
        print(f"Copy {args.out} to every machine, keeping it private. Then, in any order:")
        for host, command in commands.items():
            print(f"  on {host}: {command}")
        print(f"To start them at boot, enable each machine's unit from {args.out / UNITS_FOLDER} instead.")
        print(f"The operator's page will be at http://{cluster.front}/")
        print(f"Its map and its actions need the credential in {args.out / PAGE_CREDENTIAL_FILE}.")
    return 0


def _settings(args: argparse.Namespace, mesh: Mesh, earlier: Cluster | Network | None) -> Settings:
    args.delay = args.delay or (earlier.settings if earlier else Settings()).delay_s
    settings = options.settings_from(args, mesh, earlier.settings if earlier else None)
    if earlier and not args.video:
        settings = replace(settings, video=earlier.settings.video)
    if earlier and not (args.record or args.no_record):
        settings = replace(settings, record=earlier.settings.record)
    return settings


def _ports_of_sources(earlier: Cluster) -> set[int]:
    """The TCP ports that encoders already send to, which a cluster that grows or moves must leave them."""
    from lanterncast.nodes.head_end.launch import videos_of
    from lanterncast.video.sources.inlets import LISTEN, endpoint

    videos = (
        video
        for head_end_index in range(len(earlier.head_ends))
        for video in videos_of(earlier, head_end_index)
    )
    places = (endpoint(video) for video in videos if video.startswith(LISTEN))
    return {place.port for place in places if place.kind == socket.SOCK_STREAM}
