"""F32: facts get through to a gateway, however many there are and whatever the links lose."""

import pytest

from lanterncast.protocol.mac.radio import ALERT, FACT, FACT_HEAD, FOREMOST, NOBODY, item
from lanterncast.protocol.messages.facts import head
from tests.air.rig import Tree, line, linked, order, play


def fact(origin, frame=0, says=b"news", **flags):
    return head(origin, frame, 0, 0, 0, **flags) + says


def as_said(heard):
    """Without the bits of the tag that are for radios."""
    origin, frame, tag = FACT_HEAD.unpack_from(heard)
    return FACT_HEAD.pack(origin, frame, tag - tag % (2 * FOREMOST)) + heard[FACT_HEAD.size :]


def carry(air, hops, frames, said, next_hop=lambda relay, frame: max(0, relay - 1)):
    """What the gateway is handed. `said` has the last relay's notes, by frame."""
    heard = []
    for frame in range(frames):
        orders = {
            relay: order(air, [20 - 2 * relay], *said.get(frame, ()) * (relay == hops), next_hop=hop)
            for relay in range(hops + 1)
            for hop in [next_hop(relay, frame)]
        }
        heard += map(as_said, play(air, orders)[0].notes)
    return heard


@pytest.mark.parametrize("route", [ALERT, FACT])
@pytest.mark.parametrize("burst_ms", [0, 50])
def test_each_of_a_crowd_of_facts_crosses_lossy_links_without_multiplying(route, burst_ms):
    air, facts = line(9), [fact(origin) for origin in range(60)]
    air.set_loss(0.4, None, burst_ms)
    said = {10 * k: [item(route, 0, 0, each) for each in facts[20 * k :][:20]] for k in range(3)}
    heard = carry(air, 8, 500, said)
    assert set(heard) == set(facts) and len(heard) < 1.25 * len(facts)


def test_facts_wait_further_out_while_the_way_is_blocked_and_none_is_dropped():
    air, facts = line(6), [fact(origin) for origin in range(1600)]
    said = {5 * k: [item(ALERT, 0, 0, each) for each in facts[40 * k :][:40]] for k in range(40)}
    blocked = lambda relay, frame: NOBODY if relay == 1 and frame < 250 else max(0, relay - 1)  # noqa: E731
    assert sorted(carry(air, 5, 400, said, blocked)) == sorted(facts)


def test_a_fact_that_still_waits_gives_way_to_a_later_one_on_its_subject():
    air, old, new = line(3), fact(7, 0xFFFF, b"up"), fact(7, 1, b"down")
    said = {0: [item(ALERT, 0, 0, old)], 3: [item(FACT, 0, 0, new)], 6: [item(FACT, 0, 0, old + b"!")]}
    blocked = lambda relay, frame: NOBODY if relay == 1 and frame < 10 else max(0, relay - 1)  # noqa: E731
    assert carry(air, 2, 30, said, blocked) == [new]


def test_an_alert_overtakes_the_facts_that_wait():
    facts = [item(FACT, 0, 0, fact(origin)) for origin in range(100)]
    heard = carry(line(2), 1, 2, {0: facts, 1: [item(ALERT, 0, 0, alert := fact(200))]})
    assert alert in heard and len(heard) < 100


def test_a_fact_that_was_sent_to_a_dead_neighbour_goes_to_the_next():
    air, heard = line(3), []
    air.silence(0)
    for frame in range(12):
        notes = [item(ALERT, 0, 0, fact(1))] * (frame == 0)
        orders = {1: order(air, [3], *notes, next_hop=0 if frame < 5 else 2), 2: order(air, [9], next_hop=2)}
        heard += play(air, orders)[2].notes
    assert heard == [fact(1)]


@pytest.mark.parametrize("gateway", [1, 2, 3, 4])
def test_f63_neighbours_that_say_the_same_of_themselves_in_one_frame_are_both_heard(gateway):
    air, twins, heard = line(6), (gateway - 1, gateway + 1), []
    for frame in range(6):
        orders = {
            relay: order(air, [2 * relay], *[item(ALERT, 0, 0, fact(relay))] * says, next_hop=gateway)
            for relay in (gateway, *twins)
            for says in [frame == 0 and relay in twins]
        }
        heard += play(air, orders)[gateway].notes
    assert sorted(heard) == [fact(twin) for twin in twins]


@pytest.mark.parametrize("route", [ALERT, FACT])
def test_f61_a_crowd_of_facts_passes_a_sender_whose_one_slot_has_a_backlog(route):
    tree, facts = Tree(0), [fact(origin, says=b"6 long") for origin in range(240)]
    tree.slots[0], tree.orders[0]["next_hop"], tree.orders[1]["next_hop"] = [0], 1, 1
    said = [*map(tree.packet, range(100)), *(item(route, 0, 0, each) for each in facts)]
    heard = [note for frame in range(80) for note in tree.play(*said * (not frame))[1].notes]
    assert sorted(heard) == sorted(facts) and len(tree.seqs(1)) >= 0.85 * 80


@pytest.mark.parametrize("later", [[], [fact(2000, 1, b"still")]], ids=["as it was", "once replaced"])
def test_f61_news_of_a_link_overtakes_alerts_that_fill_every_radio_on_its_way(later):
    said = {5 * k: [item(ALERT, 0, 0, fact(40 * k + n)) for n in range(40)] for k in range(45)}
    said[240] = [item(ALERT, 0, 0, fact(2000, 0, b"down", foremost=True))]
    said[240] += [item(FACT, 0, 0, each) for each in later]
    blocked = lambda relay, frame: NOBODY if relay == 1 and frame < 250 else max(0, relay - 1)  # noqa: E731
    assert carry(line(4), 3, 255, said, blocked)[:1] == (later or [fact(2000, 0, b"down")])


@pytest.mark.parametrize("frames", [5, 14, 40])
def test_f61_a_fact_outlasts_a_loop_of_next_hops(frames):
    looped = lambda relay, frame: 2 if relay == 1 and frame < frames else max(0, relay - 1)  # noqa: E731
    assert carry(line(4), 3, frames + 10, {0: [item(ALERT, 0, 0, fact(3))]}, looped) == [fact(3)]


def test_f1400_a_mast_passes_facts_on_however_many_it_must_acknowledge():
    """It has only its turn, and then every eighth frame, as when the base layer fills its only slot."""
    roofs, heard = range(2, 82), []
    air = linked([(0, 1), *((1, roof) for roof in roofs)])
    for frame in range(160):
        sends = frame % (16 if frame < 64 else 8) == 0
        orders = {0: order(air, [0], next_hop=0), 1: order(air, [1] * sends, next_hop=0)}
        for roof in roofs:
            said = [item(FACT, 0, 0, fact(origin)) for origin in (roof, 100 + roof)] * (frame == 0)
            orders[roof] = order(air, [roof] * (frame % 16 == roof % 16), *said, next_hop=1)
        heard += map(as_said, play(air, orders)[0].notes)
    assert set(heard) == {fact(origin) for roof in roofs for origin in (roof, 100 + roof)}


@pytest.mark.parametrize(("others_hop", "arrives"), [(0, True), (NOBODY, False)])
def test_f1401_a_fact_that_its_next_hop_does_not_answer_goes_by_any_other_way_up(others_hop, arrives):
    air, heard = linked([(0, 1), (0, 2), (1, 2)]), []
    air.set_loss(1, [(0, 2)])
    for frame in range(60):
        said = [item(ALERT, 0, 0, fact(2))] * (frame == 0)
        hop = others_hop if frame < 50 else 0
        orders = {0: order(air, [0], next_hop=0), 1: order(air, [4], next_hop=hop)}
        orders[2] = order(air, [8] * (frame < 50), *said, next_hop=0)
        heard += map(as_said, play(air, orders)[0].notes)
    assert heard == [fact(2)] * arrives


def test_f1640_later_words_of_a_crowd_replace_those_that_wait_where_the_way_is_blocked():
    """With too little room they queued behind them, further out, and the old ones came first."""
    air, rounds = line(4), [[fact(origin, frame) for origin in range(200)] for frame in (1, 2)]
    said = {
        100 * turn + 4 * k: [item(FACT, 0, 0, each) for each in facts[10 * k :][:10]]
        for turn, facts in enumerate(rounds)
        for k in range(20)
    }
    blocked = lambda relay, frame: NOBODY if relay == 1 and frame < 250 else max(0, relay - 1)  # noqa: E731
    assert sorted(carry(air, 3, 300, said, blocked)) == sorted(rounds[1])
