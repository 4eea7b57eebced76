"""The page's part in an `apply` on real roofs: it writes the site files, and says which roofs lack theirs.

Invariant: it follows the store, whoever gave the order. A file is written only once a plan for its mesh has
been on the air, so no new roof can start before the others have made room for it.
"""

import asyncio
import logging
from collections.abc import Iterable
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.nodes.standalone.setup import site_name
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.net.bulletins import EVERY_S, Stated

log = logging.getLogger(__name__)


class Issuing:
    def __init__(self, folder: SiteFolder, mesh: Mesh) -> None:
        self.folder = folder
        self._mesh, self._trouble = mesh, ""
        self._newest: tuple[StandingOrders, int] | None = None
        """The stored orders, and the first epoch that was seen to have their mesh and addresses."""
        self._issued_epoch = self._read_epoch = self._running_epoch = 0
        self._digests: dict[str, int] = {}
        self._stated_digests: dict[str, int] = {}
        self._due: frozenset[str] = frozenset()
        """The roofs that run with another file than the folder's, or are unheard since that was written."""

    @property
    def goal(self) -> Mesh:
        """The mesh that was last applied."""
        return self._newest[0].goal_in(self._mesh) if self._newest else self._mesh

    def hear_commit(self, orders: StandingOrders, epoch: int) -> None:
        (last, since), self._read_epoch = self._newest or (None, 0), epoch
        is_same = last and last.mesh_in(self._mesh) is orders.mesh_in(self._mesh)
        self._newest = orders, since if last and is_same and last.addresses == orders.addresses else epoch

    def hear_air(self, running_epoch: int, stated: Iterable[Stated]) -> None:
        sites, self._running_epoch = self.goal.relays, running_epoch
        self._stated_digests = {
            sites[word.relay].id: word.site_digest
            for word in stated
            if word.relay is not None and word.relay < len(sites) and word.site_digest is not None
        }
        self._note_due()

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
            # A page that starts reads the store's earlier commits first. Each commit brings two epochs.
            is_due = self._issued_epoch < epoch <= self._running_epoch <= self._read_epoch + 1
            written = await asyncio.to_thread(self.folder.issue, orders, epoch) if is_due else []
        except (OSError, UserError) as error:
            if self._trouble != (trouble := f"the site files cannot be written: {error}"):
                log.warning("%s", trouble)
            self._trouble = trouble
            return
        self._digests = await asyncio.to_thread(self.folder.digests, orders.mesh_in(self._mesh))
        self._due = self._due.union(written)
        self._note_due()
        if is_due:
            self._issued_epoch, self._trouble = epoch, ""

    def _note_due(self) -> None:
        digests = self._digests
        runs = {name: digest for name, digest in self._stated_digests.items() if name in digests}
        self._due = frozenset(
            name
            for name, digest in digests.items()
            if (runs[name] != digest if name in runs else name in self._due)
        )

    def status(self) -> dict[str, Any]:
        """Returns how the last `apply` stands. Any thread may ask."""
        orders, epoch = self._newest or (StandingOrders(), 0)
        return {
            "files_written": self._issued_epoch == epoch > 0,
            "trouble": self._trouble or None,
            "proving": orders.phase is Phase.PROVING,
            "files_due": {name: f"{site_name(name)}.json" for name in sorted(self._due)},
        }
