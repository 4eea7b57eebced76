"""A store whose log has been cut short by a snapshot. On real processes."""

import asyncio

import pytest

from lanterncast.controller.store import etcd
from tests.store.stories import with_controllers

pytestmark = pytest.mark.real_time


@pytest.fixture(autouse=True)
def early_snapshots(monkeypatch):
    """Of two such flags the last counts."""
    monkeypatch.setattr(etcd, "_FLAGS", (*etcd._FLAGS, "--snapshot-count=20"))


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="bug T76 is open")
@with_controllers(3)
async def test_a_member_that_is_sent_a_snapshot_starts_at_its_first_try(rig):
    for _ in range(30):
        await rig.commit(0)
    for seat in (1, 2) * 3:
        rig.kill(seat)
        await rig.start(seat)
        while not await rig.try_commit(seat):
            if "slow to start" in rig.log(seat).read_text():
                pytest.fail(f"controller {seat} had to start its member again")
            await asyncio.sleep(0.01)
