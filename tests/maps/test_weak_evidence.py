"""A blank, a guess or a remark about something else does not overrule what a map says plainly."""

import json

import pytest

from lanterncast.model.mesh_file import mesh_json
from tests.maps.test_contacts import sites
from tests.maps.test_importing import gateways, links
from tests.maps.test_words import CHAIN, PLACES, SITES, line, sites_with, third_line, third_link


def test_a_blank_reverse_row_keeps_the_measure(imported):
    """J7."""
    measured = "source,target,lq,nlq\noak,elm,0.5,0.6\nelm,ash,0.9,0.9\n"
    mesh, _ = imported(SITES, f"{measured}elm,oak,,\n")
    assert ["oak", "elm", 0.4, 0.5] in json.loads(mesh_json(mesh))["link_loss"]
    dead = "source,target,etx\noak,ash,INFINITE\nash,oak,\noak,elm,1\nelm,ash,1\n"
    assert links(imported(SITES, dead)[0]) == CHAIN


@pytest.mark.parametrize("said", [("status", "active"), ("online", "yes")])
@pytest.mark.parametrize("other", [("vpn", "enabled", "disabled"), ("solar", "installed", "removed")])
def test_a_guessed_status_yields_to_a_stated_one(imported, said, other):
    """J8."""
    rows = (f"{name},{at},{said[1]},{other[1 + (name == 'ash')]}\n" for name, at in PLACES.items())
    assert len(imported(f"id,lon,lat,{said[0]},{other[0]}\n{''.join(rows)}")[0].relays) == 3


@pytest.mark.parametrize(
    "note",
    [
        *("Fiber planned", "VPN disabled", "60 GHz link planned", "Second antenna (planned)"),
        *("Second antenna - planned", "Uplink planned", "Node 12 offline", "Gateway: node 12"),
        *("Uplink: 5 GHz link", "Connected: Supernode 1", "Uplink: supernode"),
    ],
)
def test_a_remark_on_something_else_leaves_a_site_alone(imported, note):
    """J9."""
    mesh, _ = imported(sites_with("notes", "Gateway", "", note))
    assert (len(mesh.relays), gateways(mesh)) == (3, {"oak"})


@pytest.mark.parametrize("note", ["Planned (next spring)", "Offline since 2019", "Nice view. Planned"])
def test_a_remark_on_the_site_itself_still_counts(imported, note):
    assert len(imported(sites_with("notes", "", "", note))[0].relays) == 2


@pytest.mark.parametrize("title", ["Links (VPN links removed)", "Links, without cables and tunnels"])
def test_what_a_title_leaves_out_says_nothing_of_its_rows(imported, title):
    """J9."""
    assert links(imported(SITES, f"{title}\nfrom,to\noak,elm\nelm,ash\n")[0]) == CHAIN


@pytest.mark.parametrize("tag", ["Document", "Folder"])
@pytest.mark.parametrize("title", ["Supernode 1", "Supernode 1 links", "WiFi + Fiber links", "Radio/fiber"])
def test_a_title_of_a_district_or_a_mixture_marks_nothing(imported, tag, title):
    """J9."""
    points = "".join(
        f"<Placemark><name>{name}</name><Point><coordinates>{at}</coordinates></Point></Placemark>"
        for name, at in PLACES.items()
    )
    marks = f"{points}{line('oak', 'elm')}{line('elm', 'ash')}"
    mesh, _ = imported(f"<kml><{tag}><name>{title}</name>{marks}</{tag}></kml>")
    assert (links(mesh), gateways(mesh)) == (CHAIN, {"elm"})


def test_a_site_known_only_from_links_makes_no_cable(imported):
    """J9."""
    mesh, _ = imported("source,target,name\nMill,Elm,Mill to Elm\nElm,Cable Street,Elm to Cable Street\n")
    assert len(mesh.links) == 2


def noted(notes, words):
    return [item for note in notes if words in note.text for item in note.items]


@pytest.mark.parametrize(("heading", "cell"), [("status", ""), ("online", "yes"), ("status", "active")])
def test_a_blank_status_hides_no_other(imported, heading, cell):
    """J11."""
    cells = [f"{cell},active"] * 2 + [",decommissioned"]
    rows = (f"{name},{at},{own}\n" for (name, at), own in zip(PLACES.items(), cells, strict=True))
    assert list(imported(f"id,lon,lat,{heading},lifecycle\n{''.join(rows)}")[0].relay_index) == ["oak", "elm"]


def test_an_empty_column_of_roles_hides_no_other(imported):
    """J11."""
    table = sites_with("colour", "supernode", "", "").replace("id,", "role,id,").replace("\n", "\n,", 3)
    assert gateways(imported(table)[0]) == {"oak"}


def numbered(name, note):
    return sites_with("notes", "Gateway", "", note).replace("id,", "name,").replace("ash", name)


@pytest.mark.parametrize(
    ("name", "note"),
    [
        *(("Node 4", note) for note in ("Planned wireless node", "Planned gateway", "Node 4 is offline")),
        *(("Node 4", note) for note in ("Supernode - decommissioned", "5 GHz relay (removed)")),
        *(("Node 4 (planned supernode)", ""), ("4", "Node #4 offline"), ("n04", "Node 4 offline")),
    ],
)
def test_a_remark_whose_subject_is_the_site_drops_it(imported, name, note):
    """J11."""
    mesh, notes = imported(numbered(name, note))
    assert list(mesh.relay_index) == ["oak", "elm"]
    assert noted(notes, "Sites are what their name or description says")


@pytest.mark.parametrize(
    "note", ["Node 14 is offline", "Supernode 4 offline", "Gateway link planned", "Upgrade planned"]
)
def test_a_site_that_stays_despite_such_a_word_is_listed(imported, note):
    """J11."""
    mesh, notes = imported(numbered("Node 4", note))
    assert (len(mesh.relays), len(noted(notes, "of something else"))) == (3, 1)


@pytest.mark.parametrize("name", ["Old link (radios removed)", "Old link - antennas removed"])
def test_a_single_link_leaves_nothing_out(imported, name):
    """J11."""
    for third in (third_link("name", name), third_line(name=name), third_line(name.replace("link", "links"))):
        assert links(imported(SITES, third)[0]) == CHAIN


@pytest.mark.parametrize(
    ("site", "name", "is_radio"),
    [
        *(("fiber-pop", name, False) for name in ("fiber", "Fiber backhaul", "oak to fiber-pop (fiber)")),
        *(("Cable Street", name, True) for name in ("Cable Street", "oak - Cable St", "To Cable St")),
    ],
)
def test_a_word_is_a_sites_name_only_where_the_link_names_that_site(imported, site, name, is_radio):
    """J11."""
    mesh, notes = imported(third_link("name", name).replace("ash", site))
    assert (len(mesh.links), len(noted(notes, "part of a site's name"))) == (2 + is_radio, is_radio)


@pytest.mark.parametrize("form", ["SN-2024-000{}", "RT-101-200{}", "r1-10.20.30.4{}"])
def test_serial_numbers_and_addresses_stay(imported, form):
    """J10."""
    ids = [form.format(number) for number in range(3)]
    assert list(imported(sites(*ids))[0].relay_index) == ids


@pytest.mark.parametrize(
    "ids", [("TEL-555-0142", "TEL-555-0143"), ("JO-555-0142", "AL-555-0143"), ("NY-212-555-0142", "NY-555")]
)
def test_letters_before_a_phone_number_do_not_hide_it(imported, ids):
    assert ids[0] not in imported(sites(*ids))[0].relay_index


@pytest.mark.parametrize("form", ["HOME-555-010{}", "JO-555-014{}", "SN-555-014{}", "HK-5550-123{}"])
def test_nor_do_letters_that_several_share(imported, form):
    """G10."""
    mesh, _ = imported(sites(*(form.format(number) for number in range(3))))
    assert b"555" not in mesh_json(mesh)


@pytest.mark.parametrize("mark", [",", ".", " ", "'", "\N{NARROW NO-BREAK SPACE}"])
def test_a_link_finds_a_site_whose_number_a_spreadsheet_has_grouped(imported, mark):
    """J12."""
    table = f'from,to\n7,"1{mark}105"\n"1{mark}105","2{mark}000"\n'
    assert imported(sites("7", "1105", "2000", "2"), table)[0].links == ((0, 1), (1, 2))


def test_nor_is_such_a_number_a_list_of_neighbours(imported):
    """J12."""
    table = 'id,lat,lon,parent\n1,52.5,13.4,\n1105,52.501,13.4,1\n7,52.502,13.4,"1,105"\n'
    assert imported(table)[0].links == ((0, 1), (1, 2))


def test_j13_nor_are_several_such_numbers_parted_at_their_commas(imported):
    rows = ["1,52.5,13.4,", "1105,52.501,13.4,1", "1106,52.502,13.4,", '7,52.503,13.4,"1,105; 1,106"']
    mesh, _ = imported("\n".join(["id,lat,lon,neighbours", *rows]))
    assert sorted(mesh.links) == [(0, 1), (1, 3), (2, 3)]


@pytest.mark.parametrize("name", ["447700900123", "4917612345678", "33612345678", "555-0102_roof"])
def test_g11_a_number_that_has_lost_its_plus_or_is_joined_to_a_word_is_replaced(imported, name):
    assert name not in imported(sites(name, "oak"))[0].relay_index


@pytest.mark.parametrize("ids", [("647002123456", "647002ab3456"), ("202401150001", "500000000017")])
def test_g11_long_ids_of_other_kinds_stay(imported, ids):
    assert list(imported(sites(*ids))[0].relay_index) == list(ids)


@pytest.mark.parametrize("name", ["anna2125550123", "Cat07700900123", "Zoë07700900123"])
def test_g12_a_number_straight_after_a_name_is_replaced(imported, name):
    assert name not in imported(sites(name, "oak"))[0].relay_index


@pytest.mark.parametrize("ids", [("SN2125550123", "AP2125550124"), ("abc012345678", "node000000017")])
def test_g12_serial_numbers_with_letters_stay(imported, ids):
    assert list(imported(sites(*ids))[0].relay_index) == list(ids)


@pytest.mark.parametrize("mark", ["", "-"])
def test_g13_nor_does_a_series_outvote_a_phone_of_its_own_form(imported, mark):
    serials = [f"ubnt{mark}{digits}" for digits in ("0000000001", "0000000002", "0000000003", "4567890123")]
    ids = list(imported(sites(*serials, f"anna{mark}2125550123"))[0].relay_index)
    assert ids == [*serials, "site-1"]


@pytest.mark.parametrize("form", ["{}", "ubnt{}", "roof-{}"])
@pytest.mark.parametrize(
    ("others", "guess"), [(("4567890121", "4567890122"), "phone"), (("0000000001", "0000000002"), "serial")]
)
def test_j10_digits_that_could_be_either_are_named_as_a_guess_which_the_user_can_settle(
    imported, form, others, guess
):
    """The same bytes hold a serial number in one town and a phone number in another."""
    ids = [form.format(digits) for digits in (*others, "4567890123")]
    mesh, notes = imported(table := sites(*ids))
    assert (ids[2] in mesh.relay_index) == (guess == "serial")
    assert noted(notes, f"are {guess} numbers")[-1].endswith("line 4")
    assert list(imported(table, long_ids="serials")[0].relay_index) == ids
    assert b"4567890123" not in mesh_json(imported(table, long_ids="phones")[0])


def test_j10_calling_long_ids_serial_numbers_publishes_no_plain_phone_number(imported):
    mesh, _ = imported(sites("+1 212 555 0123", "4567890123"), long_ids="serials")
    assert list(mesh.relay_index) == ["site-1", "4567890123"]


def test_g13_serial_numbers_after_different_names_still_vote_together(imported):
    ids = ["oak-0000000001", "elm-1000000002", "ash-4567890123"]
    assert list(imported(sites(*ids))[0].relay_index) == ids


def test_g13_serial_numbers_after_a_word_do_not_outvote_a_phone(imported):
    serials = [f"ubnt000000000{n}" for n in range(3)]
    ids = list(imported(sites(*serials, "2125550123"))[0].relay_index)
    assert ids[:3] == serials and "2125550123" not in ids
