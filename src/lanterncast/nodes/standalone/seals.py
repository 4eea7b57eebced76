"""What relays seal their packets with: a salt, and the fingerprint of their turns and rescue slots.

Invariant: a `run_id` keeps the seal that it was first issued with. Nodes with one `run_id` work together
without a turnover, so with two seals they would fall silent, or rescue in each other's slots. The network's
file cannot vouch for it, since a later `setup` may have replaced that, and then failed or been given up.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.standalone.network import Network, SiteFile, load

SEALS_FILE = "seals.json"
"""Those of every set-up that the folder has had. It is apart, since 0.5.0 could not read it in another."""


class Seal(NamedTuple):
    salt: int
    fingerprint: int


def seals_in(folder: Path, issued: Iterable[SiteFile]) -> dict[str, Seal]:
    """Returns them by `run_id`, which only a gateway's file has."""
    noted = load(folder / SEALS_FILE, dict[str, Seal]) if (folder / SEALS_FILE).exists() else {}
    return noted | {
        site.cables.run_id: Seal(site.config.salt, site.config.site.fingerprint)
        for site in issued
        if site.cables
    }


def sealed(network: Network, mesh: Mesh, seal: Seal) -> Network:
    """Returns it with the `salt` and the `spares_masts` that give this mesh that seal."""

    def gives_it(spares_masts: bool) -> bool:
        found = install(founding(mesh), spares_masts=spares_masts)
        return seal.fingerprint in (found.fingerprint, (found.without_room or found).fingerprint)

    if network.salt == seal.salt:  # Its file is this mesh's, then.
        return network
    spares_masts = max((network.spares_masts, not network.spares_masts), key=gives_it)
    return replace(network, salt=seal.salt, spares_masts=spares_masts)
