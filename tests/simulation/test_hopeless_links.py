"""Links that lose most of their packets, with no node failing."""

import pytest

from lanterncast.model.mesh import AccessPoint, Mesh, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from tests.simulation.stories import running, sketch


@pytest.mark.parametrize("loss", [0.45, 0.65, 0.9])
@pytest.mark.parametrize("passes_on", [True, False], ids=["a sender", "a listener"])
def test_f2040_mending_a_bad_link_costs_no_neighbour_its_base_layer(loss, passes_on, tmp_path):
    """The gateway has one slot. Its child m loses nothing, and its child f most of what it is sent."""
    mesh = sketch("gm", "gfb" if passes_on else "gf", asks=1)
    rows = [Row(None, ((0,),), ((0, 119),)), Row(0, (), ((1, 119),))]
    rows += [Row(0, ((10,),) * passes_on, ((2, 119),)), *[Row(2, (), ((3, 119),))] * passes_on]
    with running(mesh, tmp_path, clean=False, first_plan=Plan(1, 4, tuple(rows)), keep_plan=True) as city:
        city.do("kill", controllers=[0, 1, 2])
        city.do("loss", rate=loss, links=[["g", "f"]], one_way=True)
        city.wait(12)
    assert city.report.longest_outage_s == 0


def with_a_mast(mesh, roofs):
    """Its roofs make control turns as rare as in a city."""
    mast, *leaves = added = range(len(mesh.relays), len(mesh.relays) + 1 + roofs)
    sites = tuple(Site(f"roof{relay}", -5000, relay) for relay in added)
    points = tuple(AccessPoint(f"at-roof{relay}", relay, 1) for relay in added)
    links = ((0, mast), *((mast, leaf) for leaf in leaves))
    parts = mesh.relays + sites, mesh.links + links, mesh.access_points + points
    return Mesh(mesh.name, mesh.radio, mesh.layers, *parts)


@pytest.mark.parametrize("wait_s", [0, 6])
@pytest.mark.parametrize(
    ("way_in", "back"), [("m", 0.1), ("m", 0.8), ("b", 0.8)], ids=["one way", "both ways", "at its far end"]
)
def test_f2041_a_hamlet_is_lit_by_a_link_that_was_believed_hopeless(way_in, back, wait_s, tmp_path):
    """The plan feeds it from s, whose link fades. Then the one from n clears."""
    mesh = with_a_mast(sketch("ghsmb", "hn" + way_in), 100)
    s, m, n, entrance = (mesh.relay_index[name] for name in ("s", "m", "n", way_in))
    mesh = mesh.with_way_loss({(s, m): 0.5, (m, s): 0.5, (n, entrance): 0.8, (entrance, n): back})
    with running(mesh, tmp_path, clean=False) as city:
        city.wait(2)
        city.do("loss", rate=0.9, links=[["s", "m"]])
        city.wait(wait_s)
        city.do("loss", rate=0.1, links=[["n", way_in]])
        city.wait(8)
    assert [str(breach) for breach in city.report.breaches if breach.promise == 4] == []
