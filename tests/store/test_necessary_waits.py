"""Where a majority must wait, since going on could lose a commit. On real processes.

The first test is the reason for the rest: journal/bugs/bug-T1-first-start.md and bug-T18-necessary-waits.md.
"""

import asyncio

import pytest

from tests.store.stories import (
    assert_holds,
    cut_power,
    nobody_commits,
    run_of,
    until_logged,
    with_controllers,
)

pytestmark = pytest.mark.real_time


async def waits_and_says(rig, words):
    """Controllers 0 and 1 are up."""
    for member_index in (0, 1):
        await until_logged(rig, member_index, f"the store waits for {words}")
    await nobody_commits(rig, 0, 1)


async def goes_on(rig, after_epoch):
    assert (await rig.commit(0)).plan.epoch > after_epoch
    for member_index in (0, 1):
        while (
            not rig.log(member_index).read_text().rpartition("the store waits for ")[2].startswith("nobody")
        ):
            await asyncio.sleep(0.05)


@with_controllers(3)
async def test_two_empty_disks_and_a_new_head_end_do_not_make_a_new_store(rig):
    """T1. These two see just what they would in a first start."""
    rig.kill(0)
    commit = await rig.commit(1, mark=7)
    rig.kill(1, 2)
    rig.reboot(*rig.all)
    rig.kill_head_end(reboot=True)
    rig.start_head_end()
    await rig.start(0, 1, disk="empty")
    await nobody_commits(rig, 0, 1)
    await rig.start(2)
    await assert_holds(rig, commit, 0)


def test_a_new_cluster_waits_for_its_third_controller(tmp_path):
    """T1."""

    async def story(rig):
        await waits_and_says(rig, "controller 2: nothing proves")
        await rig.start(2)
        await goes_on(rig, 0)

    run_of(3, tmp_path, story, absent=[2])


@with_controllers(3)
async def test_two_of_three_wait_for_the_third_after_they_and_the_head_end_have_lost_power(rig):
    """T18."""
    last = await rig.commit(0)
    cut_power(rig, *rig.all)
    rig.kill_head_end(reboot=True)
    rig.start_head_end()
    await rig.start(0, 1)
    await waits_and_says(rig, "controller 2: nothing proves")
    await rig.start(2)
    await goes_on(rig, last.plan.epoch)


@with_controllers(3)
async def test_two_of_three_wait_for_the_third_or_the_head_end(rig):
    """T18. Either will do."""
    for comes_back in ("head-end", "controller"):
        last = await rig.commit(0)
        rig.kill(*rig.members.keys() & {2})
        rig.kill_head_end()
        for member_index in (0, 1):
            rig.log(member_index).write_text("")
        await waits_and_says(rig, "controller 2 or the head-end: a commit needs")
        if comes_back == "head-end":
            rig.start_head_end()
        else:
            await rig.start(2)
        await goes_on(rig, last.plan.epoch)
