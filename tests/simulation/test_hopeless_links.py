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


@pytest.mark.parametrize(
    ("way_in", "back"), [(2, 0.1), (2, 0.8), (3, 0.8)], ids=["one way", "both ways", "at its far end"]
)
def test_f2041_hamlets_are_lit_by_links_that_were_believed_hopeless(way_in, back, tmp_path):
    """Each is a hill, a sender, two roofs and an idle relay. The sender's link fades; the other clears."""
    hamlets = "ABCDE", "FGHIJ", "KLMNO", "PQRST"
    used, idle = [each[1:3] for each in hamlets], [each[4] + each[way_in] for each in hamlets]
    paths = *("g" + each[:4] for each in hamlets), *(each[0] + each[4] for each in hamlets), *idle
    mesh = with_a_mast(sketch(*paths), 150)
    rates = dict.fromkeys([*used, *(way[::-1] for way in used)], 0.5)
    rates |= dict.fromkeys(idle, 0.8) | {way[::-1]: back for way in idle}
    mesh = mesh.with_way_loss({tuple(map(mesh.relay_index.get, way)): rate for way, rate in rates.items()})
    with running(mesh, tmp_path, clean=False) as city:
        city.wait(2)
        city.do("loss", rate=0.9, links=[*map(list, used)])
        city.wait(4)
        city.do("loss", rate=0.1, links=[*map(list, idle)])
        city.wait(7)
    assert [str(breach) for breach in city.report.breaches if breach.promise == 4] == []


def test_f2603_a_link_inside_a_faint_hamlet_clears_with_its_way_in(tmp_path):
    """Each is a hill, a barn, a mill, a shed and a farm. The barn feeds the shed through the mill."""
    hamlets = "ABCDE", "FGHIJ", "KLMNO", "PQRST"
    ways_in, used, idle = ([each[at : at + 2] for each in hamlets] for at in (0, 1, 3))
    mesh = with_a_mast(sketch(*("g" + each + each[1] for each in hamlets), asks=1), 150)
    rates = dict.fromkeys([*ways_in, *used], 0.5) | dict.fromkeys(idle, 0.95)
    rates |= {way[::-1]: rate for way, rate in rates.items()}
    mesh = mesh.with_way_loss({tuple(map(mesh.relay_index.get, way)): rate for way, rate in rates.items()})
    with running(mesh, tmp_path, clean=False) as city:
        city.wait(2)
        city.do("loss", rate=0.9, links=[*map(list, used)])
        city.wait(6)
        city.do("loss", rate=0.1, links=[*map(list, ways_in + idle)])
        city.wait(8)
    assert [str(breach) for breach in city.report.breaches if breach.promise == 4] == []
