"""The conductor's account of faults, with the test standing in for the air and the keepers."""

import pytest

from lanterncast.emulator.air.air_messages import FollowerNews, RadioNews, Switch
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.machines.keeper_messages import Changed, Roster
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import Action, State
from lanterncast.nodes.hosting.restarts import LONGEST_WAIT_S
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import LOOPBACK, Settings

KEEPER, SHARD = Role("relays", 1), Role("shard", 1)
"""Of relay 1, and no other."""


class Stage:
    def __init__(self, mesh, cluster):
        self.commands, self.orders, self.events, self.timers = [], [], [], []
        self.faults = Faults(
            cluster,
            mesh,
            to_hub=lambda apply: self.commands.extend(apply.commands),
            to_keeper=lambda role, order: self.orders.append(order),
            on_event=lambda frame, action, cause: self.events.append((action.do, cause)),
            later=lambda seconds, call: self.timers.append((seconds, call)),
        )
        self.roster({})

    @property
    def life(self):
        """The newest that the keeper has been told to start."""
        return [order.life for order in self.orders if order.do == "restart"][-1]

    def order(self, *verbs):
        """Returns the life that the keeper was given for each."""
        self.faults.carry_out(Action(verb, relays=(1,)) for verb in verbs)
        self.begin_frame()
        return [order.life for order in self.orders[-len(verbs) :]]

    def hear(self, news, life):
        self.faults.healing.hear_radio(RadioNews(1, life, news))
        self.begin_frame()

    def die(self, cause, life=None):
        self.faults.healing.hear_keeper(KEEPER, Changed(1, life or self.life, State.DEAD, cause))
        self.begin_frame()

    def roster(self, processes):
        self.faults.take_roster(KEEPER, Roster(processes, {}, 0))
        self.begin_frame()

    def wait(self):
        """Returns for how long."""
        seconds, call = self.timers.pop(0)
        call()
        self.begin_frame()
        return seconds

    def begin_frame(self):
        while self.faults.books.under_way:
            self.faults.in_force(0, 1)


@pytest.fixture
def stage(ladder):
    mesh = load_mesh(ladder)
    with on_this_machine(mesh, 3, Settings(), LOOPBACK, 0, shards=len(mesh.relays)) as cluster:
        return Stage(mesh, cluster)


def test_a_relay_killed_as_it_attaches_is_booted_only_once_its_next_process_has_attached(stage):
    killed = stage.life
    stage.order("kill")
    stage.hear("attached", killed)
    [life] = stage.order("restart")
    assert stage.commands == []
    stage.hear("attached", life)
    assert stage.commands == [Switch(1, "boot", life)]


def test_late_news_of_a_killed_process_is_not_taken_for_its_successors(stage):
    _, killed, _, successor = stage.order("kill", "restart", "kill", "restart")
    stage.hear("attached", killed)
    stage.hear("detached", killed)
    stage.die("crash", killed)
    stage.hear("attached", successor)
    assert stage.events == [("kill", None), ("restart", None)] * 2
    assert stage.commands == [Switch(1, "boot", successor)]


def test_a_restarted_relay_is_booted_again_when_its_keeper_is_started_afresh(stage):
    stage.order("kill", "restart")
    stage.faults.healing.lose(KEEPER, "gone")
    stage.roster({})
    stage.wait()
    stage.hear("attached", stage.life)
    assert stage.commands == [Switch(1, "boot", stage.life)]
    assert stage.events[2:] == [("pause", "outside"), ("kill", "outside"), ("restart", "outside")]


def test_a_relay_keeps_its_clock_when_only_its_shard_was_away(stage):
    stage.hear("attached", stage.life)
    stage.faults.healing.lose(SHARD, "gone")
    stage.faults.healing.regain(SHARD)
    stage.hear("attached", stage.life)
    assert [switch.do for switch in stage.commands] == ["boot", "silence", "resume"]


def test_the_shard_noticing_a_crash_before_the_keeper_does_not_hide_its_cause(stage):
    stage.hear("attached", stage.life)
    stage.hear("detached", stage.life)
    stage.die("crash")
    assert stage.events == [("kill", "crash")]


@pytest.mark.parametrize("news", [("crashed", "closed"), ("closed", "crashed")], ids="-".join)
def test_a_shards_crash_is_on_record_whichever_news_of_it_comes_first(stage, news):
    """Z2."""
    for each in news:
        stage.faults.healing.blame_crash(SHARD) if each == "crashed" else stage.faults.healing.lose(
            SHARD, "gone"
        )
    stage.faults.healing.regain(SHARD)
    stage.begin_frame()
    assert [do for do, _ in stage.events] == ["pause", "resume"] and stage.events[1][1] == "crash"


def test_a_relay_that_keeps_crashing_is_restarted_ever_more_slowly(stage):
    waits_s = []
    for _ in range(9):
        stage.die("crash")
        waits_s.append(stage.wait())
    assert waits_s == [0, 0.25, 0.5, 1, 2, 4, 8, LONGEST_WAIT_S, LONGEST_WAIT_S]


def test_a_kill_holds_for_a_relay_that_was_about_to_be_restarted(stage):
    stage.die("crash")
    stage.faults.healing.keep_dead(Action("restart", relays=(1,)))
    stage.wait()
    assert stage.events == [("kill", "crash")]


def test_a_kill_that_its_keeper_missed_is_carried_out_when_it_is_back(stage):
    stage.faults.healing.lose(KEEPER, "gone")
    stage.order("kill")
    stage.roster({1: (stage.life, State.LIVE)})
    assert stage.orders[-1].do == "kill" and not stage.timers
    assert stage.events == [("pause", "outside"), ("kill", None)]


def test_a_restart_that_cannot_be_carried_out_is_not_claimed_but_made_up_for(stage):
    stage.order("kill")
    stage.faults.healing.lose(KEEPER, "gone")
    [done], _ = stage.faults.carry_out([Action("restart", relays=(1,))])
    assert done.relays == () and stage.faults.world.relays[1] is State.DEAD
    stage.begin_frame()
    stage.roster({})
    stage.wait()
    assert stage.faults.world.relays[1] is State.LIVE


def test_a_silent_controller_has_stalled_only_if_it_should_be_running(stage):
    stage.faults.carry_out([Action("pause", controllers=(0,))])
    for name in ("controller 0", "controller 1"):
        stage.faults.healing.hear_follower(FollowerNews(name, stalled=True))
    stage.wait()
    assert stage.events == [("pause", None), ("pause", "stall"), ("kill", "stall"), ("restart", "stall")]
    assert stage.faults.world.controllers == [State.PAUSED, State.LIVE, State.LIVE]
