import contextlib
import json
import math
import zipfile

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.tools.maps.importing import ImportOptions, import_mesh

SITES = """id,lat,lon,role
mill,52.5000,13.4000,gateway
school,52.5020,13.4010,
bakery,52.5040,13.4030,
"""
LINKS = "source,target\nmill,school\nschool,bakery\n"
PLACES = {"mill": [13.4, 52.5], "school": [13.401, 52.502], "bakery": [13.403, 52.504]}


def links(mesh):
    return {f"{mesh.relays[a].id}-{mesh.relays[b].id}" for a, b in mesh.links}


def gateways(mesh):
    return {site.id for site in mesh.relays if site.gateway}


def apart_m(mesh, a, b):
    a, b = (mesh.relays[mesh.relay_index[name]] for name in (a, b))
    return math.hypot(a.x - b.x, a.y - b.y)


def noted(notes, words):
    (note,) = (note for note in notes if words in note.text)
    return note.items


def feature(kind, coordinates, **properties):
    return {
        "type": "Feature",
        "geometry": {"type": kind, "coordinates": coordinates},
        "properties": properties,
    }


def test_sites_and_links_become_relays_at_their_true_distances(imported):
    mesh, _ = imported(SITES + "north,52.6,13.4,\neast,52.5,13.5,\n", LINKS)
    assert (links(mesh), gateways(mesh)) == ({"mill-school", "school-bakery"}, {"mill"})
    # The lengths of a tenth of a degree on WGS 84, at these latitudes.
    assert apart_m(mesh, "mill", "north") == pytest.approx(11_127.8, abs=1)
    assert apart_m(mesh, "mill", "east") == pytest.approx(6_791.0, abs=1)
    assert [(point.id, point.asks) for point in mesh.access_points[:2]] == [("ap-mill", 5), ("ap-school", 5)]


def test_a_town_on_the_180th_meridian_stays_in_one_piece(imported):
    mesh, _ = imported("id,lat,lon\nwest,-16.8,179.999\neast,-16.8,-179.999\n")
    assert apart_m(mesh, "west", "east") == pytest.approx(213, abs=1)


@pytest.mark.parametrize(
    "saved",
    [
        "\ufeff" + SITES.replace("\n", "\r\n"),
        SITES.replace(",", ";").replace(".", ","),
        "sep=\t\n" + SITES.replace(",", "\t"),
        "Our roofs, 2024\n\n" + SITES + ",,,\n\n",
        SITES.replace("id,lat,lon,role", " Node ID , Latitude (°) , LNG , Type "),
        SITES.replace("52.5000,13.4000", "52°30'N,13° 24' 0\" E"),
        SITES.replace("lat,lon", "Y,X"),
        SITES.replace("mill", "mill\0\0"),
        SITES + SITES + "Total,157.5,40.2,\n",
        "WKT,name,gateway\n"
        + "".join(f"POINT ({x} {y}),{n},{n == 'mill'}\n" for n, (x, y) in PLACES.items()),
    ],
)
def test_a_table_gives_the_same_mesh_however_it_was_saved(imported, saved):
    assert mesh_json(imported(saved, LINKS)[0]) == mesh_json(imported(SITES, LINKS)[0])


@pytest.mark.parametrize("point", ["MULTIPOINT (({} {}))", "MULTIPOINT ({} {})", "MultiPointZ (({} {} 30))"])
@pytest.mark.parametrize(
    "lines", ['"MULTILINESTRING (({}),({}))"', '"MultiLineString (({}))"\n"LINESTRING ({})"']
)
def test_well_known_text_may_have_several_parts(imported, point, lines):
    sites = "".join(f"{point.format(*place)},{name},{name == 'mill'}\n" for name, place in PLACES.items())
    mill, school, bakery = ("{} {}".format(*place) for place in PLACES.values())
    drawn = lines.format(f"{mill}, {school}", f"{school}, {bakery}")
    mesh, _ = imported(f"WKT,name,gateway\n{sites}", f"WKT\n{drawn}\n")
    assert mesh_json(mesh) == mesh_json(imported(SITES, LINKS)[0])


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "no header row"),
        ("id,lat,lon\n", "no site"),
        ("id,lat\na,52.5\n", "both a lat and a lon"),
        ("id,lat,lon\na,52,5,13,4\n", "line 2: 5 cells under 3 headings"),
        ("id,lat,lat,lon\n", "two columns are called 'lat'"),
        ('id,lat,lon\n"a,1,1\nb,2,2\nc,3,3\n', "quote mark"),
        ("id,lat,lon,gateway\na,52.5,13.4,maybe\n", "line 2: gateway is 'maybe'"),
        ("id,lat,lon,asks\na,52.5,13.4,9\n", "1 to 5 layers, not 9"),
        ("id;x;y\na;1,234;5\n", "could mean decimals or thousands"),
        ("id,lat,lon\na,north,east\n", "line 2: this position, like most"),
        ("id,lat,lon\na,5820000,390000\n", "not degrees"),
        ("id,lat,lon,status\na,52.5,13.4,planned\n", "every site is offline"),
        ('{"nodes": [{"id": "a"}]}', "no field was taken for a position"),
        ('{"nodes": [3]}', r"nodes\[0\] is not an object"),
        ('{"type": "FeatureCollection", "crs": {"properties": {"name": "EPSG:3857"}}}', "save it as WGS 84"),
        ('<!DOCTYPE kml [<!ENTITY a "b">]><kml>&a;</kml>', "DOCTYPE"),
        ("<kml><NetworkLink/></kml>", "not fetched"),
        ("<kml><Placemark>", "not KML"),
    ],
)
def test_a_file_that_cannot_be_understood_is_refused_with_its_cause(imported, text, cause):
    with pytest.raises(UserError, match=cause):
        imported(text)


def test_each_bad_link_is_dropped_under_its_own_reason(imported):
    sites = SITES.replace("role", "role,status") + "kiosk,52.501,13.4,,offline\n"
    mesh, notes = imported(sites, LINKS + "school,mill\nmill,mill\nmill,castle\nmill,kiosk\nbakery,\n")
    assert links(mesh) == {"mill-school", "school-bakery"}
    assert noted(notes, "Repeats of a link") == ["school to mill"]
    assert noted(notes, "to itself") == ["mill"]
    assert noted(notes, "unknown id") == ["mill to castle"]
    assert noted(notes, "Links that are offline") == ["mill to kiosk"]
    assert noted(notes, "lack an end")[0].endswith("line 8")
    assert noted(notes, "Sites that are offline") == ["kiosk"]


@pytest.mark.parametrize(
    ("heading", "good", "bad"),
    [("quality", "0.9", "0.02"), ("quality", "90%", "2 %"), ("Quality (%)", "90", "1"), ("LQ %", "90%", "2")],
)
def test_a_quality_is_a_share_unless_its_cell_or_heading_says_percent(imported, heading, good, bad):
    mesh, notes = imported(SITES, f"source,target,{heading}\nmill,school,{good}\nschool,bakery,{bad}\n")
    assert (links(mesh), noted(notes, "quality below")) == ({"mill-school"}, ["school to bakery"])


def test_a_quality_that_cannot_be_read_is_not_passed_over_in_silence(imported):
    mesh, notes = imported(SITES, "source,target,tq\nmill,school,3\nschool,bakery,poor\nmill,bakery,n/a\n")
    assert len(mesh.links) == 3
    assert noted(notes, "neither 0 to 1") == ["mill to school", "school to bakery"]


def test_a_link_may_name_a_site_in_full_width_digits(imported):
    sites = SITES.replace("mill", "7")
    mesh, _ = imported(sites, "source,target\n\N{FULLWIDTH DIGIT SEVEN},school\n")
    assert links(mesh) == {"7-school"}


def test_without_links_the_range_decides_and_says_so(imported):
    mesh, notes = imported(SITES)
    assert links(mesh) == {"mill-school", "school-bakery"}
    assert noted(notes, "within 400 m of each other") == []
    assert links(imported(SITES, range_m=240)[0]) == {"mill-school"}


def test_a_swapped_site_is_put_right_and_a_stray_one_is_not_believed(imported):
    more = "swapped,13.4050,52.5050,\nstray,5.25,13.4,\nunset,0,0,\nblank,,,\nshed,52.5020,13.4010,\n"
    mesh, notes = imported(
        SITES + more + "a,52.51,13.41,\nb,52.52,13.42,\n", LINKS + "mill,stray\nbakery,stray\n"
    )
    assert noted(notes, "among the others") == ["swapped"]
    assert apart_m(mesh, "bakery", "swapped") < 200
    assert noted(notes, "stray over") == noted(notes, "stand amid") == ["stray"]
    assert apart_m(mesh, "mill", "stray") == pytest.approx(apart_m(mesh, "mill", "bakery") / 2, abs=0.2)
    assert noted(notes, "no radio link to one") == ["unset", "blank"]
    assert noted(notes, "share a position") == ["school", "shed"]


def test_a_whole_file_that_lands_in_antarctica_is_swapped_back(imported):
    mesh, notes = imported("id,lat,lon\na,-73.99,40.70\nb,-73.99,40.701\n")
    assert mesh.origin.lat == pytest.approx(40.7, abs=0.01)
    assert noted(notes, "swapped throughout") == []


def test_a_part_fed_by_cable_gets_no_gateway_and_an_island_is_the_users_choice(imported):
    sites = SITES + "hub,52.52,13.4,\nflat,52.521,13.4,\nfarm,52.55,13.4,\nisland,52.53,13.45,\n"
    more = "hub,flat,wifi\nbakery,hub,Fiber\nmill,flat,VPN\nflat,farm,60 GHz\n"
    files = sites, LINKS.replace("target", "target,type") + more
    mesh, notes = imported(*files)
    assert links(mesh) == {"mill-school", "school-bakery", "hub-flat"}
    assert gateways(mesh) == {"mill"} and len(mesh.backhaul) == 3
    assert noted(notes, "no path to a gateway") == ["island"]
    assert "island" not in imported(*files, islands="drop")[0].relay_index
    assert "island" in gateways(imported(*files, islands="feed")[0])


def test_with_no_gateway_marked_the_middle_is_chosen_aloud_unless_the_user_names_one(imported):
    sites = SITES.replace("gateway", "")
    mesh, notes = imported(sites, LINKS)
    assert gateways(mesh) == {"school"} == set(noted(notes, "no field read marks one"))
    assert gateways(imported(sites, LINKS, gateways=("bakery",))[0]) == {"bakery"}
    with pytest.raises(UserError, match="no site 'castle'"):
        imported(sites, LINKS, gateways=("castle",))


def test_two_sites_with_one_id_are_told_apart_unless_a_link_means_one_of_them(imported):
    sites = SITES + "school,52.51,13.41,\n"
    assert list(imported(sites)[0].relay_index) == ["mill", "school", "bakery", "site-1"]
    with pytest.raises(UserError, match="2 different sites are called 'school'"):
        imported(sites, LINKS)


def test_contact_details_reach_neither_the_mesh_nor_the_notes(imported):
    sites = (
        "name,lat,lon,owner\njo@example.org,52.5,13.4,\nCall +49 30 5550 1234,52.501,13.4,al@example.org\n"
    )
    mesh, notes = imported(sites, "from,to\njo@example.org,Call +49 30 5550 1234\n")
    assert links(mesh) == {"site-1-site-2"}
    assert not any(secret in f"{mesh_json(mesh)}{notes}" for secret in ("example.org", "5550"))


def test_geojson_lines_join_sites_by_name_or_by_where_they_end(imported):
    features = [feature("Point", place, name=name, gateway=name == "mill") for name, place in PLACES.items()]
    features += [
        feature("LineString", [[13.40005, 52.5, 30], ["13.401", "52.502"]]),
        {"type": "Feature", "geometry": None, "properties": {"from": "bakery", "to": "school"}},
        feature("LineString", [PLACES["mill"], [13.41, 52.5]]),
        feature("Polygon", [[*PLACES.values(), PLACES["mill"]]]),
    ]
    mesh, notes = imported({"type": "FeatureCollection", "features": features})
    assert mesh_json(mesh) == mesh_json(imported(SITES, LINKS)[0])
    assert noted(notes, "from any site")[0].endswith("features[5]")
    assert noted(notes, "neither a point")[0].endswith("features[6]")


def test_kml_and_kmz_follow_a_path_through_the_sites_at_its_bends(imported, tmp_path):
    marks = "".join(
        f"<Placemark><name>{name}</name><description>jo@example.org</description><ExtendedData>"
        f"<Data name='gateway'><value>{int(name == 'mill')}</value></Data></ExtendedData>"
        f"<Point><coordinates>\n{lon}, {lat},0 </coordinates></Point></Placemark>"
        for name, (lon, lat) in PLACES.items()
    )
    path = " ".join(f"{lon},{lat}" for lon, lat in PLACES.values())
    line = f"<MultiGeometry><LineString><coordinates>{path}</coordinates></LineString></MultiGeometry>"
    kml = f'<kml xmlns="http://www.opengis.net/kml/2.2"><Folder>{marks}<Placemark>{line}</Placemark></Folder></kml>'
    with zipfile.ZipFile(tmp_path / "town.kmz", "w") as archive:
        archive.writestr("doc.kml", kml)
    expected = mesh_json(imported(SITES, LINKS)[0])
    assert mesh_json(imported(kml, suffix=".kml")[0]) == expected
    assert links(import_mesh([tmp_path / "town.kmz"])[0]) == {"mill-school", "school-bakery"}


def test_netjson_without_positions_is_sketched_and_only_its_links_interfere(imported):
    nodes = [{"id": "a", "local_addresses": ["10.0.0.9"]}, *({"id": name} for name in "bcde")]
    costs = {("10.0.0.9", "b"): 1, "bc": "1.5", "cd": 1, "de": 1, "ae": 4096}
    edges = [{"source": a, "target": b, "cost": cost} for (a, b), cost in costs.items()]
    mesh, notes = imported({"type": "NetworkGraph", "metric": "ETX", "nodes": nodes, "links": edges})
    assert (links(mesh), gateways(mesh)) == ({"a-b", "b-c", "c-d", "d-e"}, {"c"})
    assert mesh.interference.toarray()[0].tolist() == [False, True, True, False, False]
    assert noted(notes, "optimistic") == []


@pytest.mark.parametrize("broken", ["INFINITE", 4294967295])
def test_netjson_drops_a_link_whose_etx_is_infinite(imported, broken):
    edges = [{"source": a, "target": b, "cost": cost} for a, b, cost in [("a", "b", 1), ("b", "c", broken)]]
    nodes = [{"id": name} for name in "abc"]
    mesh, notes = imported({"type": "NetworkGraph", "metric": "ETX", "nodes": nodes, "links": edges})
    assert (links(mesh), noted(notes, "quality below")) == ({"a-b"}, ["b to c"])


def test_the_networks_behind_olsrv2_routers_are_not_relays(imported):
    types = {"a": "local", "b": "node", "a_10.1.0.0/24": "lan", "b_0.0.0.0/0": "attached"}
    nodes = [{"id": name, "properties": {"type": kind}} for name, kind in types.items()]
    edges = [
        {"source": a, "target": b, "cost": 2000, "properties": {"type": types[b]}}
        for a, b in [("a", "b"), ("a", "a_10.1.0.0/24"), ("b", "b_0.0.0.0/0")]
    ]
    graph = {"protocol": "olsrv2", "metric": "ff_dat_metric", "nodes": nodes, "links": edges}
    mesh, notes = imported(graph)
    assert (list(mesh.relay_index), links(mesh)) == (["a", "b"], {"a-b"})
    assert [note.items for note in notes if note.kind == "dropped"] == [["a_10.1.0.0/24", "b_0.0.0.0/0"]]
    assert noted(notes, "not an ETX")[0].endswith("links[0]")


def test_in_meshviewer_the_gateways_are_the_roofs_with_a_tunnel_and_not_the_servers(imported):
    nodes = [
        {"node_id": name, "is_online": True, "owner": "jo@example.org", "gateway": "server"}
        | {"location": {"longitude": lon, "latitude": lat}}
        for name, (lon, lat) in PLACES.items()
    ]
    nodes += [
        {"node_id": "server", "is_online": True, "is_gateway": True},
        {"node_id": "x", "is_online": False},
    ]
    edges = [
        {"source": "mill", "target": "server", "type": "vpn", "source_tq": 1, "target_tq": 0},
        {"source": "mill", "target": "school", "type": "wifi", "source_tq": 0, "target_tq": 0.9},
        {"source": "bakery", "target": "school", "type": "wifi", "source_tq": 0.8, "target_tq": 0.9},
        {"source": "bakery", "target": "mill", "type": "wifi", "source_tq": 0, "target_tq": 0},
    ]
    mesh, notes = imported({"nodes": nodes, "links": edges})
    lossy = "source,target,loss,loss_back\nmill,school,0.1,\nschool,bakery,0.1,0.2\n"
    assert mesh_json(mesh) == mesh_json(imported(SITES, lossy)[0])
    assert noted(notes, "Gateway servers") == ["server"]


def test_the_command_reports_as_json_and_never_writes_over_its_input(tmp_path, capsys):
    sites, out = tmp_path / "sites.csv", tmp_path / "mesh.json"
    sites.write_text(SITES)
    assert main(["import", str(sites), "--out", str(out), "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["farthest_access_point"] == "ap-bakery"
    assert main(["import", str(sites), "--out", str(sites)]) == 2
    assert sites.read_text() == SITES


NUMBERS = st.sampled_from([0, 1, 13.4, 13.401, 52.5, -74, 90, 180, 181, 1e300, "13,4", "", "x", None])
NAMES = st.sampled_from(["a", "b", "c", "A", 1, "01", "", None, "\x1b"])
WORDS = st.sampled_from(["vpn", "wifi", "gateway", "offline", "", True, False, None, 3, [], {}])
POSITIONS = st.lists(NUMBERS, max_size=3)
ATTRIBUTES = st.fixed_dictionaries(
    {},
    optional=dict.fromkeys(["id", "node_id", "source", "target"], NAMES)
    | dict.fromkeys(["lat", "lon", "cost", "source_tq"], NUMBERS)
    | dict.fromkeys(["type", "status"], WORDS)
    | {"location": st.fixed_dictionaries({"lat": NUMBERS, "lng": NUMBERS})},
)
GEOMETRIES = WORDS | st.fixed_dictionaries(
    {
        "type": st.sampled_from(["Point", "MultiPoint", "LineString", "MultiLineString"]),
        "coordinates": POSITIONS | st.lists(POSITIONS, max_size=3),
    }
)
FEATURES = st.lists(st.fixed_dictionaries({"properties": ATTRIBUTES, "geometry": GEOMETRIES}), max_size=6)
DOCUMENTS = st.fixed_dictionaries(
    {"nodes": st.lists(ATTRIBUTES, max_size=6), "links": st.lists(ATTRIBUTES, max_size=6)}
) | st.fixed_dictionaries({"type": st.just("FeatureCollection"), "features": FEATURES})


@settings(max_examples=200, deadline=None, database=None, suppress_health_check=list(HealthCheck))
@given(st.lists(DOCUMENTS, min_size=1, max_size=2), st.sampled_from(["keep", "drop", "feed"]))
def test_whatever_the_files_hold_the_result_is_a_valid_mesh_or_one_clear_error(tmp_path, documents, islands):
    paths = [tmp_path / f"{number}.json" for number in range(len(documents))]
    for path, document in zip(paths, documents, strict=True):
        path.write_text(json.dumps(document))
    mesh = None
    with contextlib.suppress(UserError):
        mesh, _ = import_mesh(paths, ImportOptions(islands=islands))
    if mesh:
        assert parse_mesh(mesh_json(mesh).decode()).links == mesh.links
        assert islands == "keep" or len(mesh.hops()) == len(mesh.relays)
