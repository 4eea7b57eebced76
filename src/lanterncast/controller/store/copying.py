"""Copies what one etcd member holds to its controller's disk, which is the only durable form of the store.

Invariant: the disk gains only what this member's cluster has committed, and no write begins once the member
has ended. So a controller that has waited for `Disk.flush` has a disk that stands still.
"""

import asyncio
import logging
from collections.abc import Callable

from lanterncast.controller.store import keys
from lanterncast.controller.store.client import changes_in
from lanterncast.controller.store.disk import Disk, Unwritable
from lanterncast.controller.store.etcd import Etcd, EtcdError
from lanterncast.controller.store.keys import Contents, revision_of

LAG_POLL_S = 0.002

log = logging.getLogger(__name__)


class Copying:
    def __init__(self, etcd: Etcd, disk: Disk, on_learnt: Callable[[Contents], None]) -> None:
        self._etcd, self._disk, self._on_learnt = etcd, disk, on_learnt
        self._contents: Contents = {}
        self._etcd_revision = self._kept_revision = 0
        self._turn = asyncio.Lock()
        self.trouble: str | None = None
        """Why the last write failed."""

    async def keep(self, revision: int) -> None:
        """Returns once the disk has `revision` or a later one, which a member that lags must first learn."""
        while self._kept_revision < revision:
            async with self._turn:
                if revision_of(self._contents) < revision:
                    changes, self._etcd_revision = await changes_in(self._etcd, self._etcd_revision)
                    self._contents = keys.trimmed(self._contents | changes)
                    self._on_learnt(changes)
                if self._kept_revision < revision <= revision_of(self._contents):
                    await self._write()
            await asyncio.sleep(LAG_POLL_S * (self._kept_revision < revision))

    async def retry(self) -> None:
        """Finds out whether a disk that failed works again, without waiting for the next commit."""
        if self.trouble:
            await self.keep(revision_of(self._contents))

    async def _write(self) -> None:
        if self._etcd.ended.done():
            raise EtcdError("the member has ended")
        try:
            await self._disk.keep(self._contents)
        except Unwritable as error:
            if not self.trouble:
                log.warning("the store cannot be written: %s", error)
            self.trouble = str(error)
            raise EtcdError(str(error)) from error
        self._kept_revision, self.trouble = revision_of(self._contents), None
