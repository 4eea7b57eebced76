"""Reading what 0.1.0 and 0.2.0 left in the data of an etcd member. Only a copy of it is ever changed."""

import asyncio
import contextlib
import re
from pathlib import Path

from lanterncast.nodes.controller.store import files
from lanterncast.nodes.controller.store.binary import Binary
from lanterncast.nodes.controller.store.client import changes_in
from lanterncast.nodes.controller.store.disk import RELEASED_DATA, Disk, Unwritable
from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError, running_etcd
from lanterncast.nodes.controller.store.files import Damage
from lanterncast.nodes.controller.store.keys import BASE_REVISION, Contents, trimmed

ATTEMPTS = 3
ATTEMPT_S = 60
POLL_S = 0.005


class ReleasedData:
    def __init__(self, folder: Path, member_index: int) -> None:
        self._data, self._member_index = folder / RELEASED_DATA, member_index
        self.exists = self._data.exists()
        self._database = b""
        with contextlib.suppress(OSError):
            self._database = (self._data / "member" / "snap" / "db").read_bytes()

    @property
    def has_served(self) -> bool:
        """Or else that member was killed as it started, and was no use to anyone."""
        return (self._data / "served").exists() or BASE_REVISION in self._database

    @property
    def member_count(self) -> int:
        """By the names of its members. 0 if it has none."""
        numbers = re.findall(rb'"name":"controller(\d)"', self._database)
        return max((int(number) + 1 for number in numbers), default=0)

    async def contents(self, binary: Binary, disk: Disk) -> Contents:
        """Runs etcd by itself in the scratch space of `disk`. Raises `Damage` or `Unwritable`."""
        if not self.has_served:
            return {}
        if not self._database:
            raise Damage(f"{RELEASED_DATA}/ has lost its database")
        if not any(self._data.glob("member/wal/*.wal")):
            raise Damage(f"{RELEASED_DATA}/ has lost its log")
        versions = re.findall(rb"clusterVersion(3)\.(\d+)\.", self._database)
        written_by = max(((int(major), int(minor)) for major, minor in versions), default=(3, 0))
        program = await binary.able_to_read(self._data, written_by)
        for _ in range(ATTEMPTS):
            await disk.copy_to_scratch(self._data)
            async with running_etcd(
                program, disk, self._member_index, [self._member_index], "--force-new-cluster"
            ) as etcd:
                contents = await _contents(etcd)
            if contents is not None:
                return trimmed(files.as_released(contents, f"{RELEASED_DATA}/"))
            if etcd.lacked_room:
                raise Unwritable(f"{disk.folder}: {etcd.last_words}")
        raise Damage(f"etcd cannot read {RELEASED_DATA}/: {etcd.last_words}")


async def _contents(etcd: Etcd) -> Contents | None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(ATTEMPT_S):
            while not etcd.ended.done():
                try:
                    return (await changes_in(etcd, 0))[0]
                except EtcdError:
                    await asyncio.sleep(POLL_S)
    return None
