"""What a waiting controller's disk holds. Releases 0.1.0 and 0.2.0 left it in the data of an etcd member."""

import asyncio
import logging
from pathlib import Path

from lanterncast.controller.store.client import changes_in
from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.etcd import Etcd, EtcdError, running_etcd
from lanterncast.controller.store.keys import Contents, revision_of, trimmed
from lanterncast.controller.store.rules import Salvaged
from lanterncast.wire.store import Level

ATTEMPTS = 3
ATTEMPT_S = 60
POLL_S = 0.005

log = logging.getLogger(__name__)


async def salvage(binary: Path, disk: Disk, seat: int, watermark: Level | None) -> Salvaged:
    """Runs etcd by itself on any such data, with no tunnel open, and moves its contents to the salvage."""
    damaged, data = disk.salvage() is None, disk.released_data
    if (data / "member" / "wal").is_dir():
        for _ in range(ATTEMPTS):
            async with running_etcd(binary, disk, data, seat, [seat], "--force-new-cluster") as etcd:
                contents = await _contents(etcd)
            if contents is not None:
                await disk.keep(contents)
                disk.wipe_member()
                damaged = damaged and not contents
                break
        else:
            if (data / "served").exists():  # Or else that member was killed as it started.
                log.warning("etcd cannot read %s: %s", data, etcd.last_words)
                damaged = True
    return Salvaged(revision_of(disk.salvage() or {}), damaged, watermark, disk.mark)


async def _contents(etcd: Etcd) -> Contents | None:
    try:
        async with asyncio.timeout(ATTEMPT_S):
            while not etcd.ended.done():
                try:
                    return trimmed((await changes_in(etcd, 0))[0])
                except EtcdError:
                    await asyncio.sleep(POLL_S)
    except TimeoutError:
        pass
    return None
