"""Who may take the air over, with no sockets and no clock."""

import pytest
from msgspec.structs import replace

from lanterncast.air.deputy import seats_beside
from lanterncast.air.seat import Seat
from lanterncast.cluster.layout import on_machines
from lanterncast.model.mesh import load_mesh
from lanterncast.net.allegiance import LOST_BEATS, Allegiance, Reign, Vote
from lanterncast.net.config import Settings
from lanterncast.web.front.entrance import Ways
from lanterncast.web.front.process import _Line

VOTERS = "shard 0", "shard 1", "shard 2", "shard 3", "head-end 0", "controller 0"
FIRST = Reign("run").succeeded_by(0)


@pytest.fixture
def cluster(ladder):
    places = {"air": "air", "head_ends": ["studio"], "controllers": ["air"], "groups": ["air", "a", "a", "b"]}
    return replace(on_machines(load_mesh(ladder), Settings(), **places, first_port=9000), run_id="run")


def vote_after(voter, beats, claims):
    for _ in range(beats):
        for seat, claim in claims.items():
            voter.hear(seat, claim)
        vote = voter.vote()
    return vote


def test_each_other_machine_with_shards_has_one_deputy(cluster):
    assert [seats_beside(cluster, [shard]) for shard in range(4)] == [[], [1], [], [2]]


def test_a_voter_wishes_for_the_first_deputy_that_it_hears_and_only_once_its_hub_is_lost(cluster):
    voter = Allegiance(cluster, "shard 0")
    assert vote_after(voter, 3 * LOST_BEATS, {0: FIRST, 1: None, 2: None}) == Vote(FIRST)
    assert vote_after(voter, LOST_BEATS - 1, {1: None, 2: None}) == Vote(FIRST)
    assert vote_after(voter, 1, {1: None, 2: None}) == Vote(FIRST, 1)
    assert vote_after(voter, LOST_BEATS, {0: None, 2: None}) == Vote(FIRST, 2)


def test_no_deputy_is_wished_for_before_the_air_has_begun(cluster):
    assert vote_after(Allegiance(cluster, "shard 0"), 3 * LOST_BEATS, {1: None}).wish is None


def test_a_hub_that_comes_back_wins_no_voter_and_learns_that_it_is_deposed(cluster):
    voter, old, second = Allegiance(cluster, "shard 0"), Seat(cluster, 0), FIRST.succeeded_by(2)
    old.claim(FIRST)
    old.hear("shard 0", vote := vote_after(voter, 1, {2: second, 0: FIRST}))
    assert vote == Vote(second) and old.deposed.is_set()


def test_only_the_airs_command_begins_another_run(cluster):
    voter = Allegiance(cluster, "shard 0")
    assert vote_after(voter, 1, {0: FIRST, 1: Reign("old", 11)}).follows == FIRST
    assert vote_after(voter, 1, {0: Reign("new"), 1: FIRST.succeeded_by(1)}).follows == Reign("new")


def test_a_deputy_needs_over_half_of_the_voters_and_is_elected_once(cluster):
    seat = Seat(cluster, 2)
    for voter in VOTERS[:3]:
        seat.hear(voter, Vote(FIRST, 2))
    seat.hear(VOTERS[4], Vote(FIRST, 1))
    seat.hear(VOTERS[5], Vote(Reign("old"), 2))
    assert seat.elected() is None
    seat.hear(VOTERS[3], Vote(FIRST, 2))
    reign = seat.elected()
    assert reign.seat == 2 and reign.is_after(FIRST)
    seat.claim(reign)
    assert seat.elected() is None


def test_a_conductor_that_was_cut_off_turns_no_viewer_away_from_a_relay_machine(cluster, ladder):
    line = _Line(cluster, load_mesh(ladder), "b")
    line._hear(Ways({relay: at for relay, at in line.ways.addresses.items() if at[0] == "b"}))
    assert line.ways.down
    line._hear(Ways())
    assert not line.ways.down and len(line.ways.addresses) == 6
