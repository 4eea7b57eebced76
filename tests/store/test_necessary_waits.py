"""Where a majority must wait, since going on could lose a commit. On real processes.

The first test is the reason for the rest: journal/bugs/bug-T1-first-start.md and bug-T18-necessary-waits.md.
"""

import pytest

from tests.store.stories import assert_holds, cut_power, nobody_commits, run_of, with_controllers

pytestmark = pytest.mark.real_time


def waits(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"{bug}: no safe way to go on exists")


async def commits_soon(rig, seat):
    return any([await rig.try_commit(seat) for _ in range(2)])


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


@waits("T1")
def test_a_new_cluster_starts_with_two_of_three_controllers(tmp_path):
    assert run_of(3, tmp_path, lambda rig: commits_soon(rig, 0), absent=[2])


@waits("T18")
@with_controllers(3)
async def test_two_of_three_go_on_after_they_and_the_head_end_have_lost_power(rig):
    cut_power(rig, *rig.all)
    rig.kill_head_end(reboot=True)
    rig.start_head_end()
    await rig.start(0, 1)
    assert await commits_soon(rig, 0)


@waits("T18")
@with_controllers(3)
async def test_two_of_three_commit_while_the_head_end_is_down(rig):
    rig.kill(2)
    rig.kill_head_end()
    assert await commits_soon(rig, 0)
