"""No row is lost and no link made up in silence, and numbers are read on their own scales."""

from itertools import pairwise

import pytest

from lanterncast.model.errors import UserError
from tests.maps.test_importing import apart_m, feature, links, noted
from tests.maps.test_real_maps import fault, losses

PLACES = {"oak": (13.4, 52.5), "elm": (13.4, 52.503), "ash": (13.405, 52.5), "fir": (13.4, 52.497)}
SITES = "id,lon,lat\n" + "".join(f"{name},{lon},{lat}\n" for name, (lon, lat) in PLACES.items())


@pytest.mark.parametrize(
    "stops", ["elm oak ash oak fir", "elm oak ash fir oak", "oak elm elm ash oak", "oak elm oak"]
)
def test_a_line_may_pass_a_site_twice(imported, stops):
    """J1."""
    drawn = feature("LineString", [PLACES[name] for name in stops.split()])
    mesh, _ = imported(SITES, {"type": "FeatureCollection", "features": [drawn]})
    expected = {frozenset(pair) for pair in pairwise(stops.split()) if pair[0] != pair[1]}
    assert {frozenset(name.split("-")) for name in links(mesh)} == expected


@pytest.mark.parametrize(
    "table",
    [
        "node1,node2\nnode1,node2\nnode2,node3\nnode3,node4\n",
        "a,b\nb,c\na,b\nc,d\n",
        "from,to,comment\nSite C,Site D,\nSite A,Site B,uplink\nSite B,Site C,\n",
        "Our links\nfrom,to,x\nc,d,\nsource,target,loss\ntarget,c,\n",
    ],
)
def test_a_link_that_looks_like_a_header_is_a_link(imported, table):
    """J1."""
    assert len(imported(table)[0].links) == 3


def test_every_row_that_is_passed_over_is_noted(imported):
    """J1."""
    mesh, notes = imported(SITES, "Our links\nfrom,to\noak,elm\n# oak to fir\nfrom,to\noak,ash\n")
    assert links(mesh) == {"oak-elm", "oak-ash"}
    assert all(
        noted(notes, words) for words in ("above a table's header", "comments", "repeat their table's")
    )


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ("quality\noak,elm,0.02\noak,elm,\noak,ash,0.5", {"oak-elm": 0, "oak-ash": 0.5}),
        ("etx\noak,elm,4\noak,elm,", {"oak-elm": 0}),
        ("quality\noak,elm,0.5\nelm,oak,", {"oak-elm": 0.5}),
        ("type,loss\noak,elm,wifi,0.5\noak,ash,wifi,1\nelm,fir,vpn,4", {"oak-elm": 0.005, "oak-ash": 0.01}),
        ('etx\noak,elm,"1,024"\noak,ash,"1,600"', {"oak-elm": 0, "oak-ash": 0.2}),
        ('etx\noak,elm,"1,000"\noak,ash,"4,000"', {"oak-elm": 0, "oak-ash": 0.5}),
        ("etx\noak,elm,256\noak,ash,400\noak,fir,65535", {"oak-elm": 0, "oak-ash": 0.2}),
        ("Date,loss\noak,elm,1 May,0.1\noak,elm,2 May,0.3", {"oak-elm": 0.2}),
    ],
)
def test_each_link_gets_the_loss_that_its_file_means(imported, table, expected):
    """J3."""
    assert losses(imported(SITES, f"source,target,{table}\n")[0]) == expected


def test_a_cost_that_could_be_on_either_scale_is_asked_about(imported):
    """J3."""
    with pytest.raises(UserError, match="'1,100' could mean decimals or thousands"):
        imported(SITES, 'source,target,etx\noak,elm,"1,100"\noak,ash,"1,600"\n')


def test_a_cost_below_1_is_no_measurement(imported):
    """J3."""
    _, notes = imported(SITES, "source,target,etx\noak,ash,1.2\noak,elm,0.00\noak,fir,-1\n")
    assert noted(notes, "nor on a known scale") == ["oak to elm", "oak to fir"]


def test_readings_over_time_are_averaged_and_babels_infinity_is_no_link():
    """J3."""
    assert losses(fault("repeated-readings.csv")) == {"oak-elm": 0.5}
    assert links(fault("babel-unreachable.netjson.json")) == {"oak-elm"}


def test_no_link_is_both_listed_as_dropped_and_written(imported):
    """J3 and J4."""
    table = "source,target,type,quality\noak,elm,wifi,0.02\noak,ash,wifi,0.1\noak,ash,vpn,\noak,fir,cable,\n"
    for options in ({}, {"range_m": 400}):
        mesh, notes = imported(SITES, table, **options)
        dropped = {
            item.replace(" to ", "-") for note in notes if note.kind == "dropped" for item in note.items
        }
        assert "oak-elm" in dropped
        assert dropped.isdisjoint(links(mesh))


@pytest.mark.parametrize(
    "table",
    [
        "name,X (ft),Y (ft)\noak,987000,201000\nelm,987000,202094",
        "name,x_feet,y_feet\noak,0,0\nelm,0,1094",
        "name,x,y\noak,0 ft,0 ft\nelm,0 ft,1094 ft",
        "name,Easting [km],Northing [km]\noak,1.25,0.1\nelm,1.25,0.4335",
        "name,X (EPSG:3857),Y (EPSG:3857)\noak,1491681.18,6891041.72\nelm,1491681.18,6891590.33",
        "name,mercator_x,mercator_y\noak,1491681.18,6891041.72\nelm,1491681.18,6891590.33",
        "name,x,y\noak,391000,5818000\nelm,391000,5818333.5",
        'name,"coordinates (lon, lat)"\noak,"13.4, 52.5"\nelm,"13.4, 52.503"',
        'name,coordinates\noak,"13.4E, 52.5N"\nelm,"13.4E, 52.503N"',
    ],
)
def test_a_stated_unit_or_order_is_obeyed(imported, table):
    """J3."""
    assert apart_m(imported(f"{table}\n")[0], "oak", "elm") == pytest.approx(333.5, abs=0.6)


def test_what_may_be_web_mercator_is_asked_about():
    """J3."""
    with pytest.raises(UserError, match=r"could be Web Mercator.*--units mercator"):
        fault("mercator.csv")
    assert apart_m(fault("mercator.csv", units="mercator"), "oak", "elm") == pytest.approx(334, abs=0.6)
    assert links(fault("units.csv")) == {"oak-elm", "elm-ash"}


@pytest.mark.parametrize(
    "header",
    [
        "site_a,lat_a,lon_a,site_b,lat_b,lon_b",
        "From,From Latitude,From Longitude,To,To Latitude,To Longitude",
        "node1,lat1,lng1,node2,lat2,lng2",
        "tx_site,tx_lat,tx_lon,rx_site,rx_lat,rx_lon",
    ],
)
def test_a_table_of_links_may_hold_its_ends_positions(imported, header):
    """J4."""
    mesh, _ = imported(f"{header}\noak,52.5,13.4,elm,52.503,13.4\nelm,52.503,13.4,ash,52.506,13.4\n")
    assert mesh.relays == fault("one-table.csv").relays
    assert apart_m(mesh, "oak", "elm") == pytest.approx(334, abs=0.6)


def test_node_id_hides_no_field(imported):
    """J4."""
    oak = {"node_id": "oak", "lat": 52.5, "lon": 13.4, "is_gateway": True, "access_points": 2, "asks": 3}
    elm = {"node_id": "elm", "lat": 52.503, "lon": 13.4, "status": "planned"}
    mesh, _ = imported({"nodes": [oak, elm]})
    assert (list(mesh.relay_index), [point.asks for point in mesh.access_points]) == (["oak"], [3, 3])
    assert apart_m(fault("flat-node-id.json"), "oak", "elm") == pytest.approx(334, abs=0.6)


def test_no_site_is_lost_to_another_in_its_place():
    """J4."""
    assert len(fault("shared-mast.csv").relays) == 3
    assert list(fault("stale-copy.meshviewer.json").relay_index) == ["aa01", "aa02"]
    assert len(fault("uisp-sites.json").relays) == 3


@pytest.mark.parametrize("title", ['{"survey": "spring", "radios": 3}', "{draft}", "<draft> survey"])
def test_a_title_in_brackets_does_not_hide_a_table(imported, title):
    """J4."""
    mesh, _ = imported(f"{title}\nsrc,dst,pdr\noak,elm,0.95\nelm,ash,0.9\n")
    assert losses(mesh) == losses(fault("braced-title.csv")) == {"oak-elm": 0.05, "elm-ash": 0.1}


def test_links_alone_make_no_second_site_of_a_name_in_capitals(imported):
    """J4."""
    mesh, notes = imported("from,to\noak,elm\nOAK,ash\n")
    assert (links(mesh), noted(notes, "how it is written")) == ({"oak-elm", "oak-ash"}, ["OAK"])


def test_no_link_is_made_up_beside_numbers_that_may_be_neighbours(imported):
    """J1."""
    table = "id,lat,lon,neighbours\n11,52.5,13.4,13\n12,52.501,13.4,13\n13,52.51,13.4,11\n"
    with pytest.raises(UserError, match="'neighbours' names other sites; give --column"):
        imported(table)
    assert links(imported(table, columns=(("neighbours", "neighbours"),))[0]) == {"11-13", "12-13"}


@pytest.mark.parametrize("table", ["loss\noak,elm,0.3\noak,ash,0.5", "quality\noak,elm,70\noak,ash,50"])
def test_w443_a_cell_that_no_scale_explains_does_not_choose_the_scale(imported, table):
    found = losses(imported(SITES, f"source,target,{table}\noak,fir,999\n")[0])
    assert (found["oak-elm"], found["oak-ash"]) == (0.3, 0.5)


@pytest.mark.parametrize("rows", ["oak,elm,0.5\noak,elm,", "oak,elm,\noak,elm,0.5", "oak,elm,1\noak,elm,"])
def test_w442_each_link_is_named_whose_measured_loss_a_row_with_no_reading_overrules(imported, rows):
    mesh, notes = imported(SITES, f"source,target,loss\n{rows}\noak,ash,0.1\noak,fir,0\noak,fir,\n")
    assert losses(mesh) == {"oak-elm": 0, "oak-ash": 0.1, "oak-fir": 0}
    assert noted(notes, "overrules the link's measured loss") == ["oak to elm"]
