"""T1: an orderly stop keeps the witness's proof, and nothing makes that proof old."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from lanterncast.emulator.machines import role_keepers
from lanterncast.model.errors import UserError
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net import watermark as module
from lanterncast.protocol.net.watermark import RESTART_S, Watermark, handed_on

REACHED = Level(77, 3)
THREE_AND_ONE = SimpleNamespace(secret="ours", controllers=range(3), head_ends=range(1))


@pytest.fixture(autouse=True)
def memory(tmp_path, monkeypatch):
    monkeypatch.setattr(module, "MEMORY", tmp_path)
    return tmp_path


def keeper(
    rises_to=None, *, trusts=True, role="head-end", secret="ours", controllers=3, head_ends=1, leave=True
):
    """The level that a keeper starts with."""
    watermark, cluster = (
        Watermark(),
        SimpleNamespace(secret=secret, controllers=range(controllers), head_ends=range(head_ends)),
    )
    with handed_on(watermark, cluster, role, leave=leave):
        inherited = watermark.level
        if rises_to:
            watermark.rise(rises_to)
            if trusts:
                watermark.trust()
    return inherited


def test_each_keeper_starts_where_the_last_one_stopped():
    assert [keeper(REACHED), keeper(), keeper(Level(78, 3)), keeper()] == [
        None,
        REACHED,
        REACHED,
        Level(78, 3),
    ]


def test_a_keeper_that_leaves_nothing_does_not_bring_back_its_forerunners(memory):
    keeper(REACHED)
    keeper(Level(78, 3), leave=False)
    assert not list(memory.iterdir())
    assert keeper() is None


def test_an_untrusted_watermark_stays_untrusted():
    keeper(REACHED, trusts=False)
    assert keeper() is None


@pytest.mark.parametrize("other", [{"role": "head-end:1"}, {"secret": "theirs"}])
def test_it_is_for_one_role_of_one_cluster(other):
    keeper(REACHED)
    assert (keeper(**other), keeper()) == (None, REACHED)


def test_it_does_not_outlast_a_change_in_the_number_of_controllers():
    keeper(REACHED)
    assert (keeper(controllers=1), keeper()) == (None, None)


def test_one_of_two_witnesses_leaves_nothing_for_a_lone_one():
    """D26. The other may be the only one that was told of the newest commit."""
    keeper(REACHED, head_ends=2)
    assert keeper(head_ends=1) is None


def test_it_does_not_outlast_a_reboot(memory, monkeypatch):
    keeper(REACHED)
    (memory / "boot").write_text("another")
    monkeypatch.setattr(module, "_BOOT_ID", memory / "boot")
    assert keeper() is None


def test_it_lasts_only_for_a_restart(monkeypatch):
    keeper(REACHED)
    later_s = module._uptime_s() + RESTART_S + 1
    monkeypatch.setattr(module, "_uptime_s", lambda: later_s)
    assert keeper() is None


def test_what_nobody_came_for_is_cleared_away(memory):
    keeper(REACHED, secret="theirs")
    [left] = memory.iterdir()
    os.utime(left, (0, 0))
    keeper()
    assert not left.exists()


def test_a_machine_without_shared_memory_only_loses_the_proof(memory, monkeypatch):
    monkeypatch.setattr(module, "MEMORY", memory / "absent")
    assert (keeper(REACHED), keeper()) == (None, None)


def test_a_keeper_that_the_run_refuses_leaves_nothing():
    """D28. Its unit starts it again and again, and each try would make the old watermark seem recent."""
    keeper(REACHED)
    with pytest.raises(UserError), handed_on(Watermark(), THREE_AND_ONE, "head-end", leave=True):
        raise UserError("another process already has this role in the run")
    assert keeper() is None


def test_what_a_forerunner_leaves_while_a_keeper_starts_does_not_outlive_that_keeper(monkeypatch, tmp_path):
    """D28. The forerunner ends just in time for the new keeper to claim the role."""

    class Overlapping:
        def __init__(self, cluster, mesh, role, state_dir, watermark):
            keeper(REACHED)
            self.watermark = watermark

        async def run(self, briefing):
            self.watermark.rise(Level(78, 3))
            self.watermark.trust()

    monkeypatch.setattr(role_keepers, "_HeadEndKeeper", Overlapping)
    asyncio.run(
        role_keepers.run_keeper(THREE_AND_ONE, None, role_keepers.Role("head-end"), tmp_path, apart=True)
    )
    assert keeper() == Level(78, 3)
