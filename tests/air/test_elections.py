"""Who may take the air over, with no sockets and no clock."""

import asyncio
import os
import random
from functools import partial
from itertools import chain, product
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import astuple, replace

from lanterncast.emulator.air.deputy import hubs_beside
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.cluster import gathering
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import Settings
from lanterncast.protocol.net.hub_voting import LOST_BEATS, HubTerm, HubVoter, Reach, Vote
from lanterncast.protocol.net.inquiries import Show
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.front.process import _Line

VOTERS = "shard 0", "shard 1", "shard 2", "shard 3", "head-end 0", "controller 0"
FIRST = HubTerm("run").succeeded_by(0)


@pytest.fixture
def cluster(ladder):
    places = {"air": "air", "head_ends": ["studio"], "controllers": ["air"], "groups": ["air", "a", "a", "b"]}
    return replace(on_machines(load_mesh(ladder), Settings(), **places, first_port=9000), run_id="run")


def vote_after(voter, beats, claims):
    for _ in range(beats):
        for hub_index, claim in claims.items():
            voter.hear(hub_index, claim)
        vote = voter.vote()
    return vote


def test_each_other_machine_with_shards_has_one_deputy(cluster):
    assert [hubs_beside(cluster, [shard]) for shard in range(4)] == [[], [1], [], [2]]


def test_a_voter_wishes_for_the_first_deputy_that_it_hears_and_only_once_its_hub_is_lost(cluster):
    voter = HubVoter(cluster, "shard 0")
    assert vote_after(voter, 3 * LOST_BEATS, {0: FIRST, 1: None, 2: None}) == Vote(FIRST)
    assert vote_after(voter, LOST_BEATS - 1, {1: None, 2: None}) == Vote(FIRST)
    assert vote_after(voter, 1, {1: None, 2: None}) == Vote(FIRST, 1)
    assert vote_after(voter, LOST_BEATS, {0: None, 2: None}) == Vote(FIRST, 2)


def test_no_deputy_is_wished_for_before_the_air_has_begun(cluster):
    assert vote_after(HubVoter(cluster, "shard 0"), 3 * LOST_BEATS, {1: None}).wish is None


def test_a_hub_that_comes_back_wins_no_voter_and_learns_that_it_is_deposed(cluster):
    voter, old, second = HubVoter(cluster, "shard 0"), HubCandidate(cluster, 0), FIRST.succeeded_by(2)
    old.claim(FIRST)
    old.hear("shard 0", vote := vote_after(voter, 1, {2: second, 0: FIRST}))
    assert vote == Vote(second) and old.deposed.is_set()


def test_only_the_airs_command_begins_another_run(cluster):
    voter = HubVoter(cluster, "shard 0")
    assert vote_after(voter, 1, {0: FIRST, 1: HubTerm("old", 11)}).follows == FIRST
    assert vote_after(voter, 1, {0: HubTerm("new"), 1: FIRST.succeeded_by(1)}).follows == HubTerm("new")


def test_a_deputy_needs_over_half_of_the_voters_and_is_elected_once(cluster):
    hub_index = HubCandidate(cluster, 2)
    for voter in VOTERS[:3]:
        hub_index.hear(voter, Vote(FIRST, 2))
    hub_index.hear(VOTERS[4], Vote(FIRST, 1))
    hub_index.hear(VOTERS[5], Vote(HubTerm("old"), 2))
    assert hub_index.elected() is None
    hub_index.hear(VOTERS[3], Vote(FIRST, 2))
    hub_term = hub_index.elected()
    assert hub_term.hub_index == 2 and hub_term.is_after(FIRST)
    hub_index.claim(hub_term)
    assert hub_index.elected() is None


def test_t791_wishes_of_slow_voters_elect_no_deputy_a_second_time(cluster):
    """They had wished for the first and then for the second, and have yet to answer either's claim."""
    hubs, quick, claims = (
        [HubCandidate(cluster, 1), HubCandidate(cluster, 2)],
        HubVoter(cluster, VOTERS[5]),
        [],
    )
    for hub_index, voter in product(hubs, VOTERS[:4]):
        hub_index.hear(voter, Vote(FIRST, hub_index.number))
    for hub_index in hubs * 10:
        if hub_index.deposed.is_set():
            hub_index.claim(None)
        if hub_term := hub_index.elected():
            hub_index.claim(hub_term)
            claims.append(hub_term)
            for each in hubs:
                each.hear(VOTERS[5], vote_after(quick, 1, {hub_index.number: hub_term}))
    assert [hub_term.hub_index for hub_term in claims] == [1, 2]


def settle(hubs, voters, lines):
    """Returns the claims of each beat."""
    beats = []
    for _ in range(8 * LOST_BEATS):
        for name, voter in voters.items():
            for hub_index in lines[name]:
                voter.hear(hub_index.number, *astuple(hub_index._as_told()))
            vote = voter.vote()
            for hub_index in lines[name]:
                hub_index.hear(name, vote)
        beats.append([])
        for hub_index in hubs:
            hub_index.beat()
            if hub_index.deposed.is_set():
                hub_index.claim(None)
            if hub_index.number and (hub_term := hub_index.elected()):
                hub_index.claim(hub_term)
                beats[-1].append(hub_term)
    return beats


def test_t790_whoever_hears_whom_the_air_comes_to_rest(ladder):
    mesh = load_mesh(ladder)
    for seed in (1801, *range(int(os.environ.get("ELECTION_SEEDS", 100)))):  # The first showed the bug.
        chance = random.Random(seed)
        counts = {"head_ends": (1, 2), "controllers": (3, 5, 9), "groups": (2, 3, 4)}
        places = {kind: [f"{kind}{n}" for n in range(chance.choice(some))] for kind, some in counts.items()}
        cluster = replace(on_machines(mesh, Settings(), air="air", **places, first_port=9000), run_id="run")
        hubs = [HubCandidate(cluster, number) for number in range(1 + len(cluster.groups))]
        voters = {n: HubVoter(cluster, n, "", partial(n.startswith, "shard")) for n in sorted(hubs[0].heard)}
        hubs[0].claim(FIRST)
        for voter in voters.values():
            voter.hear(0, FIRST)
        shares = {hub_index: chance.random() for hub_index in hubs}
        beats = settle(hubs, voters, {n: [s for s in hubs if chance.random() < shares[s]] for n in voters})
        assert not any(beats[-2 * LOST_BEATS :]), seed
        assert len(claims := [*chain(*beats)]) == len(set(claims)), seed


@pytest.mark.parametrize("hub_term", [FIRST, HubTerm("run")], ids=["begun", "launching"])
def test_t790_a_voter_vouches_for_a_hub_only_while_it_hears_it(cluster, hub_term):
    (voter := HubVoter(cluster, "controller 0")).hear(0, hub_term, Reach.MOST)
    assert vote_after(voter, LOST_BEATS, {1: None}).hub_serves is Reach.MOST
    assert vote_after(voter, 1, {1: None}).hub_serves is Reach.NO_HEAD_END


def test_t666_no_command_takes_the_air_back_while_it_lacks_every_head_end(cluster, monkeypatch):
    async def meets(*absent):
        meeting = Mock(_cluster=cluster, _live=Mock(keepers=Mock(absent=absent)))
        task = asyncio.create_task(gathering.Gathering._meet_the_show(meeting))
        for _ in range(10):
            await asyncio.sleep(0)
        return task.done() and not task.exception()

    show = Show(FIRST, "", 1, frozenset(VOTERS))
    monkeypatch.setattr(gathering, "running_show", AsyncMock(return_value=show))
    monkeypatch.setattr(gathering, "REJOIN_S", -1)
    monkeypatch.setattr(gathering, "CONNECT_S", 0)
    assert asyncio.run(meets(("controller", 0), ("relays", 1)))
    assert not asyncio.run(meets(("head-end", 0)))


def test_a_conductor_that_was_cut_off_turns_no_viewer_away_from_a_relay_machine(cluster, ladder):
    line = _Line(cluster, load_mesh(ladder), "b")
    line._hear(Ways({relay: at for relay, at in line.ways.addresses.items() if at[0] == "b"}))
    assert line.ways.down
    line._hear(Ways())
    assert not line.ways.down and len(line.ways.addresses) == 6
