"""J21: a misplaced site draws no other site after it, and the links that it stretches are named."""

import pytest

from tests.maps.test_importing import apart_m, noted

CITY = [f"c{number},51.34{number},12.37" for number in range(4)]


def town(imported, others, *pairs):
    rows = "\n".join(["id,lat,lon", *CITY, *others, *(f"{name},," for name in "uvw")])
    return imported(rows, "\n".join(["from,to", "c0,c1", "c1,c2", "c2,c3", "far,twin", *pairs]))


@pytest.mark.parametrize(
    "pairs",
    [
        pytest.param(("far,u", "u,v", "v,c0", "v,c1"), id="its only placed neighbour is the stray"),
        pytest.param(("far,u", "u,c0", "u,c1"), id="one neighbour of three is"),
        pytest.param(("far,u", "u,c0"), id="one of two is"),
        pytest.param(("far,u", "u,v", "v,w", "w,c0"), id="the city is three links away"),
    ],
)
def test_a_site_with_no_position_stands_in_the_city(imported, pairs):
    mesh, notes = town(imported, ["far,52.866,11.265", "twin,52.866,11.266"], *pairs)
    assert apart_m(mesh, "u", "c0") < 400
    assert noted(notes, "no radio could span") == ["far to u (186 km)"]


@pytest.mark.parametrize("pairs", [("u,c0", "u,c1"), ("u,v", "u,w", "v,c0", "w,c1", "v,c2", "w,c2")])
def test_so_it_does_if_the_stray_is_within_a_radios_reach(imported, pairs):
    mesh, _ = town(imported, ["far,51.5,12.37", "twin,51.5,12.371"], "far,u", *pairs)
    assert apart_m(mesh, "u", "c0") < 400


def test_one_with_more_neighbours_in_a_village_stands_there(imported):
    mesh, notes = town(imported, ["far,52.866,11.265", "twin,52.866,11.266"], "far,u", "twin,u", "u,c0")
    assert apart_m(mesh, "u", "far") < 400
    assert noted(notes, "no radio could span") == ["c0 to u (186 km)"]


def test_a_link_between_given_positions_is_named_too_and_stays(imported):
    mesh, notes = imported("id,x (m),y (m)\noak,0,0\nelm,9000,0\nash,90000,0", "from,to\noak,elm\nelm,ash")
    assert (len(mesh.links), noted(notes, "no radio could span")) == (2, ["elm to ash (81 km)"])
