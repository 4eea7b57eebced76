"""The page on real roofs says what the roofs' own accounts say, or that it does not know."""

from dataclasses import replace as replace_fields
from unittest.mock import Mock

import pytest
from msgspec import json
from msgspec.structs import replace

from lanterncast.model.alteration import Alteration
from lanterncast.model.mesh import AccessPoint, Revision, Site
from lanterncast.model.plan import padded
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.nodes.relay.viewers.news import Service
from lanterncast.protocol.messages.accounts import HoldingFact, points_digest
from lanterncast.protocol.messages.cable import Commit, Report
from lanterncast.protocol.messages.formats import FIRST, SECOND
from lanterncast.protocol.net.bulletins import Stated, Survey, Verdicts
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.reporting import Cabled
from lanterncast.tools.web.logbook import Stretch
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.believed import Believed
from lanterncast.tools.web.operator.logbook_writer import Stretches
from lanterncast.tools.web.report.roofs import RoofsNight
from tests.standalone.test_page import OTHER, TWO, stating
from tests.web import test_reported_view as rig
from tests.web.test_operator_between_samples import counted
from tests.web.test_operator_monitor import BY_HILL, MESH
from tests.web.test_reported_view import FAR, HILL, NOTHING, City

HEAD_END = Node("head-end", 0)


@pytest.fixture
def city():
    (city := City(has_hub=False)).after(10)
    return city


def measured(city, seconds, *relays):
    """Their next accounts have so much more darkness."""
    for relay in relays or range(len(city.roofs)):
        city.roofs[relay].dark_s += seconds
        city.roofs[relay].layer_s -= seconds * city.roofs[relay].layers


def costs(seen):
    return [(cost["failure"], cost["dark_longest_s"]) for cost in seen["failures"] if cost["dark_ap_s"]]


def order(city, plan=BY_HILL, **orders):
    orders = StandingOrders(1, format=SECOND, **orders)
    plan = replace(plan, epoch=city.reported_view.commits[-1].epoch + 2)
    city.reported_view.hear_commit(Commit(plan, orders.mesh_in(MESH).fingerprint, 0, 0, orders=orders))
    city.survey = replace(city.survey, epoch=plan.epoch)


def lose_the_gateway(city):
    """A frozen or unplugged one still has its connections."""
    city.survey = replace(city.survey, is_fed=False, is_cabled=False)


@pytest.mark.parametrize(("away_s", "waited_s"), [(0.5, 1.6), (0.5, 2.8), (4, 2.5), (4, 5.2), (20, 19)])
def test_a_gateways_restart_costs_what_the_relays_measured(city, away_s, waited_s):
    whole, stretches, ended = city.survey, Stretches(), []

    def wait(seconds):
        for _ in range(round(2 * seconds)):
            seen = city.after(0.5)
            ended.append(stretches.sample(city.monitor, city.log, 100 + city.now_s))
        return seen

    wait(1)
    lose_the_gateway(city)
    assert wait(away_s)["dark_access_points"] == 2 * (away_s > 3)
    city.survey = replace(whole, frame=city.survey.frame)
    measured(city, waited_s)
    seen = wait(11)
    assert (seen["dark_access_points"], seen["dark_ap_s"], seen["unknown_ap_s"]) == (0, 2 * waited_s, 0)
    assert costs(seen) == [(f"Gateway {MESH.relays[0].id} down", waited_s)]
    longest_s = max(s for stretch in ended if stretch for s in stretch.longest_spell_s.values())
    assert waited_s <= longest_s <= waited_s + 0.6


@pytest.mark.parametrize("other_saw_s", [0, 8, 14])
def test_w2922_darkness_that_one_page_saw_and_another_learnt_of_late_counts_once(city, tmp_path, other_saw_s):
    stretches, lines = Stretches(), []

    def wait(seconds):
        for _ in range(round(2 * seconds)):
            city.after(0.5)
            lines.append(stretches.sample(city.monitor, city.log, 100 + city.now_s))

    wait(6)
    notes, city.notes, left_s = city.notes, {}, 100 + city.now_s
    for layers, seconds in (2, 4), (0, 14), (2, 2):
        city.roofs[FAR].layers = layers
        wait(seconds)
    city.notes = notes
    wait(11)
    lines.append(Stretch(left_s + 3, left_s + 19, MESH.name, dark_s={"last": other_saw_s}))
    (file := tmp_path / "night.jsonl").write_bytes(b"\n".join(map(json.encode, filter(None, lines))))
    assert RoofsNight([file]).dark_s["last"] == pytest.approx(14, abs=0.6)


def test_k1723_those_behind_a_lost_gateway_are_not_known_at_once_and_dark_within_the_delay(city):
    lose_the_gateway(city)
    seen = city.after(0.5)
    assert (seen["unknown_access_points"], seen["dark_access_points"], seen["lowest_mbps"]) == (2, 0, None)
    assert city.after(2)["dark_access_points"] == 2


def test_a_gateway_that_only_the_controllers_have_lost_is_not_known_and_not_dark(city):
    lose_the_gateway(city)
    for node in city.notes.keys() - {HEAD_END}:
        city.notes[node][0] = Cabled(rig.CABLED.peers - {"gateway 0", "head-end 0"})
    seen = city.after(10)
    assert (seen["unknown_access_points"], seen["dark_ap_s"]) == (2, 0)


@pytest.mark.parametrize(
    "sign", [{"is_fed": False}, {"is_fed": False, "is_cabled": False}, {"dark": frozenset([FAR])}]
)
def test_k1720_a_passing_sign_that_no_relay_bears_out_is_no_darkness(city, sign):
    whole, city.survey = city.survey, replace(city.survey, **sign)
    assert city.after(2)["dark_access_points"] == 0
    city.survey = replace(whole, frame=city.survey.frame)
    assert city.after(4)["dark_ap_s"] == 0


def test_w2027_a_dead_roof_is_dark_at_once_whatever_its_server_last_said(city):
    city.words, whole = {FAR: Service(2, {0: (0, 1)})}, city.verdicts
    city.verdicts, city.roofs[FAR].layers = replace(whole, dead=frozenset([FAR])), 0
    assert city.after(0.5)["dark"][0]["access_points"] == ["last"]
    city.after(9.5)
    city.verdicts, city.roofs[FAR].layers = whole, 2
    assert costs(city.after(3)) == [("Relay far down", 10)]


def test_k1724_a_power_cut_of_every_node_is_not_known_and_then_counts_from_when_it_began(city):
    notes, city.notes = city.notes, {}
    for roof in city.roofs:
        roof.layers = 0
    seen = city.after(20)
    assert (seen["unknown"]["count"], seen["dark_ap_s"]) == (2, 0) and seen["unknown_ap_s"] >= 36
    assert "not known" in seen["health"]["text"] and not city.monitor.is_current
    city.notes = notes
    for roof in city.roofs:
        roof.layers = 2
    seen = city.after(5)
    assert (seen["dark_ap_s"], seen["unknown_ap_s"], len(costs(seen))) == (40, 0, 1)
    assert "down" in costs(seen)[0][0] and city.monitor.is_current


def test_w2024_a_page_that_is_cut_off_counts_no_darkness_that_may_have_ended(city):
    city.roofs[FAR].layers = 0
    city.after(3)
    notes, city.notes, city.roofs[FAR].layers = city.notes, {}, 2
    seen = city.after(30)
    assert (seen["dark_access_points"], seen["unknown_access_points"]) == (0, 2) and seen["dark_ap_s"] < 5
    assert city.monitor.served_span(HILL) is None
    city.notes = notes
    assert city.after(3)["dark_ap_s"] == 3


def test_w2024_with_no_verdicts_a_silent_roof_is_not_known_and_one_that_speaks_is_lit(city):
    city.verdicts = replace(city.verdicts, dead=frozenset([FAR]))
    city.after(3)
    city.leader, city.verdicts, city.roofs[HILL].is_heard = None, replace(city.verdicts, dead=NOTHING), False
    seen = city.after(5)
    assert (seen["dark"], seen["unknown"]["count"]) == ([], 1) and "not known" in seen["health"]["text"]


def test_a_roof_that_has_lost_its_totals_keeps_what_was_counted_for_it(city):
    whole, city.verdicts = city.verdicts, replace(city.verdicts, dead=frozenset([FAR]))
    counted_s = city.after(6)["dark_ap_s"]
    city.verdicts, city.roofs[FAR].dark_s = whole, 5000
    assert city.after(3)["dark_ap_s"] == counted_s >= 5.5


def test_a_silence_that_outlasts_the_wrap_of_the_totals_is_counted_whole(city):
    whole, city.verdicts = city.verdicts, replace(city.verdicts, dead=frozenset([FAR]))
    city.after(1)
    city.now_s, city.survey = city.now_s + 8000, replace(city.survey, frame=city.survey.frame + 800_000)
    city.after(1)
    city.verdicts = whole
    measured(city, 8002, FAR)
    assert city.after(3)["dark_ap_s"] == pytest.approx(8002, abs=0.2)


def test_w2026_a_layer_that_is_held_back_is_not_served_and_meets_no_guarantee(city):
    order(city, least_mbps=(("last", 1.2),))
    assert city.after(1)["guarantees"][0]["met"]
    city.roofs[FAR].layers = 1
    seen = city.after(1)
    assert (seen["lowest_mbps"], seen["health"]["text"]) == (0.4, "A guarantee is not met")


def test_w1788_a_roof_with_video_counts_in_the_lowest_rate_though_its_links_are_thought_too_lossy(city):
    losses = [400 * (FAR in ends) for ends in sorted(MESH.links) for _ in ends]
    city.verdicts, city.roofs[FAR].layers = replace(city.verdicts, losses=losses), 1
    seen = city.after(1)
    assert (seen["unreachable_access_points"], seen["lowest_mbps"]) == (1, 0.4)


def test_w2028_a_gateway_that_has_been_removed_has_no_cut_cable():
    believed = Believed(replace_fields(TWO, retired=frozenset([OTHER])))
    verdicts = Verdicts(NOTHING, NOTHING, frozenset([0, OTHER]), [0] * 2 * len(TWO.links))
    believed.hear(Survey(TWO.digest, 100, 1, True, NOTHING, (), (), verdicts))
    assert believed.belief.unfed == {0}


def test_w2024_a_follower_gives_verdicts_too():
    surveyor = Surveyor(TWO, Mock(beliefs=(beliefs := Beliefs(TWO)), leading=False, releases=Releases(TWO)))
    for frame in range(1, 300):
        for gateway in TWO.gateways[: 1 + (frame < 100)]:
            surveyor.hear(frame, report := Report(gateway, frame, [], fed_frame=frame))
            beliefs.hear(frame, report)
    assert surveyor.survey(frame).verdicts.dead == {OTHER}


def test_w2026_in_the_first_format_no_rate_is_claimed():
    (city := City(FIRST, has_hub=False)).after(4)
    city.reported_view.world.least_mbps = {1: 1.2}
    seen = city.after(1)
    assert (seen["ready"], seen["dark"], seen["unknown"], seen["lowest_mbps"]) == (True, [], None, None)
    assert seen["health"]["text"] == "Whether a guarantee is met is not known"


def test_w2026_an_added_access_point_is_dark_until_its_roof_says_that_it_serves_it(city):
    def serve(*names):
        city.holding = (HoldingFact(FAR, city.survey.frame, 0, points_digest(names)),)
        return city.after(1)

    serve("last")
    kiosk = Alteration(MESH.digest, NOTHING, NOTHING, NOTHING, (AccessPoint("kiosk", FAR, 2),))
    order(city, alteration=kiosk, least_mbps=(("kiosk", 0.4),))
    seen = city.after(1)
    assert (seen["dark"][0]["access_points"], seen["guarantees"][0]["met"]) == (["kiosk"], False)
    assert serve("another")["unknown"]["access_points"] == ["last", "kiosk"]
    assert serve("last", "kiosk")["health"]["text"] == "Live"


def test_w1703_a_break_that_the_delay_hides_costs_no_layer(city):
    whole, city.verdicts = city.verdicts, replace(city.verdicts, cut=frozenset([(HILL, FAR)]))
    city.after(1)
    city.verdicts = whole
    (cost,) = city.after(8)["failures"]
    assert (cost["lost_layers"], cost["dark_ap_s"]) == (0, 0)


def test_a_fall_of_layers_whose_accounts_were_lost_is_found_in_the_totals(city):
    before = city.after(0.5)["worst_served_mbps"]
    city.verdicts, roof = replace(city.verdicts, cut=frozenset([(HILL, FAR)])), city.roofs[FAR]
    roof.layers, roof.is_heard = 1, False
    city.after(3)
    roof.layers, roof.is_heard = 2, True
    seen = city.after(1)
    assert seen["failures"][0]["lost_layers"] == 1 and seen["worst_served_mbps"] < before


def test_w2028_a_silent_roof_behind_a_cut_may_be_down(city):
    city.verdicts = replace(city.verdicts, cut=frozenset([(HILL, FAR)]))
    assert [each["text"] for each in city.after(5)["down"]] == ["Link hill to far cut"]
    city.verdicts = replace(city.verdicts, cut=frozenset(MESH.links_at({FAR})))
    seen = city.after(5)
    assert seen["down"][0]["text"].endswith("cut, or far down")
    assert seen["failures"][-1]["failure"].endswith("cut, or far down")


@pytest.mark.parametrize("is_missed", [False, True])
def test_w1784_a_drained_roofs_restart_is_maintenance_though_its_account_comes_after_the_drain(
    city, is_missed
):
    rows = [replace(row, drained=relay == FAR) for relay, row in enumerate(BY_HILL.rows)]
    order(city, replace(BY_HILL, rows=tuple(rows)), drained=("far",))
    city.after(2)
    whole, roof = city.verdicts, city.roofs[FAR]
    city.verdicts = replace(whole, cut=frozenset(MESH.links_at({FAR}) if is_missed else ()))
    roof.layers, roof.is_heard, roof.was_off = 0, False, True
    city.after(2)
    city.verdicts = whole
    order(city)
    city.after(0.5)
    roof.layers, roof.is_heard = 2, True
    assert costs(city.after(8)) == [("Maintenance", 2.5)]


def test_w2028_the_links_of_a_roof_that_is_coming_back_are_not_cut_unless_they_stay_down(city):
    back = Stated(f"relay {HILL}", Release("0.6.0", FIRST, SECOND), joined_frame=city.survey.frame)
    city.survey = replace(city.survey, releases=(back,))
    city.verdicts = replace(city.verdicts, cut=frozenset([(HILL, FAR)]))
    assert city.after(1.5)["failures"] == []
    assert [each["text"] for each in city.after(1)["down"]] == ["Link hill to far cut"]


def test_w2029_a_page_that_starts_dates_nothing_that_came_before_it():
    city = City(has_hub=False)
    order(city)
    city.verdicts = replace(city.verdicts, dead=frozenset([FAR]))
    seen = city.after(5)
    assert [(each["longest_s"], each["why"]) for each in seen["down"]] == [
        (4.5, "since before this page started")
    ]
    assert [cost["failure"] for cost in seen["failures"]] == [
        "Relay far down, since before this page started"
    ]
    plans = [entry.text for entry in city.log.entries() if "poch" in entry.text]
    assert plans == [f"Epoch {seen['epoch']} is the newest that this page found"]


def test_k1720_a_launch_is_no_failure_however_long_after_setup_it_comes():
    city = City(has_hub=False)
    whole, city.survey = city.survey, replace(city.survey, epoch=0, is_fed=False)
    for roof in city.roofs:
        roof.layers = 0
    assert not city.after(15)["ready"]
    city.survey = replace(whole, frame=city.survey.frame)
    for roof in city.roofs:
        roof.layers = 2
    seen = city.after(3)
    assert (seen["ready"], seen["dark_ap_s"], seen["failures"]) == (True, 0, [])


def test_k1721_a_page_is_not_ready_until_it_has_read_the_store():
    city = City(has_hub=False)
    plan = city.reported_view.commits.pop()
    assert not city.after(15)["ready"]
    city.reported_view.commits.append(plan)
    assert city.after(1)["ready"]


def test_w2785_a_page_that_has_read_no_orders_waits_for_them_or_says_that_it_does_not_know_them():
    city = City(has_hub=False)
    plan = city.reported_view.commits.pop()
    assert city.after(1)["health"]["text"].endswith("the orders are not known")
    assert city.reported_view.awaits_the_store
    notes, city.notes = city.notes, {node: each for node, each in city.notes.items() if node.number == 0}
    city.after(5)
    assert not city.reported_view.awaits_the_store
    city.notes = notes
    city.reported_view.commits.append(plan)
    assert city.after(5)["ready"] and not city.reported_view.awaits_the_store


def test_a_refused_relays_darkness_is_charged_to_its_refusal(city):
    city.verdicts = replace(city.verdicts, dead=frozenset([HILL]), cut=frozenset(MESH.links_at({HILL})))
    city.after(2)
    stating(city, HILL, formats=(3, 3))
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
    measured(city, 1)
    assert costs(city.after(12)) == [("Head-end 0 down", 1)]


def test_w1784_a_roof_that_was_added_before_the_page_heard_anybody_is_starting():
    city, roof = City(has_hub=False), Revision((Site("barn", 1, 1),), ((2, 4),))
    added = Alteration(MESH.digest, NOTHING, NOTHING, NOTHING, (AccessPoint("tent", 4, 1),), (roof,))
    grown = StandingOrders(alteration=added).mesh_in(MESH)
    order(city, padded(BY_HILL, grown), alteration=added)
    city.verdicts = replace(city.verdicts, cut=frozenset([(2, 4)]), losses=[0] * 2 * len(grown.links))
    seen = city.after(15)
    assert (seen["health"]["text"], seen["down"], seen["failures"]) == ("1 starting on a new roof", [], [])


def test_w2026_in_the_first_format_an_added_access_point_is_not_known_while_its_roofs_file_is_due():
    (city := City(FIRST, has_hub=False)).after(4)
    due = {"far": "far.json"}
    kiosk = Alteration(MESH.digest, NOTHING, NOTHING, NOTHING, (AccessPoint("kiosk", FAR, 2),))
    orders = StandingOrders(1, alteration=kiosk)
    city.reported_view.hear_commit(Commit(replace(BY_HILL, epoch=9), MESH.fingerprint, 0, 0, orders=orders))
    city.reported_view.ordering.issuing = Mock(status=lambda: {"files_due": due})
    assert city.after(1)["unknown"]["access_points"] == ["kiosk"]
    due.clear()
    assert city.after(1)["unknown"] is None


def cut_off_the_far_roof(city, seconds, *, layers):
    """Returns the status just before its links are mended. With any `layers`, only its way up is dead."""
    whole, before = city.verdicts, city.roofs[FAR].layers
    city.verdicts, city.roofs[FAR].layers = replace(whole, cut=frozenset(MESH.links_at({FAR}))), layers
    seen = city.after(seconds)
    city.verdicts, city.roofs[FAR].layers = whole, before
    city.after(5)
    return seen


def test_w2421_a_roof_that_was_only_unheard_takes_no_later_darkness_out_of_the_counter(city):
    cut_off_the_far_roof(city, 20, layers=2)
    assert city.after(1)["dark_ap_s"] == 0
    before = counted(city.monitor)
    cut_off_the_far_roof(city, 10, layers=0)
    assert counted(city.monitor) - before == pytest.approx(10, abs=1)


@pytest.mark.parametrize("is_taken_for_dead", [False, True])
@pytest.mark.parametrize(("layers", "dark_s"), [(2, 0), (0, 20)])
def test_w2421_the_counter_takes_a_silent_roofs_time_only_from_its_account(
    city, is_taken_for_dead, layers, dark_s
):
    whole, city.roofs[FAR].layers = city.verdicts, layers
    signs = {"dead": frozenset([FAR])} if is_taken_for_dead else {"cut": frozenset(MESH.links_at({FAR}))}
    city.verdicts = replace(whole, **signs)
    assert city.after(20)["presumed_dark_access_points"] == 1 and counted(city.monitor) == 0
    assert city.monitor.darkness.unheard_total_s > 17
    city.verdicts, city.roofs[FAR].layers = whole, 2
    city.after(5)
    assert counted(city.monitor) == pytest.approx(dark_s, abs=0.2)


@pytest.mark.parametrize("is_silent", [False, True])
def test_w2421_in_the_first_format_it_takes_only_darkness_that_a_roof_reports(is_silent):
    (city := City(FIRST, has_hub=False)).after(10)
    if is_silent:
        city.verdicts = replace(city.verdicts, cut=frozenset(MESH.links_at({FAR})))
    else:
        city.survey = replace(city.survey, dark=frozenset([FAR]))
    assert (dark_s := city.after(20)["dark_ap_s"]) > 17
    city.verdicts, city.survey = replace(city.verdicts, cut=NOTHING), replace(city.survey, dark=NOTHING)
    city.after(5)
    assert counted(city.monitor) == pytest.approx(0 if is_silent else dark_s, abs=0.6)


def test_w2421_a_roof_whose_server_says_that_it_plays_is_lit_though_its_way_up_is_dead(city):
    city.words = {FAR: Service(2, {0: (0, 1)})}
    seen = cut_off_the_far_roof(city, 20, layers=2)
    assert (rig.not_lit(seen), seen["unknown_ap_s"], counted(city.monitor)) == (0, 0, 0)


def test_w2421_it_is_dark_from_when_its_server_stops_saying_so(city):
    city.words, city.verdicts = (
        {FAR: Service(2, {0: (0, 1)})},
        replace(city.verdicts, cut=frozenset(MESH.links_at({FAR}))),
    )
    city.after(20)
    city.words = {FAR: Service(0, {0: (0, 1)})}
    seen = city.after(4)
    assert (seen["dark_access_points"], seen["dark_ap_s"]) == (1, 4)


def test_w2421_darkness_that_rests_only_on_a_silence_is_given_as_either(city):
    seen = cut_off_the_far_roof(city, 5, layers=2)
    assert (seen["health"]["text"], seen["presumed_dark_access_points"]) == (
        "1 of 2 dark, or only unheard",
        1,
    )
    city.roofs[FAR].layers = 0
    seen = city.after(2)
    assert (seen["health"]["text"], seen["presumed_dark_access_points"]) == ("1 of 2 dark", 0)


@pytest.mark.parametrize("in_format", [FIRST, SECOND])
def test_w1780_behind_a_thin_line_the_page_never_claims_the_layers_of_the_plan(in_format):
    (city := City(in_format, has_hub=False)).after(10)
    for layers, mbps in ((1, 0.4), (2, 1.2), (1, 0.4)):
        for roof in city.roofs:
            roof.layers = layers
        lowest_mbps = city.after(1)["lowest_mbps"]
        if in_format == FIRST:
            assert lowest_mbps is None
            city.words = {relay: Service(layers, {}) for relay in range(len(MESH.relays))}
            lowest_mbps, city.words = city.after(1)["lowest_mbps"], {}
        assert (city.reported_view.served, lowest_mbps) == ([layers] * 4, mbps)


def test_k1723_a_roof_that_says_it_is_dark_again_is_listed_at_once(city):
    measured(city, 2, FAR)
    assert city.after(3)["dark_access_points"] == 0
    city.roofs[FAR].layers = 0
    assert city.after(0.5)["dark_access_points"] == 1
