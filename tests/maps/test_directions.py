"""J20: each direction of a link keeps its own loss, and one that a survey never heard is not made up."""

import pytest

from tests.maps.test_importing import links, noted

BOTH_WAYS = [("hall", "mill", 0.9), ("mill", "hall", 0.8), ("mill", "kiln", 0.95), ("kiln", "mill", 0.95)]
LOSSES = {"hall>mill": 0.1, "mill>hall": 0.2, "mill>kiln": 0.05, "kiln>mill": 0.05}
SURVEY = [*BOTH_WAYS, ("hall", "kiln", 0.99)]


def table(header, *rows):
    return "\n".join([header, *(",".join(map(str, row)) for row in rows)])


def way_loss(mesh):
    return {f"{mesh.relays[a].id}>{mesh.relays[b].id}": loss for (a, b), loss in mesh.way_loss.items()}


def nested(rows):
    return [
        {"id": site, "neighbours": [{"id": b, "quality": share} for a, b, share in rows if a == site]}
        for site in ("hall", "mill", "kiln")
    ]


@pytest.mark.parametrize(
    "files",
    [
        [table("src,dst,delivery_ratio", *SURVEY)],
        [table("sender,receiver,Loss in %", *((a, b, round(100 - 100 * share)) for a, b, share in SURVEY))],
        [table("src,dst,pdr", *SURVEY, ("kiln", "hall", ""))],
        [table("src,dst,pdr,time", *((*row, time) for row in SURVEY for time in (1, 2)))],
        [table("src,dst,pdr", *SURVEY[:1], *SURVEY[4:]), table("src,dst,pdr", *SURVEY[1:4])],
        ["a,b,pdr_ab,pdr_ba\nhall,mill,0.9,0.8\nmill,kiln,0.95,0.95\nkiln,hall,,0.99"],
        [nested(SURVEY)],
    ],
)
def test_a_link_that_a_survey_heard_one_way_is_dropped(imported, files):
    mesh, notes = imported(*files)
    assert way_loss(mesh) == LOSSES and len(mesh.links) == 2
    assert len(noted(notes, "heard in only one direction")) == 1
    assert way_loss(imported(*files, one_way="keep")[0]) == LOSSES | {"hall>kiln": 0.01, "kiln>hall": 0.01}


def test_nor_does_a_range_bring_it_back(imported):
    mesh, _ = imported("id,x,y\nhall,0,0\nmill,90,0\nkiln,0,90", table("src,dst,pdr", *SURVEY), range_m=400)
    assert links(mesh) == {"hall-mill", "mill-kiln"}


def test_where_most_links_have_one_reading_it_stands_for_both_directions_and_that_is_said(imported):
    mesh, notes = imported(rows := table("src,dst,pdr", *SURVEY[:3], SURVEY[4]))
    assert way_loss(mesh) == LOSSES | {"hall>kiln": 0.01, "kiln>hall": 0.01}
    assert noted(notes, "as good in reverse") == ["mill to kiln", "hall to kiln"]
    assert not [note for note in notes if note.kind == "dropped"]
    assert links(imported(rows, one_way="drop")[0]) == {"hall-mill"}


def test_a_survey_with_no_quality_names_the_link_that_it_lists_one_way(imported):
    _, notes = imported(table("tx_node,rx_node,rssi", *((a, b, -70) for a, b, _ in SURVEY)))
    assert noted(notes, "only one end lists") == ["hall to kiln"]


@pytest.mark.parametrize(
    "rows",
    [
        "from,to,quality,quality_back\nhall,mill,0.9,0.8",
        "from,to,source_tq,target_tq\nmill,hall,0.8,0.9",
        "from,to,Loss (A to B),Loss (B to A)\nhall,mill,10%,20%",
        "from,to,loss_ab,loss_ba\nmill,hall,20,10",
        "local,remote,LQ,NLQ\nhall,mill,0.8,0.9",
        "local,remote,linkQuality\nhall,mill,0.8\nmill,hall,0.9",
        "from,to,tq,tq_back\nhall,mill,0.9,0.8\nhall,mill,1,0.3\nhall,mill,0.3,1",
    ],
)
def test_both_directions_are_kept_the_right_way_round(imported, rows):
    assert way_loss(imported(rows)[0]) == {"hall>mill": 0.1, "mill>hall": 0.2}


def test_the_user_may_say_which_way_lq_runs(imported):
    mesh, _ = imported("local,remote,LQ,NLQ\nhall,mill,0.9,0.8", columns=(("quality", "LQ"),))
    assert way_loss(mesh) == {"hall>mill": 0.1, "mill>hall": 0.2}
