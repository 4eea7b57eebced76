"""T17: on a slow disk, the time from a restart to the first commit is that of its syncs."""

import os

import pytest

from lanterncast.nodes.controller.effects import StoreRead
from tests.store.stories import commit_on_each, outcome, run_of

pytestmark = pytest.mark.real_time


def test_a_restart_costs_one_write_of_the_mark_and_one_of_the_contents(tmp_path, monkeypatch):
    async def leave_controller_0_behind(rig):
        await commit_on_each(rig)
        await rig.until_witness_is_trusted()
        rig.kill(0)
        await rig.commit(1)

    def counted(descriptor, fsync=os.fsync):
        with (tmp_path / "synced").open("a") as synced:
            print(os.readlink(f"/proc/self/fd/{descriptor}"), file=synced)
        fsync(descriptor)

    async def story(rig):
        await outcome(rig)
        while not isinstance(await rig.read(0), StoreRead):
            pass
        return (tmp_path / "synced").read_text(), rig.log(0).read_text()

    run_of(3, tmp_path, leave_controller_0_behind)
    monkeypatch.setattr(os, "fsync", counted)
    synced, log = run_of(3, tmp_path, story)
    members = log.count("founds the store") + log.count("rejoins the store")
    assert 0 < synced.count("controller0") <= 4 * members
