"""The simulated store runs the product's rules, so the swarm tests promise 2 under the loss of disks."""

import random

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation.agenda import Agenda
from lanterncast.emulator.simulation.random_runs import OLD_DISK_EVERY
from lanterncast.emulator.simulation.store import LOST_COMMIT, Store
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.effects import (
    Head,
    ReadStore,
    StoreFailed,
    StoreRead,
    StoreSwapped,
    SwapStore,
)
from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.rules import founding
from lanterncast.nodes.controller.store.statuses import Waiting
from lanterncast.protocol.messages.store import Level
from tests.controller.control_room import ControlRoom

SEEDS = range(0, 4 * OLD_DISK_EVERY, OLD_DISK_EVERY)
MOST_RELAYS = 12


def trusting_any_disk(cluster, statuses, member_count, witnessed=None):
    blind = {
        member_index: replace(status, salvaged=replace(status.salvaged, watermark=None, mark=Level()))
        if isinstance(status, Waiting)
        else status
        for member_index, status in statuses.items()
    }
    return founding(cluster, blind, member_count, Level(0, witnessed.generation if witnessed else 0))


def goes_backward(seed):
    problems = run_seed(seed, MOST_RELAYS).problems
    assert not any(problem.startswith("crash") and LOST_COMMIT not in problem for problem in problems), (
        problems
    )
    return any("promise 2" in problem.lower() for problem in problems)


def test_the_swarm_catches_a_store_that_trusts_an_old_disk(monkeypatch):
    with monkeypatch.context() as mutated:
        mutated.setattr(rules, "founding", trusting_any_disk)
        caught = next(filter(goes_backward, SEEDS), None)
    assert caught is not None
    assert not goes_backward(caught)


@pytest.mark.parametrize("head_end_runs", [True, False])
def test_a_survivor_goes_on_with_a_rebooted_machine_only_if_the_head_end_bears_witness(head_end_runs):
    room = ControlRoom()
    room.light_up()
    leader = room.head.leader
    room.do("kill", leader, (leader + 1) % 3)
    term = room.head.term
    room.store.swap_disk(leader, "empty")
    room.store.witnesses_answer = [head_end_runs]
    room.do("restart", leader)
    room.wait(300)
    assert (room.head.term > term) == head_end_runs
    assert room.newest == room.commits[-1]


@pytest.mark.parametrize(("writes", "measured_s"), [(0, 2.63), (1000, 12.4)])
def test_w67_a_rejoin_may_be_charged_as_long_as_the_slowest_that_was_measured(writes, measured_s):
    agenda, chance = Agenda(Radio()), random.Random(0)
    chance.uniform = max
    store, answers = Store(3, agenda, chance, lambda commit: None), []

    def ask(member, request, seconds):
        store.submit(member, request, answers.append)
        for _ in range(agenda.ticks(seconds)):
            agenda.advance()
            store.tick()
        return answers.pop()

    for _ in range(writes):
        assert isinstance(ask(0, SwapStore(store.contents.revision, Head("", 1, 0, 0)), 0.02), StoreSwapped)
    store.crash(1)
    store.connect(1, True)
    ask(0, ReadStore(), measured_s - 1)
    assert isinstance(ask(1, ReadStore(), 1), StoreFailed)
    assert isinstance(ask(1, ReadStore(), 1), StoreRead)
