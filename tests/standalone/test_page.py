"""What `page` makes of a standalone network's faults."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanterncast.model.alteration import Alteration
from lanterncast.model.mesh import AccessPoint, Revision, Site
from lanterncast.model.plan import padded
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.protocol.messages.cable import Commit, Report
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.reporting import Cabled, Lined, MemberState
from lanterncast.record.lines import LineChange
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.believed import Believed
from tests.controller.facts import page
from tests.simulation.stories import sketch
from tests.web.test_operator_monitor import BY_HILL, MESH
from tests.web.test_reported_view import CABLED, FAR, NOTHING, City

OTHER = 2
TWO = sketch("gab").with_gateways({0, OTHER})


def test_l110_the_source_is_not_called_down_while_only_the_gateway_is_away():
    (city := City()).after(4)
    city.survey = replace(city.survey, is_fed=False, is_cabled=False)
    assert city.after(2)["source"] != "none"


def faults_in(city):
    return [entry.text for entry in city.log.entries() if entry.tone == "fault"]


def test_w1382_a_head_end_that_feeds_nobody_is_not_taken_for_a_source_that_is_down():
    (city := City()).after(4)
    city.survey = replace(city.survey, is_fed=False)
    assert city.after(3)["health"]["text"] == "No head-end feeds a gateway"
    assert "Head-end feeding no gateway" in faults_in(city) and "ource" not in "".join(faults_in(city))


def test_w1382_a_restart_breaks_no_cable():
    (city := City()).after(4)
    notes, node = city.notes, Node("controller", 2)
    alone = Cabled(CABLED.peers - {"controller 2"})
    city.notes = {each: [alone, *said[1:]] for each, said in notes.items() if each != node}
    city.after(3)
    city.notes[node] = notes[node]
    city.after(1)
    city.notes = notes
    city.after(1)
    assert [text for text in faults_in(city) if "able" in text] == []


class TwoGateways:
    """A leader that has heard from both, and from all other relays, until frame 300."""

    def __init__(self):
        self.beliefs, self.frame = Beliefs(TWO), 0
        self.surveyor = Surveyor(TWO, Mock(beliefs=self.beliefs, leading=True, releases=Releases(TWO)))
        self.hear(300, TWO.gateways, [page(TWO, relay, 1) for relay in range(len(TWO.relays))])

    def hear(self, frames, gateways, facts=()):
        for self.frame in range(self.frame + 1, self.frame + frames + 1):  # noqa: B020
            for report in (Report(each, self.frame, [*facts], fed_frame=self.frame) for each in gateways):
                self.beliefs.hear(self.frame, report)
                self.surveyor.hear(self.frame, report)
            self.beliefs.update(self.frame)
        (believed := Believed(TWO)).hear(self.surveyor.survey(self.frame))
        return believed.belief[:3]


@pytest.mark.parametrize("frames", [25, 45, 100, 500])
def test_w1382_a_gateway_that_falls_silent_is_down_and_has_no_cut_link_or_cable(frames):
    city = TwoGateways()
    city.hear(20, TWO.gateways)
    assert city.hear(frames, [0]) == ({OTHER}, set(), set())


def test_a_gateway_that_still_reports_through_another_has_lost_its_cable():
    city = TwoGateways()
    city.hear(30, [0])
    assert city.hear(100, [0], [page(TWO, OTHER, city.frame)]) == (set(), set(), {OTHER})


def stating(city, *relays, formats=(1, 1)):
    said = tuple(Stated(f"relay {relay}", Release("0.5.0", *formats)) for relay in relays)
    city.survey = replace(city.survey, releases=city.survey.releases + said)


def test_no_link_is_blamed_for_a_drained_roof_that_restarts_or_a_refused_one():
    (city := City(has_hub=False)).after(4)
    plan = replace(BY_HILL, epoch=9, rows=(*BY_HILL.rows[:3], replace(BY_HILL.rows[3], drained=True)))
    city.reported_view.hear_commit(Commit(plan, MESH.fingerprint, 0, 0, orders=StandingOrders(1, ("lane",))))
    stating(city, 1, formats=(3, 3))
    city.verdicts = replace(city.verdicts, cut=frozenset(MESH.links_at({1, 3})))
    assert {group["kind"] for group in city.after(2)["down"]} == {"role", "relay"}


def test_an_added_roof_is_starting_until_it_has_stated_its_release():
    (city := City(has_hub=False)).after(4)
    stating(city, *range(len(MESH.relays)))
    city.after(1)
    tent, roof = AccessPoint("tent", 4, 1), Revision((Site("barn", 1, 1),), ((2, 4),))
    orders = StandingOrders(
        1, alteration=Alteration(MESH.digest, NOTHING, NOTHING, NOTHING, (tent,), (roof,))
    )
    grown = orders.mesh_in(MESH)
    city.reported_view.hear_commit(
        Commit(padded(replace(BY_HILL, epoch=9), grown), grown.fingerprint, 0, 0, orders=orders)
    )
    city.verdicts = replace(city.verdicts, cut=frozenset([(2, 4)]), losses=[0] * 2 * len(grown.links))
    seen = city.after(10)
    assert (seen["health"]["text"], seen["down"]) == ("1 starting on a new roof", [])
    stating(city, 4)
    assert [group["kind"] for group in city.after(1)["down"]] == ["link"]


def test_w1584_a_restarted_head_ends_line_is_not_thin_because_its_predecessors_was():
    (city := City()).after(4)
    city.notes["head-end", 0].append(Lined(LineChange(0, 0, "thin", 20)))
    assert city.after(4)["health"]["text"] == "A gateway's line is thin"
    city.notes["head-end", 0].pop()
    assert city.after(1)["health"]["text"] == "Live"


@pytest.mark.parametrize(("cut_s", "dark_s"), [(0.5, 0), (1, 0), (4, 2)])
def test_w1585_the_part_of_a_break_that_the_delay_hides_is_no_darkness(cut_s, dark_s):
    (city := City()).after(4)
    whole, city.verdicts = city.verdicts, replace(city.verdicts, cut=frozenset(MESH.links_at({FAR})))
    city.after(cut_s)
    city.verdicts = whole
    seen = city.after(2)
    assert seen["dark_ap_s"] == dark_s
    assert (
        seen["dark_ap_s"] + seen["unknown_ap_s"] >= cut_s - 1
    )  # What the delay cannot have hidden is owned.


def test_w1586_the_label_is_not_live_until_a_restarted_controller_is_back_in_the_store():
    (city := City()).after(4)
    node = Node("controller", 2)
    notes = city.notes.pop(node)
    city.after(3)
    city.notes[node] = [note for note in notes if not isinstance(note, MemberState)]
    assert "Live" not in [city.after(0.5)["health"]["text"] for _ in range(6)]
    city.notes[node] = notes
    assert city.after(1)["health"]["text"] == "Live"
