"""The page with no emulator: what it makes of the bulletins of nodes, and the words of viewer servers."""

import asyncio
import subprocess
import sys
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanterncast.model.alteration import Alteration
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.relay.viewers.news import Service
from lanterncast.protocol.messages.accounts import (
    DARK_STEP_S,
    DARK_STEPS,
    LAYER_STEP_S,
    LAYER_STEPS,
    ServedFact,
)
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.net.bulletins import Bulletin, Survey, Verdicts
from lanterncast.protocol.net.config import Address, Cluster, ControllerPlace, GroupPlace, Settings
from lanterncast.protocol.net.reporting import Active, Cabled, Leading, MemberState, Sourced
from lanterncast.record.shows import Lineup
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.metrics import metrics_text
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.port import _Front
from lanterncast.tools.web.operator.reasons import verdict
from lanterncast.tools.web.operator.reported_view import ReportedView
from tests.web.test_operator_monitor import BY_HILL, MESH, look

HILL, FAR = 1, 2
NOTHING = frozenset()
AT = Address("127.0.0.1", 0)
CLUSTER = Cluster(AT, AT, AT, AT, (ControllerPlace(AT.host, 0, 0),) * 3, (GroupPlace(AT, AT.host, AT.host),))
CABLED = Cabled(frozenset(["gateway 0", "head-end 0", "controller 0", "controller 1", "controller 2"]))


class Roof:
    """Counts as a relay does, and gives the account that a controller would hold."""

    def __init__(self, relay, layers):
        self.relay, self.layers, self.dark_s, self.layer_s = relay, layers, 1000.0, 0.0
        self.was_off, self.is_heard, self.fact = False, True, None

    def play(self, frame):
        self.dark_s += 0.5 * (not self.layers)
        self.layer_s += 0.5 * self.layers
        if self.is_heard:
            totals = (
                round(self.dark_s / DARK_STEP_S) % DARK_STEPS,
                round(self.layer_s / LAYER_STEP_S) % LAYER_STEPS,
            )
            self.fact = ServedFact(self.relay, frame, self.layers, *totals, was_off=self.was_off)


class City:
    """With no hub its `roofs` give accounts, but not while the controllers believe that they cannot."""

    def __init__(self, in_format=SECOND, **options):
        self.reported_view = ReportedView(CLUSTER.placed(MESH), MESH, None, **options)
        self.roofs, self.holding = [], ()
        if options.get("has_hub", True):
            self.reported_view.commits.append(BY_HILL)
        else:
            self.reported_view.hear_commit(
                Commit(BY_HILL, MESH.fingerprint, 0, 0, orders=StandingOrders(format=in_format))
            )
            self.roofs = [Roof(*each) for each in enumerate([3, 3, 2, 3]) if in_format == SECOND]
        self.verdicts = Verdicts(NOTHING, NOTHING, NOTHING, [0] * 2 * len(MESH.links))
        self.survey = Survey(MESH.digest, 50_000, BY_HILL.epoch, True, NOTHING, (3, 2), (7, 30), None)
        self.notes = {Node("controller", number): [CABLED, MemberState(None)] for number in range(3)}
        self.notes[Node("head-end", 0)] = [CABLED, Active(True)]
        self.leader, self.words, self.monitor, self.now_s = 1, {}, None, 0

    def after(self, seconds):
        for _ in range(round(2 * seconds)):
            self.now_s += 0.5
            self.survey = replace(self.survey, frame=self.survey.frame + 50)
            self._hear_roofs()
            for node, notes in self.notes.items():
                survey = self.survey if node.kind == "controller" else None
                if node == ("controller", self.leader):
                    notes, survey = [*notes, Leading(self.leader, 1)], replace(survey, verdicts=self.verdicts)
                self.reported_view.hear(node, Bulletin("run", notes, survey), self.now_s)
            self.reported_view.look(self.now_s, self.words)
            if not self.monitor:
                self.monitor = Monitor(self.reported_view)
                self.log = Log(self.monitor)
            self.monitor.sample(0.5)
            self.log.sample()
        return look(self.monitor, self.log)

    def _hear_roofs(self):
        dead, cut = self.verdicts.dead, self.verdicts.cut & set(MESH.links)
        joined = (
            MESH.hops(cut, {relay for relay in dead if relay < len(MESH.relays)})
            if self.survey.is_cabled
            else ()
        )
        for roof in self.roofs:
            last = roof.fact
            roof.play(self.survey.frame)
            roof.fact = roof.fact if roof.relay in joined else last
        served = tuple(roof.fact for roof in self.roofs if roof.fact)
        self.survey = replace(self.survey, served=served, holding=self.holding)


@pytest.fixture
def city():
    (city := City()).after(4)
    return city


def not_lit(seen):
    return seen["dark_access_points"] + seen["unknown_access_points"]


def test_a_page_that_joins_late_claims_nothing_that_only_an_emulator_or_a_viewer_server_knows(city):
    seen = city.after(1)
    assert (seen["health"]["text"], seen["leader"], seen["viewers"], seen["dark_ap_s"]) == ("Live", 1, 37, 0)
    assert (seen["lowest_mbps"], seen["unsure"]) == (None, [0, 1, 2, 3])
    assert (seen["emulated"], seen["collisions"], seen["promises"][0]["state"]) == (False, None, "not shown")
    assert "\nlanterncast_collisions_total" not in metrics_text(city.monitor)
    with pytest.raises(UserError, match="only looks"):
        asyncio.run(city.reported_view.perform(Event(0, "kill", relays=("hill",))))


def test_a_relay_that_is_taken_for_dead_is_down_and_is_charged_with_the_dark(city):
    city.verdicts = replace(city.verdicts, dead=frozenset([HILL]), cut=frozenset(MESH.links_at({HILL})))
    city.survey = replace(city.survey, dark=frozenset([FAR]))
    seen = city.after(2)
    assert [group["text"] for group in seen["down"]] == ["Relay hill down"] and not_lit(seen) == 2
    seen = city.after(0.5)
    assert seen["believed"] == {"dead": ["hill"], "dark": ["far"], "cut": []}
    assert [(cost["failure"], cost["dark_access_points"]) for cost in seen["failures"]] == [
        ("Relay hill down", 2)
    ]
    assert verdict(city.monitor, 1).culprit == HILL
    city.verdicts = replace(city.verdicts, dead=NOTHING, cut=NOTHING)
    city.survey = replace(city.survey, dark=NOTHING)
    assert city.after(1)["health"]["text"] == "Live"


def test_a_relay_that_reports_darkness_is_dark_unless_its_server_says_that_viewers_still_have_pictures(city):
    city.survey = replace(city.survey, dark=frozenset([FAR]))
    assert city.after(1)["unknown"]["access_points"] == ["last"]
    assert city.after(1.5)["dark"][0]["access_points"] == ["last"]
    city.words = {FAR: Service(1, {0: (0, 4, 1)})}
    seen = city.after(1)
    assert (seen["dark"], seen["viewers"], seen["lowest_mbps"]) == ([], 12, 0.4)


def test_an_unwatched_servers_last_word_does_not_outlast_its_relays_links(city):
    city.words = {FAR: Service(2, {})}
    city.verdicts = replace(city.verdicts, cut=frozenset(MESH.links_at({FAR})))
    assert not_lit(city.after(1.5)) == 1
    assert [(group["why"], group["count"]) for group in city.after(1)["dark"]] == [("cut off", 1)]


def test_believed_losses_come_and_go_in_each_direction(city):
    for losses, each_way, down in (
        ([50, 300], [(0.05, 0.3)], ["too lossy"]),
        ([100, 0], [(0.1, 0)], []),
        ([0, 0], [], []),
    ):
        city.verdicts = replace(city.verdicts, losses=losses + city.verdicts.losses[2:])
        seen = city.after(1)
        assert [link["each_way"] for link in seen["lossy_links"]] == each_way
        assert [group["state"] for group in seen["down"]] == down


def test_the_last_leaders_verdicts_stand_and_a_page_that_hears_no_controller_says_so(city):
    city.verdicts = replace(city.verdicts, cut=frozenset([(2, 3)]))
    city.after(1)
    del city.notes["controller", 1]
    seen = city.after(3)
    assert seen["leader"] is None and [group["kind"] for group in seen["down"]] == ["controller", "link"]
    del city.notes["controller", 0], city.notes["controller", 2]
    seen = city.after(6)
    assert (seen["health"]["text"], seen["unknown_access_points"]) == (
        "No controller answers, so who is dark is not known",
        2,
    )
    assert "lanterncast_monitor_up 0.0" in metrics_text(city.monitor)


def test_a_silent_head_end_is_down_only_once_the_gateways_lack_video(city):
    city.notes["head-end", 0].append(Sourced(Lineup(("camera",), ("down",)), False))
    assert city.after(1)["source"] == "held"
    del city.notes["head-end", 0]
    assert city.after(3)["dark_access_points"] == 0
    city.survey = replace(city.survey, is_fed=False)
    assert not_lit(city.after(1)) == 2
    seen = city.after(1.5)
    assert (seen["health"]["text"], seen["dark_access_points"]) == ("Head-end down", 2)


def test_a_relay_that_the_store_has_as_drained_is_off_for_maintenance_and_has_not_failed(city):
    orders = StandingOrders(1, drained=("lane",))
    plan = replace(BY_HILL, epoch=9, rows=(*BY_HILL.rows[:3], replace(BY_HILL.rows[3], drained=True)))
    city.reported_view.hear_commit(
        Mock(mesh_fingerprint=MESH.fingerprint, plan=plan, orders=orders, reason=())
    )
    city.verdicts = replace(city.verdicts, dead=frozenset([3]))
    seen = city.after(1)
    assert [(each["relay"], each["is_off"]) for each in seen["drained"]] == [("lane", True)]
    assert "down" not in [group["state"] for group in seen["down"]]


def test_the_page_follows_an_apply_whether_the_store_or_a_controller_tells_of_it_first(city):
    city.survey = replace(city.survey, asks=(3, 2, 1), viewers=(7, 30, 5))
    assert city.after(1)["access_points"] == 2
    tent = Alteration(MESH.digest, NOTHING, NOTHING, NOTHING, (AccessPoint("tent", HILL, 1),))
    orders = StandingOrders(1, alteration=tent)
    city.reported_view.hear_commit(
        Mock(mesh_fingerprint=MESH.fingerprint, plan=replace(BY_HILL, epoch=9), orders=orders, reason=())
    )
    seen = city.after(1)
    assert (seen["access_points"], seen["viewers"]) == (3, 42)


@pytest.mark.parametrize("word", [{"is_fed": False}, {"dark": frozenset([FAR])}])
def test_long_darkness_is_no_breach_here_since_nobody_may_have_known_that_the_path_was_gone(city, word):
    city.survey = replace(city.survey, **word)
    assert city.after(6)["health"]["state"] == "failing"
    city.survey = replace(city.survey, is_fed=True, dark=NOTHING)
    seen = city.after(2)
    assert (seen["health"]["text"], seen["promises"][3]["state"]) == ("Live", "not shown")


def test_while_no_gateway_is_heard_nobody_leads_and_nobody_is_reachable(city):
    city.leader, city.survey = None, replace(city.survey, is_fed=False, is_cabled=False)
    seen = city.after(6)
    assert (seen["health"]["text"], seen["unreachable_access_points"]) == ("No gateway is live", 2)
    assert seen["longest_outage_s"] == 0


def test_the_command_loads_no_part_of_the_emulator():
    script = "import sys, lanterncast.cli.page_command; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "lanterncast.tools.web.operator.reported_view" in loaded
    assert not {f"lanterncast.{part}" for part in ("air", "cluster", "faults", "simulation")} & {*loaded}


@pytest.mark.parametrize("words", [{}, {FAR: Service(2, {})}], ids=["by the signs", "by an unwatched server"])
def test_w741_a_gateway_without_its_cable_feeds_nobody(city, words):
    city.words, city.verdicts = words, replace(city.verdicts, unfed=frozenset([0]))
    assert not_lit(city.after(1)) == 2
    assert city.after(1.5)["dark_access_points"] == 2


def test_d2845_a_page_that_starts_before_the_controllers_know_the_time_dates_nothing_from_setup():
    async def story():
        city = City(has_hub=False)
        known, roofs, city.roofs = city.survey, city.roofs, []
        del city.notes[Node("controller", 2)]
        front = _Front(city.reported_view, Settings(), takes_orders=False)
        for step in range(16):
            if step <= 4:
                city.survey = replace(known, frame=-50, epoch=0) if step < 4 else known
                city.roofs = roofs * (step == 4)
            city.after(0.5)
            front._sample(0.5)
        return city.survey.frame, front._status(), front._log.entries()

    frame, seen, entries = asyncio.run(story())
    assert seen["frame"] == frame
    assert seen["ready"] and seen["dark_ap_s"] == seen["longest_outage_s"] == 0
    assert [each["longest_s"] <= 6 for each in seen["down"]] == [True]
    assert min(entry.seconds for entry in entries) >= 500


@pytest.mark.parametrize("step", [-40_000, 360_000])
def test_w841_a_step_of_the_networks_clocks_neither_counts_as_darkness_nor_stops_the_count(step):
    (city := City(has_hub=False)).after(4)
    city.roofs[FAR].layers = 0
    city.after(0.5)
    city.survey = replace(city.survey, frame=city.survey.frame + step)
    assert 4 <= city.after(4)["dark_ap_s"] <= 5
