"""The cluster file: where each role runs, how it is set, and the credentials beside it."""

import hashlib
import logging
import os
import secrets
from collections.abc import Iterator, Sequence
from itertools import filterfalse, islice
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import MAX_CONTROLLERS
from lanterncast.model.signage import Signage
from lanterncast.planner.methods import Method
from lanterncast.video.stream.picture import DELAY_S, LEAST_DELAY_S, MOST_DELAY_S

LOOPBACK = "127.0.0.1"
CLUSTER_FILE = "cluster.json"
MESH_FILE = "mesh.json"
SECRET_FILE = "secret"
PAGE_CREDENTIAL_FILE = "page-credential"
MIN_SECRET_CHARACTERS = 32
MAX_GROUPS = 256

Port = Annotated[int, Meta(ge=0, le=65535)]

log = logging.getLogger(__name__)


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


class GroupPlace(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A group of relays, and the shard of the air that they attach to."""

    shard: Address
    host: str
    viewer_host: str
    """The address of that machine at which viewers reach its relays."""
    first_viewer_port: Port = 0
    """In a file without `relays`, its relays serve viewers on consecutive ports from here."""


class RelayPlace(Struct, frozen=True, forbid_unknown_fields=True):
    group: Annotated[int, Meta(ge=0)]
    viewer_port: Port
    """0 leaves the choice to the system."""


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    video: str | tuple[str, ...] | None = None
    """A file, camera or URL, or several in order of preference; without one, the built-in moving picture."""
    encoding: Literal["auto", "live", "replay"] = "auto"
    """Replay saves over a core. It is off from 4 cores up, since a loop is no live show. Turn it on to test a
    city that barely fits its machine. See journal/encoder-speed.md and relay-cpu.md."""
    method: Method = "search"
    reserve: bool = True
    """Without one, more access points get the top layer. It is held back because most senders would then
    darken somebody by dying. Turn it off only where nothing fails. See journal/reserve.md."""
    whole_layers: bool = False
    first_plan_seconds: Annotated[float, Meta(gt=0, le=3600)] = 10
    delay_s: Annotated[float, Meta(ge=LEAST_DELAY_S, le=MOST_DELAY_S)] = DELAY_S
    discipline: bool = True
    """Off only to show that undisciplined clocks collide."""
    record: str | None = None
    """The file in which each head-end keeps what it airs, on its own machine."""
    publish_map: bool = False
    """Anybody who reaches the operator's page may see where the roofs stand."""
    fault_buttons: bool = False
    """The operator's page has buttons that make faults."""
    signage: Signage = Signage()

    @property
    def planned_with(self) -> str:
        """The options that change what plan is made, where they are not the defaults."""
        method = [f"--method {self.method}"] * (self.method != "search")
        return " ".join(
            method + ["--no-reserve"] * (not self.reserve) + ["--whole-layers"] * self.whole_layers
        )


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
    relays: dict[str, RelayPlace] = {}
    """By id, so that a change to the mesh moves no other relay. It wins over `relay_groups`."""
    page_credential: str = ""
    """For the operator's page and actions, and good for nothing else. Kept in a file of its own."""
    standby: Address | None = None
    """Head-end 1, if there is one. It stands by at launch, and the two are equals from then on."""
    plan_key: bytes = b""
    """With real radios, the key that guards the store. Head-ends and controllers have it, and no roof."""
    first_added_port: int = 0
    """Where those of the roofs that `apply` adds begin, if that is not above all others."""
    spares_masts: bool = False
    """Whether masts come first for spare rescue slots. They do not in a set-up from before 0.5.0."""

    @property
    def store_secret(self) -> str:
        """A stolen gateway has `secret`, and must not be able to write a plan."""
        return hashlib.sha256(b"store " + self.plan_key).hexdigest() if self.plan_key else self.secret

    @property
    def head_ends(self) -> tuple[Address, ...]:
        return (self.head_end, self.standby) if self.standby else (self.head_end,)

    @property
    def hosts(self) -> set[str]:
        """Every name and address that a role listens on or dials."""
        places = (self.front, self.hub, self.conductor, *self.head_ends, *(c.store for c in self.controllers))
        named = ((group.shard.host, group.host, group.viewer_host) for group in self.groups)
        return {place.host for place in places}.union(*named)

    def ports_on(self, host: str) -> set[int]:
        """Those on which its roles on that machine listen."""
        of_controllers = (place for each in self.controllers for place in (each.cable, each.store))
        places = (self.hub, self.conductor, *self.head_ends, *of_controllers, *(g.shard for g in self.groups))
        groups = {number for number, group in enumerate(self.groups) if group.host == host}
        ports = {place.port for place in places if place.host == host}
        ports |= {place.viewer_port for place in self.relays.values() if place.group in groups}
        return ports | {self.front.port} if groups or self.hub.host == host else ports

    def added_port(self, number: int) -> int:
        """0 past the last."""
        return next(islice(self.added_ports(), number, None), 0)

    def added_ports(self) -> Iterator[int]:
        """For the viewers of the roofs that `apply` adds, in their order."""
        ports = {port for host in self.hosts for port in self.ports_on(host)}
        first = self.first_added_port or max(ports - {self.front.port}) + 1
        return filterfalse(ports.__contains__, range(first, 1 << 16))

    def placed(self, mesh: Mesh) -> "Cluster":
        """With `relays` and `relay_groups` both filled in for this mesh."""
        ids, relays = [site.id for site in mesh.relays], self.relays
        if not relays and len(self.relay_groups) in (0, len(ids)):
            relays = {
                ids[relay]: RelayPlace(group, place.first_viewer_port and place.first_viewer_port + offset)
                for group, place in enumerate(self.groups)
                for offset, relay in enumerate(self.relays_of(group, len(ids)))
            }
        remedy = "run `lanterncast setup` again with the mesh, and this folder as --out"
        if missing := [name for name in ids if name not in relays]:
            raise UserError(f"{CLUSTER_FILE} has no place for relay {missing[0]!r}; {remedy}")
        groups = tuple(relays[name].group for name in ids)
        if set(groups) != set(range(len(self.groups))):
            raise UserError(
                f"{CLUSTER_FILE} must share the relays among all its {len(self.groups)} groups; {remedy}"
            )
        return msgspec.structs.replace(self, relays=relays, relay_groups=groups)

    def agreement(self, mesh: Mesh) -> str:
        """What all machines of a run must have in common. Hosts and settings may differ."""
        shared = (
            mesh.digest,
            len(self.controllers),
            len(self.head_ends),
            [self.group_of(relay) for relay in range(len(mesh.relays))],
            self.spares_masts,
        )
        return hashlib.sha256(msgspec.msgpack.encode(shared)).hexdigest()[:16]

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
    return msgspec.structs.replace(cluster, secret=_read_secret(folder / SECRET_FILE))


def save_cluster(cluster: Cluster, folder: Path) -> None:
    """A secret that is there already stays."""
    public = msgspec.to_builtins(cluster)
    del public["secret"], public["run_id"], public["relay_groups"], public["page_credential"]
    del public["plan_key"]
    if not cluster.first_added_port:
        del public["first_added_port"]
    (folder / CLUSTER_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(public)) + b"\n")
    _keep_secret(folder / SECRET_FILE, cluster.secret)


def page_credential_in(folder: Path) -> str:
    """Made on first use. Where it cannot be kept there is none, and the page is closed to other machines."""
    path = folder / PAGE_CREDENTIAL_FILE
    try:
        _keep_secret(path, new_secret())
    except OSError as error:
        log.warning("cannot write %s (%s), so the page refuses all that needs it", path, error.strerror)
        return ""
    return _read_secret(path)


def _read_secret(path: Path) -> str:
    secret = read_text(path).strip()
    if len(secret) < MIN_SECRET_CHARACTERS:
        raise UserError(f"{path}: shorter than {MIN_SECRET_CHARACTERS} characters")
    return secret


def _keep_secret(path: Path, secret: str) -> None:
    if not path.exists():
        draft = path.with_suffix(".new")  # A power cut must not leave half a secret.
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            print(secret, file=file, flush=True)
            os.fsync(file.fileno())
        draft.replace(path)
