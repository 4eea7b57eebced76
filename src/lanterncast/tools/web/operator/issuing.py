"""The page's part in an `apply` on real roofs: it writes the site files, and says which roofs lack theirs.

Invariant: it follows the store, whoever gave the order. A file is written only once a plan for its mesh has
been on the air, so no new roof can start before the others have made room for it.
"""

import asyncio
import logging
from collections.abc import Iterable
from typing import Any

from lanterncast.model.alteration import named
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.nodes.standalone.setup import site_name
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.net.bulletins import EVERY_S, Stated

log = logging.getLogger(__name__)


class Issuing:
    def __init__(self, folder: SiteFolder, mesh: Mesh) -> None:
        self.folder, self.running_epoch = folder, 0
        self._mesh, self._trouble = mesh, ""
        self._newest: tuple[StandingOrders, int] | None = None
        """The stored orders, and the first epoch that was seen to have their mesh and addresses."""
        self._issued_epoch = 0
        self._digests: dict[str, int] = {}
        self._unfetched: frozenset[str] = frozenset()
        """The roofs whose files this page has written, until each is heard to run with its own."""

    @property
    def goal(self) -> Mesh:
        """The mesh that was last applied."""
        return self._newest[0].goal_in(self._mesh) if self._newest else self._mesh

    def hear_commit(self, orders: StandingOrders, epoch: int) -> None:
        last, since = self._newest or (None, 0)
        is_same = last and last.mesh_in(self._mesh) is orders.mesh_in(self._mesh)
        self._newest = orders, since if last and is_same and last.addresses == orders.addresses else epoch

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            await asyncio.sleep(EVERY_S / 2)
            await self.look()

    async def look(self) -> None:
        if not self._newest:
            return
        orders, epoch = self._newest
        try:
            is_due = self._issued_epoch < epoch <= self.running_epoch
            written = await asyncio.to_thread(self.folder.issue, orders, epoch) if is_due else []
        except (OSError, UserError) as error:
            if self._trouble != (trouble := f"the site files cannot be written: {error}"):
                log.warning("%s", trouble)
            self._trouble = trouble
            return
        if written:
            log.info("wrote the site files of %s", named(written))
        self._digests = await asyncio.to_thread(self.folder.digests, orders.mesh_in(self._mesh))
        self._unfetched = self._unfetched.union(written)
        if is_due:
            self._issued_epoch, self._trouble = epoch, ""

    def status(self, stated: Iterable[Stated]) -> dict[str, Any]:
        """Returns how the last `apply` stands."""
        orders, epoch = self._newest or (StandingOrders(), 0)
        sites, digests = orders.mesh_in(self._mesh).relays, self._digests
        names: dict[int | None, str] = {
            relay: site.id for relay, site in enumerate(sites) if site.id in digests
        }
        runs = {
            names[w.relay]: w.site_digest for w in stated if w.relay in names and w.site_digest is not None
        }
        self._unfetched -= {name for name, digest in runs.items() if digest == digests[name]}
        due = (self._unfetched & digests.keys()) | {n for n, digest in runs.items() if digest != digests[n]}
        return {
            "files_written": self._issued_epoch == epoch > 0,
            "trouble": self._trouble or None,
            "proving": orders.phase is Phase.PROVING,
            "files_due": {name: f"{site_name(name)}.json" for name in sorted(due)},
        }
