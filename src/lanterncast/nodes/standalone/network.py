"""The files of a network: where its cabled nodes are, its keys, and each relay's site file."""

import dataclasses
import hashlib
from pathlib import Path
from typing import Annotated, TypeVar
from zlib import crc32

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from lanterncast.model.alteration import Alteration
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import MAX_CONTROLLERS, MAX_HEAD_ENDS
from lanterncast.model.signage import Signage
from lanterncast.model.standing_orders import Addresses
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.messages.facts import SITE_DIGESTS
from lanterncast.protocol.net.config import (
    LOOPBACK,
    Address,
    Cluster,
    ControllerPlace,
    GroupPlace,
    RelayPlace,
    Settings,
)
from lanterncast.system.hosts import EVERY_HOST

NETWORK_FILE, KEYS_FILE, APPLIED_FILE = "network.json", "keys.json", "applied.json"
NOWHERE = Address(LOOPBACK, 0)
"""For the emulator's roles, which nothing dials."""

Key = Annotated[bytes, Meta(min_length=32, max_length=32)]
T = TypeVar("T")
_NEWER = ("salt", "plan_key", "waited_s")


class Keys(Struct, frozen=True, forbid_unknown_fields=True):
    began_s: int
    """Frame 0, in Unix time. It belongs with the keys, under which no frame number may come twice."""
    secret: str
    """Of the cables."""
    radio: Annotated[dict[int, Key], Meta(min_length=1)]
    """By their first frames."""
    plans: Key
    """The private one, which no roof has."""


class Network(Struct, frozen=True, forbid_unknown_fields=True):
    head_ends: Annotated[tuple[Address, ...], Meta(min_length=1, max_length=MAX_HEAD_ENDS)]
    controllers: Annotated[tuple[ControllerPlace, ...], Meta(min_length=1, max_length=MAX_CONTROLLERS)]
    settings: Settings = Settings()
    viewers: dict[str, Address] = {}
    """By relay, where it serves its viewers."""
    salt: int = 0
    """As `RelayConfig.salt`."""
    former_gateways: tuple[str, ...] = ()
    """Those of this folder's earlier set-ups, which may still be on the air (`controller.turnover`)."""
    has_moved: bool = False
    """Whether most of its controllers were ever replaced at once."""
    turnovers: int = 0
    """How often its `run_id` has changed, which may have been back to an earlier one."""
    spares_masts: bool = False
    """As `Cluster.spares_masts`."""
    addresses: dict[str, Address] = {}
    """Of each relay that has backhaul, where its far ends send to."""
    first_format: int | UnsetType = UNSET
    """The one in use until another is ordered. A folder of 0.5.0 has none, so 0.5.0 can still read it."""

    @property
    def first_port(self) -> int:
        """Every roof's, unless its address has another."""
        return self.head_ends[0].port - 1

    def as_installed(self, mesh: Mesh) -> Mesh:
        """Returns the mesh from which this network's wards follow."""
        return mesh if self.first_format else dataclasses.replace(mesh, shares_wards=False)

    def grown(self, mesh: Mesh, addresses: Addresses) -> "Network":
        """Returns it with places for the roofs that `apply` has added to this mesh."""
        added = [site.id for site in mesh.relays[len(founding(mesh).relays) :]]
        given = {name: Address(host, port) for name, host, port in addresses if name in added}
        ports = {name: given[name].port if name in given else self.first_port for name in added}
        viewers = {name: Address("0.0.0.0", port) for name, port in ports.items()}
        return msgspec.structs.replace(self, viewers=self.viewers | viewers, addresses=self.addresses | given)

    def check_ports(self) -> None:
        """Raises UserError for a relay whose viewers would come to a head-end's or a controller's port."""
        taken = {*self.head_ends, *(at for place in self.controllers for at in (place.cable, place.store))}
        for name, address in self.addresses.items():
            if address in taken:
                raise UserError(
                    f"the addresses give {name!r} {address}, which a head-end or controller takes; "
                    "give it another port, or move those with --first-port"
                )

    def cables(self, mesh: Mesh, keys: Keys) -> Cluster:
        """Nodes that were set up for another mesh have another `run_id`, and are refused."""
        shared = keys.began_s, mesh.digest, len(self.head_ends), len(self.controllers)
        head_end, *standby = self.head_ends
        return Cluster(
            *(NOWHERE, NOWHERE, NOWHERE, head_end, self.controllers),
            groups=(GroupPlace(NOWHERE, LOOPBACK, LOOPBACK),),
            secret=keys.secret,
            run_id=hashlib.sha256(msgspec.msgpack.encode(shared)).hexdigest()[:16],
            standby=next(iter(standby), None),
        )

    def cluster(self, mesh: Mesh, keys: Keys) -> Cluster:
        """The page can reach only the viewer servers whose hosts are named."""
        named = {name: at for name, at in self.viewers.items() if at.host not in EVERY_HOST}
        relays = {site.id: RelayPlace(0, 0) for site in mesh.relays}
        relays |= {name: RelayPlace(group, at.port) for group, (name, at) in enumerate(named.items(), 1)}
        groups = tuple(GroupPlace(NOWHERE, at.host, at.host) for at in named.values())
        cables = self.cables(mesh, keys)
        return msgspec.structs.replace(
            cables,
            groups=cables.groups + groups,
            relays=relays,
            settings=self.settings,
            plan_key=keys.plans,
            spares_masts=self.spares_masts,
        )


class Applied(Struct, frozen=True, forbid_unknown_fields=True):
    """What `apply` had stored when the site files were last written."""

    alteration: Alteration | None = None
    addresses: Addresses = ()
    births: tuple[int, ...] = ()
    """For each revision of the mesh, an epoch whose commit has it."""
    changed: tuple[str, ...] = ()
    """The roofs whose files it changes. Only release 0.5.0 reads them."""


class FarEnd(Struct, frozen=True, forbid_unknown_fields=True):
    """The other end of one of a relay's backhaul links."""

    relay: int
    address: Address
    link: Backhaul


class SiteFile(Struct, frozen=True, forbid_unknown_fields=True):
    """All that one roof is given."""

    id: str
    viewers: Address
    access_points: tuple[str, ...]
    config: RelayConfig
    began_s: int
    keys: Annotated[dict[int, Key], Meta(min_length=1)]
    cables: Cluster | None
    """Only a gateway's has them."""
    checksum: str = ""
    """A relay with a turn or a slot that is not its own would collide."""
    peers: dict[int, int] = {}
    """For a gateway, the hops to each other one that links lead to."""
    far_ends: tuple[FarEnd, ...] = ()
    backhaul_port: int = 0
    signage: Signage = Signage()

    @property
    def digest(self) -> int:
        """What its relay states of it, so that the page can tell an old file."""
        places = " ".join(str(far.address) for far in self.far_ends)
        return crc32(f"{self.checksum} {self.backhaul_port} {places}".encode()) % SITE_DIGESTS

    def summed(self) -> "SiteFile":
        """What files from before 0.4.0 lack counts only where it is set, so that their checksums hold."""
        config = {name: value for name, value in vars(self.config).items() if value or name not in _NEWER}
        links = [(far.relay, far.link) for far in self.far_ends]
        more = self.peers, links, self.signage != Signage() and self.signage
        parts = self.access_points, config, self.began_s, self.keys, *filter(None, more)
        fixed = msgspec.json.encode(parts)
        return msgspec.structs.replace(self, checksum=hashlib.sha256(fixed).hexdigest()[:16])


def is_network(folder: Path) -> bool:
    return (folder / NETWORK_FILE).exists()


def load(path: Path, shape: type[T]) -> T:
    return decode_json(read_text(path), shape, path)


def applied_in(folder: Path) -> Applied:
    return load(folder / APPLIED_FILE, Applied) if (folder / APPLIED_FILE).exists() else Applied()


def load_site(path: Path) -> SiteFile:
    if (site := load(path, SiteFile)) != site.summed():
        raise UserError(
            f"{path} has been changed or damaged; copy it again from the folder that `setup` wrote"
        )
    return site
