"""The folders of releases 0.1.0 and 0.2.0, on real processes."""

import asyncio
import contextlib
import os
import re
import shutil
from pathlib import Path

import aiohttp
import msgspec
import pytest

from benchmarks.store_rig import Order, commit_of
from lanterncast.nodes.controller.effects import Head, StoreRead, SwapStore
from lanterncast.nodes.controller.store.command import CLIENT_SOCKET
from lanterncast.nodes.controller.store.disk import Disk
from lanterncast.nodes.controller.store.files import packed_mark, read_mark
from lanterncast.protocol.messages.store import Level
from tests.store.stories import (
    assert_holds,
    etcd_that_may_lack_room,
    outcome,
    run_of,
    stored_bytes,
    until_logged,
)

pytestmark = pytest.mark.real_time


def test_a_store_left_by_the_first_release_goes_on_from_its_last_epoch(tmp_path):
    (tmp_path / "controller0").mkdir()
    shutil.copy(Path(__file__).with_name("released.salvage"), tmp_path / "controller0" / "salvage")

    async def story(rig):
        assert (await rig.commit(1)).plan.epoch == 3
        await assert_holds(rig, commit_of(2, mark=7), 2)

    run_of(3, tmp_path, story)


def database(disk, data="etcd"):
    return disk / data / "member" / "snap" / "db"


async def put(disk, key, value):
    folder_fd = os.open(disk, os.O_RDONLY)
    connector = aiohttp.UnixConnector(f"/proc/self/fd/{folder_fd}/sockets/{CLIENT_SOCKET}")
    async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
        await session.post("http://etcd/v3/kv/put", data=msgspec.json.encode({"key": key, "value": value}))
    os.close(folder_fd)


async def until_saved(rig, *words):
    for path in (database(rig.disk(member_index), "member") for member_index in rig.all):
        while not (path.exists() and all(word in path.read_bytes() for word in words)):
            await asyncio.sleep(0.02)


def released_store(folder, count, extra=None):
    """Leaves the contents in etcd's own data, as 0.2.0 did. Returns the last commit."""

    async def story(rig):
        commit = await rig.commit(0, mark=7)
        for key, value in (extra or {}).items():
            await put(rig.disk(0), key, value)
        # etcd saves in batches, so the commit is whole on disk once a later write has begun to appear.
        await until_saved(rig, b"packed_commit", b"clusterVersion")
        head = Head("a later write", 2, 0, commit.plan.epoch)
        while not isinstance(seen := await rig.read(0), StoreRead) or seen.head != head:
            if isinstance(seen, StoreRead):
                await rig.members[0].order(Order(SwapStore(seen.revision, head, None)))
        await until_saved(rig, b"a later write")
        return commit

    commit = run_of(count, folder, story)
    for disk in folder.glob("controller?"):
        contents = msgspec.msgpack.decode((disk / "salvage").read_bytes()) | (extra or {})
        (folder / "contents").write_bytes(msgspec.msgpack.encode(contents))
        (disk / "salvage").unlink()
        (disk / "mark").write_bytes(msgspec.msgpack.encode(read_mark(disk).level))
        (disk / "member").rename(disk / "etcd")
        (disk / "etcd" / "served").touch()
        for spare_log in disk.rglob("*.tmp"):
            spare_log.unlink()
    return commit


def test_a_store_that_an_earlier_release_left_in_etcds_own_data_goes_on(tmp_path):
    commit = released_store(tmp_path, 1)

    async def story(rig):
        await assert_holds(rig, commit, 0)
        while (rig.disk(0) / "etcd").exists():
            await rig.commit(0)

    run_of(1, tmp_path, story)


def flip_a_bit_of_each_plan(disk):
    data = bytearray(database(disk).read_bytes())
    for copy in re.finditer(b"packed_commit", bytes(data)):
        data[copy.end() + 40] ^= 2
    database(disk).write_bytes(data)


def lose_log(disk):
    shutil.rmtree(disk / "etcd" / "member" / "wal")


def lose_database(disk):
    database(disk).write_bytes(b"")


def lose_data(disk):
    shutil.rmtree(disk / "etcd")


def test_a_flipped_bit_on_one_disk_of_three_changes_nothing(tmp_path):
    """D1."""
    commit = released_store(tmp_path, 3)
    flip_a_bit_of_each_plan(tmp_path / "controller0")

    async def story(rig):
        assert await outcome(rig) == commit
        assert "contradicts itself" in rig.log(0).read_text()

    run_of(3, tmp_path, story)


@pytest.mark.parametrize("harm", [flip_a_bit_of_each_plan, lose_log, lose_database, lose_data])
def test_data_that_has_served_and_lost_something_is_damaged_and_left_as_it_is(tmp_path, harm):
    """D1, D2."""
    released_store(tmp_path, 1)
    harm(tmp_path / "controller0")
    before = stored_bytes(tmp_path)
    assert "stores are damaged" in run_of(1, tmp_path, outcome)
    assert stored_bytes(tmp_path) == before


def test_fewer_controllers_are_refused_without_the_other_folders(tmp_path):
    """D3."""
    released_store(tmp_path, 3)
    for member_index in (1, 2):
        shutil.rmtree(tmp_path / f"controller{member_index}")
    assert "the store had 3 controllers" in run_of(1, tmp_path, outcome)


def test_data_of_a_newer_etcd_is_not_called_damaged_and_is_left_as_it_is(tmp_path):
    """D7."""
    released_store(tmp_path, 1)
    path = database(tmp_path / "controller0")
    path.write_bytes(re.sub(rb"clusterVersion3\.\d", b"clusterVersion3.9", path.read_bytes()))
    before = stored_bytes(tmp_path)
    assert "was written by etcd 3.9" in run_of(1, tmp_path, outcome)
    assert stored_bytes(tmp_path) == before


def test_data_on_a_full_disk_is_not_called_damaged(tmp_path):
    """D8."""
    commit = released_store(tmp_path, 1)
    full, etcd = tmp_path / "full", etcd_that_may_lack_room(tmp_path)
    full.touch()

    async def story(rig):
        await until_logged(rig, 0, "no space left")
        full.unlink()
        assert await outcome(rig) == commit

    run_of(1, tmp_path, story, binary=etcd)


@pytest.mark.parametrize("place", ["etcd/", "salvage"])
def test_a_store_goes_on_after_release_0_2_has_used_a_newer_folder(tmp_path, place):
    """D21. That release took the checksum for one more key, and kept it wherever it kept the rest."""
    stale = {b"checksum": b"old!", b"seats": b"5"}
    commit = released_store(tmp_path, 1, stale)
    if place == "salvage":
        (tmp_path / "controller0" / "salvage").write_bytes((tmp_path / "contents").read_bytes())
        lose_data(tmp_path / "controller0")

    async def story(rig):
        assert await outcome(rig) == commit
        return await rig.commit(0)

    commit = run_of(1, tmp_path, story)
    assert run_of(1, tmp_path, outcome) == commit


@pytest.mark.parametrize("has_data", [True, False])
def test_a_stale_checksum_is_forgiven_though_the_mark_is_a_new_one(tmp_path, has_data):
    """D25. Release 0.1.0 leaves the mark alone, and a start that is cut short has written only that."""
    commit = released_store(tmp_path, 1, {b"checksum": b"old!"})
    folder = tmp_path / "controller0"
    (folder / "salvage").write_bytes((tmp_path / "contents").read_bytes())
    if has_data:
        (folder / "mark").write_bytes(packed_mark(read_mark(folder).level, 1))
    else:
        lose_data(folder)
        with contextlib.closing(Disk(folder)) as disk:
            asyncio.run(disk.raise_mark(Level(generation=9), 1))
    assert run_of(1, tmp_path, outcome) == commit
