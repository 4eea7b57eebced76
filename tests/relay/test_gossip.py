import random

import pytest
from lanterncast.relay.gossip import Gossip, split_bulletin

from lanterncast.model.mesh import Radio
from lanterncast.wire.notes import split_notes
from lanterncast.wire.tables import Delta, Layout, Snapshot, Tables, encode

RELAYS = 400


def history(epochs):
    """Bulletins for epochs 1 and up, and the rows that they lead to."""
    chance = random.Random(0)
    rows = [((chance.randrange(120),), (chance.randrange(120), 7)) for _ in range(RELAYS)]
    bulletins = [encode(Snapshot(1, Layout(8, [0] * RELAYS, [119] * RELAYS, [3] * RELAYS), rows))]
    for epoch in range(2, epochs + 1):
        changed = {chance.randrange(RELAYS): ((epoch % 120,),) for _ in range(5)}
        rows = [changed.get(relay, slots) for relay, slots in enumerate(rows)]
        bulletins.append(encode(Delta(epoch, epoch - 1, epoch % 4 == 0, changed)))
    return bulletins, rows


def holder(bulletins, running=0, relay=0):
    tables = Tables()
    gossip = Gossip(Radio(), relay, tables)
    for bulletin in bulletins:
        gossip.hear_bulletin(bulletin)
    tables.retire(running)
    return gossip, tables


def carry(notes, listener):
    for _, chunk in split_notes(notes):
        listener.hear_chunk(chunk)


def test_chunks_may_come_in_any_order_and_each_is_passed_on_once():
    bulletins, rows = history(6)
    chunks = list(holder(bulletins)[0].queued)
    listener, tables = holder([])
    for chunk in random.Random(1).sample(chunks * 2, 2 * len(chunks)):
        listener.hear_chunk(chunk)
    assert tables.rows[6] == rows
    assert sorted(listener.queued) == sorted(chunks)


def test_a_newcomer_pieces_the_running_and_coming_tables_together_from_two_neighbours_offers():
    bulletins, rows = history(10)
    neighbours = [holder(bulletins, running=9, relay=relay)[0] for relay in (0, 2)]
    newcomer, tables = holder([])
    for neighbour in neighbours * 3:
        carry(neighbour.offer(512), newcomer)
    assert set(tables.rows) == {8, 9, 10}
    assert tables.rows[10] == rows


def test_a_relay_too_far_behind_for_deltas_is_sent_a_snapshot():
    bulletins, rows = history(60)
    neighbour, _ = holder(bulletins, running=60)
    neighbour.queued.clear()
    laggard, tables = holder(bulletins[:2])
    assert laggard.want(100, 0) == b""
    ((_, body),) = split_notes(laggard.want(110, 0))
    neighbour.hear_want(body)
    while neighbour.queued:
        carry(neighbour.push(512), laggard)
    assert tables.rows[60] == rows


@pytest.mark.parametrize(("every_frames", "asks"), [(1, False), (5, True)])
def test_a_newcomer_asks_for_the_table_if_it_only_trickles_in(every_frames, asks):
    radio = Radio(slot_bytes=140)
    chunks = split_bulletin(radio, (1, history(1)[0][0]))[:-1]
    newcomer, wants = Gossip(radio, 1, Tables()), b""
    for frame in range(len(chunks) * every_frames):
        wants += newcomer.want(100 + frame, 0)
        newcomer.hear_chunk(chunks[frame // every_frames])
    assert len(chunks) > 8
    assert bool(wants) == asks


def test_two_neighbours_that_have_just_got_the_table_pass_it_on_in_half_the_time():
    bulletins, rows = history(1)
    chunks = list(holder(bulletins)[0].queued)
    neighbours, (newcomer, tables) = [holder([], relay=relay)[0] for relay in (4, 7)], holder([])
    for neighbour in neighbours:
        for chunk in chunks:
            neighbour.hear_chunk(chunk)
    for neighbour in neighbours * ((len(chunks) + 1) // 2):
        carry(neighbour.push(512), newcomer)
    assert len(chunks) > 2
    assert tables.rows[1] == rows


def test_once_a_snapshot_runs_the_bulletins_that_it_replaced_are_not_pushed():
    bulletins, rows = history(5)
    snapshot = encode(Snapshot(6, holder(bulletins)[1].layout, rows))
    gossip, _ = holder([*bulletins, snapshot])
    everything = list(gossip.queued)
    gossip.retire(5, booting=False)
    assert list(gossip.queued) == everything
    gossip.retire(6, booting=False)
    assert gossip.queued and {chunk[0] for chunk in gossip.queued} == {6}


def test_slots_that_follow_the_turn_take_almost_no_room_in_a_snapshot():
    chance = random.Random(0)
    turns = [chance.randrange(48) for _ in range(RELAYS)]
    layout = Layout(6, [turn % 6 for turn in turns], [119 - turn // 6 for turn in turns], [3] * RELAYS)
    snapshot = Snapshot(1, layout, [((turn, 48 + turn),) for turn in turns[:-1]] + [()])
    assert holder([encode(snapshot)])[1].rows[1] == snapshot.rows
    assert len(split_bulletin(Radio(), (1, encode(snapshot, with_layout=False)))) == 1


def test_a_snapshot_without_the_layout_waits_for_an_older_one_that_has_it():
    bulletins, rows = history(3)
    neighbour, _ = holder(bulletins)
    neighbour.queued.clear()
    neighbour.hear_bulletin(encode(Snapshot(4, holder(bulletins)[1].layout, rows)))
    newcomer, tables = holder([])
    while neighbour.queued:
        carry(neighbour.push(512), newcomer)
    newcomer.hear_bulletin(encode(Snapshot(2, holder(bulletins)[1].layout, rows), with_layout=False))
    assert tables.newest == 0
    for chunk in holder(bulletins[:1])[0].queued:
        newcomer.hear_chunk(chunk)
    assert tables.rows[4] == rows


def test_a_booting_relay_that_drops_the_layout_from_its_queue_pushes_the_new_snapshot_in_full():
    bulletins, rows = history(1)
    gossip, _ = holder([*bulletins, encode(Snapshot(2, holder(bulletins)[1].layout, rows))])
    gossip.retire(2, booting=True)
    newcomer, tables = holder([])
    while gossip.queued:
        carry(gossip.push(512), newcomer)
    assert list(tables.rows) == [2]
