"""G5: no phone number or email address reaches the mesh. The numbers are set aside for fiction."""

import pytest

from lanterncast.model.mesh_file import mesh_json

CONTACTS = [
    *("212-555-0142", "212.555.0142", "(212)555-0143", "+1.212.555.0100", "1 (212) 555 0142", "555-0142"),
    *("2125550142", "+12125550142", "212_555_0142", "212\u2011555\u20110142", "212\u2013555\u20130142"),
    *("020 7946 0018", "07700900123", "+44 (0)20 7946 0018", "00442079460018", "0491 570 156"),
    *("06 39 98 12 34", "06.39.98.12.34", "0171-3920012", "030/23125 012", "(02) 5550 1234", "5550 1234"),
    *("Jo 0171 3920012 roof", "Tel:3920012", "roof-212.555.0142", "212 555 0142 / 212 555 0143"),
    *("jo@example.org", "jo [at] example [dot] org", "jo at example dot org"),
]
MACHINES = [
    *("172.16.146.100", "10.69.100.123/24", "node-10-123-145-167", "00:11:22:33:44:55", "00-11-22-33-44-55"),
    *("c04a00123456", "001122334455", "550e8400-1234-4123-8716-446655440000", "5149013443195183131"),
    *(
        "nycmesh-1934",
        "mast 2024-05-12",
        "52.5001 13.4002",
        "123-45 67th Ave",
        "fd00:1234:5678::1",
        "Flat 12/3",
    ),
]


def sites(*names):
    rows = (f'"{name}",{52.5 + 0.001 * number:.3f},13.4\n' for number, name in enumerate(names))
    return f"id,lat,lon\n{''.join(rows)}"


@pytest.mark.parametrize("contact", CONTACTS)
def test_a_contact_is_replaced_and_its_links_still_find_it(imported, contact):
    mesh, notes = imported(sites("oak", contact), f'from,to\noak,"{contact}"\n')
    assert ([site.id for site in mesh.relays], mesh.links) == (["oak", "site-1"], ((0, 1),))
    assert contact not in f"{mesh_json(mesh).decode()}{notes}"


def test_the_names_of_machines_and_places_are_kept(imported):
    assert [site.id for site in imported(sites(*MACHINES))[0].relays] == MACHINES


def test_serial_numbers_are_kept_though_one_could_be_dialled(imported):
    serials = ["1128074276", "2125550142", "3000123456"]
    assert [site.id for site in imported(sites(*serials))[0].relays] == serials
