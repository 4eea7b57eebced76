"""What the tests on real processes, with real etcd, have in common."""

import asyncio
import functools
import inspect
import zlib

from benchmarks.store_rig import PATIENCE_S, Rig, running_rig
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.controller.store.peers import AskStatus, Peers
from lanterncast.nodes.controller.store.reader import committed
from lanterncast.nodes.controller.store.statuses import Running, Status


def with_controllers(count):
    """Runs a story against a store in which each of that many controllers has committed once."""

    def decorate(story):
        async def tell(folder):
            async with asyncio.timeout(3 * PATIENCE_S), running_rig(folder, count) as rig:
                for member_index in rig.all:
                    await rig.commit(member_index)
                await rig.until_witness_is_trusted()
                await story(rig)

        @functools.wraps(story)
        def test(tmp_path):
            asyncio.run(tell(tmp_path))
            assert not any("Traceback" in log.read_text() for log in tmp_path.glob("*.log"))

        test.__signature__ = inspect.signature(test, follow_wrapped=False)
        return test

    return decorate


async def status(rig, member_index):
    return await Peers(rig.cluster).ask(member_index, AskStatus(), Status, PATIENCE_S)


async def etcd_leader(rig):
    while True:
        for member_index in rig.members:
            if isinstance(found := await status(rig, member_index), Running) and found.leads:
                return member_index
        await asyncio.sleep(0.05)


async def assert_holds(rig, commit, *members):
    """Each of these can commit again, and the store still has `commit` in its place."""
    for member_index in members:
        assert (await rig.commit(member_index, mark=-1)).plan.epoch > commit.plan.epoch
    reader = committed(rig.cluster)
    async for stored, _ in reader:
        if stored.plan.epoch >= commit.plan.epoch:
            assert stored == commit
            await reader.aclose()


async def nobody_commits(rig, *members):
    for _ in range(2):
        assert not any(await asyncio.gather(*(rig.try_commit(member_index) for member_index in members)))


def cut_power(rig, *members):
    rig.kill(*members)
    rig.reboot(*members)


async def until_logged(rig, member_index, words):
    while not rig.log(member_index).exists() or words not in rig.log(member_index).read_text():
        await asyncio.sleep(0.05)


def run_of(count, folder, story, **options):
    """One run on `folder`, which may have been used before. Returns what `story` does."""

    async def tell():
        async with asyncio.timeout(PATIENCE_S), running_rig(folder, count, **options) as rig:
            return await story(rig)

    for log in folder.glob("*.log"):
        log.unlink()
    return asyncio.run(tell())


async def commit_on_each(rig):
    return [await rig.commit(member_index, mark=7) for member_index in rig.all][-1]


outcome = Rig.outcome


def stored_bytes(folder):
    kept = (path for path in folder.glob("controller?/**/*") if path.is_file())
    scratch = [disk / "member" for disk in folder.glob("controller?")]
    return {
        path: zlib.crc32(path.read_bytes()) for path in kept if not any(map(path.is_relative_to, scratch))
    }


def etcd_that_may_lack_room(folder):
    """While `folder` has a file "full", it ends as it starts, as the real one does on a full disk."""
    etcd, complaint = folder / "etcd", '{"msg": "failed to create WAL", "error": "no space left on device"}'
    etcd.write_text(
        f"#!/bin/sh\n[ $1 != --version -a -e {folder}/full ] && echo '{complaint}' >&2 && exit 1\n"
        f'exec {find_etcd().path} "$@"\n'
    )
    etcd.chmod(0o755)
    return etcd
