"""What an `apply` must not disturb: the head-ends' quorums, and what the leader knows of a failure."""

import json

import pytest

from benchmarks.room import admitted
from lanterncast.emulator.air.air import Air
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import State
from lanterncast.nodes.head_end.head_end import HeadEnd
from tests.simulation.stories import running, sketch
from tests.simulation.test_growth import add, layers
from tests.simulation.test_maintenance import DIAMOND, clauses, document

TWO_ENDS = sketch("gabh", gateways="gh")


def lose_the_head_end(city, head_ends):
    city.do("kill", head_end=True)
    if head_ends == 1:
        city.do("restart", head_end=True)


@pytest.mark.parametrize("head_ends", [1, 2])
def test_t113_a_removed_gateway_is_not_waited_for_when_a_head_end_dies_with_no_majority(tmp_path, head_ends):
    with running(TWO_ENDS, tmp_path, head_ends=head_ends) as city:
        add(city, without="h")
        city.wait(3)
        city.do("kill", controllers=["all"])
        city.wait(1)
        lose_the_head_end(city, head_ends)
        city.wait(7)
        assert not city.dark()
    assert city.report.longest_outage_s < 3


@pytest.mark.parametrize("head_ends", [1, 2])
def test_t113_a_gateway_that_comes_back_starts_once_it_counts_and_can_carry_the_show(tmp_path, head_ends):
    with running(TWO_ENDS, tmp_path, head_ends=head_ends) as city:
        add(city, without="h")
        city.wait(3)
        city.do("apply", mesh=json.loads(mesh_json(TWO_ENDS)))
        while city.world.relays[3] is State.DEAD:
            city.step()
        assert not city.plan.drained
        city.wait(3)
        city.do("kill", relays=["g"])
        city.wait(3)
        lose_the_head_end(city, head_ends)
        city.wait(7)
        assert layers(city, "abh") >= 1
    assert not clauses(tmp_path)


@pytest.mark.parametrize("head_ends", [1, 2])
def test_t113_the_only_gateway_can_be_replaced_while_the_head_ends_are_down(tmp_path, head_ends):
    with running(sketch("gab"), tmp_path, head_ends=head_ends) as city:
        city.do("kill", head_ends=["all"])
        add(city, "ha", gateways="h", without="g")
        city.wait(4)
        city.do("restart", head_ends=[0])
        city.wait(7)
        assert layers(city, "abh") >= 1


@pytest.mark.parametrize("grows", [False, True])
def test_l108_an_apply_leaves_a_patch_standing_over_the_plan_beneath(tmp_path, grows):
    mesh = sketch("gacd", "gbc", "geij", "gfi", "gklm", "gopq")
    with running(mesh, tmp_path, reserve=False) as city:
        city.wait(2)
        parents = [mesh.relays[city.plan.rows[mesh.relay_index[name]].parent].id for name in "ci"]
        city.do("kill", relays=parents)
        leader = city.controllers[city.controllers.leader]
        for _ in range(200):
            if leader._policy._patches.beneath(leader.commit):
                break
            city.step()
        assert (patched := set(leader._policy.watch.darkness.to_patch))
        add(city, "dn") if grows else city.do("apply", mesh=document(mesh, points=[("tent", "d")]))
        city.wait(0.02)
        assert patched <= leader._policy.watch.darkness.to_patch
        assert leader._policy._patches.beneath(leader._padded(leader.commit))
        city.wait(6)
        assert not city.dark()


def test_l108_a_guarantee_is_still_held_for_its_highest_ask_after_an_apply(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        for counts in [0, 0, 0, 1], [1]:
            city.do("viewers", ap="at-d", counts=counts)
            city.wait(8)
        city.do("apply", mesh=document(DIAMOND, points=[("tent", "a")]))
        city.wait(1)
        leader = city.controllers[city.controllers.leader]
        assert leader.beliefs.asks[3] == 1 and leader._policy.obeying.least_mbps == ((3, 3.6),)


def test_t200_a_roof_is_added_after_a_lost_conductor_has_grown_the_air_for_nothing(tmp_path):
    """The radios' memory is lost, so this one order may cost the base layer for a moment."""
    with running(DIAMOND, tmp_path, clean=False) as city:
        city._roofs.on_air(Air.grow, admitted(DIAMOND, sketch("gacd", "gbc", "dmn")).revisions, ())
        city.wait(1)
        add(city, "ao")
        city.wait(8)
        assert layers(city, "abcdo") >= 1
    assert set(city.report.breach_counts) <= {"order-cost-the-base"} and city.report.longest_outage_s < 3


def test_t113_a_restarted_head_end_with_no_commit_feeds_a_gateway_that_it_has_never_heard_of(tmp_path):
    with running(sketch("gab"), tmp_path) as city:
        add(city, "ha", gateways="h", without="g")
        city.wait(5)
        city.do("kill", controllers=["all"])
        lose_the_head_end(city, 1)
        city.wait(7)
        assert not city.dark()


@pytest.mark.parametrize("head_ends", [1, 2])
def test_l105_an_added_roof_keeps_to_the_plan_when_the_store_and_the_airs_command_are_both_lost(
    tmp_path, head_ends
):
    with running(DIAMOND, tmp_path, clean=False, head_ends=head_ends) as city:
        add(city, "dn")
        city.wait(3)
        city.controllers.keep(StandingOrders())
        city.do("kill", controllers=["all"])
        city.do("restart", controllers=["all"], disk="empty")
        city.wait(10)
        assert not city.dark()
    assert not city.report.breach_counts


def test_t113_a_removed_gateway_is_fed_until_one_that_stays_has_run_that_epoch():
    """In this run it is the only live one, and must air the epochs for which two new ones wait."""
    assert not run_seed(23, 25, growth=True).problems


def test_t113_a_removed_gateways_own_report_does_not_end_its_feed(tmp_path, monkeypatch):
    """The swarm's run above no longer shows this, now that an `apply` may be taken back."""

    def note(head_end, so_far, removed=HeadEnd.gateways_removed):
        given_up.update(now := removed(head_end, so_far))
        return now

    given_up = set()
    monkeypatch.setattr(HeadEnd, "gateways_removed", note)
    with running(TWO_ENDS, tmp_path) as city:
        city.do("kill", relays=["h"])
        city.do("apply", mesh=document(TWO_ENDS, without="g"))
        city.wait(4)
        assert city.plan.drained == {0} and not given_up
        city.do("restart", relays=["h"])
        city.wait(4)
        assert len(given_up) == 1


def test_t202_a_drain_soon_after_links_were_removed_uses_the_way_round_that_is_left():
    assert not run_seed(17, 20, head_ends=2, maintenance=True).problems
