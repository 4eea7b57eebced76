"""Copies what one etcd member holds to its controller's disk, which is the only durable form of the store.

Invariant: the disk gains only what this member's cluster has committed, and no write begins once the member
has ended. So a controller that has waited for `Disk.flush` has a disk that stands still.
"""

import asyncio
import logging
import time
from collections.abc import Callable

from lanterncast.nodes.controller.store import keys
from lanterncast.nodes.controller.store.client import changes_in
from lanterncast.nodes.controller.store.disk import HUNG_S, Disk, Unwritable
from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError
from lanterncast.nodes.controller.store.keys import Contents, revision_of

LAG_POLL_S = 0.002

log = logging.getLogger(__name__)


class Copying:
    def __init__(
        self, etcd: Etcd, disk: Disk, member_index: int, on_learnt: Callable[[Contents], None]
    ) -> None:
        self._etcd, self._disk, self._on_learnt = etcd, disk, on_learnt
        self._contents: Contents = {keys.WRITER: b"%d" % member_index}
        self._etcd_revision = self._kept_revision = 0
        self._turn = asyncio.Lock()
        self._failure: str | None = None
        """Why the last write failed."""
        self._behind_since_s: float | None = None

    @property
    def trouble(self) -> str | None:
        """An etcd on a hung disk still answers, but learns nothing, so no write of this one's ever hangs."""
        is_stuck = self._behind_since_s is not None and time.monotonic() > self._behind_since_s + HUNG_S
        lag = f"{self._disk.folder} does not keep up with the commits" if is_stuck else None
        return self._failure or self._disk.stall or lag

    @property
    def bulk(self) -> float:
        return keys.bulk_of(max(map(len, self._contents.values())))

    async def keep(self, revision: int) -> None:
        """Returns once the disk has `revision` or a later one, which a member that lags must first learn."""
        while self._kept_revision < revision:
            self._behind_since_s = self._behind_since_s or time.monotonic()
            async with self._turn:
                if revision_of(self._contents) < revision:
                    await self._learn()
                if self._kept_revision < revision <= revision_of(self._contents):
                    await self._write()
            await asyncio.sleep(LAG_POLL_S * (self._kept_revision < revision))

    async def retry(self) -> None:
        """Finds out whether a disk that failed works again, without waiting for the next commit."""
        if self._failure:
            await self.keep(revision_of(self._contents))

    async def _learn(self) -> None:
        changes, etcd_revision = await changes_in(self._etcd, self._etcd_revision)
        if etcd_revision >= self._etcd_revision:  # A lender may have been further on.
            self._contents, self._etcd_revision = keys.trimmed(self._contents | changes), etcd_revision
            self._on_learnt(changes)

    async def _write(self) -> None:
        if self._etcd.ended.done():
            raise EtcdError("the member has ended")
        try:
            await self._disk.keep(self._contents)
        except Unwritable as error:
            if not self._failure:
                log.warning("the store cannot be written: %s", error)
            self._failure = str(error)
            raise EtcdError(str(error)) from error
        self._kept_revision, self._failure, self._behind_since_s = revision_of(self._contents), None, None
