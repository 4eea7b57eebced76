"""Writing a cluster's folder, or bringing one up to date.

Invariant: nothing is replaced until all the new files are on disk. If `setup` fails, it can be run again.
"""

import dataclasses
import logging
import shutil
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from lanterncast.emulator.cluster.folders import next_numbered
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.protocol.net.config import (
    CLUSTER_FILE,
    MESH_FILE,
    SECRET_FILE,
    Cluster,
    load_cluster,
    save_cluster,
)
from lanterncast.system.durable import sync

UNITS_FOLDER = "systemd"
_DRAFT = ".draft"

log = logging.getLogger(__name__)


def cluster_in(folder: Path) -> Cluster | None:
    """None if the folder is yet to be written."""
    if not (folder / CLUSTER_FILE).exists():
        if folder.exists() and not (folder / _DRAFT).exists() and (folder.is_file() or any(folder.iterdir())):
            raise UserError(f"{folder} already exists, and is not a cluster's folder")
        return None
    cluster = load_cluster(folder)
    with suppress(UserError):
        return cluster if cluster.relays else _placed_by_position(cluster, folder / MESH_FILE)
    return cluster


def _placed_by_position(cluster: Cluster, mesh_file: Path) -> Cluster:
    """As an older file has it. That needs the mesh as it was, or one that has only grown at its end."""
    mesh, groups = load_mesh(mesh_file), cluster.relay_groups
    if groups and len(groups) != len(mesh.relays):
        log.warning(
            "warning: viewers of the relays after the first change in %s need new addresses", mesh_file
        )
        count = min(len(groups), len(mesh.relays))
        mesh = dataclasses.replace(mesh, relays=mesh.relays[:count], links=(), access_points=(), link_loss=())
        cluster = replace(cluster, relay_groups=groups[:count])
    return cluster.placed(mesh)


def write_cluster_folder(folder: Path, cluster: Cluster, mesh: Mesh, units: Mapping[str, str]) -> Path | None:
    """Returns where the earlier files are, which may have been edited. The credentials and the store stay."""
    draft, had_cluster = folder / _DRAFT, (folder / CLUSTER_FILE).exists()
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not had_cluster:
        folder.chmod(0o700)
    shutil.rmtree(draft / UNITS_FOLDER, ignore_errors=True)
    (draft / UNITS_FOLDER).mkdir(parents=True)
    (draft / MESH_FILE).write_bytes(mesh_json(mesh))
    save_cluster(cluster, draft)
    for name, text in units.items():
        (draft / UNITS_FOLDER / name).write_text(text)
    for path in draft.rglob("*"):
        sync(path)

    aside = _copy_aside(folder) if had_cluster else None
    shutil.rmtree(folder / UNITS_FOLDER, ignore_errors=True)
    for name in (*[SECRET_FILE] * (not had_cluster), UNITS_FOLDER, CLUSTER_FILE, MESH_FILE):
        (draft / name).replace(folder / name)
    sync(folder)
    shutil.rmtree(draft)
    return aside


def _copy_aside(folder: Path) -> Path:
    (aside := next_numbered(folder / "earlier")).mkdir()
    for name in (CLUSTER_FILE, MESH_FILE):
        with suppress(FileNotFoundError):
            shutil.copy(folder / name, aside)
    with suppress(FileNotFoundError):
        (folder / UNITS_FOLDER).rename(aside / UNITS_FOLDER)
    return aside
