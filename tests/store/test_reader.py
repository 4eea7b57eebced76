"""What the record's reader is given, on real processes."""

import shutil

import pytest
from msgspec import structs

from lanterncast.nodes.controller.store.keys import KEPT_EPOCHS
from lanterncast.nodes.controller.store.reader import committed
from tests.store.stories import assert_holds, with_controllers

pytestmark = pytest.mark.real_time


@with_controllers(3)
async def test_the_reader_gets_every_epoch_once_whoever_dies(rig):
    reader, epochs = committed(rig.cluster), []

    async def read_up_to(commit):
        while commit.plan.epoch not in epochs:
            epochs.append((await anext(reader))[0].plan.epoch)

    for dead in ([0], [1], [0, 1, 2]):
        await read_up_to(await rig.commit(dead[0]))
        rig.kill(*dead)
        await rig.start(*dead)
        await read_up_to(await rig.commit(dead[0]))
    await reader.aclose()
    assert epochs == list(range(1, epochs[-1] + 1))


@with_controllers(1)
async def test_the_reader_of_a_later_run_starts_at_the_epoch_that_it_inherits(rig):
    inherited = await rig.commit(0, mark=7)
    rig.kill(0)
    rig.cluster = structs.replace(rig.cluster, run_id="second run")
    await rig.start(0)
    await rig.commit(0)
    reader = committed(rig.cluster)
    assert (await anext(reader))[0] == inherited
    await reader.aclose()


@with_controllers(1)
async def test_the_reader_shows_an_epoch_that_has_changed(rig):
    reader = committed(rig.cluster)
    first, _ = await anext(reader)
    rig.kill(0)
    shutil.rmtree(rig.disk(0))
    await rig.start(0)
    await rig.commit(0, mark=7)
    second, _ = await anext(reader)
    await reader.aclose()
    assert (first.plan.epoch, second.plan.epoch) == (1, 1) and first != second


@with_controllers(1)
async def test_only_a_window_of_epochs_is_kept_and_the_largest_plans_survive_a_restart(rig):
    for _ in range(KEPT_EPOCHS + 2):
        await rig.commit(0)
    commit = await rig.commit(0, mark=7, rows=32_000)
    rig.kill(0)
    await rig.start(0)
    reader = committed(rig.cluster)
    assert (await anext(reader))[0].plan.epoch == commit.plan.epoch - KEPT_EPOCHS + 1
    await reader.aclose()
    await assert_holds(rig, commit, 0)
