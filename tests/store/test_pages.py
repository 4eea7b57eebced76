"""A range that is read in pages, from a real etcd."""

import asyncio
import contextlib

from lanterncast.nodes.controller.store import parts
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.controller.store.disk import Disk
from lanterncast.nodes.controller.store.etcd import EtcdError, running_etcd
from lanterncast.nodes.controller.store.store import NO_SYNC

OLD, NEW = ({b"%02d" % key: value for key in range(2 * parts.PAGE_KEYS)} for value in (b"old", b"new"))


def read_while_written(folder, *, compacted):
    """Every key is written anew just after the first page has been read."""

    async def story(disk):
        await disk.make_room()
        async with running_etcd(await find_etcd().program(), disk, 0, [0], NO_SYNC) as etcd:
            call = etcd.call
            while not etcd.ended.done():
                with contextlib.suppress(EtcdError):
                    await call("kv/txn", success=list(parts.puts(OLD)))
                    break
                await asyncio.sleep(0.05)

            async def overtaken(method, **request):
                etcd.call, page = call, await call(method, **request)
                written = await call("kv/txn", success=list(parts.puts(NEW)))
                if compacted:
                    await call("kv/compaction", revision=written["header"]["revision"])
                return page

            etcd.call = overtaken
            return (await parts.read_range(etcd, b"\0", b"\0"))[0]

    with contextlib.closing(Disk(folder)) as disk:
        return asyncio.run(story(disk))


def test_a_write_between_two_pages_is_not_seen(tmp_path):
    assert read_while_written(tmp_path, compacted=False) == OLD


def test_t78_a_compaction_between_two_pages_does_not_fail_the_read(tmp_path):
    assert read_while_written(tmp_path, compacted=True) == NEW
