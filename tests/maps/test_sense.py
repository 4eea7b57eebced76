"""J1016: a link's ends are names, a strange type is announced, and nonsense stops the import."""

import pytest

from lanterncast.model.errors import UserError
from tests.maps.test_importing import links, noted

SITES = "id,lat,lon\noak,10,20\nelm,10.002,20\nash,10.004,20\n"


def data_links(end, **more):
    """As UISP lists them."""
    return [
        {"from": end(a), "to": end(b), "state": "active"} | more for a, b in [("oak", "elm"), ("elm", "ash")]
    ]


def device(name):
    return {"identification": {"id": name}, "status": "unauthorized" if name == "ash" else "active"}


@pytest.mark.parametrize(
    "end",
    [
        lambda name: {"device": device(name)},
        lambda name: {"status": "active", "site": {"identification": {"status": "active", "id": name}}},
        lambda name: {"device": device(f"radio-{name}"), "site": {"identification": {"id": name}}},
        lambda name: {"node": {"state": {"value": "up"}, "flags": "x", "info": {"name": name}}},
    ],
)
def test_an_end_is_named_by_its_id_and_not_by_its_status(imported, end):
    for files in ([data_links(end)], [SITES, data_links(end)]):
        assert links(imported(*files)[0]) == {"oak-elm", "elm-ash"}


def test_of_an_ends_names_those_that_are_sites_count(imported):
    listed = data_links(lambda name: {"site": {"id": f"place-{name}"}, "device": device(name)})
    assert links(imported(listed, SITES)[0]) == {"oak-elm", "elm-ash"}


@pytest.mark.parametrize("status", ["active", "", "up"])
@pytest.mark.parametrize("kind", ["plc", "in-building", "active optical"])
def test_a_strange_type_is_announced_whatever_the_status(imported, kind, status):
    _, notes = imported(SITES, f"from,to,type,state\noak,elm,wifi,{status}\nelm,ash,{kind},{status}\n")
    assert noted(notes, f"type {kind!r} are radio") == ["elm to ash"]


@pytest.mark.parametrize("kind", ["pon", "GPON", "coax", "dish", "microwave", "backhaul"])
def test_more_types_are_known_to_be_off_the_channel(imported, kind):
    mesh, _ = imported(SITES, f"from,to,type,state\noak,elm,wifi,active\nelm,ash,{kind},active\n")
    assert (links(mesh), [each.pair for each in mesh.backhaul]) == ({"oak-elm"}, [(1, 2)])


def test_one_strange_word_does_not_hide_a_column_of_types(imported):
    mesh, notes = imported(SITES, "from,to,how\noak,elm,wifi\nelm,ash,plc\noak,ash,fiber\n")
    assert (len(mesh.backhaul), noted(notes, "'plc' are radio")) == (1, ["elm to ash"])


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        (["from,to,x,y\nactive,active,oak,elm\nactive,unauthorized,elm,ash\n"], "end at a status"),
        (["from,to\nnorth,north\nnorth,north\nsouth,south\nnorth,south\n"], "join a site to itself"),
        (
            [
                "id,lat,lon\n" + "".join(f"{n},10.00{n},20\n" for n in range(1, 9)),
                "from,to\n1,2\n2,41\n42,43\n44,45\n",
            ],
            "end at no listed site",
        ),
    ],
)
def test_ends_that_make_no_sense_stop_the_import_unless_the_user_names_them(imported, files, cause):
    with pytest.raises(UserError, match=f"most links {cause}.*--column source=HEADING"):
        imported(*files)
    assert len(imported(*files, columns=(("source", "from"), ("target", "to")))[0].links) == 1


def test_a_hub_may_be_called_hotspot_and_a_district_may_have_the_citys_links(imported):
    assert len(imported("from,to\nhotspot,oak\nhotspot,elm\n")[0].links) == 2
    city = "from,to\noak,elm\nelm,ash\n" + "".join(f"far{n},far{n + 1}\n" for n in range(9))
    assert links(imported(SITES, city)[0]) == {"oak-elm", "elm-ash"}
