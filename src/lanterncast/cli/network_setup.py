"""`lanterncast setup --interface` or `--addresses`: the folder of a network that runs with no emulator."""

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
from lanterncast.model.alteration import altered
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.controller.installation import spares_masts_for
from lanterncast.nodes.hosting.roles import cabled_roles
from lanterncast.nodes.standalone.addresses import read_addresses
from lanterncast.nodes.standalone.key_serials import LACKS_A_KEY, newest_serial, noted_serial
from lanterncast.nodes.standalone.network import KEYS_FILE, Network, applied_in
from lanterncast.nodes.standalone.seals import sealed, seals_in
from lanterncast.nodes.standalone.setup import (
    SITES_FOLDER,
    gateways_sites,
    issued_sites,
    keys_for,
    site_name,
    site_path,
    with_radios,
    write_folder,
)
from lanterncast.protocol.messages.formats import SPOKEN
from lanterncast.protocol.net.config import MESH_FILE, Address, ControllerPlace, Settings
from lanterncast.protocol.net.own_time import lifetime_s
from lanterncast.video.stream.sizes import check_layers


def set_up(args: argparse.Namespace, mesh: Mesh, settings: Settings, earlier: Network | None) -> int:
    folder: Path = args.out.resolve()
    check_layers(mesh.layers)
    if mesh.links and not args.interface:
        raise UserError(
            f"{args.mesh} has links on the air, so give --interface; "
            "if they are IP links, import the map with --over-ip"
        )
    if mesh.backhaul and not args.addresses:
        raise UserError(
            f"{args.mesh} has backhaul links, so give their ends' addresses with --addresses FILE"
        )
    before = load_mesh(folder / MESH_FILE) if (folder / MESH_FILE).exists() else mesh
    issued = [*issued_sites(folder, earlier)] if earlier else []
    if {before.radio.frame_ms, *(site.config.radio.frame_ms for site in issued)} != {mesh.radio.frame_ms}:
        raise UserError(f"{args.out} counts frames of another length; give --out a new folder")
    keys, run_ids = keys_for(folder, mesh.radio, None), {site.cables.run_id for site in issued if site.cables}
    if not args.new_key_at and noted_serial(folder) > newest_serial(keys.radio, keys.began_s, mesh.radio):
        raise UserError(LACKS_A_KEY)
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
    seals = seals_in(folder, [*issued, *gateways_sites(folder, before)])
    known = [each.cables(mesh, keys).run_id for each in (network, earlier or network)]
    if earlier and (seal := next((seals[run_id] for run_id in known if run_id in seals), None)):
        kept = sealed(earlier, mesh, seal)
    elif earlier and keeps_mesh:
        kept = earlier
    else:
        in_force = altered(mesh, applied_in(folder).alteration)
        kept = replace(network, salt=int(mesh.digest[:12], 16), spares_masts=spares_masts_for(in_force))
    former, turnovers = set((earlier or network).former_gateways), (earlier or network).turnovers
    if earlier and run_ids != {network.cables(mesh, keys).run_id}:
        turnovers += 1
        former |= {site.id for site in issued if site.cables}
        applied = altered(before, applied_in(folder).alteration)
        former |= {applied.relays[relay].id for relay in applied.gateways_ever}
    hosts = {place.host for place in network.controllers}
    stayed = [place.host in hosts for place in (earlier or network).controllers]
    has_moved = (earlier or network).has_moved or 2 * sum(stayed) <= len(stayed)
    network = replace(
        network,
        spares_masts=kept.spares_masts,
        first_format=earlier.first_format if earlier else SPOKEN[-1],
        salt=kept.salt,
        has_moved=has_moved,
        turnovers=turnovers,
        former_gateways=tuple(sorted(former)),
    )
    cables, commands = network.cables(mesh, keys), dict[str, list[str]]()
    for role in cabled_roles(cables):
        commands.setdefault(role.host(cables), ["node", str(folder)]).append(str(role))
    program = [sys.executable, "-m", "lanterncast"]
    units = {unit_name(host): unit_text(host, program + words) for host, words in commands.items()}
    on_air = with_radios(mesh) if args.interface else set()
    for relay, site in enumerate(mesh.relays):
        is_on_air = relay in on_air
        words = [
            "relay",
            str(site_path(folder, site.id)),
            *[f"--interface={args.interface}"] * is_on_air,
        ]
        name = unit_name(f"relay-{site_name(site.id)}")
        units[name] = unit_text(site.id, program + words, RADIO_RIGHTS if is_on_air else "")
    unit_files = {folder / UNITS_FOLDER / name: text for name, text in units.items()}
    write_folder(folder, network, mesh, keys, unit_files, {} if seals.keys() == {cables.run_id} else seals)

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
    print(
        "  lanterncast relay SITE_FILE",
        *["--interface", shlex.quote(args.interface)] if args.interface else [],
    )
    if args.interface and mesh.backhaul:
        print("A roof with only backhaul needs no --interface. One with links of both kinds needs GPS time.")
    print(f"To start them at boot, enable each machine's unit from {args.out / UNITS_FOLDER} instead.")
    for frame in keys.radio:
        if (at_s := keys.began_s + frame * mesh.radio.frame_ms / 1000) > time.time():
            print(f"The relays change to the new key at {datetime.fromtimestamp(at_s, UTC):%F %T} UTC.")
            print(f"Copy {KEYS_FILE} to every other copy of this folder, above all to any other page's.")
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
    addresses = read_addresses(args.addresses, mesh, first) if args.addresses else {}
    viewers = {site.id: old.viewers.get(site.id, Address("0.0.0.0", first)) for site in mesh.relays}
    for name, address in addresses.items():
        if address != old.addresses.get(name):  # Relays that share a machine differ only in their ports.
            viewers[name] = replace(viewers[name], port=address.port)
    network = Network(head_ends, controllers, settings, viewers, addresses=addresses)
    network.check_ports()
    return network
