from dataclasses import replace

from msgspec import structs

from lanterncast.maps.generate import generate_city
from lanterncast.model.plan import Plan, Row
from lanterncast.protocol.jobs import vet
from lanterncast.simulation import simulation
from tests.simulation.stories import running, sketch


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


RING, FAR = 56, 20
"""The gateway is relay 0, and the only viewers are at relay `FAR`."""


def ring_plan(*, short_way):
    """All send the base layer. The second goes the short way at a hop a frame, or the long way in order."""
    rows = []
    for place in range(RING):
        first = 3 * (-place % 28)
        parent = place - 1 if 0 < place < FAR + short_way else (place + 1) % RING if place else None
        carries = place < FAR if short_way else not 0 < place <= FAR
        rows.append(Row(parent, ((first,), (first + 1, first + 2))[: 1 + carries], ((place % 8, 119),)))
    return Plan(1, 8, tuple(rows))


def test_a_layer_that_moves_to_a_long_new_branch_loses_no_picture(tmp_path, monkeypatch):
    names = "".join(chr(0x100 + place) for place in range(RING))
    ring = sketch(names + names[0], gateways=names[0], asks=2)
    ring = replace(ring, layers=ring.layers[:2], access_points=(ring.access_points[FAR],))
    wanted = [ring_plan(short_way=True)]
    monkeypatch.setattr(simulation, "run_job", lambda mesh, job, options: vet(mesh, job, wanted[-1]))
    with running(ring, tmp_path) as city:
        city.wait(2)
        wanted.append(ring_plan(short_way=False))
        city.wait(10)
        assert city.plan.rows == wanted[-1].rows and city.layers(FAR) == 2
    assert city.report.unasked_switches_per_min_max == 0
