"""The ways in which community maps are really written. The files in faults/ are made up after such maps."""

import json
import tracemalloc
import zipfile
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.tools.maps.importing import ImportOptions, import_mesh

FAULTS = Path(__file__).parent / "faults"
SITES = (FAULTS / "weak.sites.csv").read_text()
PLACES = {"hall": (11.4, 48.2), "mill": (11.402, 48.2015), "barn": (11.4, 48.203)}
CHAIN = {"hall-mill", "mill-barn"}


@pytest.fixture
def imported(imported):
    return lambda *contents, **options: imported(*contents, **options)[0]


def fault(*names, **options):
    return import_mesh([FAULTS / name for name in names], ImportOptions(**options))[0]


def losses(mesh):
    return {
        f"{mesh.relays[a].id}-{mesh.relays[b].id}": dict(mesh.link_loss).get((a, b), 0) for a, b in mesh.links
    }


def gateways(mesh):
    return {site.id for site in mesh.relays if site.gateway}


@pytest.mark.parametrize(
    ("names", "links", "fed"),
    [
        (["shared-roof.geojson"], CHAIN, {"hall"}),
        (["node1-id.geojson"], {"hall-mill-b"}, {"hall"}),
        (["unlisted-servers.meshviewer.json"], {"aa01-aa02", "aa02-aa03", "bb01-bb02"}, {"aa01", "bb01"}),
        (["etx-1024.netjson.json"], CHAIN, {"mill"}),
        (["terragraph.json"], {"mill-1-hall-1"}, {"mill-1"}),
        (["array.json"], {"hall-mill"}, {"mill"}),
        (["supernode.csv"], CHAIN, {"hall", "mill"}),
        (["weak.sites.csv", "other-headers.links.csv"], CHAIN, {"hall"}),
    ],
)
def test_each_map_gives_its_links_and_gateways(names, links, fed):
    mesh = fault(*names)
    assert (set(losses(mesh)), gateways(mesh)) == (links, fed)
    assert mesh.origin or "netjson" in names[0]


def test_gateways_from_a_role_are_listed_and_can_be_turned_off(tmp_path, capsys):
    command = ["import", str(FAULTS / "supernode.csv"), "--gateway", "hall", "-o", str(tmp_path / "m.json")]
    assert main(command) == 0
    assert "by their role or type (--no-inferred-gateways)\n           hall; mill" in capsys.readouterr().out
    assert main([*command, "--no-inferred-gateways", "--status", "To be installed=up"]) == 0
    mesh = load_mesh(tmp_path / "m.json")
    assert (list(mesh.relay_index), gateways(mesh)) == (["hall", "mill", "barn", "oast"], {"hall"})


def test_a_strange_status_among_known_ones_is_asked_about(imported):
    sites = "id,lat,lon,status\nhall,48.2,11.4,Installed\nmill,48.2015,11.402,Phase 2\n"
    sites += "kiln,48.2,11.401,No Reply\n"
    with pytest.raises(UserError, match=r"line 3: .*'Phase 2' \(1\); give --status"):
        imported(sites)
    assert list(imported(sites, statuses=(("phase 2", True),)).relay_index) == ["hall", "mill"]
    assert list(imported(sites, statuses=(("phase 2", False),)).relay_index) == ["hall"]
    assert len(imported("id,lat,lon,state\nhall,48.2,11.4,NY\nmill,48.2015,11.402,NJ\n").relays) == 2


def test_a_map_with_no_radio_link_is_refused_and_names_the_cure(imported):
    with pytest.raises(UserError, match=r"no link is marked as radio \(2 of type 'other'\); --radio TYPE"):
        fault("all-other.meshviewer.json")
    mesh = fault("all-other.meshviewer.json", radio_types=("other",))
    assert (losses(mesh), gateways(mesh)) == ({"aa01-aa02": 0.65, "aa02-aa03": 0.6}, {"aa01"})
    with pytest.raises(UserError, match=r"no radio link is left.*unknown id: 1, such as '1 to 2'"):
        imported(SITES, "source,target\n1,2\n")


def test_a_next_hop_that_is_a_neighbours_interface_is_no_tunnel(imported):
    document = json.loads((FAULTS / "unlisted-servers.meshviewer.json").read_text())
    document["nodes"][2]["gateway_nexthop"] = document["links"][1]["source_addr"] = "02:00:00:00:77:01"
    assert gateways(imported(document)) == {"aa01", "bb01"}
    for node in document["nodes"]:
        node["gateway_nexthop"] = "mesh0"
    assert len(gateways(imported(document))) == 1


def test_the_sectors_of_a_terragraph_site_are_one_relay(imported):
    document = json.loads((FAULTS / "terragraph.json").read_text())
    document["nodes"].insert(0, {"name": "mill-0", "site_name": "mill", "pop_node": False})
    document["links"] = [
        {"a_node_name": "hall-1", "z_node_name": "mill-0", "link_type": 1},
        {"a_node_name": "mill-0", "z_node_name": "mill-1", "link_type": 2},
    ]
    mesh = imported(document)
    assert (set(losses(mesh)), gateways(mesh), len(mesh.relays)) == ({"mill-1-hall-1"}, {"mill-1"}, 2)


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ((FAULTS / "tiny.gml").read_text(), "this is GML"),
        ("<graphml><graph/></graphml>", "this is GraphML"),
        ("graph [\n node [\n id 0\n ]\n]\n", "Graph Modelling Language"),
        ('digraph topology {\n"a" -> "b"\n}\n', "DOT"),
        ("here;there\nhall;mill\n", "its headings are 'here', 'there', and --column"),
        ("id,here,there\n1,hall,mill\n", "its headings are 'id', 'here', 'there'"),
        ({"links": [{"here": "hall", "there": "mill"}]}, "no link has a source.*'here', 'there'"),
        ({"next": "https://example.org/?page=2", "results": [{"id": "a"}]}, "one page of a longer list"),
        ("source,target\n", "there is no link in it"),
        ({"roofs": []}, "its keys are 'roofs'"),
    ],
)
def test_a_file_that_is_not_understood_is_named_for_what_it_is(imported, content, cause):
    with pytest.raises(UserError, match=cause):
        imported(SITES, content)


def test_ids_and_words_survive_a_spreadsheet(imported):
    sites = "id,lat,lon,role\n120,48.2,11.4,\uff47\uff57\nmill,48.2015,11.402,\nbarn,48.203,11.4,\n"
    mesh = imported(sites, "from,to\n1.20E+02,mill.\nmill,barn\n")
    assert (set(losses(mesh)), gateways(mesh)) == ({"120-mill", "mill-barn"}, {"120"})


def test_columns_can_be_mapped_or_ignored(imported):
    table = "here,there,source,tq\nhall,mill,survey,0.5\nmill,barn,guess,0.5\n"
    columns = (("source", "Here"), ("target", "there"), ("ignore", "tq"))
    assert losses(imported(SITES, table, columns=columns)) == dict.fromkeys(CHAIN, 0)
    with pytest.raises(UserError, match="no file has a heading like 'hear'"):
        imported(SITES, columns=(("source", "hear"),))


@pytest.mark.parametrize(
    "place",
    [
        lambda lon, lat: {"coordinates": [lon, lat, 30]},
        lambda lon, lat: {"latlng": [lat, lon]},
        lambda lon, lat: {"position": {"lat": lat, "long": lon}},
        lambda lon, lat: {"geometry": {"type": "Point", "coordinates": [lon, lat]}},
    ],
)
@pytest.mark.parametrize(
    "wrap", [list, lambda nodes: {"results": nodes}, lambda nodes: {"nodes": {n.pop("id"): n for n in nodes}}]
)
def test_a_json_list_gives_the_same_sites_as_a_table(imported, place, wrap):
    nodes = [{"id": name, "gateway": name == "hall"} | place(*at) for name, at in PLACES.items()]
    edges = [{"from": "hall", "to": "mill"}, {"from_device": {"id": "mill"}, "to_device": {"id": "barn"}}]
    mesh = imported(wrap(nodes), edges)
    assert (mesh.relays, set(losses(mesh))) == (imported(SITES).relays, CHAIN)


def test_applicants_with_neither_a_status_nor_a_link_are_not_relays(imported):
    nodes = [{"id": name, "coordinates": at} for name, at in PLACES.items()]
    nodes[0]["status"] = "Installed"
    edges = [{"from": "hall", "to": "mill", "status": "active"}]
    assert list(imported(nodes, edges).relay_index) == ["hall", "mill"]
    assert len(imported(nodes, edges, statuses=(("", True),)).relays) == 3


def test_links_may_count_their_ends_along_the_list_of_nodes(imported):
    edges = [{"source": 0, "target": 1, "tq": 1.25}, {"source": 1, "target": 2, "tq": 1}]
    edges += [{"source": 0, "target": 2, "tq": 1, "vpn": True}]
    mesh = imported({"batadv": {"nodes": [{"id": name} for name in PLACES], "links": edges}})
    assert losses(mesh) == {"hall-mill": 0.2, "mill-barn": 0}


def test_a_line_whose_fields_name_no_site_is_joined_where_it_is_drawn(imported):
    document = json.loads((FAULTS / "node1-id.geojson").read_text())
    document["features"][3]["properties"] = {"NODE1_ID": 17, "NODE2_ID": 18}
    assert set(losses(imported(document))) == {"hall-mill-a"}


def test_a_line_to_an_offline_site_does_not_jump_to_the_next_roof(imported):
    document = json.loads((FAULTS / "shared-roof.geojson").read_text())
    document["features"][2]["geometry"]["coordinates"][1] += 0.0001
    with pytest.raises(UserError, match="no radio link is left"):
        imported(document)


def test_kml_folders_say_what_is_planned(imported):
    def folder(title, *names):
        mark = "<Placemark><name>{}</name><Point><coordinates>{},{}</coordinates></Point></Placemark>"
        return f"<Folder><name>{title}</name>{''.join(mark.format(n, *PLACES[n]) for n in names)}</Folder>"

    kml = f"<kml>{folder('Down town', 'hall', 'mill')}{folder('Potential Nodes', 'barn')}</kml>"
    assert list(imported(kml).relay_index) == ["hall", "mill"]


@pytest.mark.parametrize(
    ("headings", "lossy", "clear"),
    [
        ("quality", "0.8", "1"),
        ("quality", "80", "100"),
        ("TQ", "204", "255"),
        ("LQ,NLQ", "0.9,0.8", "1,1"),
        ("ETX", "1.5625", "1.0"),
        ("ETX", "1600", "1024"),
        ("ETX", "1 600", "1 024"),
        ("loss", "0.2", "0"),
        ("packet loss", "20", ""),
        ("loss_pct,Loss (dB)", "20,0.9", "0,0.9"),
    ],
)
def test_every_measure_of_a_link_becomes_the_same_loss(imported, headings, lossy, clear):
    mesh = imported(SITES, f"source,target,{headings}\nhall,mill,{lossy}\nmill,barn,{clear}\n")
    assert losses(mesh) == {"hall-mill": 0.2, "mill-barn": 0}


@pytest.mark.parametrize(
    ("header", "lossy", "clear"),
    [
        ({"metric": "ETX"}, {"cost": 1.5625}, {"cost": 1}),
        ({"metric": "TQ"}, {"cost": 1.25}, {"cost": 1}),
        ({"protocol": "babel"}, {"cost": 400}, {"cost": 96}),
        (
            {"metric": "ETX"},
            {"cost": 1.25, "properties": {"link_quality": 1, "neighbor_link_quality": 0.8}},
            {},
        ),
    ],
)
def test_netjson_costs_become_loss(imported, header, lossy, clear):
    edges = [{"source": "hall", "target": "mill"} | lossy, {"source": "mill", "target": "barn"} | clear]
    mesh = imported(header | {"nodes": [{"id": name} for name in PLACES], "links": edges})
    assert losses(mesh) == {"hall-mill": 0.2, "mill-barn": 0}


def test_a_link_is_its_best_radio_in_its_worse_direction(imported):
    rows = ["hall,mill,0.3", "hall,mill,0.9", "mill,hall,0.8"]
    for order in (rows, rows[::-1]):
        assert losses(imported(SITES, "\n".join(["source,target,lq", *order]))) == {"hall-mill": 0.2}
    assert losses(fault("weak.sites.csv", "weak.links.csv"))["hall-barn"] == 0.7


@pytest.mark.parametrize("millions", [5, 20])
def test_a_kmz_of_empty_tags_is_refused_before_it_is_parsed(tmp_path, millions):
    with zipfile.ZipFile(tmp_path / "a.kmz", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("doc.kml", b"<kml>" + b"<a/>" * millions * 1_000_000 + b"</kml>")
    tracemalloc.start()
    try:
        with pytest.raises(UserError, match="past the limit"):
            import_mesh([tmp_path / "a.kmz"])
        assert tracemalloc.get_traced_memory()[1] < 100 << 20
    finally:
        tracemalloc.stop()
