"""A word means the same wherever a map puts it, and nothing that is denied is taken for said."""

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json
from tests.maps.test_importing import gateways, links
from tests.maps.test_real_maps import fault

PLACES = {"oak": "13.4,52.5", "elm": "13.4,52.503", "ash": "13.4,52.506"}
SITES = "id,lon,lat,gateway\n" + "".join(f"{name},{at},{name == 'oak'}\n" for name, at in PLACES.items())
CHAIN = {"oak-elm", "elm-ash"}


def sites_with(heading, *cells):
    rows = (f'{name},{at},"{cell}"\n' for (name, at), cell in zip(PLACES.items(), cells, strict=True))
    return f"id,lon,lat,{heading}\n{''.join(rows)}"


def third_link(heading, cell, others=""):
    return f'from,to,{heading}\noak,elm,{others}\nelm,ash,{others}\noak,ash,"{cell}"\n'


def line(a, b, **texts):
    tags = "".join(f"<{tag}><![CDATA[{text}]]></{tag}>" for tag, text in texts.items())
    ends = f"<coordinates>{PLACES[a]} {PLACES[b]}</coordinates>"
    return f"<Placemark>{tags}<LineString>{ends}</LineString></Placemark>"


def third_line(folder="Links", **texts):
    more = f"<Folder><name>{folder}</name>{line('oak', 'ash', **texts)}</Folder>"
    return f"<kml>{line('oak', 'elm')}{line('elm', 'ash')}{more}</kml>"


@pytest.mark.parametrize(
    "status",
    [
        *("Hors service", "ausser Betrieb", "In-active", "in active", "De-installed", "never connected"),
        *(
            "Service suspended",
            "Uninstalled",
            "off-line",
            "Fuera de servicio",
            "non-operational",
            "NotActive",
        ),
    ],
)
def test_a_denied_status_is_out_of_service(imported, status):
    """J2."""
    assert list(imported(sites_with("status", "active", "active", status))[0].relay_index) == ["oak", "elm"]
    assert links(imported(SITES, third_link("status", status, "active"))[0]) == CHAIN


@pytest.mark.parametrize(
    "status", ["Active (no issues)", "In service", "in-service", "on-line", "Active since 2019"]
)
def test_a_plain_status_is_in_service(imported, status):
    """J2."""
    assert len(imported(sites_with("status", "active", "active", status))[0].relays) == 3


@pytest.mark.parametrize(
    "statuses",
    [
        ("up", "up", "Service terminated"),
        ("up", "up", "not down"),
        ("käytössä", "käytössä", "rikki"),
        ("", "", "kaputt"),
    ],
)
def test_a_status_that_could_mean_either_is_asked_about(imported, statuses):
    """J2."""
    with pytest.raises(UserError, match=f"cannot tell which of these statuses.*{statuses[2]}"):
        imported(sites_with("status", *statuses))


@pytest.mark.parametrize(
    "words", ["Wireless LAN", "W-LAN", "wireless Ethernet bridge", "Wire-less", "RF, no cable", "not a VPN"]
)
def test_a_wireless_lan_is_radio(imported, words):
    """J2."""
    for third in (third_link("type", words), third_line(words), third_line(name=words)):
        mesh, _ = imported(SITES, third)
        assert (len(mesh.links), gateways(mesh)) == (3, {"oak"})


@pytest.mark.parametrize(
    "words",
    [
        "Planned wireless links",
        "VPN tunnel",
        "Fibre",
        "60 GHz radio",
        "future",
        "not built",
        "WireGuard",
        "Mesh on LAN",
        "MeshVPN",
        "non-wireless",
    ],
)
def test_a_link_is_left_out_wherever_the_words_stand(imported, words):
    """J2."""
    drawn = (third_line(words), third_line(name=words), third_line(description=f"<b>{words}</b>"))
    for third in (*drawn, *(third_link(heading, words) for heading in ("type", "notes", "name"))):
        assert links(imported(SITES, third)[0]) == CHAIN


def test_a_title_above_a_table_speaks_for_its_rows(imported):
    """J2."""
    listed = "from,to\noak,elm\nelm,ash\n"
    assert links(imported(SITES, listed, "Planned links\nfrom,to\noak,ash\n")[0]) == CHAIN
    assert links(imported(SITES, f"Links, as planned by the committee\n{listed}")[0]) == CHAIN


def test_a_sites_name_or_a_denial_makes_no_cable(imported):
    """J2."""
    named = SITES.replace("ash", "Cable Street")
    assert len(imported(named, third_line(name="oak to Cable Street"))[0].links) == 3
    assert len(imported(SITES, third_line(description="VPN: no<br>Planned: false"))[0].links) == 3


@pytest.mark.parametrize(("note", "relays"), [("Planned", 2), ("Status: offline", 2), ("Upgrade planned", 3)])
def test_a_sites_description_counts_where_it_says_nothing_else(imported, note, relays):
    """J2."""
    assert len(imported(sites_with("description", "", "", note))[0].relays) == relays


@pytest.mark.parametrize("name", ["kml-folder.kml", "kml-words.kml", "dropped-yet-kept.kml"])
def test_planned_and_tunnelled_lines_are_no_links(name):
    """J2, and J4 for the line that was printed as dropped and then written."""
    assert links(fault(name)) == CHAIN


@pytest.mark.parametrize("heading", ["role", "notes"])
@pytest.mark.parametrize("words", ["no uplink", "non-gateway", "needs uplink"])
def test_a_denied_role_makes_no_gateway(imported, heading, words):
    """J5."""
    assert gateways(imported(sites_with(heading, "uplink", words, words))[0]) == {"oak"}


def test_somebodys_initials_make_no_gateway(imported):
    """J5: with none marked, the middle is taken."""
    assert gateways(imported(sites_with("installer", "GW", "AB", "GW"))[0]) == {"elm"}


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("headings", "good", "bad"),
    [
        (("admin_status", "oper_status"), ("up", "up"), ("up", "down")),
        (("status", "link_state"), ("installed", "up"), ("installed", "down")),
        (("type", "medium"), ("ptp", "radio"), ("ptp", "fiber")),
    ],
)
def test_any_of_several_columns_may_rule_a_link_out(imported, headings, good, bad, step):
    """J6."""
    headings, good, bad = (",".join(cells[::step]) for cells in (headings, good, bad))
    table = f"from,to,{headings}\noak,elm,{good}\nelm,ash,{good}\noak,ash,{bad}\n"
    assert links(imported(SITES, table)[0]) == CHAIN


@pytest.mark.parametrize("person", ["Admin name", "Host name", "admin_id", "Owner name", "admin.name"])
@pytest.mark.parametrize("place", ["Roof", "Building"])
def test_a_persons_name_is_no_id(imported, place, person):
    """G6."""
    mesh, _ = imported(f"{place},{person},lat,lon\noak,Ann Smith,40.5,-74.4\nelm,Bob Jones,40.503,-74.4\n")
    assert b"Smith" not in mesh_json(mesh)
    assert list(mesh.relay_index) == ["oak", "elm"]


def test_a_blank_among_ticks_is_out_of_service(imported):
    """J2."""
    assert list(imported(sites_with("installed", "x", "x", ""))[0].relay_index) == ["oak", "elm"]
    mesh, notes = imported(sites_with("installed", "yes", "yes", ""))
    assert len(mesh.relays) == 3
    assert any("A blank under 'installed'" in note.text for note in notes)
