from dataclasses import replace

import pytest

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Site, link
from lanterncast.model.score import heard_layers
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.what_if import likely_roof, prospect, worst_losses
from tests.audit.stage import city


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
        loss.relay: (loss.cut_off, loss.dark, loss.reduced, loss.lost_mbps)
        for loss in worst_losses(mesh, plan, len(mesh.relays))
    }
    assert found and found == {name: cost for name, cost in tried.items() if any(cost)}

    few = worst_losses(mesh, plan, 2)
    assert few[0].cut_off + few[0].dark == max(cost[0] + cost[1] for cost in tried.values())
    assert max(loss.lost_mbps for loss in few) == max(cost[3] for cost in tried.values())


def test_a_gateway_on_an_island_brings_in_its_access_points():
    mesh = replace(city(), relays=(*city().relays[:4], Site("r4", 9000, 0), city().relays[5]))
    assert likely_roof(mesh) == 5
    without, cabled = (prospect(mesh, roof, seconds=0.2, seed=0, reserve=True) for roof in (None, 5))
    assert (without.gateway, without.score.access_points) == (None, 3)
    assert (cabled.gateway, cabled.score.access_points, cabled.score.floor) == ("r5", 4, 3)
