"""Power cuts, in which the head-end or the marks must prove the newest epoch. On real processes."""

import asyncio
import shutil

import pytest
from msgspec import structs

from benchmarks.store_rig import PATIENCE_S
from lanterncast.nodes.controller.store.files import read_mark
from lanterncast.nodes.head_end.witness import bear_witness
from lanterncast.protocol.net.watermark import Watermark
from tests.store.stories import (
    assert_holds,
    commit_on_each,
    cut_power,
    nobody_commits,
    until_logged,
    with_controllers,
)

pytestmark = pytest.mark.real_time


async def commit_past_an_old_disk_and_a_lagging_member(rig):
    """Neither controller 0's old disk nor controller 2 has it."""
    rig.remember_disks(0)
    await rig.isolate(2)
    return await rig.commit(0, mark=7)


async def waits_for_controller_1(rig, commit):
    await nobody_commits(rig, 0, 2)
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_rebooted_machine_with_an_old_disk_cannot_vouch_for_a_lagging_member(rig):
    commit = await commit_past_an_old_disk_and_a_lagging_member(rig)
    rig.kill(0, 1)
    rig.reboot(0)
    await rig.start(0, disk="old")
    await rig.isolate(2, isolated=False)
    await waits_for_controller_1(rig, commit)


@with_controllers(3)
async def test_two_machines_lose_power_and_the_one_that_returns_makes_a_majority(rig):
    commit = await rig.commit(0, mark=7)
    cut_power(rig, 0, 1)
    await until_logged(rig, 2, "the store waits for controllers 0, 1: no majority")
    await rig.start(0)
    await assert_holds(rig, commit, 0, 2)
    await until_logged(rig, 2, "the store waits for nobody any more")
    await rig.start(1)
    await assert_holds(rig, commit, 1)


@with_controllers(3)
async def test_an_empty_disk_makes_a_majority_with_a_survivor_that_has_everything(rig):
    await rig.isolate(1)
    commit = await rig.commit(2, mark=7)
    cut_power(rig, 0, 1)
    await rig.start(0, disk="empty")
    await assert_holds(rig, commit, 0, 2)


@with_controllers(3)
async def test_all_machines_lose_power_and_two_go_on_though_the_head_end_has_crashed_meanwhile(rig):
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    cut_power(rig, 0, 1, 2)
    rig.kill_head_end()
    await rig.start(1, 2)
    await until_logged(rig, 2, "the store waits for controller 0 or the head-end: nothing proves")
    rig.start_head_end()
    await assert_holds(rig, commit, 1, 2)


@with_controllers(3)
async def test_a_head_end_that_lost_power_too_proves_nothing(rig):
    commit = await commit_past_an_old_disk_and_a_lagging_member(rig)
    cut_power(rig, 0, 1)
    rig.kill_head_end(reboot=True)
    rig.start_head_end()
    await rig.start(0, disk="old")
    await rig.isolate(2, isolated=False)
    await until_logged(rig, 0, "the store waits for controller 1: nothing proves")
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_commit_that_the_head_end_missed_is_marked_on_every_disk(rig):
    await rig.isolate(1)
    await rig.commit(2)
    rig.kill_head_end()
    await rig.isolate(1, isolated=False)
    rig.remember_disks(2)
    commit = await rig.commit(1, mark=7)  # Only this one's disk will be left with it.
    revision = (await rig.read(1)).revision
    cut_power(rig, 0, 1, 2)
    for member_index in rig.all:
        assert read_mark(rig.disk(member_index)).revision == revision
    # As if controller 2's member had lagged: it holds all that the head-end knows of, but not its own mark.
    shutil.copy(rig.disk(2) / "mark", rig.folder / "old2" / "mark")
    rig.start_head_end()
    await rig.start(0, disk="empty")
    await rig.start(2, disk="old")
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_bare_majority_shows_nothing_new_without_the_head_end(rig):
    rig.kill(2)
    commit = await rig.commit(0, mark=7)
    rig.kill_head_end()
    await until_logged(rig, 0, "the store waits for controller 2 or the head-end: a commit needs")
    await nobody_commits(rig, 0, 1)
    rig.start_head_end()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(3)
async def test_a_disk_that_cannot_be_marked_only_makes_the_store_wait_for_the_head_end(rig):
    commit = await rig.commit(0, mark=7)
    (rig.disk(0) / "mark.tmp").mkdir()
    rig.kill_head_end()
    await nobody_commits(rig, 0, 1)
    rig.start_head_end()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(3)
async def test_a_head_end_that_was_away_while_there_were_two_does_not_pass_for_the_only_witness(rig):
    """D29."""
    alone = rig.cluster
    rig.kill_head_end()
    cut_power(rig, *rig.all)
    rig.cluster = structs.replace(alone, standby=alone.head_end)
    standby = asyncio.create_task(bear_witness(rig.cluster, Watermark(), 1))
    await rig.start(*rig.all)
    await commit_on_each(rig)
    await rig.isolate(2)
    commit = await rig.commit(0, mark=8)
    standby.cancel()
    cut_power(rig, *rig.all)
    rig.cluster = alone
    rig.start_head_end()
    await rig.start(0, disk="empty")
    await rig.start(2)
    await waits_for_controller_1(rig, commit)


@with_controllers(3)
async def test_a_head_end_that_remembers_a_deleted_store_becomes_a_witness_to_the_new_one(rig):
    """T51."""
    cut_power(rig, *rig.all)
    await rig.start(*rig.all)
    await commit_on_each(rig)
    old = rig.witnessed.level
    rig.kill_head_end()
    cut_power(rig, *rig.all)
    await rig.start(*rig.all, disk="empty")
    commit = await commit_on_each(rig)
    rig.start_head_end()
    async with asyncio.timeout(PATIENCE_S):
        while rig.witnessed.level in (old, None):
            await asyncio.sleep(0.05)
    cut_power(rig, *rig.all)
    await rig.start(0, 1)
    await assert_holds(rig, commit, 0, 1)
