"""Who may take the air over, with no sockets and no clock."""

import asyncio
import os
import random
from functools import partial
from itertools import chain, product
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import astuple, replace

from lanterncast.air.deputy import seats_beside
from lanterncast.air.seat import Seat
from lanterncast.cluster import conductor
from lanterncast.cluster.layout import on_machines
from lanterncast.model.mesh import load_mesh
from lanterncast.net.allegiance import LOST_BEATS, Allegiance, Reach, Reign, Vote
from lanterncast.net.config import Settings
from lanterncast.net.inquiries import Show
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


def test_t791_wishes_of_slow_voters_elect_no_deputy_a_second_time(cluster):
    """They had wished for the first and then for the second, and have yet to answer either's claim."""
    seats, quick, claims = [Seat(cluster, 1), Seat(cluster, 2)], Allegiance(cluster, VOTERS[5]), []
    for seat, voter in product(seats, VOTERS[:4]):
        seat.hear(voter, Vote(FIRST, seat.number))
    for seat in seats * 10:
        if seat.deposed.is_set():
            seat.claim(None)
        if reign := seat.elected():
            seat.claim(reign)
            claims.append(reign)
            for each in seats:
                each.hear(VOTERS[5], vote_after(quick, 1, {seat.number: reign}))
    assert [reign.seat for reign in claims] == [1, 2]


def settle(seats, voters, lines):
    """Returns the claims of each beat."""
    beats = []
    for _ in range(8 * LOST_BEATS):
        for name, voter in voters.items():
            for seat in lines[name]:
                voter.hear(seat.number, *astuple(seat._as_told()))
            vote = voter.vote()
            for seat in lines[name]:
                seat.hear(name, vote)
        beats.append([])
        for seat in seats:
            seat.beat()
            if seat.deposed.is_set():
                seat.claim(None)
            if seat.number and (reign := seat.elected()):
                seat.claim(reign)
                beats[-1].append(reign)
    return beats


def test_t790_whoever_hears_whom_the_air_comes_to_rest(ladder):
    mesh = load_mesh(ladder)
    for seed in (1801, *range(int(os.environ.get("ELECTION_SEEDS", 100)))):  # The first showed the bug.
        chance = random.Random(seed)
        counts = {"head_ends": (1, 2), "controllers": (3, 5, 9), "groups": (2, 3, 4)}
        places = {kind: [f"{kind}{n}" for n in range(chance.choice(some))] for kind, some in counts.items()}
        cluster = replace(on_machines(mesh, Settings(), air="air", **places, first_port=9000), run_id="run")
        seats = [Seat(cluster, number) for number in range(1 + len(cluster.groups))]
        voters = {
            n: Allegiance(cluster, n, "", partial(n.startswith, "shard")) for n in sorted(seats[0].heard)
        }
        seats[0].claim(FIRST)
        for voter in voters.values():
            voter.hear(0, FIRST)
        shares = {seat: chance.random() for seat in seats}
        beats = settle(seats, voters, {n: [s for s in seats if chance.random() < shares[s]] for n in voters})
        assert not any(beats[-2 * LOST_BEATS :]), seed
        assert len(claims := [*chain(*beats)]) == len(set(claims)), seed


@pytest.mark.parametrize("reign", [FIRST, Reign("run")], ids=["begun", "launching"])
def test_t790_a_voter_vouches_for_a_hub_only_while_it_hears_it(cluster, reign):
    (voter := Allegiance(cluster, "controller 0")).hear(0, reign, Reach.MOST)
    assert vote_after(voter, LOST_BEATS, {1: None}).hub_serves is Reach.MOST
    assert vote_after(voter, 1, {1: None}).hub_serves is Reach.NO_HEAD_END


def test_t666_no_command_takes_the_air_back_while_it_lacks_every_head_end(cluster, monkeypatch):
    async def meets(*absent):
        meeting = Mock(_cluster=cluster, live=Mock(keepers=Mock(absent=absent)))
        task = asyncio.create_task(conductor.Conductor._meet_the_show(meeting))
        for _ in range(10):
            await asyncio.sleep(0)
        return task.done() and not task.exception()

    show = Show(FIRST, "", 1, frozenset(VOTERS))
    monkeypatch.setattr(conductor, "running_show", AsyncMock(return_value=show))
    monkeypatch.setattr(conductor, "REJOIN_S", -1)
    monkeypatch.setattr(conductor, "CONNECT_S", 0)
    assert asyncio.run(meets(("controller", 0), ("relays", 1)))
    assert not asyncio.run(meets(("head-end", 0)))


def test_a_conductor_that_was_cut_off_turns_no_viewer_away_from_a_relay_machine(cluster, ladder):
    line = _Line(cluster, load_mesh(ladder), "b")
    line._hear(Ways({relay: at for relay, at in line.ways.addresses.items() if at[0] == "b"}))
    assert line.ways.down
    line._hear(Ways())
    assert not line.ways.down and len(line.ways.addresses) == 6
