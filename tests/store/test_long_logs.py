"""A store whose log has been cut short by a snapshot. On real processes."""

import asyncio

import msgspec
import pytest

from lanterncast.nodes.controller.store import command, files, keys
from tests.store.stories import with_controllers

pytestmark = pytest.mark.real_time


@pytest.fixture(autouse=True)
def early_snapshots(monkeypatch):
    """Of two such flags the last counts."""
    monkeypatch.setattr(command, "_FLAGS", (*command._FLAGS, "--snapshot-count=20"))


@with_controllers(3)
async def test_a_member_that_is_sent_a_snapshot_starts_at_its_first_try(rig):
    """T76."""
    for _ in range(30):
        await rig.commit(0)
    for member_index in (1, 2) * 3:
        rig.kill(member_index)
        await rig.start(member_index)
        while not await rig.try_commit(member_index):
            if "slow to start" in rig.log(member_index).read_text():
                pytest.fail(f"controller {member_index} had to start its member again")
            await asyncio.sleep(0.01)


@with_controllers(3)
async def test_t76_such_a_member_makes_a_majority_and_keeps_the_commit(rig):
    for _ in range(30):
        await rig.commit(0)
    rig.kill(0)
    for newcomer, lost in (0, 1), (1, 2), (2, 0), (0, 2), (2, 1):
        await rig.start(newcomer)
        await rig.commit(newcomer)
        rig.kill(lost)
        commit = await rig.commit(newcomer, mark=7)
        kept = files.read_salvage(rig.disk(newcomer))[keys.epoch_key(commit.plan.epoch)]
        assert msgspec.msgpack.decode(kept, type=keys.Entry).commit() == commit
