"""The conductor's account of faults, with the test standing in for the air and the keepers."""

import pytest

from lanterncast.model.mesh import load_mesh
from lanterncast.model.world import Action, State
from lanterncast.net.config import LOOPBACK, Settings
from lanterncast.testbed.air_messages import RadioNews, Switch
from lanterncast.testbed.faults import Faults
from lanterncast.testbed.layout import on_this_machine
from lanterncast.testbed.roles import Role


class Stage:
    def __init__(self, mesh, cluster):
        self.commands, self.orders, self.events = [], [], []
        self.faults = Faults(
            cluster,
            mesh,
            to_hub=lambda apply: self.commands.extend(apply.commands),
            to_keeper=lambda role, order: self.orders.append(order),
            on_event=lambda frame, action: self.events.append(action.do),
        )

    def order(self, *verbs):
        """Returns the life that the keeper was given for each."""
        self.faults.carry_out(Action(verb, relays=(1,)) for verb in verbs)
        self._begin_frame()
        return [order.life for order in self.orders[-len(verbs) :]]

    def hear(self, news, life=0):
        self.faults.hear_radios(RadioNews((1,), news, life))
        self._begin_frame()

    def _begin_frame(self):
        while self.faults.under_way:
            self.faults.in_force(0, 1)


@pytest.fixture
def stage(ladder):
    mesh = load_mesh(ladder)
    with on_this_machine(mesh, 3, Settings(), LOOPBACK, 0) as cluster:
        return Stage(mesh, cluster)


def test_a_relay_killed_as_it_attaches_is_booted_only_once_its_next_process_has_attached(stage):
    stage.order("kill")
    stage.hear("attached")
    [life] = stage.order("restart")
    assert stage.commands == []
    stage.hear("attached", life)
    assert stage.commands == [Switch(1, "boot")]


def test_late_news_of_a_killed_process_is_not_taken_for_its_successors(stage):
    _, killed, _, successor = stage.order("kill", "restart", "kill", "restart")
    stage.hear("attached", killed)
    stage.hear("detached")
    stage.hear("attached", successor)
    assert stage.events == ["kill", "restart", "kill", "restart"]
    assert stage.commands == [Switch(1, "boot")]


def test_a_restarted_relay_is_booted_again_when_its_keeper_is_started_afresh(stage):
    stage.order("kill", "restart")
    stage.faults.lose_keeper(Role("relays"))
    stage.hear("attached")
    stage.faults.out_of_reach.clear()
    stage.faults.found(Role("relays"), [1], State.LIVE, "it is back")
    assert stage.commands == [Switch(1, "boot")]
