"""`lanterncast setup --interface`: the folder of a network whose relays have real radios."""

import argparse
import json
import shlex
import sys
import time
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

from msgspec.structs import asdict, replace

from lanterncast.emulator.cluster.cluster_folder import UNITS_FOLDER
from lanterncast.emulator.cluster.layout import DEFAULT_PORT, in_earlier_order
from lanterncast.emulator.cluster.units import RADIO_RIGHTS, unit_name, unit_text
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting.roles import cabled_roles
from lanterncast.nodes.standalone.network import Network
from lanterncast.nodes.standalone.setup import (
    SITES_FOLDER,
    issued_sites,
    keys_for,
    site_name,
    site_path,
    write_folder,
)
from lanterncast.protocol.net.config import MESH_FILE, Address, ControllerPlace, Settings
from lanterncast.protocol.net.own_time import lifetime_s
from lanterncast.video.stream.sizes import check_layers


def set_up(args: argparse.Namespace, mesh: Mesh, settings: Settings, earlier: Network | None) -> int:
    folder: Path = args.out.resolve()
    check_layers(mesh.layers)
    before = load_mesh(folder / MESH_FILE) if (folder / MESH_FILE).exists() else mesh
    issued = [*issued_sites(folder, earlier)] if earlier else []
    if {before.radio.frame_ms, *(site.config.radio.frame_ms for site in issued)} != {mesh.radio.frame_ms}:
        raise UserError(f"{args.out} counts frames of another length; give --out a new folder")
    keys, run_ids = keys_for(folder, mesh.radio, None), {site.cables.run_id for site in issued if site.cables}
    run_ids |= {earlier.cables(before, keys).run_id} if earlier else set()
    keeps_mesh = earlier is not None and run_ids == {earlier.cables(mesh, keys).run_id}
    if args.new_key_at and earlier:
        old, new = asdict(earlier.settings), asdict(settings)
        changed = [f"{name} from {old[name]} to {new[name]}" for name in old if old[name] != new[name]]
        if changed := changed + ["mesh"] * (not keeps_mesh):
            raise UserError(
                f"this would also change {', '.join(changed)}; with --new-key-at, repeat the folder's "
                "mesh and options, so that its roofs can restart one by one"
            )
    network, keys = _placed(args, mesh, settings, earlier), keys_for(folder, mesh.radio, args.new_key_at)
    salt = earlier.salt if earlier and keeps_mesh else int(mesh.digest[:12], 16)
    former, turnovers = set((earlier or network).former_gateways), (earlier or network).turnovers
    if earlier and run_ids != {network.cables(mesh, keys).run_id}:
        turnovers += 1
        former |= {site.id for site in issued if site.cables}
        former |= {before.relays[relay].id for relay in before.gateways}
    hosts = {place.host for place in network.controllers}
    stayed = [place.host in hosts for place in (earlier or network).controllers]
    has_moved = (earlier or network).has_moved or 2 * sum(stayed) <= len(stayed)
    network = replace(
        network,
        spares_masts=earlier.spares_masts if earlier and keeps_mesh else True,
        salt=salt,
        has_moved=has_moved,
        turnovers=turnovers,
        former_gateways=tuple(sorted(former)),
    )
    cables, commands = network.cables(mesh, keys), dict[str, list[str]]()
    for role in cabled_roles(cables):
        commands.setdefault(role.host(cables), ["node", str(folder)]).append(str(role))
    program = [sys.executable, "-m", "lanterncast"]
    units = {unit_name(host): unit_text(host, program + words) for host, words in commands.items()}
    for site in mesh.relays:
        words = ["relay", str(site_path(folder, site.id)), f"--interface={args.interface}"]
        units[unit_name(f"relay-{site_name(site.id)}")] = unit_text(site.id, program + words, RADIO_RIGHTS)
    write_folder(folder, network, mesh, keys, {folder / UNITS_FOLDER / n: text for n, text in units.items()})

    lines = {host: shlex.join(["lanterncast", *words]) for host, words in commands.items()}
    until = datetime.fromtimestamp(keys.began_s + lifetime_s(mesh.radio), UTC).date().isoformat()
    if args.json:
        sites = {site.id: str(site_path(folder, site.id)) for site in mesh.relays}
        print(json.dumps({"folder": str(args.out), "commands": lines, "sites": sites, "until": until}))
        return 0
    print(f"Copy {args.out} to these machines and to no roof, keeping it private. Then, in any order:")
    for host, line in lines.items():
        print(f"  on {host}: {line}")
    print(f"Give each roof only its own file from {args.out / SITES_FOLDER}, and there:")
    print(f"  lanterncast relay SITE_FILE --interface {shlex.quote(args.interface)}")
    print(f"To start them at boot, enable each machine's unit from {args.out / UNITS_FOLDER} instead.")
    for frame in keys.radio:
        if (at_s := keys.began_s + frame * mesh.radio.frame_ms / 1000) > time.time():
            print(f"The radios change to the new key at {datetime.fromtimestamp(at_s, UTC):%F %T} UTC.")
    print(f"These files serve until {until}.")
    return 0


def _placed(args: argparse.Namespace, mesh: Mesh, settings: Settings, earlier: Network | None) -> Network:
    """The first port is every roof's, for its viewers. Each machine keeps its place, and so its store."""
    old = earlier or Network((), ())
    first = args.first_port or (earlier.head_ends[0].port - 1 if earlier else DEFAULT_PORT)
    ports = count(first + 1)
    hosts = in_earlier_order(args.head_end, [place.host for place in old.head_ends])
    head_ends = tuple(Address(host, next(ports)) for host in hosts)
    hosts = in_earlier_order(args.controllers, [place.host for place in old.controllers])
    controllers = tuple(ControllerPlace(host, next(ports), next(ports)) for host in hosts)
    if next(ports) > 1 << 16:
        raise UserError("there are too few ports above --first-port")
    viewers = {site.id: old.viewers.get(site.id, Address("0.0.0.0", first)) for site in mesh.relays}
    return Network(head_ends, controllers, settings, viewers)
