"""Reading the store's contents out of the data of a member that will never run again."""

import asyncio
import logging
from pathlib import Path

from lanterncast.controller.store.client import everything_in
from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.etcd import LONE_HEARTBEAT_MS, Etcd, EtcdError, running_etcd
from lanterncast.controller.store.keys import Contents, revision_of
from lanterncast.controller.store.rules import Salvaged
from lanterncast.wire.store import Level

ATTEMPTS = 3
ATTEMPT_S = 60
POLL_S = 0.005

log = logging.getLogger(__name__)


async def salvage(binary: Path, disk: Disk, seat: int, watermark: Level | None) -> Salvaged:
    """Runs etcd by itself on the data, with no tunnel open, and keeps what it holds in the salvage file."""
    damaged = disk.salvage() is None
    if disk.has_log:
        for _ in range(ATTEMPTS):
            async with running_etcd(
                binary, disk, seat, [seat], "--force-new-cluster", heartbeat_ms=LONE_HEARTBEAT_MS
            ) as etcd:
                contents = await _contents(etcd)
            if contents is not None:
                disk.keep(contents)
                disk.wipe_member()
                damaged = damaged and not contents
                break
        else:
            if disk.has_served:
                log.warning("etcd cannot read %s: %s", disk.data, etcd.last_words)
                damaged = True
    return Salvaged(revision_of(disk.salvage() or {}), damaged, watermark, disk.mark)


async def _contents(etcd: Etcd) -> Contents | None:
    try:
        async with asyncio.timeout(ATTEMPT_S):
            while not etcd.ended.done():
                try:
                    return await everything_in(etcd)
                except EtcdError:
                    await asyncio.sleep(POLL_S)
    except TimeoutError:
        pass
    return None
