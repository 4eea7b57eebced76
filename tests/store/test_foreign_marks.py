"""The `mark` of a disk from another line of the store's history."""

import asyncio
import contextlib
import time

import pytest
from msgspec.structs import replace

from lanterncast.nodes.controller.store import files, keys, rules
from lanterncast.nodes.controller.store.disk import Disk
from lanterncast.protocol.messages.store import Level
from tests.store.stories import commit_on_each, outcome, run_of
from tests.store.test_restored_disks import at, waiting


def test_t581_a_disk_of_a_larger_store_that_has_joined_does_not_stop_the_next_start(tmp_path):
    async def swap_disks(rig):
        await commit_on_each(rig)
        rig.kill(2)
        await rig.start(2, disk="other/controller")
        return await rig.commit(2, mark=8)

    (tmp_path / "other").mkdir()
    with pytest.MonkeyPatch.context() as later:
        later.setattr(time, "time", lambda now=time.time: now() + 3600)
        run_of(5, tmp_path / "other", lambda rig: rig.commit(2, mark=9))
    commit = run_of(3, tmp_path, swap_disks)
    assert run_of(3, tmp_path, outcome) == commit


@pytest.mark.parametrize(("left_at", "founds"), [(5, False), (9, True)])
def test_d580_two_controllers_wait_if_the_highest_disk_lacks_what_only_the_marks_were_told(left_at, founds):
    statuses = waiting([at(1, 9)], [at(1, left_at), at(2)])
    marked = replace(statuses[0].salvaged, mark=Level(at(1, 9), 1))
    statuses[0] = replace(statuses[0], salvaged=marked)
    assert bool(rules.founding("", statuses, 3, Level(at(1, 5), 1))) == founds


def mark_after(folder, revision, step):
    async def story():
        with contextlib.closing(Disk(folder)) as disk:
            await disk.raise_mark(Level(revision, 9), 5, 2)
            await step(disk)

    asyncio.run(story())
    return files.read_mark(folder)


@pytest.mark.parametrize(("revision", "kept"), [(at(9, 1), 0), (at(4, 7), at(4, 7))])
def test_t581_a_working_cluster_takes_from_a_mark_only_what_cannot_be_its_own(revision, kept, tmp_path):
    mark = mark_after(tmp_path, revision, lambda disk: disk.raise_mark(Level(0, 4), 3, admitted=True))
    assert (mark.level, mark.member_count, mark.head_ends or 1) == (Level(kept, 9), 3, 1)


@pytest.mark.parametrize(
    ("revision", "kept"), [(at(2, 1), 0), (at(1, 6), 0), (at(1, 5),) * 2, (at(4, 7),) * 2]
)
def test_d580_a_mark_of_a_line_that_was_given_up_does_not_stay_to_stop_foundings(revision, kept, tmp_path):
    contents = keys.rebased({keys.REVISION: b"%d" % at(1, 5)}, at(4), 3) | {keys.REVISION: b"%d" % at(4)}
    assert mark_after(tmp_path, revision, lambda disk: disk.keep(contents)).revision == kept
