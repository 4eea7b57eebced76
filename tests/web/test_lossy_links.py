"""Finding the bad link: from the leader's beliefs to `/status`, `/metrics` and an access point's reason."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace as replace_field

from lanterncast.model.backhaul import ACROSS, Backhaul
from lanterncast.model.reason import Change
from lanterncast.model.row import Row
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.losses import LinkLosses
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.protocol.messages.cable import LinkState
from lanterncast.protocol.net.bulletins import ways_of
from lanterncast.tools.web.operator.believed import Believed
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.metrics import metrics_text
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.reasons import verdict
from tests.web.staged_run import StagedRun
from tests.web.test_operator_monitor import BY_HILL, MESH, log, look, monitor, plan, run, told, wait  # noqa: F401

REPAIRING = plan(Row(None, ((0,), (1, 2), (3, 4, 8))), Row(0, ((5,), (6, 7, 9))), Row(1), Row(0))
"""The gateway and hill each hold one slot for repairs."""
BASE_ONLY = plan(Row(None, ((0,),)), Row(0, ((5,),)), Row(1), Row(0))


def test_a_lossy_link_is_named_and_costed_everywhere(run, monitor, log):  # noqa: F811
    assert look(monitor, log)["lossy_links"] == []
    run.losses = {(0, 1): 0.2, (2, 3): 0.3, (0, 3): 0.04}
    run.commit(REPAIRING)
    wait(monitor, 0.1, log)
    seen = look(monitor, log)
    costs = [
        [cost[key] for key in ("link", "loss", "slots", "access_points", "mbps")]
        for cost in seen["lossy_links"]
    ]
    assert costs == [[("gate", "hill"), 0.2, 1, 2, 1.6], [("far", "lane"), 0.3, 0, 0, None]]
    assert seen["health"] == {"state": "degraded", "text": "2 links lose up to 30%, as far to lane does"}
    figures = {"links_lossy 2.0", "links_worsened 2.0", 'link_loss_ratio{link="0-1"} 0.2'}
    assert {f"lanterncast_{figure}" for figure in figures} <= set(metrics_text(monitor).splitlines())


def test_w82_a_layer_that_loss_has_taken_is_not_blamed_on_slots_or_a_keyframe(run, monitor, log):  # noqa: F811
    run.losses = {(0, 1): 0.15}
    run.commit(REPAIRING)
    for served, cause in ((run.served, "Loss has taken room"), ([3, 1, 1, 3], "loss has broken layer 2")):
        run.served = served
        wait(monitor, 0.1, log)
        found = verdict(monitor, 1)
        assert cause in found.reason and found.reason.endswith("On its path, link gate to hill loses 15%.")
        assert found.link == (0, 1)


def test_w1007_a_link_that_the_plan_goes_round_is_charged_with_what_that_plan_took(run, monitor, log):  # noqa: F811
    run.losses = {(2, 3): 0.2, (0, 3): 0.3}
    run.commit(BASE_ONLY, reason=(Change("more loss", links=(("far", "lane"),), loss=0.2),))
    wait(monitor, 20, log)
    seen = look(monitor, log)
    costly, harmless = seen["lossy_links"]
    assert (costly["lowest_mbps_before"], seen["lowest_mbps"]) == (1.2, 0.4)
    assert (costly["costs"], harmless["costs"]) == ({"access_points": 2, "mbps": 1.6, "links": 1}, None)
    assert verdict(monitor, 1).link == (2, 3)
    run.commit(BY_HILL, reason=(Change("search"),))
    wait(monitor, 1, log)
    assert [each["costs"] for each in look(monitor, log)["lossy_links"]] == [None, None]


@pytest.mark.parametrize(
    ("order", "words"),
    [
        (Change("guarantee", aps=("near",), mbps=2), "the guarantee of 2 Mbps at near"),
        (Change("drain", relays=("lane",)), "the drain of lane"),
    ],
)
def test_w1007_an_orders_cost_is_not_blamed_on_a_lossy_link(run, monitor, log, order, words):  # noqa: F811
    """The search that follows the order's own epoch takes the layer."""
    run.losses = {(0, 1): 0.15}
    run.commit(REPAIRING, reason=(LOSS := Change("more loss", links=(("gate", "hill"),), loss=0.15),))
    run.commit(REPAIRING, 5, (LOSS, order))
    run.commit(plan(REPAIRING.rows[0], Row(0, ((5, 9),)), Row(1), Row(0)), 7, (Change("search", after=5),))
    wait(monitor, 1, log)
    found = verdict(monitor, 1)
    assert (found.reason, found.link) == (
        f"The plan brings it 1 layer. It has lost 0.8 Mbps to {words}.",
        None,
    )
    assert look(monitor, log)["lossy_links"][0]["costs"] is None
    assert told(log)[-1] == (
        f"Epoch 7, for {words}: 1 row changed: takes up to 0.8 Mbps from 1 of the access points"
    )


def test_the_operator_hears_of_a_sure_measurement_before_any_plan_does_and_never_of_chance():
    losses = LinkLosses(MESH)
    for way, state in {(1, 0): LinkState(0.2, 1000), (1, 2): LinkState(0.06, 64)}.items():
        losses.measure(way, state, 0)
    assert (losses.rates, losses.latest_rates()) == ((), (((1, 0), 0.2),))


def test_a_learnt_loss_that_an_idle_link_no_longer_shows_is_not_shown_to_the_operator():
    losses = LinkLosses(MESH)
    losses.measure((0, 1), LinkState(0.15, 1000), 0)
    assert losses.review(1000, hurried=False) and losses.latest_rates() == (((0, 1), 0.15),)
    losses.measure((0, 1), LinkState(0.02, 64), 1000)
    assert losses.latest_rates() == (((0, 1), 0.02),)


def test_a_direction_that_loses_everything_is_shown_as_that_and_named(run, monitor, log, monkeypatch):  # noqa: F811
    losses = LinkLosses(MESH)
    losses.measure((2, 1), LinkState(1, 0), 0)
    monkeypatch.setattr(type(run), "way_losses", dict(losses.latest_rates()))
    run.losses = {(1, 2): 1.0}
    wait(monitor, 0.1, log)
    seen = look(monitor, log)
    assert seen["health"]["text"] == "Link far to hill loses 100% one way"
    assert seen["lossy_links"][0]["each_way"] == (0, 1)
    run.do("cut", links=[("hill", "far")])
    assert look(monitor, log)["lossy_links"] == []


def test_the_page_follows_the_leaders_beliefs_and_keeps_them_while_nobody_leads():
    controller, believed = Mock(beliefs=Beliefs(MESH), releases=Releases(MESH)), Believed(MESH)
    surveyor, many = Surveyor(MESH, controller), dict.fromkeys(MESH.links, 0.1)
    for step, (controller.leading, ways, shown) in enumerate(
        [
            (True, many, many),
            (True, {(1, 0): 0.2, (0, 1): 0.1}, {(0, 1): 0.2}),
            (False, {}, {(0, 1): 0.2}),
            (True, {}, {}),
        ]
    ):
        for way in (*MESH.links, (1, 0)):
            controller.beliefs.links.losses.measure(way, LinkState(ways.get(way, 0), 1000), 100 * step)
        believed.hear(surveyor.survey(100 * step))
        assert believed.losses == shown


def test_w1380_the_page_knows_the_filed_and_the_measured_loss_of_backhaul_beside_a_radio_link():
    mesh = replace(MESH, backhaul=(Backhaul((0, 1), 100, 0.15, 0.02),))
    believed, beliefs = Believed(mesh), Beliefs(mesh)
    assert believed.losses == {(1, 0): 0.15}
    beliefs.links.losses.measure((0, 1), LinkState(0.1, 1000), 0)
    beliefs.links.poor_backhaul.measure((1 + ACROSS, 0), LinkState(0.3, 1000), 0)
    believed.hear(Surveyor(mesh, Mock(beliefs=beliefs, leading=True, releases=Releases(mesh))).survey(0))
    assert believed.losses == {(0, 1): 0.1, (1, 0): 0.3}
    assert [believed.way_losses[way] for way in ways_of((1, 0))] == [0.3, 0.15]


def test_w1380_lossy_backhaul_is_named_and_costed_everywhere(monkeypatch):
    mesh = replace(MESH, links=MESH.links[1:], backhaul=(Backhaul((0, 1), 100),))
    staged = StagedRun(mesh, plan(replace_field(BY_HILL.rows[0], backhaul=((1, 3),)), *BY_HILL.rows[1:]))
    monkeypatch.setattr(StagedRun, "way_losses", {(ACROSS, 1): 0.15})
    staged.losses = {(1, 0): 0.15}
    wait(watching := Monitor(staged), 1, story := Log(watching))
    seen = look(watching, story)
    [cost] = seen["lossy_links"]
    assert (cost["backhaul"], cost["each_way"], cost["slots"], cost["access_points"]) == (
        True,
        (0, 0.15),
        0,
        2,
    )
    assert seen["health"]["text"] == "Backhaul link gate to hill loses 15% one way"
    assert 'lanterncast_link_loss_ratio{link="1-0 backhaul"} 0.15' in metrics_text(watching).splitlines()


def test_w1500_backhaul_that_comes_back_to_its_filed_loss_is_no_failure():
    mesh = replace(MESH, backhaul=(Backhaul((0, 2), 100, 0.05, 0.05),))
    wait(watching := Monitor(staged := StagedRun(mesh, BY_HILL)), 2, story := Log(watching))
    for rate in (0.02, 0.05):
        staged.do("loss", rate=rate, backhaul=[("gate", "far")])
        wait(watching, 1, story)
    assert told(story) == ["Less loss", "Loss is as in the mesh file"]
