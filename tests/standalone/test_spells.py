"""Real roofs measure their own darkness, and the page and the logbook count what they measured (W1587)."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.protocol.messages.cable import LEAN, Report, SpellFact
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.logbook_writer import Stretches
from tests.standalone.test_page import stating
from tests.web import test_reported_view as rig
from tests.web.test_operator_monitor import MESH
from tests.web.test_reported_view import FAR, HILL, NOTHING, City


@pytest.fixture
def city():
    (city := City(has_hub=False)).after(10)
    return city


def measured(city, seconds, *relays, since_boot=False):
    frames = MESH.radio.frames(seconds)
    spells = tuple(SpellFact(relay, city.survey.frame, frames, since_boot) for relay in relays)
    city.survey = replace(city.survey, spells=spells)


def costs(seen):
    return [(cost["failure"], cost["dark_longest_s"]) for cost in seen["failures"] if cost["dark_ap_s"]]


@pytest.mark.parametrize(("away_s", "waited_s"), [(0.5, 1.6), (0.5, 2.8), (4, 2.5), (4, 5.2), (20, 19)])
def test_a_gateways_restart_costs_what_the_relays_measured(city, away_s, waited_s):
    whole, stretches, ended = city.survey, Stretches(), []

    def wait(seconds):
        for _ in range(round(2 * seconds)):
            seen = city.after(0.5)
            ended.append(stretches.sample(city.monitor, city.log, 100 + city.now_s))
        return seen

    wait(1)
    city.survey = replace(whole, is_fed=False, is_cabled=False)
    assert wait(away_s)["dark_access_points"] == 2 * (away_s > 3)
    city.survey = replace(whole, frame=city.survey.frame)
    wait(1.5)
    measured(city, waited_s, *range(len(MESH.relays)))
    seen = wait(11)
    assert (seen["dark_access_points"], seen["dark_ap_s"]) == (0, 2 * waited_s)
    assert costs(seen) == [(f"Gateway {MESH.relays[0].id} down", waited_s)]
    longest_s = max(s for stretch in ended if stretch for s in stretch.longest_spell_s.values())
    assert waited_s <= longest_s <= waited_s + 0.6


@pytest.mark.parametrize(
    "sign", [{"is_fed": False}, {"is_fed": False, "is_cabled": False}, {"dark": frozenset([FAR])}]
)
def test_k1720_a_passing_sign_that_no_relay_bears_out_is_no_darkness(city, sign):
    whole, city.survey = city.survey, replace(city.survey, **sign)
    assert city.after(2)["dark_access_points"] == 0
    city.survey = replace(whole, frame=city.survey.frame)
    assert city.after(4)["dark_ap_s"] == 0


def test_a_roof_that_was_off_is_dark_from_its_first_sign_although_it_counts_from_its_boot(city):
    whole, city.verdicts = city.verdicts, replace(city.verdicts, cut=frozenset(MESH.links_at({FAR})))
    city.after(4)
    city.verdicts = whole
    city.after(1)
    measured(city, 1.5, FAR, since_boot=True)
    assert city.after(3)["dark_ap_s"] == 5


def test_a_measure_that_comes_long_after_its_spell_is_not_counted_twice(city):
    city.survey = replace(city.survey, dark=frozenset([FAR]))
    city.after(6)
    measured(city, 5, FAR)
    late, city.survey = city.survey.spells, replace(city.survey, dark=NOTHING, spells=())
    assert 3 <= city.after(5)["dark_ap_s"] < 5
    city.survey = replace(city.survey, spells=late)
    assert city.after(3)["dark_ap_s"] == 5


def test_k1720_a_launch_is_no_failure_however_long_after_setup_it_comes():
    city = City(has_hub=False)
    whole, city.survey = city.survey, replace(city.survey, epoch=0, is_fed=False)
    assert not city.after(15)["ready"]
    city.survey = replace(whole, frame=city.survey.frame)
    city.after(1)
    measured(city, 16, *range(len(MESH.relays)), since_boot=True)
    seen = city.after(3)
    assert (seen["ready"], seen["dark_ap_s"], seen["failures"]) == (True, 0, [])


def test_k1721_a_page_is_not_ready_until_it_has_read_the_store():
    city = City(has_hub=False)
    plan = city.reported_view.commits.pop()
    assert not city.after(15)["ready"]
    city.reported_view.commits.append(plan)
    assert city.after(1)["ready"]


def test_a_refused_relays_darkness_is_charged_to_its_refusal(city):
    city.verdicts = replace(city.verdicts, dead=frozenset([HILL]), cut=frozenset(MESH.links_at({HILL})))
    city.after(2)
    stating(city, HILL, formats=(2, 2))
    (down, down_s), (refused, refused_s) = costs(city.after(17))
    assert (down, "refused" in refused) == ("Relay hill down", True) and down_s <= 2 and refused_s >= 16


def test_k1720_a_controller_that_has_just_started_or_woken_calls_no_gateway_silent():
    controller = Mock(beliefs=Beliefs(MESH), leading=False, releases=Releases(MESH))
    surveyor = Surveyor(MESH, controller)
    for start in (5000, 9000):
        assert [surveyor.answer(frame) for frame in range(start, start + 200, 50)] == [None] * 4
        surveyor.hear(start + 200, Report(0, start + 200, [], fed_frame=start + 200))
        assert surveyor.answer(start + 200).is_cabled
    assert [surveyor.answer(frame).is_cabled for frame in range(9250, 9450, 50)][-1] is False


def test_w1782_darkness_is_charged_to_a_head_end_that_is_missed_only_afterwards(monkeypatch):
    paired = replace(rig.CLUSTER, standby=rig.AT)
    monkeypatch.setattr(rig, "CLUSTER", paired)
    city = City(has_hub=False)
    city.notes[Node("head-end", 1)] = [rig.CABLED]
    city.after(10)
    del city.notes["head-end", 0]
    measured(city, 1, *range(len(MESH.relays)))
    assert costs(city.after(12)) == [("Head-end 0 down", 1)]


def test_w1780_a_thin_line_limits_what_the_page_takes_viewers_to_get(city):
    surveyor = Surveyor(MESH, Mock(beliefs=Beliefs(MESH), leading=False, releases=Releases(MESH)))
    for frame, cap, layers in ((100, LEAN, [1] * 4), (200, LEAN + 2, [2] * 4), (300, None, [3, 3, 2, 3])):
        surveyor.hear(frame, Report(0, frame, [], fed_frame=frame, feed_cap=cap))
        city.survey = replace(city.survey, thin_lines=surveyor.survey(frame).thin_lines)
        seen = city.after(1)
        assert (city.reported_view.served, seen["lowest_mbps"] == 0.4) == (layers, cap == LEAN)


def test_k1723_a_roof_that_has_just_been_dark_has_no_delay_to_hide_the_next_break(city):
    measured(city, 2, FAR)
    assert city.after(3)["dark_access_points"] == 0
    city.survey = replace(city.survey, dark=frozenset([FAR]))
    assert city.after(1.5)["dark_access_points"] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug W1703 is open")
def test_w1703_a_break_that_the_delay_hides_costs_no_layer(city):
    """The far roof hears a second sender, which the plan gives fewer layers."""
    plan, before = city.reported_view.commits[-1], city.reported_view.served[FAR]
    spare = replace(plan.rows[3], slots=((100,),))
    city.reported_view.commits.append(replace(plan, rows=(*plan.rows[:3], spare)))
    whole, city.verdicts = city.verdicts, replace(city.verdicts, cut=frozenset([(HILL, FAR)]))
    city.after(0.5)
    during, city.verdicts = city.reported_view.served[FAR], whole
    assert during == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug K1724 is open")
def test_k1724_a_power_cut_of_every_node_counts_from_when_it_began(city):
    notes, city.notes = city.notes, {}
    city.after(10)
    city.notes = notes
    city.after(0.5)
    measured(city, 1, *range(len(MESH.relays)), since_boot=True)
    assert city.after(5)["dark_ap_s"] >= 10 * len(MESH.access_points)
