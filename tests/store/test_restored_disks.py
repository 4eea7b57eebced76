"""D106: a disk from another line of the store's history, which a restore has given up or begun."""

import time

import pytest

from benchmarks.store_rig import copy_disk
from lanterncast.nodes.controller.store import files, keys, rules
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.controller.store.statuses import Salvaged, Waiting
from lanterncast.protocol.messages.store import Level
from tests.store.stories import commit_on_each, outcome, run_of


def copy(folder, source, destination, *members):
    for member_index in members:
        copy_disk(folder / f"{source}{member_index}", folder / f"{destination}{member_index}")


def give_up_a_line(folder):
    """Leaves its last disks as `given_up`, and the controllers with a backup from before it."""
    run_of(3, folder, commit_on_each)
    copy(folder, "controller", "backup", 0, 1, 2)
    for _ in range(2):
        run_of(3, folder, commit_on_each)
    copy(folder, "controller", "given_up", 0, 1, 2)
    copy(folder, "backup", "controller", 0, 1, 2)


def test_d106_one_disk_from_before_a_restore_does_not_overrule_the_others(tmp_path, monkeypatch):
    give_up_a_line(tmp_path)
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + 60)
    commit = run_of(3, tmp_path, lambda rig: rig.commit(0, mark=8))
    copy(tmp_path, "given_up", "controller", 2)
    assert run_of(3, tmp_path, outcome) == commit


@pytest.mark.parametrize("returns", ["at a start", "to a working store"])
def test_d106_nor_does_one_from_a_later_rehearsal_of_a_restore(tmp_path, returns):
    async def story(rig):
        await commit_on_each(rig)
        rig.remember_disks(0, 1, 2)
        commit = await commit_on_each(rig)
        rig.kill(2)
        return commit

    commit = run_of(3, tmp_path, story)
    (tmp_path / "drill").mkdir()
    copy(tmp_path, "old", "drill/controller", 0, 1, 2)
    with pytest.MonkeyPatch.context() as later:
        later.setattr(time, "time", lambda now=time.time: now() + 3600)
        for _ in range(2):
            run_of(3, tmp_path / "drill", lambda rig: rig.commit(2, mark=9))

    async def swap_disks(rig):
        await commit_on_each(rig)
        rig.kill(2)
        await rig.start(2, disk="drill/controller")
        await rig.commit(2)
        await rig.until_witness_is_trusted()
        rig.kill(1)
        return await rig.commit(2, mark=8)

    if returns == "at a start":
        copy(tmp_path, "drill/controller", "controller", 2)
    else:
        commit = run_of(3, tmp_path, swap_disks)
    assert run_of(3, tmp_path, outcome) == commit
    set_aside = tmp_path / "controller2" / f"{files.SALVAGE}.overruled"
    assert set_aside.read_bytes() == (tmp_path / "drill/controller2" / files.SALVAGE).read_bytes()


def at(generation, swaps=0):
    return generation * REVISIONS_PER_GENERATION + swaps


def waiting(*pasts, writers=range(3), clocks=(0, 0, 0)):
    return {
        member_index: Waiting(
            str(member_index),
            Salvaged(past[-1], member_count=3, ancestry=(0, *past[:-1]), writer=writer, clock=clock),
        )
        for member_index, (past, writer, clock) in enumerate(zip(pasts, writers, clocks, strict=False))
    }


def test_d106_two_controllers_wait_if_the_highest_disk_lacks_what_the_witness_was_told():
    witnessed = Level(at(1, 9), 1)
    assert not rules.founding("", waiting([at(1, 9)], [at(1, 5), at(2)]), 3, witnessed)
    assert rules.founding("", waiting([at(1, 9)], [at(1, 9), at(2)]), 3, witnessed)


def test_d106_two_copies_of_one_disk_outvote_nobody():
    """Its last swap reached no other disk, so the store was right to go on without it."""
    pasts = [at(1, 9)], [at(1, 9)], [at(1, 8), at(2, 3)]
    assert rules.seed_revision(waiting(*pasts, writers=(0, 0, 2))) == at(2, 3)
    assert rules.seed_revision(waiting(*pasts)) == at(1, 9)


@pytest.mark.parametrize("clocks", [(0, 500, 501), (499, 500, 2**31 - 1), (500, 2**31 - 1)])
def test_d106_one_wrong_clock_does_not_date_a_cluster(clocks):
    statuses = waiting(*[[at(1)]] * len(clocks), clocks=clocks)
    assert rules.founding("", statuses, 3, Level(at(1), 1)).generation == 500


def test_d106_the_ancestry_is_bounded_and_what_it_has_dropped_counts_as_held():
    contents = {keys.REVISION: b"0"}
    for generation in range(1, 3 * keys.KEPT_ANCESTORS):
        contents = keys.rebased(contents, at(generation), 3) | {keys.REVISION: b"%d" % at(generation, 1)}
    ancestry = keys.ancestry_of(contents)
    assert len(ancestry) == keys.KEPT_ANCESTORS
    newest = Waiting("2", Salvaged(keys.revision_of(contents), ancestry=ancestry, writer=2))
    assert rules.seed_revision(waiting([at(1, 1)], [at(1, 1)]) | {2: newest}) == newest.salvaged.revision


@pytest.mark.parametrize(
    "own", [[[at(1, 9)], [at(1, 9), at(2, 3)]], [[at(2)], [at(3)]]], ids=["D483", "D480"]
)
def test_the_disk_of_an_unrelated_store_overrules_no_two_that_are_of_one(own):
    statuses = waiting(*own, [at(900, 3)])
    if len(own[1]) == 1:  # As 7de563e wrote them.
        statuses |= {
            member_index: Waiting(str(member_index), Salvaged(past[0], member_count=3))
            for member_index, past in enumerate(own)
        }
    assert rules.seed_revision(statuses) == own[1][-1]


def test_t481_a_store_shrinks_though_one_of_the_folders_left_out_is_a_strangers(tmp_path, monkeypatch):
    commit = run_of(3, tmp_path, commit_on_each)
    (tmp_path / "other").mkdir()
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + 60)
    run_of(3, tmp_path / "other", lambda rig: rig.commit(2, mark=9))
    copy(tmp_path, "other/controller", "controller", 2)
    assert run_of(1, tmp_path, outcome) == commit
