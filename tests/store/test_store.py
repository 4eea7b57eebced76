"""The store's promises, on real processes with real etcd."""

import asyncio
import contextlib
import functools
import inspect
import shutil
from pathlib import Path

import psutil
from msgspec import structs

from benchmarks.store_rig import PATIENCE_S, commit_of, running_rig
from lanterncast.controller.effects import StoreFailed, StoreRead
from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.keys import KEPT_EPOCHS
from lanterncast.controller.store.peers import AskStatus, Peers
from lanterncast.controller.store.reader import committed
from lanterncast.controller.store.rules import Running, Status, Waiting


def with_controllers(count):
    """Runs a story against a store in which each of that many controllers has committed once."""

    def decorate(story):
        async def tell(folder):
            async with asyncio.timeout(3 * PATIENCE_S), running_rig(folder, count) as rig:
                for seat in rig.all:
                    await rig.commit(seat)
                await rig.until_witness_is_trusted()
                await story(rig)

        @functools.wraps(story)
        def test(tmp_path):
            asyncio.run(tell(tmp_path))
            assert not any("Traceback" in log.read_text() for log in tmp_path.glob("*.log"))

        test.__signature__ = inspect.signature(test, follow_wrapped=False)
        return test

    return decorate


async def status(rig, seat):
    return await Peers(rig.cluster).ask(seat, AskStatus(), Status, PATIENCE_S)


async def etcd_leader(rig):
    while True:
        for seat in rig.seats:
            if isinstance(found := await status(rig, seat), Running) and found.leads:
                return seat
        await asyncio.sleep(0.05)


async def assert_holds(rig, commit, *seats):
    """Each of these can commit again, and the store still has `commit` in its place."""
    for seat in seats:
        assert (await rig.commit(seat, mark=-1)).plan.epoch > commit.plan.epoch
    reader = committed(rig.cluster)
    async for stored, _ in reader:
        if stored.plan.epoch >= commit.plan.epoch:
            assert stored == commit
            await reader.aclose()


async def nobody_commits(rig, *seats):
    for _ in range(2):
        assert not any(await asyncio.gather(*(rig.try_commit(seat) for seat in seats)))


@with_controllers(3)
async def test_a_swap_from_a_stale_read_changes_nothing(rig):
    stale = await rig.read(2)
    commit = await rig.commit(1, mark=1)
    assert isinstance(await rig.swap(2, stale, commit_of(commit.plan.epoch, mark=2)), StoreFailed)
    await assert_holds(rig, commit, 2)


@with_controllers(3)
async def test_each_controller_in_turn_dies_and_returns_with_any_disk(rig):
    rig.remember_disks(*rig.all)
    for seat, disk in enumerate(["kept", "old", "empty"]):
        rig.kill(seat)
        commit = await rig.commit((seat + 1) % 3, mark=seat)
        await rig.start(seat, disk=disk)
        await assert_holds(rig, commit, seat)


async def forgetful_member_meets_a_lagging_one(rig, disk):
    rig.remember_disks(0)
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    rig.kill(0)
    rig.pause(1)
    await rig.start(0, disk=disk)
    await rig.isolate(2, isolated=False)
    await nobody_commits(rig, 0, 2)
    rig.pause(1, paused=False)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_an_old_disk_and_a_lagging_member_are_no_majority(rig):
    await forgetful_member_meets_a_lagging_one(rig, "old")


@with_controllers(3)
async def test_an_empty_disk_and_a_lagging_member_are_no_majority(rig):
    await forgetful_member_meets_a_lagging_one(rig, "empty")


@with_controllers(3)
async def test_a_commit_that_only_one_disk_remembers_outlives_them_all(rig):
    await rig.isolate(0)
    commit = await rig.commit(1, mark=7)
    rig.kill(0, 1, 2)
    await rig.start(0)
    await rig.start(1, disk="empty")
    await nobody_commits(rig, 0, 1)
    await rig.start(2)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_killed_majority_recovers_beside_the_survivor(rig):
    commit = await rig.commit(2, mark=7)
    rig.kill(1, 2)
    await nobody_commits(rig, 0)
    await rig.start(1, 2)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_survivor_and_one_that_returns_go_on_without_the_third(rig):
    commit = await rig.commit(2, mark=7)
    rig.kill(0, 1)
    await rig.start(1)
    await assert_holds(rig, commit, 1, 2)
    commit = await rig.commit(1, mark=8)
    await rig.start(0)
    await assert_holds(rig, commit, 0)


@with_controllers(5)
async def test_a_bare_majority_of_kept_disks_goes_on_after_all_have_crashed(rig):
    await rig.isolate(3, 4)
    commit = await rig.commit(0, mark=7)
    rig.kill(*rig.all)
    await rig.start(2, 3, 4)
    await assert_holds(rig, commit, 2, 3, 4)


@with_controllers(3)
async def test_a_rebooted_machine_with_an_old_disk_cannot_vouch_for_a_lagging_member(rig):
    rig.remember_disks(0)
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    rig.kill(0, 1)
    rig.reboot(0)
    await rig.start(0, disk="old")
    await rig.isolate(2, isolated=False)
    await nobody_commits(rig, 0, 2)
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


def cut_power(rig, *seats):
    rig.kill(*seats)
    rig.reboot(*seats)


async def until_logged(rig, seat, words):
    while words not in rig.log(seat).read_text():
        await asyncio.sleep(0.05)


@with_controllers(3)
async def test_two_machines_lose_power_and_the_one_that_returns_makes_a_majority(rig):
    commit = await rig.commit(0, mark=7)
    cut_power(rig, 0, 1)
    await until_logged(rig, 2, "the store waits for controllers 0, 1: no majority")
    await rig.start(0)
    await assert_holds(rig, commit, 0, 2)
    await until_logged(rig, 2, "the store waits for nobody any more")
    await rig.start(1)
    await assert_holds(rig, commit, 1)


@with_controllers(3)
async def test_an_empty_disk_makes_a_majority_with_a_survivor_that_has_everything(rig):
    await rig.isolate(1)
    commit = await rig.commit(2, mark=7)
    cut_power(rig, 0, 1)
    await rig.start(0, disk="empty")
    await assert_holds(rig, commit, 0, 2)


@with_controllers(3)
async def test_all_machines_lose_power_and_two_go_on_though_the_head_end_has_crashed_meanwhile(rig):
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    cut_power(rig, 0, 1, 2)
    rig.kill_head_end()
    await rig.start(1, 2)
    await until_logged(rig, 2, "the store waits for controller 0 or the head-end: nothing proves")
    rig.start_head_end()
    await assert_holds(rig, commit, 1, 2)


@with_controllers(3)
async def test_a_head_end_that_lost_power_too_proves_nothing(rig):
    rig.remember_disks(0)
    await rig.isolate(2)
    commit = await rig.commit(0, mark=7)
    cut_power(rig, 0, 1)
    rig.kill_head_end(reboot=True)
    rig.start_head_end()
    await rig.start(0, disk="old")
    await rig.isolate(2, isolated=False)
    await until_logged(rig, 0, "the store waits for controller 1: nothing proves")
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_commit_that_the_head_end_missed_is_marked_on_every_disk(rig):
    await rig.isolate(1)
    await rig.commit(2)
    rig.kill_head_end()
    await rig.isolate(1, isolated=False)
    rig.remember_disks(2)
    commit = await rig.commit(1, mark=7)  # Only this one's disk will be left with it.
    revision = (await rig.read(1)).revision
    cut_power(rig, 0, 1, 2)
    for seat in rig.all:
        with contextlib.closing(Disk(rig.disk(seat))) as disk:
            assert disk.mark.revision == revision
    # As if controller 2's member had lagged: it holds all that the head-end knows of, but not its own mark.
    shutil.copy(rig.disk(2) / "mark", rig.folder / "old2" / "mark")
    rig.start_head_end()
    await rig.start(0, disk="empty")
    await rig.start(2, disk="old")
    await nobody_commits(rig, 0, 2)
    await rig.start(1)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_bare_majority_shows_nothing_new_without_the_head_end(rig):
    rig.kill(2)
    commit = await rig.commit(0, mark=7)
    rig.kill_head_end()
    await until_logged(rig, 0, "the store waits for controller 2 or the head-end: a commit needs")
    await nobody_commits(rig, 0, 1)
    rig.start_head_end()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(3)
async def test_a_disk_that_cannot_be_marked_only_makes_the_store_wait_for_the_head_end(rig):
    commit = await rig.commit(0, mark=7)
    (rig.disk(0) / "mark.tmp").mkdir()
    rig.kill_head_end()
    await nobody_commits(rig, 0, 1)
    rig.start_head_end()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(3)
async def test_nothing_is_shown_that_only_a_minority_of_disks_have(rig):
    commit = await rig.commit(0, mark=7)
    for seat in (1, 2):
        await rig.commit(seat)
    obstacles = [rig.disk(seat) / "salvage.tmp" for seat in (1, 2)]
    for obstacle in obstacles:
        while not obstacle.is_dir():
            with contextlib.suppress(FileExistsError):  # The last commit is still being written.
                obstacle.mkdir()
    await nobody_commits(rig, 0, 1, 2)
    obstacles[0].rmdir()
    await assert_holds(rig, commit, 0, 1)


@with_controllers(1)
async def test_a_single_controller_goes_on_from_its_disk_with_rising_revisions(rig):
    commit = await rig.commit(0, mark=7)
    before = await rig.read(0)
    rig.kill(0)
    await rig.start(0)
    await assert_holds(rig, commit, 0)
    assert (await rig.read(0)).revision > before.revision


@with_controllers(3)
async def test_an_isolated_leader_is_cut_off_both_ways(rig):
    leader = await etcd_leader(rig)
    await rig.isolate(leader)
    commit = await rig.commit((leader + 1) % 3, mark=7)
    await nobody_commits(rig, leader)
    seen = await rig.read(leader)
    assert not isinstance(seen, StoreRead) or seen.head.epoch < commit.plan.epoch
    await rig.isolate(leader, isolated=False)
    await assert_holds(rig, commit, leader)


@with_controllers(5)
async def test_two_of_five_rejoin_at_once_and_then_carry_the_store(rig):
    rig.remember_disks(0)
    rig.kill(0, 1)
    commit = await rig.commit(2, mark=7)
    await rig.start(0, disk="old")
    await rig.start(1, disk="empty")
    await assert_holds(rig, commit, 0, 1)
    rig.kill(2, 3)
    await assert_holds(rig, commit, 0, 1, 4)


@with_controllers(3)
async def test_the_leader_dies_just_as_it_has_admitted_a_member(rig):
    rig.kill(0)
    commit = await rig.commit(1, mark=7)
    leader = await etcd_leader(rig)
    await rig.start(0, disk="empty")
    while not isinstance(await status(rig, 0), Running):
        pass
    rig.kill(leader)
    await rig.start(leader)
    await assert_holds(rig, commit, 0, 1, 2)


@with_controllers(3)
async def test_a_controller_that_returns_again_and_again_is_admitted_each_time(rig):
    for _ in range(4):
        rig.kill(0)
        await rig.start(0)
        await rig.commit(0)
    assert rig.log(0).read_text().count("founds") == 1


def test_an_etcd_that_cannot_start_is_named_in_one_line(tmp_path):
    broken = tmp_path / "etcd"
    broken.write_text("#!/bin/sh\necho 'flag provided but not defined: -max-wals' >&2\nexit 2\n")
    broken.chmod(0o755)

    async def story():
        async with asyncio.timeout(PATIENCE_S), running_rig(tmp_path, 1, broken) as rig:
            assert not await rig.try_commit(0)
            while "UserError" not in (log := rig.log(0).read_text()):
                await asyncio.sleep(0.05)
            assert f"UserError: {broken} does not start" in log and "-max-wals" in log

    asyncio.run(story())


@with_controllers(3)
async def test_an_etcd_that_crashes_alone_is_replaced(rig):
    commit = await rig.commit(1, mark=7)
    [etcd] = psutil.Process(rig.seats[1].pid).children()
    etcd.kill()
    await assert_holds(rig, commit, 1)


@with_controllers(3)
async def test_one_ruined_disk_does_not_stop_a_restart(rig):
    commit = await rig.commit(0, mark=7)
    rig.kill(0, 1, 2)
    ruin(rig, 0)
    await rig.start(0, 1, 2)
    await assert_holds(rig, commit, 0)


def test_a_store_that_cannot_be_read_is_not_started_afresh(tmp_path):
    async def story():
        async with asyncio.timeout(PATIENCE_S), running_rig(tmp_path, 1) as rig:
            await rig.commit(0)
            rig.kill(0)
            ruin(rig, 0)
            await rig.start(0)
            while "stores are damaged" not in rig.log(0).read_text():
                assert not await rig.try_commit(0)
                await asyncio.sleep(0.05)
            assert (rig.disk(0) / "salvage").read_bytes().startswith(RUIN)

    asyncio.run(story())


def test_a_store_left_by_the_first_release_goes_on_from_its_last_epoch(tmp_path):
    (tmp_path / "controller0").mkdir()
    shutil.copy(Path(__file__).with_name("released.salvage"), tmp_path / "controller0" / "salvage")

    async def story():
        async with asyncio.timeout(PATIENCE_S), running_rig(tmp_path, 3) as rig:
            assert (await rig.commit(1)).plan.epoch == 3
            await assert_holds(rig, commit_of(2, mark=7), 2)

    asyncio.run(story())


@with_controllers(1)
async def test_a_store_that_an_earlier_release_left_in_etcds_own_data_goes_on(rig):
    commit = await rig.commit(0, mark=7)
    rig.kill(0)
    (rig.disk(0) / "salvage").unlink()
    (rig.disk(0) / "member").rename(rig.disk(0) / "etcd")
    await rig.start(0)
    await assert_holds(rig, commit, 0)
    assert not (rig.disk(0) / "etcd").exists()


RUIN = b"\x10\0\0\0\0\0\0\0 not what was written"


def ruin(rig, seat):
    for path in [rig.disk(seat) / "salvage", *rig.disk(seat).rglob("*.wal")]:
        with path.open("r+b") as file:
            file.write(RUIN)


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


@with_controllers(1)
async def test_the_one_open_port_answers_only_to_the_secret(rig):
    assert isinstance(await status(rig, 0), Running | Waiting)
    stranger = Peers(structs.replace(rig.cluster, secret="another secret"))
    assert await stranger.ask(0, AskStatus(), Status, PATIENCE_S) is None
    assert await Peers(rig.cluster).ask(0, "not a question", Status, PATIENCE_S) is None
    [etcd] = psutil.Process(rig.seats[0].pid).children()
    assert etcd.net_connections("inet") == []
    await rig.commit(0)


def test_proxy_and_etcd_variables_are_not_obeyed(tmp_path, monkeypatch):
    async def story():
        async with running_rig(tmp_path / ("a deep folder, " * 10), 1) as rig:
            await rig.commit(0)
            [etcd] = psutil.Process(rig.seats[0].pid).children()
            assert not {"HTTP_PROXY", "ETCD_NAME"} & etcd.environ().keys()

    monkeypatch.setenv("HTTP_PROXY", "not an address")
    monkeypatch.setenv("ETCD_NAME", "other")
    (tmp_path / ("a deep folder, " * 10)).mkdir()
    asyncio.run(story())
