"""J22: routers name each other by host name or address, and no link is made up beside those listed."""

import pytest

from lanterncast.model.errors import UserError
from tests.maps.test_importing import links, noted


def nodes(listed, key="link_info", **of_ash):
    """Only oak and elm are within range of each other, so that links by distance would show."""
    return [
        {"node": "oak", "lat": "10.0", "lon": "20.0", key: listed},
        {"node": "elm", "lat": "10.002", "lon": "20.0", key: type(listed)()},
        {"node": "Ash", "lat": "10.02", "lon": "20.0", key: type(listed)(), **of_ash},
    ]


def link_info(hostname, **fields):
    return {"10.0.0.3": {"hostname": hostname, "linkType": "RF", "linkQuality": 1, **fields}}


@pytest.mark.parametrize(
    "document",
    [
        *(nodes(link_info(name)) for name in ("ash", "Ash.local.mesh", "mid1.ASH.local.mesh.", "ash.olsr")),
        {"nodeInfo": [{"data": node} for node in nodes(link_info("ash.local.mesh"))]},
        nodes(link_info("ash"), node="ash.mesh.example.org"),
        nodes(link_info(""), interfaces=[{"name": "wlan0", "ip": "10.0.0.3"}]),
        nodes({"10.0.0.3": {"linkQuality": 1}}, mesh_ip="10.0.0.3/8"),
        nodes([{"mac": "02:CA:FE:00:00:03", "tq": 255}], "neighbours", mac="02:ca:fe:00:00:03"),
        nodes(["ash.local.mesh"], "peers"),
        nodes("ash.local; gone.local", "neighbours"),
    ],
)
def test_a_neighbour_is_found_by_its_host_name_or_its_address(imported, document):
    mesh, _ = imported(document)
    assert mesh.links == ((0, 2),)


def test_so_are_the_ends_in_a_list_of_links(imported):
    sites = "name,lat,lon,IP address\noak,10,20,10.0.0.1\nelm,10.002,20,10.0.0.2\nash,10.02,20,10.0.0.3"
    mesh, _ = imported(sites, "from,to\noak.local.mesh,10.0.0.3")
    assert links(mesh) == {"oak-ash"}


@pytest.mark.parametrize("kind", ["DTD", "TUN", "WIREGUARD", "XLINK", "SUPERNODE"])
def test_only_an_rf_link_is_radio(imported, kind):
    cable = {"10.0.0.2": {"hostname": "dtdlink.elm.local.mesh", "linkType": kind}}
    mesh, notes = imported(
        nodes(link_info("ash.local.mesh", linkQuality=0.9, neighborLinkQuality=0.8) | cable)
    )
    assert mesh.way_loss == {(0, 2): 0.2, (2, 0): 0.1}
    assert (links(mesh), noted(notes, "Cable, VPN")) == ({"oak-Ash"}, ["oak to elm"])
    assert [each.pair for each in mesh.backhaul] == [(0, 1)]


@pytest.mark.parametrize(
    "document",
    [
        nodes(link_info("fir.local.mesh")),
        nodes(link_info("ash.north.example.org"), node="ash.south.example.org"),
        nodes(["10.0.0.3"], "neighbours", gateway_ip="10.0.0.3"),
        nodes([{"peer": "a7", "etx": 1.2}], "links"),
    ],
)
def test_neighbours_that_are_no_sites_stop_it_making_links_by_distance(imported, document):
    with pytest.raises(UserError, match=r"lists neighbours, but none .* --range-m"):
        imported(document)
    assert imported(document, range_m=400)[0].links == ((0, 1),)


def test_web_links_are_no_neighbours(imported):
    assert links(imported(nodes({"self": "https://example.org/oak"}, "links"))[0]) == {"oak-elm"}
