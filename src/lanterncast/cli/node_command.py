"""`lanterncast node`: this machine's share of a cluster."""

import argparse
import dataclasses
import json
import logging
from pathlib import Path

from msgspec.structs import replace

from lanterncast.cli import cluster_options as options
from lanterncast.emulator.cluster.folders import numbered_mark
from lanterncast.emulator.cluster.launcher import Ending, conduct, take_part
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting.closer import closing_files_if_killed
from lanterncast.nodes.hosting.log_pipe import LAST_LINES_S, log_never_waits
from lanterncast.nodes.hosting.roles import cabled_roles, roles_of
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.nodes.standalone.network import is_network
from lanterncast.protocol.net.config import MESH_FILE, load_cluster, page_credential_in
from lanterncast.protocol.net.releases import keep_to_newest_format
from lanterncast.tools.follower import Follower

AIR = "air"
STATE_FOLDER = "store"

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="as `lanterncast setup` wrote it")
    parser.add_argument(
        "roles",
        metavar="ROLE",
        nargs="+",
        help="air (which takes --out, --scenario and --cap-mb), head-end, head-end:1, "
        "controller:N, shard:N or relays:N",
    )
    options.add_job(parser, required=False)


def run(args: argparse.Namespace) -> int:
    mesh = load_mesh(args.folder / MESH_FILE)
    cabled = CabledNodes(args.folder, mesh) if is_network(args.folder) else None
    cluster = cabled.cluster if cabled else load_cluster(args.folder).placed(mesh)
    if not cabled:
        keep_to_newest_format()
    known = {str(role): role for role in (cabled_roles if cabled else roles_of)(cluster)}
    offered = [*known] if cabled else [AIR, *known]
    args.roles = [name.removesuffix(":0") if name == "head-end:0" else name for name in args.roles]
    for name in args.roles:
        if name not in offered:
            raise UserError(f"{args.folder} has no role {name!r}, only {', '.join(offered)}")
    roles = [role for name, role in known.items() if name in args.roles]
    state_dir = (args.state or args.folder / STATE_FOLDER).resolve()
    if AIR not in args.roles:
        if args.out or args.scenario or args.cap_mb:
            raise UserError("--out, --scenario and --cap-mb belong to the air's role")
        with closing_files_if_killed():
            if cabled:
                with log_never_waits(LAST_LINES_S):
                    cabled.run(roles, state_dir)
            else:
                take_part(cluster, mesh, roles, state_dir)
        if args.json:
            print(json.dumps({"ended": args.roles}))
        return 0
    if args.out is None:
        raise UserError("the air's role needs --out, a folder for the record")
    cluster = replace(cluster, page_credential=page_credential_in(args.folder))
    job = options.job_from(args, mesh, len(cluster.controllers), len(cluster.head_ends))
    job = dataclasses.replace(job, is_service=job.open_ended)
    with (
        closing_files_if_killed(),
        Follower(job.cap_bytes) as follower,
        conduct(
            cluster, mesh, roles, state_dir, dataclasses.replace(job, on_record=follower.follow)
        ) as finish,
    ):
        ending = finish()
        if not (ending.suspended and ending.counted):
            return options.audit_and_report(ending, job, follower, as_json=args.json)
        _say_who_audits(ending)
        code = options.report_without_an_audit(ending)
    if args.json:
        print(json.dumps({"ended": args.roles}))
    return code


def _say_who_audits(ending: Ending) -> None:
    """A record may have been moved meanwhile, by the next run or by hand."""
    if not ending.record:
        return
    now = ending.record.resolve()
    if now == ending.out.resolve() or (now / numbered_mark(now)).exists():
        log.info("the next run will audit this one; `lanterncast audit %s` does so now", now)
    else:
        log.info("the record has been moved, so only `lanterncast audit %s` will audit it", now)
