"""Disks that are damaged, full or hung, on real processes."""

import contextlib
import os
import shutil

import pytest

from tests.store.stories import (
    assert_holds,
    commit_on_each,
    etcd_that_may_lack_room,
    nobody_commits,
    outcome,
    run_of,
    stored_bytes,
    until_logged,
    with_controllers,
)

pytestmark = pytest.mark.real_time


def ruin(disk):
    with (disk / "salvage").open("r+b") as file:
        file.write(b"\x10\0\0\0\0\0\0\0 not what was written")


def lose_salvage(disk):
    (disk / "salvage").unlink()


@with_controllers(3)
async def test_one_ruined_disk_does_not_stop_a_restart(rig):
    commit = await rig.commit(0, mark=7)
    rig.kill(0, 1, 2)
    ruin(rig.disk(0))
    await rig.start(0, 1, 2)
    await assert_holds(rig, commit, 0)


@pytest.mark.parametrize(
    "harms",
    [[ruin], [lose_salvage] * 3, [ruin, shutil.rmtree, shutil.rmtree]],
    ids=["one of one", "D2", "D2 beside empty disks"],
)
def test_a_store_that_cannot_be_read_is_left_as_it_is_and_not_started_afresh(tmp_path, harms):
    run_of(len(harms), tmp_path, commit_on_each)
    for member_index, harm in enumerate(harms):
        harm(tmp_path / f"controller{member_index}")
    before = stored_bytes(tmp_path)
    assert "stores are damaged" in run_of(len(harms), tmp_path, outcome)
    assert stored_bytes(tmp_path) == before


def test_damaged_marks_do_not_condemn_whole_contents(tmp_path):
    commit = run_of(1, tmp_path, commit_on_each)
    (tmp_path / "controller0" / "mark").write_bytes(b"garbled")
    assert run_of(1, tmp_path, outcome) == commit


def fill(disk):
    """No file can be replaced there."""
    for obstacle in (disk / "salvage.tmp", disk / "mark.tmp"):
        obstacle.unlink(missing_ok=True)  # A write was cut short.
        obstacle.mkdir()


def free(disk):
    for obstacle in disk.glob("*.tmp"):
        obstacle.rmdir()


def test_the_store_starts_though_one_disk_is_full_and_takes_it_in_once_it_is_freed(tmp_path):
    """T7."""
    commit = run_of(3, tmp_path, commit_on_each)
    fill(tmp_path / "controller0")

    async def story(rig):
        assert await outcome(rig) == commit
        await rig.commit(1)
        await until_logged(rig, 0, "can take no part in the store")
        free(rig.disk(0))
        await assert_holds(rig, commit, 0)

    run_of(3, tmp_path, story)


def test_the_store_goes_on_by_itself_once_every_full_disk_is_freed(tmp_path):
    """D8."""
    full, etcd = tmp_path / "full", etcd_that_may_lack_room(tmp_path)

    async def story(rig):
        commit = await commit_on_each(rig)
        full.touch()
        rig.kill(*rig.all)
        await rig.start(*rig.all)
        await until_logged(rig, 0, "no space left")
        await nobody_commits(rig, *rig.all)
        full.unlink()
        await assert_holds(rig, commit, *rig.all)

    run_of(3, tmp_path, story, binary=etcd)


@with_controllers(3)
async def test_two_controllers_found_the_store_though_the_third_answers_from_a_hung_disk(rig):
    """T5. Opening a pipe that nobody reads never returns."""
    while not (obstacle := rig.disk(0) / "salvage.tmp").is_fifo():
        with contextlib.suppress(FileExistsError):
            os.mkfifo(obstacle)
    commit = await rig.commit(1, mark=7)
    await nobody_commits(rig, 0)
    rig.kill(1, 2)
    await rig.start(1, 2)
    await assert_holds(rig, commit, 1, 2)
