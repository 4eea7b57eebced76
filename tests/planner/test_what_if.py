from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.mesh import Site, link
from lanterncast.model.scenario import Scenario
from lanterncast.model.score import heard_layers
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.what_if import prospect, worst_losses
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.tools.maps.generate import generate_city
from tests.audit.stage import city
from tests.simulation.stories import sketch


def by_trying_it(mesh, plan, dead):
    down = {link(dead, other) for other in mesh.neighbours[dead]}
    before, after, joined = heard_layers(mesh, plan), heard_layers(mesh, plan, down), mesh.hops(down)
    mbps = [0, *(layer.mbps for layer in mesh.layers)]
    cut_off = dark = reduced = lost_mbps = 0
    for point in mesh.access_points:
        had, has = min(point.asks, before[point.relay]), min(point.asks, after[point.relay])
        if point.relay != dead and has < had:
            cut_off += point.relay not in joined
            dark += point.relay in joined and not has
            reduced += has > 0
            lost_mbps += mbps[had] - mbps[has]
    return cut_off, dark, reduced, round(lost_mbps, 1)


@pytest.mark.parametrize(("shape", "gateways"), [("town", 1), ("river", 2), ("hub-and-spoke", 3)])
@pytest.mark.parametrize("reserve", [True, False])
def test_each_loss_costs_what_killing_that_relay_costs(shape, gateways, reserve):
    mesh = generate_city(60, seed=3, shape=shape, gateways=gateways)
    plan = find_plan(mesh, method="greedy-backbone", reserve=reserve)
    tried = {site.id: by_trying_it(mesh, plan, relay) for relay, site in enumerate(mesh.relays)}
    found = {
        loss.relay: (loss.cut_off, loss.unfed, loss.reduced, loss.lost_mbps)
        for loss in worst_losses(mesh, plan, len(mesh.relays))
    }
    assert found and found == {name: cost for name, cost in tried.items() if any(cost)}

    few = worst_losses(mesh, plan, 2)
    assert few[0].cut_off + few[0].unfed == max(cost[0] + cost[1] for cost in tried.values())
    assert max(loss.lost_mbps for loss in few) == max(cost[3] for cost in tried.values())


def test_a_gateway_on_an_island_brings_in_its_access_points():
    mesh = replace(city(), relays=(*city().relays[:4], Site("r4", 9000, 0), city().relays[5]))
    without, cabled = (prospect(mesh, roof, seconds=0.2, seed=0, reserve=True) for roof in (None, 5))
    assert (without.gateway, without.score.access_points) == (None, 3)
    assert (cabled.gateway, cabled.score.access_points, cabled.score.floor) == ("r5", 4, 3)


def test_w640_a_new_gateway_is_weighed_round_the_drained_roofs():
    mesh = sketch("gabc", "gs")
    drained = frozenset({mesh.relay_index["a"]})
    cabled = prospect(mesh, mesh.relay_index["s"], seconds=0.2, seed=0, reserve=True, drained=drained)
    assert cabled.score.access_points == len(mesh.access_points) - 2


def test_a_run_darkens_and_starves_just_those_that_were_foretold(tmp_path):
    """W84. Relay a is the only way to f, and the plan's way to b and c."""
    mesh = sketch("gabc", "af", "gxyzc")
    plan = find_plan(mesh, method="shortest-path", reserve=False)
    loss = next(loss for loss in worst_losses(mesh, plan, 10) if loss.relay == "a")
    planner = PlannerOptions(method="shortest-path", reserve=False)
    with RecordWriter(tmp_path, mesh, mode="simulate", controllers=3) as record:
        town = Simulation(mesh, Scenario(60, 1), record, Options(planner=planner, first_plan=plan))
        town.warm_up()
        town.wait(1)
        town.do("kill", relays=["a"])
        killed = town.frame
        town.wait(4)
        town.finish()
    report, sent = run_audit(tmp_path), pq.read_table(tmp_path / "sent").to_pylist()
    base = [row for row in sent if row["layer"] == 1 and row["seq"] is not None and row["epoch"] == 1]
    newest = max(row["seq"] for row in base if row["frame"] < killed)
    fed = {0, *(other for row in base if row["seq"] > newest for other in mesh.neighbours[row["relay"]])}
    unheard = {site.id for relay, site in enumerate(mesh.relays) if relay not in fed}

    assert (loss.cut_off, loss.unfed) == (1, 2) and unheard == {"f", "b", "c"}
    assert {point.ap for point in report.dark} == {"at-a", "at-f"}
    assert town.commits[3].floor_mbps == loss.mbps_after
    assert len(mesh.access_points) - report.repairs[0].reachable_aps == loss.left_out_after
