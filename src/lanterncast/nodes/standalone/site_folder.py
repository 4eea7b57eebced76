"""A network's site files, as they follow what `apply` has stored.

Invariant: each is a function of the folder's set-up and of `Applied`, and is written only if that function's
value has changed. `Applied` is saved last, so work that is cut short is done again.
"""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from lanterncast.model.alteration import altered, named
from lanterncast.model.backhaul import ACROSS
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, installed_neighbours, neighbours_by_age
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Addresses, StandingOrders
from lanterncast.nodes.standalone.addresses import parse_addresses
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
from lanterncast.nodes.standalone.setup import file_text, site_files, site_path, write_private

log = logging.getLogger(__name__)


class SiteFolder:
    def __init__(self, folder: Path, mesh: Mesh) -> None:
        self._folder, self._mesh = folder, founding(mesh)
        self._digests: dict[Path, tuple[int, int]] = {}
        """By file, when it was written and its `SiteFile.digest`."""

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
        addresses = tuple(
            sorted((name, at.host, at.port) for name, at in found.items() if name not in founders)
        )
        network.grown(goal, addresses).check_ports()
        self._sites(goal, addresses, (1,) * len(goal.revisions))
        return addresses

    def issue(self, orders: StandingOrders, epoch: int) -> list[str]:
        """Brings the files up to date with the orders of that epoch.

        Returns the roofs whose files the last change of the mesh has changed.
        """
        last = applied_in(self._folder)
        before, after = altered(self._mesh, last.alteration), orders.mesh_in(self._mesh)
        if before is after and last.addresses == orders.addresses:
            return list(last.changed)
        births = last.births[: sum(a == b for a, b in zip(before.revisions, after.revisions, strict=False))]
        now = Applied(
            orders.alteration, orders.addresses, births + (epoch,) * (len(after.revisions) - len(births))
        )
        old, new = (
            self._sites(before, last.addresses, last.births),
            self._sites(after, now.addresses, now.births),
        )
        changed = [name for name, site in new.items() if site != old.get(name)]
        files = {site_path(self._folder, name): file_text(new[name]) for name in changed}
        write_private(files | {self._folder / APPLIED_FILE: file_text(replace(now, changed=tuple(changed)))})
        log.info("wrote the site files of %s", named(changed) or "no roof")
        return changed

    def digests(self, mesh: Mesh) -> dict[str, int]:
        """Returns that of each standing roof's file, if the folder has a sound one."""
        found = {}
        for name in (site.id for relay, site in enumerate(mesh.relays) if relay not in mesh.retired):
            with suppress(OSError, UserError):
                written_ns = (path := site_path(self._folder, name)).stat().st_mtime_ns
                if self._digests.get(path, (0, 0))[0] != written_ns:
                    self._digests[path] = written_ns, load_site(path).digest
                found[name] = self._digests[path][1]
        return found

    def _sites(self, mesh: Mesh, addresses: Addresses, births: tuple[int, ...]) -> dict[str, SiteFile]:
        """The folder is read each time, since `setup` may have added a key."""
        network, keys = load(self._folder / NETWORK_FILE, Network), load(self._folder / KEYS_FILE, Keys)
        return {site.id: site for site in site_files(network.grown(mesh, addresses), mesh, keys, births)}


def _gains_a_medium(mesh: Mesh, relay: int) -> bool:
    """How a relay keeps time, and what hardware it has, follow from the kinds of link that it began with."""
    had, has = (
        {far >= ACROSS for far in near}
        for near in (installed_neighbours(mesh, relay), neighbours_by_age(mesh)[relay])
    )
    return had != has
