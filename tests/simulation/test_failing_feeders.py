"""F1022: a listener's base layer is mended by any sender that can, when the one that it asks cannot."""

from dataclasses import replace

import pytest

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from tests.simulation.stories import running, sketch

G, STANDBY, X, PARENT = range(4)
WHOLE = (1, 2, 2, 4)


def row(relay, parent, first_slot=0, layers=0):
    slots = iter(range(first_slot, 119))
    held = tuple(tuple(next(slots) for _ in range(size + (layers > 1))) for size in WHOLE[:layers])
    return Row(parent, held, ((4 * relay, 119),))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_standby_that_is_heard_best_and_is_itself_starved_starves_nobody(seed, tmp_path):
    """The standby is first with stamps too, since its one slot comes before the parent's."""
    rows = row(G, None, 0, 3), row(STANDBY, G, 20, 1), row(X, PARENT), row(PARENT, G, 40, 3)
    mesh = sketch("gsx", "gpx")
    mesh = replace(mesh, access_points=(mesh.access_points[X],))
    with running(mesh, tmp_path, seed=seed, first_plan=Plan(1, 16, rows), keep_plan=True) as city:
        city.do("loss", rate=0.15, links=[["p", "x"]])
        city.do("loss", rate=0.5, links=[["g", "s"]], one_way=True)
        city.do("loss", rate=1, links=[["s", "g"]], one_way=True)
        city.wait(15)
    assert city.report.longest_outage_s == 0


def test_a_listener_keeps_its_upper_layers_beside_a_sender_that_cannot_hear_it(tmp_path):
    mesh = sketch("gba", "ga").with_way_loss({(1, 2): 0.15, (2, 1): 0.15, (0, 2): 0.05, (2, 0): 0.99})
    with running(mesh, tmp_path) as city:
        city.wait(15)
    assert city.report.worst_served_mbps == mesh.layers[-1].mbps
