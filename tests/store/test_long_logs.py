"""A store that has had many commits. On real processes."""

import asyncio

import pytest

from tests.store.stories import with_controllers

pytestmark = pytest.mark.real_time


class SlowStartError(Exception):
    pass


@pytest.mark.xfail(raises=SlowStartError, reason="bug T76 is open")
@with_controllers(3)
async def test_a_member_that_is_sent_a_snapshot_starts_at_its_first_try(rig):
    for _ in range(1000):
        await rig.commit(0)
    for seat in (1, 2) * 3:
        rig.kill(seat)
        await rig.start(seat)
        while not await rig.try_commit(seat):
            if "slow to start" in rig.log(seat).read_text():
                raise SlowStartError
            await asyncio.sleep(0.01)
