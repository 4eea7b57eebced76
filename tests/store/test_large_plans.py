"""Plans near the stated limit, on real processes."""

import asyncio
import base64
import random

import pytest
from msgspec import structs

from benchmarks.store_rig import PATIENCE_S, commit_of
from lanterncast.nodes.controller.effects import StoreRead, StoreSwapped
from tests.store.stories import commit_on_each, run_of

pytestmark = pytest.mark.real_time


def padded(epoch, size):
    padding = base64.b85encode(random.Random(epoch).randbytes(size)).decode()
    return structs.replace(commit_of(epoch), mesh_fingerprint=padding)


@pytest.mark.parametrize("sizes", [[4_300_000], [250_000] * 18], ids=["one", "many"])
def test_plans_of_over_4_mib_reach_a_member_that_rejoins_and_outlast_a_founding(sizes, tmp_path, monkeypatch):
    """T71. How long that takes is not the point."""
    monkeypatch.setattr("lanterncast.nodes.controller.store.store.DEADLINE_S", PATIENCE_S)

    async def newest(rig, member_index):
        while not isinstance(seen := await rig.read(member_index), StoreRead):
            await asyncio.sleep(0.05)
        return seen

    async def story(rig):
        last = await commit_on_each(rig)
        for size in sizes:
            last = padded(last.plan.epoch + 1, size)
            while (seen := await newest(rig, 0)).commit != last:
                await rig.swap(0, seen, last)
        for members in ([1], rig.all):
            rig.kill(*members)
            await rig.start(*members)
            while (await newest(rig, 1)).commit != last:
                await asyncio.sleep(0.05)

    run_of(3, tmp_path, story)


def test_t60_a_plan_of_nearly_8_mib_is_committed(tmp_path):
    async def story(rig):
        last = await commit_on_each(rig)
        while not isinstance(seen := await rig.read(0), StoreRead):
            pass
        large = padded(last.plan.epoch + 1, 7_500_000)
        return await rig.swap(0, seen, large)

    assert isinstance(run_of(3, tmp_path, story), StoreSwapped)
