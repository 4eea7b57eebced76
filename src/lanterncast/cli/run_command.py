"""`lanterncast run`: the whole cluster on this machine."""

import argparse
import dataclasses
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from msgspec import structs

from lanterncast.cli import cluster_options as options
from lanterncast.cli.arguments import between
from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.cluster.launcher import conduct
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.cluster.stored_slots import stored_spares_masts
from lanterncast.emulator.cluster.viewer_ports import ports_for_added_roofs
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import MAX_CONTROLLERS, MAX_HEAD_ENDS
from lanterncast.nodes.hosting.closer import closing_files_if_killed
from lanterncast.nodes.hosting.roles import roles_of
from lanterncast.protocol.net.config import MAX_GROUPS
from lanterncast.system.durable import in_time
from lanterncast.tools.follower import Follower

_MEMORY = Path("/dev/shm")
_FOLDER_S = 3
"""For which a start waits to hear that the recording has no folder."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("mesh", type=Path, metavar="MESH")
    options.add_job(parser, required=True)
    options.add_front(parser)
    options.add_settings(parser)
    parser.add_argument(
        "--controllers",
        type=between(int, 1, MAX_CONTROLLERS),
        metavar="N",
        help="(default: as the scenario says, or 3)",
    )
    parser.add_argument(
        "--head-ends",
        type=between(int, 1, MAX_HEAD_ENDS),
        metavar="N",
        help="2 adds a standby (default: as the scenario says, or 1)",
    )
    parser.add_argument(
        "--shards",
        type=between(int, 1, MAX_GROUPS),
        metavar="N",
        help="of the air (default: to suit the cores)",
    )


def run(args: argparse.Namespace) -> int:
    mesh = load_mesh(args.mesh)
    job = options.job_from(args, mesh, args.controllers, args.head_ends)
    return run_here(args, mesh, job, args.state, args.shards)


@closing_files_if_killed()
def run_here(args: argparse.Namespace, mesh: Mesh, job: Job, state: Path | None, shards: int | None) -> int:
    """The audit comes when the ports and the store are free for the next run."""
    settings = options.settings_from(args, mesh)
    if settings.record:
        in_time(partial(_check_folder_of, Path(settings.record)), _FOLDER_S)
    with Follower(job.cap_bytes) as follower, ExitStack() as record:
        with (
            on_this_machine(
                mesh,
                job.scenario.controllers,
                settings,
                args.host,
                args.port,
                shards,
                head_ends=job.scenario.head_ends,
            ) as cluster,
            options.state_dir(state) as state_dir,
            _handed_over(cluster.page_credential),
            ExitStack() as ports,
        ):
            job = dataclasses.replace(
                job, port_of=ports_for_added_roofs(cluster.front, ports), on_record=follower.follow
            )
            as_stored = structs.replace(cluster, spares_masts=stored_spares_masts(state_dir, mesh))
            finish = record.enter_context(conduct(as_stored, mesh, roles_of(cluster), state_dir, job))
        return options.audit_and_report(finish(), job, follower, as_json=args.json)


def _check_folder_of(recording: Path) -> None:
    if not recording.parent.is_dir():
        raise UserError(f"--record: {recording.parent} is not a folder")
    if not os.access(recording.parent, os.W_OK | os.X_OK):
        raise UserError(f"--record: no file can be made in {recording.parent}")


@contextmanager
def _handed_over(credential: str) -> Iterator[None]:
    """Only a terminal is told it. Others may read a log, so that names a file which only this user can."""
    with ExitStack() as kept:
        told = credential
        if not sys.stderr.isatty():
            try:
                file = kept.enter_context(tempfile.TemporaryFile(dir=_MEMORY if _MEMORY.is_dir() else None))
                os.write(file.fileno(), f"{credential}\n".encode())
                told = f"in the file /proc/{os.getpid()}/fd/{file.fileno()}"
            except OSError as error:
                told = f"shown only on a terminal, since no file can hold it ({error.strerror})"
        print(f"The credential for the operator's actions is {told}", file=sys.stderr)
        yield
