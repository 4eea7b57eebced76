"""A cell of neighbours gives the links that it names, or an error that says why not (J14, J15, J16)."""

import pytest

from lanterncast.model.errors import UserError
from tests.maps.test_importing import links, noted

NAMES = ("Oak", "Park", "Elm", "n1", "n3", "1", "1105", "1106")


def town(cell, names=NAMES, other=""):
    """The cell is Mill's. All stand within range of each other, so that links by distance would show."""
    rows = [f"{name},52.500{n},13.4," for n, name in enumerate(names)]
    return "\n".join(
        ["id,lat,lon,neighbours", *rows, f'Mill,52.5,13.401,"{cell}"', f"Pier,52.5,13.402,{other}"]
    )


def of_mill(mesh):
    return {pair.replace("Mill", "").strip("-") for pair in links(mesh)}


@pytest.mark.parametrize(
    ("cell", "linked"),
    [
        *((cell, "n1 n3") for cell in ("n1 (wifi); n3 (wifi)", "n1(wifi),n3(wifi)", "n1 (wifi) n3 (wifi)")),
        *((cell, "n1 n3") for cell in ("n1 (roof, east; new), n3", "n1 n3 n99", "['n1', 'n3']", "n1\nn3")),
        *((cell, "Oak") for cell in ("Oak (wifi)", "Oak (by Elm)", "Oak; Far Field", "Oak; Mill Lane; -1")),
        ("Oak; Elm (fiber); Park (planned)", "Oak"),
        ("Oak Elm 1105", "Oak Elm 1105"),
        *((cell, "Oak Elm") for cell in ("Oak; elm (wifi)", "OAK; ELM")),
        ("1,105, 1,106", "1105 1106"),
        ("1,105 (wifi); 1 106", "1105 1106"),
    ],
)
def test_ids_and_remarks_in_brackets_are_read(imported, cell, linked):
    assert of_mill(imported(town(cell))[0]) == set(linked.split())


@pytest.mark.parametrize("other", ["", "Oak", "Oak;Elm"])
@pytest.mark.parametrize(
    "cell", ["Elm Wifi", "Oak Lane", "Oak 2", "via n1", "n1 East; n3 East", "Oak 1105 Gone", "n1 [wifi]; n3"]
)
def test_an_id_among_other_words_is_neither_believed_nor_dropped(imported, cell, other):
    with pytest.raises(UserError, match=r"line 10, neighbours: '.*' is no site, but '.*' is; .*brackets"):
        imported(town(cell, other=other))


@pytest.mark.parametrize(
    "table",
    [
        town("Oak Park", other="Oak;Elm"),
        town("Oak Park", (*NAMES, "Elm Street")),
        town("Elm Street wifi", ("Oak", "Elm Street")),
        town("Oak (south)", ("Oak", "Oak (north)")),
    ],
)
def test_nor_is_what_the_rest_of_the_file_shows_may_be_one_name(imported, table):
    with pytest.raises(UserError, match="is no site, but"):
        imported(table)
    assert imported(table, range_m=400)[0].links


@pytest.mark.parametrize("name", ["Oak Park", "Oak (north)", "Park, Oak"])
def test_an_id_stays_whole(imported, name):
    assert of_mill(imported(town(name, ("Oak", "Park", f'"{name}"')))[0]) == {name}


@pytest.mark.parametrize("cell", ["n1/n3", "n1:0.8; n3:0.9", "Town Hall (n1)"])
def test_no_links_are_made_by_distance_beside_neighbours_in_another_form(imported, cell):
    with pytest.raises(UserError, match="'neighbours' names other sites"):
        imported(town(cell))


@pytest.mark.parametrize("other", ["", "Oak;3"])
@pytest.mark.parametrize("cell", ["3,227", "3 227", "3,227 (wifi)", "3 227 (wifi)"])
def test_j17_two_numbers_that_are_both_ids_are_not_one_grouped_number(imported, cell, other):
    mesh, _ = imported(town(cell, ("3", "227", "3227", "Oak"), other))
    assert of_mill(mesh) - {"Oak-Pier", "3-Pier"} == {"3", "227"}


@pytest.mark.parametrize("mark", [", ", ",", "; "])
@pytest.mark.parametrize("name", ["Oak (annex)", "Oak(2)", "(old) Oak", "Elm (old) Oak"])
def test_j18_an_id_with_brackets_stays_whole_anywhere_in_a_list(imported, name, mark):
    for cell in (f"Park{mark}{name}", f"{name}{mark}Park (wifi)"):
        assert of_mill(imported(town(cell, ("Oak", "Elm", "Park", name)))[0]) == {"Park", name}


def test_j18_such_an_id_may_have_a_remark_and_is_not_parted_if_the_file_lacks_it(imported):
    mesh, notes = imported(town("(old) Oak (wifi); Elm", ("Oak", "Elm", "(old) Oak")))
    assert of_mill(mesh) == {"(old) Oak", "Elm"}
    assert [note.items for note in notes if "Brackets" in note.text] == [["(old) Oak (wifi)"]]
    with pytest.raises(UserError, match="is no site, but"):
        imported(town("(old) Oak; Elm"))


@pytest.mark.parametrize("name", ["Oak (annex)", "Oak(2)", "oak (North Wing)", "Oak (old)", "n1 (Bob's)"])
def test_j19_a_site_with_brackets_that_the_file_lacks_is_not_taken_for_its_namesake(imported, name):
    mesh, notes = imported(town(f"Elm (wifi); {name}"))
    assert of_mill(mesh) == {"Elm"}
    assert len(noted(notes, "part of a neighbour's id")) == len(noted(notes, "unknown id")) == 1


@pytest.mark.parametrize(
    "cell", ["Oak (backup); Elm", "Oak (-71 dBm); Elm (1.2 km)", "Oak (new); Elm (New)", "Oak (90); Elm (85)"]
)
def test_j19_brackets_that_describe_a_link_or_follow_several_sites_hold_a_remark(imported, cell):
    assert of_mill(imported(town(cell))[0]) == {"Oak", "Elm"}


def test_j19_so_do_those_of_a_link_that_both_ends_list_or_that_the_user_names(imported):
    assert noted(imported(town("Pier (annex)", other="Mill"))[1], "hold a remark") == ["Pier (annex)"]
    assert of_mill(imported(town("Elm; Oak (annex)"), radio_types=("Annex",))[0]) == {"Elm", "Oak"}


@pytest.mark.parametrize("remark", ["behind the school", "Only in winter", "needs a ladder", "through trees"])
def test_j19_a_lone_remark_in_unusual_words_keeps_its_link(imported, remark):
    mesh, notes = imported(town(f"Elm; Oak ({remark})"))
    assert (of_mill(mesh), noted(notes, "hold a remark")) == ({"Elm", "Oak"}, [f"Oak ({remark})"])


def test_j19_but_not_in_a_file_that_names_its_sites_in_that_way(imported):
    mesh, notes = imported(town("Elm; Oak (behind the school)", ("Oak", "Elm", "Elm (behind the inn)")))
    assert of_mill(mesh) == {"Elm"} and noted(notes, "unknown id")
