"""The page's part in an `apply` on real roofs: it writes the site files, and says which roofs lack theirs.

A roof is *due* if the last that it stated is another file than the folder's. One of which no controller has a
statement is due if `apply` has added it or changed its file. A roof that is leaving the mesh never is.

Invariant: all of it follows from the newest commit, the controllers' newest surveys and the folder's set-up,
so any page gives the same answer. A file is written only once a plan for its mesh has been on the air, so no
new roof can start before the others have made room for it. A folder that lacks a key which some roof has
gets no file written, and lists none as due, since its own key may be the stolen one.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from lanterncast.model import annex
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.nodes.standalone.setup import site_name
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.net.bulletins import EVERY_S, Survey
from lanterncast.system.disk_threads import on_disk

SURVEYS_S = 6 * EVERY_S
"""A controller's survey counts until another's is so much newer."""

T = TypeVar("T")
log = logging.getLogger(__name__)


class Issuing:
    def __init__(self, folder: SiteFolder, mesh: Mesh, run_id: str) -> None:
        self.folder = folder
        self._mesh, self._run_id, self._trouble = mesh, run_id, ""
        self._commit: Commit | None = None
        self._first_epoch = self._running_epoch = 0
        """The first that was seen to call for the same files as the newest, and the one on the air."""
        self._issued_epoch = 0
        """The `_first_epoch` for which the files were written, and those due were listed."""
        self._surveys: dict[int, Survey] = {}
        self._due: frozenset[str] = frozenset()

    @property
    def goal(self) -> Mesh:
        """The mesh that was last applied."""
        return self._commit.orders.goal_in(self._mesh) if self._commit else self._mesh

    def hear_commit(self, commit: Commit) -> None:
        """Call with each, whichever set-up made it."""
        commit = replace(commit, orders=annex.unpacked(commit.orders))
        if not self._commit or self._files_for(commit) != self._files_for(self._commit):
            self._first_epoch = commit.plan.epoch
        self._commit = commit

    def _files_for(self, commit: Commit) -> object:
        return commit.run_id, commit.orders.mesh_in(self._mesh), commit.orders.addresses, commit.births

    def hear_survey(self, controller: int, survey: Survey) -> None:
        near = self._mesh.radio.frames(SURVEYS_S)
        others = {n: each for n, each in self._surveys.items() if abs(each.frame - survey.frame) <= near}
        self._surveys = others | {controller: survey}

    def hear_air(self, running_epoch: int) -> None:
        self._running_epoch = running_epoch

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            await asyncio.sleep(EVERY_S / 2)
            await self.look()

    async def look(self) -> None:
        if not ((commit := self._commit) and (surveys := [*self._surveys.values()])):
            return
        orders, epoch, issued_epoch = commit.orders, self._first_epoch, self._issued_epoch
        try:
            await self._on_disk(partial(self.folder.check_key, max(each.key_serial for each in surveys)))
            is_current = issued_epoch == epoch and await self._on_disk(self.folder.is_as_issued)
            if not is_current and self._may_write(commit, epoch):
                await self._on_disk(partial(self.folder.issue, orders, epoch, commit.births))
                issued_epoch = epoch
        except (OSError, UserError) as error:
            self._note_trouble(error)
            return
        goal = orders.goal_in(self._mesh)
        stated, leaving = _last_digests(surveys, goal), {goal.relays[relay].id for relay in goal.retired}
        due = frozenset(
            name
            for name, own in self.folder.digests.items()
            if (stated[name] != own if name in stated else name in self.folder.changed)
        )
        self._trouble, self._due, self._issued_epoch = "", due - leaving, issued_epoch

    async def _on_disk(self, work: Callable[[], T]) -> T:
        return await on_disk(work, lambda: self._note_trouble("their disk does not answer"))

    def _note_trouble(self, why: object) -> None:
        if self._trouble != (trouble := f"the site files cannot be written: {why}"):
            log.warning("%s", trouble)
        self._trouble, self._due, self._issued_epoch = trouble, frozenset(), 0

    def _may_write(self, commit: Commit, first_epoch: int) -> bool:
        if commit.run_id != self._run_id:
            # This set-up has yet to air anything, and may be waiting for a gateway that needs its file.
            return not self._running_epoch and not commit.orders.is_for_another(self._mesh)
        # A page that starts reads the store's earlier commits first. Each commit brings two epochs.
        return first_epoch <= self._running_epoch <= commit.plan.epoch + 1

    def status(self) -> dict[str, Any]:
        """Returns how the last `apply` stands. Any thread may ask."""
        orders = self._commit.orders if self._commit else StandingOrders()
        return {
            "files_written": self._issued_epoch == self._first_epoch > 0,
            "trouble": self._trouble or None,
            "proving": orders.phase is Phase.PROVING,
            "files_due": {name: f"{site_name(name)}.json" for name in sorted(self._due)},
        }


def _last_digests(surveys: Iterable[Survey], mesh: Mesh) -> dict[str, int]:
    """Returns, by id, the newest that each roof has stated to any controller."""
    words = []
    for survey in surveys:
        words += [(frame, relay, digest) for relay, frame, digest in survey.last_digests]
        words += [
            (survey.frame, word.relay, word.site_digest)
            for word in survey.releases
            if word.relay is not None and word.site_digest is not None
        ]
    return {mesh.relays[relay].id: digest for _, relay, digest in sorted(words) if relay < len(mesh.relays)}
