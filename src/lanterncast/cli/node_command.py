"""`lanterncast node`: this machine's share of a cluster."""

import argparse
import json
from pathlib import Path

from lanterncast.cli import cluster_options as options
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import load_mesh
from lanterncast.net.config import CLUSTER_FILE, MESH_FILE, load_cluster
from lanterncast.testbed.launcher import conduct, take_part
from lanterncast.testbed.roles import roles_of

AIR = "air"
STATE_FOLDER = "store"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="as `lanterncast setup` wrote it")
    parser.add_argument(
        "roles",
        metavar="ROLE",
        nargs="+",
        help="air (which takes --out, --scenario and --cap-mb), head-end, controller:N, shard:N or relays:N",
    )
    options.add_job(parser, required=False)


def run(args: argparse.Namespace) -> int:
    cluster, mesh = load_cluster(args.folder), load_mesh(args.folder / MESH_FILE)
    grouped = cluster.relay_groups
    if grouped and (len(grouped) != len(mesh.relays) or set(grouped) != set(range(len(cluster.groups)))):
        raise UserError(
            f"{args.folder / CLUSTER_FILE}: relay_groups must share {len(mesh.relays)} relays among"
            f" all {len(cluster.groups)} groups; remove it to deal them out in turn"
        )
    known = {str(role): role for role in roles_of(cluster)}
    for name in args.roles:
        if name != AIR and name not in known:
            raise UserError(f"{args.folder} has no role {name!r}, only {', '.join([AIR, *known])}")
    roles = [role for name, role in known.items() if name in args.roles]
    state_dir = (args.state or args.folder / STATE_FOLDER).resolve()
    if AIR not in args.roles:
        if args.out or args.scenario or args.cap_mb:
            raise UserError("--out, --scenario and --cap-mb belong to the air's role")
        take_part(cluster, mesh, roles, state_dir)
        if args.json:
            print(json.dumps({"ended": args.roles}))
        return 0
    if args.out is None:
        raise UserError("the air's role needs --out, a folder for the record")
    job = options.job_from(args, mesh, len(cluster.controllers))
    ending = conduct(cluster, mesh, roles, state_dir, job)
    return options.audit_and_report(ending, job, as_json=args.json)
