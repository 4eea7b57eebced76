"""A controller whose folder is missing or frozen costs the run that controller, and nothing else."""

import asyncio
import os
import threading
from contextlib import closing

import msgspec
import pytest

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.machines.keeper_messages import Changed, FromKeeper, Order
from lanterncast.emulator.machines.role_keepers import _ControllerKeeper
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import State
from lanterncast.nodes.hosting import controller_folder
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.protocol.net.reporting import Failed
from lanterncast.protocol.net.transport import LENGTH
from tests.cluster.rig import LEAN, QUICK, eventually, write_scenario

AT_MOST_S = 20


@pytest.fixture
def make_keeper(ladder, tmp_path):
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        yield lambda: _ControllerKeeper(cluster, mesh, Role("controller", 0), tmp_path)


@pytest.fixture
def freeze(tmp_path, monkeypatch):
    """Gives a function that holds up every change under `tmp_path`, and returns the one that thaws it."""
    thawed = threading.Event()

    def held_up(call):
        def after_the_thaw(path, *args, **kwargs):
            if str(path).startswith(str(tmp_path)) and not thawed.wait(AT_MOST_S):
                thawed.set()
            return call(path, *args, **kwargs)

        return after_the_thaw

    def thaw():
        thawed.set()
        for thread in set(threading.enumerate()) - before:
            thread.join()
        monkeypatch.setattr(controller_folder, "PATIENCE_S", AT_MOST_S)

    def freeze():
        monkeypatch.setattr(controller_folder, "PATIENCE_S", 0.01)
        for name in ("mkdir", "unlink", "utime"):
            monkeypatch.setattr(os, name, held_up(getattr(os, name)))
        return thaw

    before = set(threading.enumerate())
    yield freeze
    thawed.set()


def answers(keeper, order):
    async def obey():
        keeper._kept.clear()
        keeper._obey(order)

    asyncio.run(obey())
    return [msgspec.msgpack.decode(data[LENGTH.size :], type=FromKeeper) for data in keeper._kept]


def is_reported_dead(keeper, order):
    return Changed(0, order.life, State.DEAD) in answers(keeper, order)


def test_t54_a_keeper_does_not_wait_for_a_frozen_disk_and_its_controller_does(make_keeper, freeze):
    thaw, keeper = freeze(), make_keeper()
    assert is_reported_dead(keeper, Order("restart", (0,), life=1))
    thaw()
    with closing(keeper.folder):
        assert not is_reported_dead(keeper, Order("restart", (0,), life=2))


def test_d36_a_frozen_disk_is_not_emptied_by_the_thaw_but_only_by_a_later_order(
    make_keeper, freeze, tmp_path
):
    keeper = make_keeper()
    (salvage := tmp_path / "controller-0/salvage").touch()
    thaw = freeze()
    assert is_reported_dead(keeper, Order("restart", (0,), "empty", life=1))
    thaw()
    assert salvage.exists()
    with closing(keeper.folder):
        assert not is_reported_dead(keeper, Order("restart", (0,), "empty", life=2))
    assert not salvage.exists()


def test_t75_a_disk_that_is_not_mounted_is_the_controllers_failure_and_not_its_keepers(make_keeper, tmp_path):
    (link := tmp_path / "controller-0").symlink_to(disk := tmp_path / "disk")
    keeper = make_keeper()
    assert answers(keeper, Order("restart", (0,), life=1))[:2] == [
        Failed(f"{link}: it leads to no folder", is_local=True),
        Changed(0, 1, State.DEAD),
    ]
    disk.mkdir()
    with closing(keeper.folder):
        assert not is_reported_dead(keeper, Order("restart", (0,), life=2))


def test_t75_a_run_that_cannot_do_without_that_controller_says_why(start, ladder, tmp_path):
    (tmp_path / "controller-0").symlink_to(tmp_path / "not mounted")
    run = start(
        "run", ladder, *LEAN, "--state", tmp_path, "--scenario", write_scenario(tmp_path, 1, controllers=1)
    )
    assert run.wait() == 2 and "controller-0: it leads to no folder" in run.stderr


def test_t75_one_command_waits_for_a_controller_whose_disk_is_not_mounted_says_so_and_goes_on(
    start, ladder, tmp_path
):
    """Without that disk the store has no proof of its newest epoch."""
    (disk := tmp_path / "disk").mkdir(), (state := tmp_path / "state").mkdir()
    (state / "controller-2").symlink_to(disk)
    words = ("run", ladder, *QUICK, "--state", state)
    (first := start(*words)).until_ready().stop()
    newest = first.epochs()[-1]
    disk.rename(tmp_path / "not mounted")

    run = start(*words)
    eventually(
        lambda: (run.status().get("store_waits_for") or {}).get("controllers") == [2], "whom it awaits"
    )
    assert "controller-2: it leads to no folder" in run.stderr
    assert not run.status()["ready"]

    (tmp_path / "not mounted").rename(disk)
    assert run.until_ready().status()["epoch"] > newest
