"""One small town, with its records and fields put wherever a map may put them."""

import json
import math

import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from tests.maps.test_importing import gateways, links, noted
from tests.maps.test_real_maps import fault, losses

PLACES = {"oak": (10.0, 20.0), "elm": (10.002, 20.001), "ash": (10.02, 20.0)}
"""Only oak and elm are within range of each other, and only oak and ash are linked."""
EDGES = [{"source": "oak", "target": "ash"}]


def sites(**extras):
    return [
        {"id": name, "lat": lat, "lon": lon} | extras.get(name, {}) for name, (lat, lon) in PLACES.items()
    ]


def table(heading, *cells, names=PLACES):
    rows = zip(names, PLACES.values(), cells, strict=True)
    return f"id,lat,lon,{heading}\n" + "".join(
        f"{name},{lat},{lon},{cell}\n" for name, (lat, lon), cell in rows
    )


@pytest.mark.parametrize(
    ("name", "joined", "fed"),
    [
        ("dead-link.json", {"oak-elm"}, {"oak"}),
        ("cable.json", {"elm-ash"}, {"oak"}),
        ("nested-links.json", {"oak-ash"}, {"oak"}),
        ("site-type.csv", {"oak-elm", "elm-ash"}, {"oak"}),
    ],
)
def test_each_map_gives_its_links_and_gateways(name, joined, fed):
    """J2 and J4."""
    assert (links(fault(name)), gateways(fault(name))) == (joined, fed)


@pytest.mark.parametrize("name", ["nested-position.json", "wrapped.json"])
def test_sites_are_found_under_any_key_and_positions_in_any_object(name):
    """J4."""
    oak, elm = (mesh := fault(name)).relays
    assert links(mesh) == {"oak-elm"} and math.hypot(oak.x - elm.x, oak.y - elm.y) == pytest.approx(
        333, abs=2
    )


@pytest.mark.parametrize(
    "place",
    [
        lambda lat, lon: {"where": {"lat": lat, "lon": lon}},
        lambda lat, lon: {"description": {"location": {"latitude": lat, "longitude": lon}}},
        lambda lat, lon: {"owner": {"lat": 1, "lon": 1}, "geoPoint": {"lat": lat, "lng": lon}},
        lambda lat, lon: {"roofLatitude": lat, "roofLongitude": lon},
        lambda lat, lon: {"wgs_lat": lat, "wgs_lon": lon},
        lambda lat, lon: {"loc": [lat, lon]},
        lambda lat, lon: {"lngLat": [lon, lat]},
        lambda lat, lon: {"lonlat": f"{lon}, {lat}"},
        lambda lat, lon: {"location": f"{lat},{lon}"},
        lambda lat, lon: {"location": "12 Mill Lane", "geo": {"type": "Point", "coordinates": [lon, lat]}},
        lambda lat, lon: {"x": 640, "y": 220, "location": {"lat": lat, "lon": lon}},
        lambda lat, lon: {"lat": lat, "lon": lon} if lat == 10 else {"location": {"lat": lat, "lon": lon}},
        lambda lat, lon: {"geometry": {"x": lon, "y": lat}},
        lambda lat, lon: {"position": {"x": 640, "y": 220.5}, "lat": lat, "lon": lon},
    ],
)
def test_a_position_may_be_anywhere_in_its_record(imported, place):
    mesh, _ = imported([{"id": name} | place(*at) for name, at in PLACES.items()])
    expected, _ = imported(sites())
    assert (mesh.relays, mesh.origin) == (expected.relays, expected.origin)


def keyed(records):
    return {record.pop("id"): record for record in records}


def layer(records):
    features = [
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [r["lon"], r["lat"]]}, "id": r["id"]}
        for r in records
    ]
    return {"type": "FeatureCollection", "features": features}


@pytest.mark.parametrize(
    "document",
    [
        {"reply": {"city": {"roofList": sites(), "hopList": EDGES}}, "users": [{"id": 7, "name": "jo"}]},
        {"topology": {"nodes": keyed(sites()), "edges": {"e1": EDGES[0]}}},
        {"roofs": keyed(sites()), "radio_links": EDGES, "flows": [{"src": "oak", "dst": "elm"}]},
        {"relays": sites(), "links": [["oak", "ash"]]},
        {"towers": sites()[:1], "homes": sites()[1:], "pois": [{"lat": 1, "lon": 1}], "links": EDGES},
        {"regions": [{"id": "n", "nodes": sites()[:2]}, {"id": "s", "nodes": sites()[2:], "links": EDGES}]},
        {"nodes": sites(), "adjacency": {"oak": ["ash"], "elm": []}},
        {"nodes": sites(), "links": [{"endpoints": [{"id": "oak"}, {"id": "ash"}]}]},
        {"nodes": sites(), "links": [{"roofA": "oak", "roofB": "ash"}]},
        {
            "nodes": sites(),
            "links": [{end: {"site": {"identification": {"id": name}}} for end, name in EDGES[0].items()}],
        },
        {"elements": {"nodes": [{"data": site} for site in sites()], "edges": [{"data": EDGES[0]}]}},
        {"nodes": layer(sites()), "links": EDGES},
        [*sites(), *EDGES],
        sites(oak={"neighbors": ["ash", "elsewhere", "far"]}),
        sites(oak={"peers": {"ash": {"tq": 1}}}, ash={"peers": {"oak": 255}}),
        sites(oak={"links": [{"id": 1, "to": "ash"}]}),
        sites(oak={"radios": [{"band": 5, "links": [{"remote_ip": "10.0.0.3", "hostname": "ash"}]}]}),
        sites(ash={"parent": "oak"}),
        keyed(sites(oak={"links": [{"neighbour": "ash"}]})),
        table("Connected to", "ash", "", "oak; elsewhere"),
        table("parent_id", "", "", "oak"),
    ],
)
def test_lists_and_links_may_be_anywhere_in_their_file(imported, document):
    mesh, _ = imported(document)
    assert (list(mesh.relay_index), links(mesh), bool(mesh.origin)) == (list(PLACES), {"oak-ash"}, True)


def test_nested_links_have_a_quality_a_type_and_a_status(imported):
    listed = [{"id": "ash", "quality": 0.8}, {"id": "elm", "type": "vpn"}]
    mesh, _ = imported(sites(oak={"links": listed}, elm={"links": [{"id": "ash", "status": "down"}]}))
    assert losses(mesh) == {"oak-ash": 0.2}


def test_a_count_of_links_is_no_link_and_a_list_of_links_overrules_a_parent(imported):
    assert links(imported(table("links", 3, 3, 1, names="123"))[0]) == {"1-2"}
    assert links(imported(table("floors", 3, 3, 1, names="123"))[0]) == {"1-2"}
    assert links(imported(sites(elm={"parent": "oak"}), EDGES)[0]) == {"oak-ash"}


@pytest.mark.parametrize(
    ("document", "pointers"),
    [
        (sites(oak={"sees": ["ash"]}), {"columns": [("neighbours", "sees")]}),
        (sites(oak={"sees": [{"who": "ash"}]}), {"records": [("links", "sees")]}),
        (sites(oak={"rssi": {"ash": -60}}), {"columns": [("neighbours", "rssi")]}),
        (table("fed by", "", "", "oak"), {"columns": [("neighbours", "Fed By")]}),
        (
            {"nodes": sites(), "hops": [{"here": {"n": "oak"}, "there": {"n": "ash"}}]},
            {"records": [("links", "hops")], "columns": [("source", "here.n"), ("target", "there.n")]},
        ),
    ],
)
def test_links_are_not_made_up_while_something_unread_names_sites(imported, document, pointers):
    with pytest.raises(UserError, match=r"(neighbours=HEADING|--records links=PATH).*--range-m"):
        imported(document)
    assert links(imported(document, **pointers)[0]) == {"oak-ash"}
    assert links(imported(document, range_m=400)[0]) == {"oak-elm"}


def test_of_two_lists_that_could_be_the_sites_the_user_picks(imported):
    document = {"data": {"built": sites()[:2], "sold": sites()[2:]}}
    with pytest.raises(UserError, match=r"'data.built' \(2\), 'data.sold' \(1\); give --records sites=PATH"):
        imported(document)
    for records in [("sites", "data.built")], [("ignore", "sold")]:
        mesh, notes = imported(document, records=records)
        assert (list(mesh.relay_index), noted(notes, "Lists in")) == (["oak", "elm"], ["data.sold"])
    with pytest.raises(UserError, match="no file has a list at 'biult'"):
        imported(sites(), records=[("sites", "biult")])


@pytest.mark.parametrize(
    ("working", "broken"),
    [
        ({"isAlive": True}, {"isAlive": False}),
        ({}, {"disabled": True}),
        ({"enabled": True, "link_up": 1}, {"enabled": True, "link_up": 0}),
        ({"flags": {"connected": "yes"}}, {"flags": {"connected": "no"}}),
        ({"status": {"value": "active"}}, {"status": {"value": "planned"}}),
        ({"oper_state": "up"}, {"oper_state": "down"}),
        ({"health": "ok"}, {"health": "dead"}),
        ({"is_wired": False}, {"is_wired": True}),
        ({"wireless": True}, {"wireless": False}),
        ({"carrier": "wifi"}, {"carrier": "Fibre"}),
        ({"connectionType": "WIRELESS"}, {"connectionType": "ETHERNET"}),
    ],
)
def test_a_link_that_is_down_or_a_cable_is_no_radio_link_however_that_is_said(imported, working, broken):
    edges = [EDGES[0] | working, {"source": "oak", "target": "elm"} | broken]
    assert links(imported(sites(), edges)[0]) == {"oak-ash"}


def test_a_word_that_only_looks_like_a_flag_is_left_unread(imported):
    mesh, notes = imported(sites(), [EDGES[0] | {"up": 20, "down": 100, "is_alive": False}])
    assert (links(mesh), noted(notes, "Fields of the links")) == ({"oak-ash"}, ["up", "down", "is_alive"])


def test_link_types_that_are_only_numbers_are_asked_about(imported):
    edges = "source,target,type\noak,ash,1\noak,elm,2\n"
    with pytest.raises(UserError, match=r"link types are radio: 1 \(1\), 2 \(1\); give --wired"):
        imported(sites(), edges)
    assert links(imported(sites(), edges, wired_types=("2",))[0]) == {"oak-ash"}
    assert links(imported(sites(), edges.replace("source,target", "a_node_name,z_node_name"))[0]) == {
        "oak-ash"
    }


@pytest.mark.parametrize(
    "document",
    [
        table("Device Role", "cpe", "cpe", "Gateway"),
        table("siteType", "DN", "CN", "POP"),
        table("Kategorie", "Zelle", "Zelle", "Gateway"),
        table("is_pop", "no", "", "yes"),
        sites(ash={"flags": {"uplink": True}}),
        sites(oak={"tags": ["solar"]}, ash={"tags": ["solar", "gateway"]}),
        {"gateways": sites()[2:], "cells": sites()[:2], "links": EDGES},
    ],
)
def test_a_gateway_is_found_however_it_is_marked(imported, document):
    assert gateways(imported(document)[0]) == {"ash"}


def test_devices_take_their_position_from_their_site(imported):
    devices = [{"id": f"{name}-{n}", "site": {"id": name}} for name in ("oak", "ash") for n in (1, 2)]
    mesh, _ = imported({"devices": devices, "sites": sites(), "links": [{"from": "oak-2", "to": "ash-1"}]})
    assert links(mesh) == {"oak-1-ash-1"} and len(mesh.relays) == 2 and mesh.origin


def test_what_stands_inside_a_site_is_neither_a_site_nor_its_name(imported):
    inside = {"host": {"name": "Jo Smith"}, "devices": [{"name": "omni", "lat": 10.0, "lon": 20.0}]}
    mesh, _ = imported([{"lat": lat, "lon": lon} | inside for lat, lon in PLACES.values()])
    assert list(mesh.relay_index) == ["site-1", "site-2", "site-3"]


def test_the_command_says_what_it_read_and_what_it_left_but_no_value(tmp_path, capsys):
    owner = {"owner": {"name": "Jo Smith", "phone": "555"}, "flags": {"online": True, "solar": True}}
    (tmp_path / "town.json").write_text(
        json.dumps({"roofs": sites(oak=owner), "links": EDGES, "users": [{}]})
    )
    assert main(["import", str(tmp_path / "town.json"), "-o", str(tmp_path / "mesh.json")]) == 0
    said = " ".join(capsys.readouterr().out.replace(f"{tmp_path}/", "").split())
    assert said.startswith(
        "Found 3 sites in town.json, under 'roofs' id=id; lat=lat; lon=lon; online=flags.online"
        " 1 link in town.json, under 'links' source=source; target=target"
        " Left unread 2 Fields of the sites in town.json, under 'roofs' (--column FIELD=HEADING)"
        " owner; flags.solar 1 Lists in town.json (--records sites=PATH or links=PATH) users"
    )
    assert "Smith" not in said + (tmp_path / "mesh.json").read_text()
