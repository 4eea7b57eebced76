"""A network's site files, as they follow what `apply` has stored.

Invariant: each is a function of the folder's set-up and of one commit, and is written only if it differs.
`Applied` is a copy of that commit's part for `setup`, which cannot read the store.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from lanterncast.model.alteration import altered, named
from lanterncast.model.backhaul import ACROSS
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, installed_neighbours, neighbours_by_age, shared_revisions
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.standing_orders import Addresses, StandingOrders
from lanterncast.nodes.standalone.addresses import parse_addresses
from lanterncast.nodes.standalone.key_serials import LACKS_A_KEY, NEWER_KEY_FILE, newest_serial, noted_serial
from lanterncast.nodes.standalone.network import (
    APPLIED_FILE,
    KEYS_FILE,
    NETWORK_FILE,
    Applied,
    Keys,
    Network,
    SiteFile,
    applied_in,
    load,
    load_site,
)
from lanterncast.nodes.standalone.seals import sealed, seals_in
from lanterncast.nodes.standalone.setup import (
    file_text,
    gateways_sites,
    lateness_ns,
    locked,
    site_files,
    site_path,
    write_private,
)
from lanterncast.protocol.net.config import MESH_FILE

log = logging.getLogger(__name__)


class SiteFolder:
    def __init__(self, folder: Path, mesh: Mesh) -> None:
        self.digests: dict[str, int] = {}
        """Of each standing roof's file, as it was last issued."""
        self.changed: frozenset[str] = frozenset()
        """The roofs whose files are not those of the mesh that was set up."""
        self._folder, self._mesh = folder, founding(mesh)
        self._written_ns: dict[Path, int] = {}

    def addresses_for(self, goal: Mesh, stored: Addresses, text: str) -> Addresses:
        """Returns those to store with a mesh, given the lines of an addresses file.

        Raises UserError unless every roof of that mesh could be given a file.
        """
        network, founders = load(self._folder / NETWORK_FILE, Network), self._mesh.relay_index
        known = network.grown(goal, stored).addresses
        found = parse_addresses(text, "the addresses file", goal, network.first_port, known)
        if moved := [name for name in found.keys() & founders if found[name] != known.get(name)]:
            raise UserError(f"only `setup` can give {named(moved)} another address")
        if mixed := [site.id for relay, site in enumerate(goal.relays) if _gains_a_medium(goal, relay)]:
            raise UserError(
                f"only `setup` can give {named(mixed)} a first link on the air, or first backhaul"
            )
        if goal.revisions and goal.revisions[-1].links:
            lateness_ns(goal)  # Time must be able to cross it.
        addresses = tuple(
            sorted((name, at.host, at.port) for name, at in found.items() if name not in founders)
        )
        network.grown(goal, addresses).check_ports()
        self._sites(goal, addresses, (1,) * len(goal.revisions))
        return addresses

    def check_key(self, stated_serial: int) -> None:
        """Raises UserError if a roof has stated a newer key than this folder's newest, and marks it so."""
        keys, mark = load(self._folder / KEYS_FILE, Keys), self._folder / NEWER_KEY_FILE
        own = newest_serial(keys.radio, keys.began_s, self._mesh.radio)
        if stated_serial > own and noted_serial(self._folder) != stated_serial:
            write_private({mark: file_text(stated_serial)})
        elif 0 < stated_serial <= own and mark.exists():  # It may be of a thief's word.
            mark.unlink(missing_ok=True)
        if noted_serial(self._folder) > own:
            raise UserError(LACKS_A_KEY)

    def issue(self, orders: StandingOrders, epoch: int, births: tuple[int, ...] = ()) -> list[str]:
        """Brings the files up to date with a commit, and returns the roofs whose files were written.

        A commit of the first format has no `births`. They are then the folder's own, or else `epoch`.
        """
        with locked(self._folder):
            if load_mesh(self._folder / MESH_FILE).digest != self._mesh.digest:
                raise UserError("this folder has been set up for another mesh, so restart the page")
            set_up_ns = _written_ns(self._folder / name for name in (KEYS_FILE, NETWORK_FILE, MESH_FILE))
            last, mesh = applied_in(self._folder), orders.mesh_in(self._mesh)
            births = births or last.births[: shared_revisions(altered(mesh, last.alteration), mesh)]
            births += (epoch,) * (len(mesh.revisions) - len(births))
            first, sites = self._sites(self._mesh, (), ()), self._sites(mesh, orders.addresses, births)
            paths = {name: site_path(self._folder, name) for name in sites}
            written = [name for name, site in sites.items() if site != _site_at(paths[name])]
            changed = tuple(name for name, site in sites.items() if site != first.get(name))
            files = {paths[name]: file_text(sites[name]) for name in written}
            if (now := Applied(orders.alteration, orders.addresses, births, changed)) != last:
                files[self._folder / APPLIED_FILE] = file_text(now)
            write_private(files)
            self._written_ns = set_up_ns | _written_ns(paths.values())
        self.digests, self.changed = {name: site.digest for name, site in sites.items()}, frozenset(changed)
        if written:
            log.info("wrote the site files of %s", named(written))
        return written

    def is_as_issued(self) -> bool:
        """Whether nobody has replaced a site file since, or any file that they are made from."""
        return _written_ns(self._written_ns) == self._written_ns

    def _sites(self, mesh: Mesh, addresses: Addresses, births: tuple[int, ...]) -> dict[str, SiteFile]:
        """The folder is read each time, since `setup` may have added a key."""
        network, keys = load(self._folder / NETWORK_FILE, Network), load(self._folder / KEYS_FILE, Keys)
        seals = seals_in(self._folder, gateways_sites(self._folder, self._mesh))
        if seal := seals.get(network.cables(self._mesh, keys).run_id):
            network = sealed(network, self._mesh, seal)
        return {site.id: site for site in site_files(network.grown(mesh, addresses), mesh, keys, births)}


def _written_ns(paths: Iterable[Path]) -> dict[Path, int]:
    """A copy may keep a file's modification time, but not its change time."""
    found = {}
    for path in paths:
        with suppress(FileNotFoundError):
            found[path] = path.stat().st_ctime_ns
    return found


def _site_at(path: Path) -> SiteFile | None:
    with suppress(UserError):
        return load_site(path)
    return None


def _gains_a_medium(mesh: Mesh, relay: int) -> bool:
    """How a relay keeps time, and what hardware it has, follow from the kinds of link that it began with."""
    had, has = (
        {far >= ACROSS for far in near}
        for near in (installed_neighbours(mesh, relay), neighbours_by_age(mesh)[relay])
    )
    return had != has
