"""No commit is lost as controllers die, are cut off and return. On real processes."""

import contextlib

import pytest

from benchmarks.store_rig import commit_of
from lanterncast.nodes.controller.effects import StoreFailed, StoreRead
from lanterncast.nodes.controller.store.statuses import Running
from tests.store.stories import (
    assert_holds,
    etcd_leader,
    nobody_commits,
    status,
    with_controllers,
)

pytestmark = pytest.mark.real_time


@with_controllers(3)
async def test_a_swap_from_a_stale_read_changes_nothing(rig):
    stale = await rig.read(2)
    commit = await rig.commit(1, mark=1)
    assert isinstance(await rig.swap(2, stale, commit_of(commit.plan.epoch, mark=2)), StoreFailed)
    await assert_holds(rig, commit, 2)


@with_controllers(3)
async def test_each_controller_in_turn_dies_and_returns_with_any_disk(rig):
    rig.remember_disks(*rig.all)
    for member_index, disk in enumerate(["kept", "old", "empty"]):
        rig.kill(member_index)
        commit = await rig.commit((member_index + 1) % 3, mark=member_index)
        await rig.start(member_index, disk=disk)
        await assert_holds(rig, commit, member_index)


async def forgetful_member_meets_a_lagging_one(rig, disk):
    rig.remember_disks(0)
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    rig.kill(0)
    rig.pause(1)
    await rig.start(0, disk=disk)
    await rig.isolate(2, isolated=False)
    await nobody_commits(rig, 0, 2)
    rig.pause(1, paused=False)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_an_old_disk_and_a_lagging_member_are_no_majority(rig):
    await forgetful_member_meets_a_lagging_one(rig, "old")


@with_controllers(3)
async def test_an_empty_disk_and_a_lagging_member_are_no_majority(rig):
    await forgetful_member_meets_a_lagging_one(rig, "empty")


@with_controllers(3)
async def test_a_commit_that_only_one_disk_remembers_outlives_them_all(rig):
    await rig.isolate(0)
    commit = await rig.commit(1, mark=7)
    rig.kill(0, 1, 2)
    await rig.start(0)
    await rig.start(1, disk="empty")
    await nobody_commits(rig, 0, 1)
    await rig.start(2)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_killed_majority_recovers_beside_the_survivor(rig):
    commit = await rig.commit(2, mark=7)
    rig.kill(1, 2)
    await nobody_commits(rig, 0)
    await rig.start(1, 2)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_survivor_and_one_that_returns_go_on_without_the_third(rig):
    commit = await rig.commit(2, mark=7)
    rig.kill(0, 1)
    await rig.start(1)
    await assert_holds(rig, commit, 1, 2)
    commit = await rig.commit(1, mark=8)
    await rig.start(0)
    await assert_holds(rig, commit, 0)


@with_controllers(5)
async def test_a_bare_majority_of_kept_disks_goes_on_after_all_have_crashed(rig):
    await rig.isolate(3, 4)
    commit = await rig.commit(0, mark=7)
    rig.kill(*rig.all)
    await rig.start(2, 3, 4)
    await assert_holds(rig, commit, 2, 3, 4)


@with_controllers(3)
async def test_nothing_is_shown_that_only_a_minority_of_disks_have(rig):
    commit = await rig.commit(0, mark=7)
    for member_index in (1, 2):
        await rig.commit(member_index)
    obstacles = [rig.disk(member_index) / "salvage.tmp" for member_index in (1, 2)]
    for obstacle in obstacles:
        while not obstacle.is_dir():
            with contextlib.suppress(FileExistsError):  # The last commit is still being written.
                obstacle.mkdir()
    await nobody_commits(rig, 0, 1, 2)
    obstacles[0].rmdir()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(1)
async def test_a_single_controller_goes_on_from_its_disk_with_rising_revisions(rig):
    commit = await rig.commit(0, mark=7)
    before = await rig.read(0)
    rig.kill(0)
    await rig.start(0)
    await assert_holds(rig, commit, 0)
    assert (await rig.read(0)).revision > before.revision


@with_controllers(3)
async def test_an_isolated_leader_is_cut_off_both_ways(rig):
    leader = await etcd_leader(rig)
    await rig.isolate(leader)
    commit = await rig.commit((leader + 1) % 3, mark=7)
    await nobody_commits(rig, leader)
    seen = await rig.read(leader)
    assert not isinstance(seen, StoreRead) or seen.head.epoch < commit.plan.epoch
    await rig.isolate(leader, isolated=False)
    await assert_holds(rig, commit, leader)


@with_controllers(5)
async def test_two_of_five_rejoin_at_once_and_then_carry_the_store(rig):
    rig.remember_disks(0)
    rig.kill(0, 1)
    commit = await rig.commit(2, mark=7)
    await rig.start(0, disk="old")
    await rig.start(1, disk="empty")
    await assert_holds(rig, commit, 0, 1)
    rig.kill(2, 3)
    await assert_holds(rig, commit, 0, 1, 4)


@with_controllers(3)
async def test_the_leader_dies_just_as_it_has_admitted_a_member(rig):
    rig.kill(0)
    commit = await rig.commit(1, mark=7)
    leader = await etcd_leader(rig)
    await rig.start(0, disk="empty")
    while not isinstance(await status(rig, 0), Running):
        pass
    rig.kill(leader)
    await rig.start(leader)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_controller_that_returns_again_and_again_is_admitted_each_time(rig):
    for _ in range(4):
        rig.kill(0)
        await rig.start(0)
        await rig.commit(0)
    assert rig.log(0).read_text().count("founds") == 1
