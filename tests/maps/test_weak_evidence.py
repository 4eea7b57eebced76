"""A blank, a guess or a remark about something else does not overrule what a map says plainly."""

import json

import pytest

from lanterncast.model.mesh import mesh_json
from tests.maps.test_contacts import sites
from tests.maps.test_importing import gateways, links
from tests.maps.test_words import CHAIN, PLACES, SITES, line, sites_with


def test_a_blank_reverse_row_keeps_the_measure(imported):
    """J7."""
    measured = "source,target,lq,nlq\noak,elm,0.5,0.6\nelm,ash,0.9,0.9\n"
    mesh, _ = imported(SITES, f"{measured}elm,oak,,\n")
    assert ["oak", "elm", 0.5] in json.loads(mesh_json(mesh))["link_loss"]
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


OPEN = pytest.mark.xfail(strict=True, reason="J10: ten digits that could all be dialled are replaced")


@pytest.mark.parametrize(
    "form", ["SN-2024-000{}", "RT-101-200{}", "r1-10.20.30.4{}", pytest.param("456789012{}", marks=OPEN)]
)
def test_serial_numbers_and_addresses_stay(imported, form):
    """J10."""
    ids = [form.format(number) for number in range(3)]
    assert list(imported(sites(*ids))[0].relay_index) == ids


@pytest.mark.parametrize(
    "ids", [("TEL-555-0142", "TEL-555-0143"), ("JO-555-0142", "AL-555-0143"), ("NY-212-555-0142", "NY-555")]
)
def test_letters_before_a_phone_number_do_not_hide_it(imported, ids):
    assert ids[0] not in imported(sites(*ids))[0].relay_index
