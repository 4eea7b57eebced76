"""D3: runs with different numbers of controllers on the same folders, on real processes."""

import shutil

import pytest

from lanterncast.nodes.controller.effects import StoreRead
from tests.store.stories import commit_on_each, outcome, run_of, stored_bytes

pytestmark = pytest.mark.real_time


async def commit_behind_the_back_of_controller_0(rig):
    await commit_on_each(rig)
    await rig.until_witness_is_trusted()
    rig.kill(0)
    return await rig.commit(1, mark=8)


def test_fewer_controllers_go_on_from_the_folders_left_out_and_more_go_on_from_them(tmp_path):
    commit = run_of(3, tmp_path, commit_behind_the_back_of_controller_0)

    async def go_on(rig):
        assert await outcome(rig) == commit
        return await rig.commit(0, mark=9)

    commit = run_of(1, tmp_path, go_on)
    assert run_of(3, tmp_path, outcome) == commit


def test_fewer_controllers_are_refused_without_those_folders(tmp_path):
    run_of(3, tmp_path, commit_behind_the_back_of_controller_0)
    for member_index in (1, 2):
        (tmp_path / f"controller{member_index}").rename(tmp_path / f"elsewhere{member_index}")
    before = stored_bytes(tmp_path)
    assert "the store had 3 controllers" in run_of(1, tmp_path, outcome)
    assert stored_bytes(tmp_path) == before


def test_renumbered_controllers_wait_beside_their_old_folders_until_those_are_renamed(tmp_path):
    """D16. Each machine is now told to run the place before its own."""
    commit = run_of(3, tmp_path, commit_on_each)
    for member_index in range(3):
        (tmp_path / f"machine{member_index}").mkdir()
        (tmp_path / f"controller{(member_index + 1) % 3}").rename(
            tmp_path / f"machine{member_index}/controller{(member_index + 1) % 3}"
        )

    async def story(rig):
        rig.kill(*rig.all)
        rig.disk = lambda member_index: tmp_path / f"machine{member_index}/controller{member_index}"
        await rig.start(*rig.all)
        while "renumbered" not in (rig.log(0).read_text() if rig.log(0).exists() else ""):
            assert not isinstance(await rig.read(0), StoreRead)
        rig.kill(*rig.all)
        for member_index in rig.all:
            shutil.rmtree(rig.disk(member_index))
            rig.disk(member_index).with_name(f"controller{(member_index + 1) % 3}").rename(
                rig.disk(member_index)
            )
        await rig.start(*rig.all)
        assert await outcome(rig) == commit

    run_of(3, tmp_path, story)
