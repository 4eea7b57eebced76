"""The cluster file: where each role runs, how it is set, and the credential that all of them share."""

import os
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.scenario import MAX_CONTROLLERS
from lanterncast.planner.methods import Method

LOOPBACK = "127.0.0.1"
CLUSTER_FILE = "cluster.json"
MESH_FILE = "mesh.json"
SECRET_FILE = "secret"
MIN_SECRET_CHARACTERS = 32
MAX_GROUPS = 256

Port = Annotated[int, Meta(ge=0, le=65535)]


class Address(Struct, frozen=True):
    host: str
    port: Port

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class ControllerPlace(Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    cable_port: Port
    store_port: Port
    """For its member of the replicated store."""

    @property
    def cable(self) -> Address:
        return Address(self.host, self.cable_port)

    @property
    def store(self) -> Address:
        return Address(self.host, self.store_port)


class GroupPlace(Struct, frozen=True, forbid_unknown_fields=True):
    """A group of relays, and the shard of the air that they attach to."""

    shard: Address
    host: str
    viewer_host: str
    """The address of that machine at which viewers reach its relays."""
    first_viewer_port: Port = 0
    """Its relays serve viewers on consecutive ports from here; 0 leaves the choice to the system."""


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    video: str | None = None
    """A file, camera or URL; without one, the built-in moving picture."""
    encoding: Literal["auto", "live", "replay"] = "auto"
    method: Method = "search"
    reserve: bool = True
    whole_layers: bool = False
    first_plan_seconds: Annotated[float, Meta(gt=0, le=3600)] = 10
    discipline: bool = True
    """Off only to show that undisciplined clocks collide."""


class Cluster(Struct, frozen=True, forbid_unknown_fields=True):
    front: Address
    """The operator's page, `/status` and `/watch`."""
    hub: Address
    """Where shards, the head-end and the controllers get air time. On the front's host."""
    conductor: Address
    """Where each machine's keeper reports, and is told what to start and stop. On the front's host."""
    head_end: Address
    controllers: Annotated[tuple[ControllerPlace, ...], Meta(min_length=1, max_length=MAX_CONTROLLERS)]
    groups: Annotated[tuple[GroupPlace, ...], Meta(min_length=1, max_length=MAX_GROUPS)]
    settings: Settings = Settings()
    secret: str = ""
    """Kept in a file of its own, beside the cluster file."""
    run_id: str = ""
    """Drawn by the conductor for each run, since each counts its frames from 0."""
    relay_groups: tuple[Annotated[int, Meta(ge=0)], ...] = ()
    """The group of each relay, in the mesh file's order. Without it, relays are dealt out in turn."""

    def relays_of(self, group: int, relay_count: int) -> Sequence[int]:
        return [relay for relay in range(relay_count) if self.group_of(relay) == group]

    def group_of(self, relay: int) -> int:
        return self.relay_groups[relay] if self.relay_groups else relay % len(self.groups)

    def caller_name(self, name: str) -> str:
        """What a node dials as. One left over from another run is refused, so its time never runs back."""
        return f"{name}@{self.run_id}"

    def name_in_run(self, caller_name: str) -> str | None:
        name, _, run_id = caller_name.partition("@")
        return name if run_id and run_id == self.run_id else None


def new_secret() -> str:
    return secrets.token_hex(MIN_SECRET_CHARACTERS)


def load_cluster(folder: Path) -> Cluster:
    path = folder / CLUSTER_FILE
    cluster = decode_json(read_text(path), Cluster, path)
    secret = read_text(folder / SECRET_FILE).strip()
    if len(secret) < MIN_SECRET_CHARACTERS:
        raise UserError(f"{folder / SECRET_FILE}: shorter than {MIN_SECRET_CHARACTERS} characters")
    return msgspec.structs.replace(cluster, secret=secret)


def save_cluster(cluster: Cluster, folder: Path) -> None:
    public = msgspec.to_builtins(cluster)
    del public["secret"], public["run_id"]
    (folder / CLUSTER_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(public)) + b"\n")
    with open(os.open(folder / SECRET_FILE, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        file.write(cluster.secret + "\n")
