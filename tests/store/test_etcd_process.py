"""etcd as a controller's child: how it starts and ends, and who can reach it."""

import asyncio
import math

import psutil
import pytest
from msgspec import structs

from benchmarks.store_rig import PATIENCE_S, running_rig
from lanterncast.nodes.controller.store import command
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.controller.store.peers import AskStatus, Peers
from lanterncast.nodes.controller.store.statuses import Running, Status, Waiting
from tests.store.stories import (
    assert_holds,
    commit_on_each,
    run_of,
    status,
    with_controllers,
)

pytestmark = pytest.mark.real_time


def test_an_etcd_that_cannot_start_is_named_in_one_line(tmp_path):
    broken = tmp_path / "etcd"
    broken.write_text("#!/bin/sh\necho 'flag provided but not defined: -max-wals' >&2\nexit 2\n")
    broken.chmod(0o755)

    async def story():
        async with asyncio.timeout(PATIENCE_S), running_rig(tmp_path, 1, broken) as rig:
            assert not await rig.try_commit(0)
            while "Unavailable" not in (log := rig.log(0).read_text()):
                await asyncio.sleep(0.05)
            assert f"Unavailable: {broken} does not start" in log and "-max-wals" in log

    asyncio.run(story())


@with_controllers(3)
async def test_an_etcd_that_crashes_alone_is_replaced(rig):
    commit = await rig.commit(1, mark=7)
    [etcd] = psutil.Process(rig.members[1].pid).children()
    etcd.kill()
    await assert_holds(rig, commit, 1)


@with_controllers(1)
async def test_the_one_open_port_answers_only_to_the_secret(rig):
    assert isinstance(await status(rig, 0), Running | Waiting)
    stranger = Peers(structs.replace(rig.cluster, secret="another secret"))
    assert await stranger.ask(0, AskStatus(), Status, PATIENCE_S) is None
    assert await Peers(rig.cluster).ask(0, "not a question", Status, PATIENCE_S) is None
    [etcd] = psutil.Process(rig.members[0].pid).children()
    assert etcd.net_connections("inet") == []
    await rig.commit(0)


def test_proxy_and_etcd_variables_are_not_obeyed(tmp_path, monkeypatch):
    async def story():
        async with running_rig(tmp_path / ("a deep folder, " * 10), 1) as rig:
            await rig.commit(0)
            [etcd] = psutil.Process(rig.members[0].pid).children()
            assert not {"HTTP_PROXY", "ETCD_NAME"} & etcd.environ().keys()

    monkeypatch.setenv("HTTP_PROXY", "not an address")
    monkeypatch.setenv("ETCD_NAME", "other")
    (tmp_path / ("a deep folder, " * 10)).mkdir()
    asyncio.run(story())


@with_controllers(1)
async def test_an_etcd_that_hangs_alone_is_replaced(rig):
    """T36."""
    commit = await rig.commit(0, mark=7)
    [etcd] = psutil.Process(rig.members[0].pid).children()
    etcd.suspend()
    await assert_holds(rig, commit, 0)


def test_t69_an_etcd_that_hangs_beside_a_dead_controller_is_not_waited_out(tmp_path, monkeypatch):
    for patience in ("member.MISSED_PROBES", "leaving.LEADERLESS_S"):
        monkeypatch.setattr(f"lanterncast.nodes.controller.store.{patience}", math.inf)

    async def story(rig):
        commit = await commit_on_each(rig)
        await rig.until_witness_is_trusted()
        [etcd] = psutil.Process(rig.members[0].pid).children()
        etcd.suspend()
        rig.kill(1)
        await assert_holds(rig, commit, 2, 0)

    run_of(3, tmp_path, story)


@pytest.mark.parametrize("count", [3, 5])
def test_f106_a_controller_whose_etcd_is_too_old_to_join_founds_the_store_with_the_others(tmp_path, count):
    older, complaint = (
        tmp_path / "etcd",
        '{"msg": "discovery failed", "error": "incompatible with current running cluster"}',
    )
    older.write_text(
        f"#!/bin/sh\ncase \"$*\" in --name=controller2*=existing*) echo '{complaint}' >&2; exit 1;; esac\n"
        f'exec {find_etcd().path} "$@"\n'
    )
    older.chmod(0o755)

    async def story(rig):
        commit = await commit_on_each(rig)
        rig.kill(2)
        await rig.start(2)
        await assert_holds(rig, commit, 2, 0)

    run_of(count, tmp_path, story, binary=older)


def test_t1027_the_trial_of_a_working_etcd_gets_its_answer(monkeypatch):
    monkeypatch.setattr(command, "TRIAL_S", 3600)
    assert command.fault_at_start(find_etcd().path) is None
