"""A store that works, but takes longer than its deadline. The clock is virtual."""

import asyncio
import os
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from benchmarks.store_rig import Order
from lanterncast.nodes.controller.effects import Head, ReadStore, StoreRead, StoreSwapped, SwapStore
from lanterncast.nodes.controller.store.store import Store
from tests.store.stories import commit_on_each, run_of


class SlowStore:
    def __init__(self, folder):
        self.now_s = self.revision = 0
        self.entries_after = AsyncMock(return_value=[])
        self.store = Store(SimpleNamespace(controllers=[0], head_ends=[0], run_id=""), 0, folder, None, None)
        self.store._member = SimpleNamespace(is_open=True, client=self, bulk=1, awaiting_others=0)

    async def read(self):
        return StoreRead(self.revision, None, None)

    def takes_the_lead(self, seconds, *, lands=True):
        async def swap(*_):
            self.revision += lands
            self.now_s += seconds
            for _ in range(3):
                await asyncio.sleep(0)
            return StoreSwapped(self.revision)

        async def stand():
            asyncio.get_running_loop().time, self.swap = lambda: self.now_s, swap
            read = await self.store.perform(ReadStore())
            return await self.store.perform(SwapStore(read.revision, Head("", 1, 0, 0)))

        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            return isinstance(runner.run(stand()), StoreSwapped)


@pytest.mark.parametrize(("seconds", "failures"), [(0.9, 0), (1.2, 1), (5, 3), (9, 4)])
def test_z500_somebody_comes_to_lead_and_is_as_quick_as_ever_once_the_disks_are(seconds, failures, tmp_path):
    slow = SlowStore(tmp_path)
    assert [slow.takes_the_lead(seconds) for _ in range(failures + 3)] == [False] * failures + [True] * 3
    assert slow.takes_the_lead(0.1) and slow.store.stretch == 1


def prove_on_slow_disks(tmp_path, monkeypatch):
    """The answer to the swap that a restarted head-end needs, and the time that it took."""

    def slowly(descriptor, fsync=os.fsync):
        time.sleep(1.6 * (tmp_path / "slow").exists())
        fsync(descriptor)

    async def story(rig):
        await commit_on_each(rig)
        await rig.until_witness_is_trusted()
        while not isinstance(read := await rig.read(2), StoreRead):
            pass
        (tmp_path / "slow").touch()
        began_s = time.monotonic()
        answer = await rig.members[2].order(Order(SwapStore(read.revision, read.head)))
        return answer, time.monotonic() - began_s

    monkeypatch.setattr(os, "fsync", slowly)
    return run_of(3, tmp_path, story)


@pytest.mark.real_time
def test_t742_the_first_swap_on_slow_disks_counts(tmp_path, monkeypatch):
    assert isinstance(prove_on_slow_disks(tmp_path, monkeypatch)[0], StoreSwapped)


@pytest.mark.real_time
@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="T742: the proof takes two syncs in a row")
def test_a_restarted_head_end_has_its_proof_within_3_s_on_slow_disks(tmp_path, monkeypatch):
    answer, took_s = prove_on_slow_disks(tmp_path, monkeypatch)
    assert isinstance(answer, StoreSwapped) and took_s < 10
    if took_s > 3:
        raise TimeoutError


def test_swaps_that_come_to_nothing_earn_no_more_time(tmp_path):
    slow = SlowStore(tmp_path)
    assert not any(slow.takes_the_lead(100, lands=False) for _ in range(3)) and slow.store.stretch == 1
