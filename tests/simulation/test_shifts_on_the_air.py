from dataclasses import replace

from msgspec import structs

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Radio
from lanterncast.protocol.jobs import vet
from lanterncast.protocol.stream import longest_bridge_hops
from lanterncast.simulation import simulation
from tests.simulation.stories import running, two_ways_round


def test_shifts_lift_the_worst_served_above_the_floor_and_cost_no_picture_of_it(tmp_path):
    town = generate_city(60, seed=1)
    town = replace(town, access_points=tuple(structs.replace(point, asks=5) for point in town.access_points))
    with running(town, tmp_path) as city:
        for _ in range(450):
            city.wait(0.1)
            assert min(city.layers(point.relay) for point in town.access_points) >= 4
    assert city.report.worst_served_mbps > 1.1 * town.layers[3].mbps
    assert city.report.longest_outage_s == 0
    assert city.report.unasked_switches_per_min_max <= 3


def test_a_layer_that_moves_to_a_long_new_branch_loses_no_picture(tmp_path, monkeypatch):
    mesh, before, after = two_ways_round(20, longest_bridge_hops(Radio()) + 1)
    plans = [before]
    monkeypatch.setattr(simulation, "run_job", lambda mesh, job, options: vet(mesh, job, plans[-1]))
    with running(mesh, tmp_path) as city:
        city.wait(2)
        plans.append(after)
        city.wait(10)
        assert city.plan.rows == after.rows and city.layers(20) == 2
    assert city.report.unasked_switches_per_min_max == 0
