"""Plans near the stated limit, on real processes."""

import base64
import random

import pytest
from msgspec import structs

from benchmarks.store_rig import commit_of
from lanterncast.controller.effects import StoreRead, StoreSwapped
from tests.store.stories import commit_on_each, run_of

pytestmark = pytest.mark.real_time


@pytest.mark.xfail(strict=False, reason="T60: it takes longer than the second in which a swap is answered")
def test_a_plan_of_nearly_8_mib_is_committed(tmp_path):
    padding = base64.b85encode(random.Random(0).randbytes(7_500_000)).decode()

    async def story(rig):
        last = await commit_on_each(rig)
        while not isinstance(seen := await rig.read(0), StoreRead):
            pass
        large = structs.replace(commit_of(last.plan.epoch + 1), mesh_fingerprint=padding)
        return await rig.swap(0, seen, large)

    assert isinstance(run_of(3, tmp_path, story), StoreSwapped)
