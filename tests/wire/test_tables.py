"""Chunks of the slot table, in any order and from any neighbour."""

import random

import pytest

from lanterncast.mac.radio import CALL, EVERYONE, FLOOD, ITEM, OFFER, TABLE
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan, Row
from lanterncast.relay.table_sync import TableSync
from lanterncast.wire.tables import Table, TableRow

RELAYS = 300
SLOW = Radio(slots=2000, slot_bytes=128, guard_us=1)


def history(epochs, radio, width=3):
    chance = random.Random(0)

    def row(relay):
        layers = chance.choice([0, 0, 1, 5]) or int(relay == 7)
        slots = tuple(tuple(chance.sample(range(radio.slots), width)) for _ in range(layers))
        return Row(
            slots[0][0] % RELAYS if slots else None, slots, ((relay % 8, radio.slots - 1 - relay % 5),)
        )

    rows, plans = [row(relay) for relay in range(RELAYS)], {}
    for epoch in range(1, epochs + 1):
        plans[epoch] = Plan(epoch, 8, tuple(rows))
        for relay in [7] * (epoch % 3 == 0) + chance.sample(range(RELAYS), 5):
            rows[relay] = row(relay)
    return plans


def held(plan, relay=7):
    return TableRow(plan.rows[relay].slots, plan.rows[relay].parent)


def holder(radio, *plans, owner=7):
    table = Table(radio, RELAYS, 5, owner)
    for plan in plans:
        table.set_plan(plan)
    return table


@pytest.mark.parametrize(
    ("radio", "width"), [(Radio(), 3), (SLOW, 20)], ids=["standard", "rows longer than a packet"]
)
@pytest.mark.parametrize("seed", range(8))
def test_whatever_chunks_come_in_whatever_order_no_row_is_held_for_the_wrong_epoch(radio, width, seed):
    plans, chance, head_end, chunks = history(8, radio, width), random.Random(seed), holder(radio), []
    for epoch, plan in plans.items():
        head_end.set_plan(plan)
        chunks += [chunk for base in {0, epoch - 1, epoch // 2} for chunk in head_end.chunks(base)]
    assert max(map(len, chunks)) <= radio.slot_bytes - 44
    first, second = holder(radio), holder(radio)
    for chunk in chance.sample(chunks, len(chunks) // 3):
        first.accept(chunk)
        if chance.random() < 0.05:
            for passed_on in first.chunks(chance.randrange(8), chance.randrange(8), chance.randrange(RELAYS)):
                second.accept(passed_on)
        for table in (first, second):
            for epoch, plan in plans.items():
                assert table.own_row(epoch) in (TableRow(), held(plan))
    for table in (first, second):
        for gap in list(table.gaps(8)):
            for chunk in head_end.chunks(*gap):
                table.accept(chunk)
        assert table.whole_epoch == 8 and table.own_row(8) == held(plans[8])
        assert table.chunks(0) == head_end.chunks(0)


def test_a_repair_is_one_chunk_and_a_row_that_it_leaves_alone_holds_for_both_epochs():
    plans = history(2, Radio())
    sender = next(r for r in range(RELAYS) if plans[1].rows[r].slots and plans[1].rows[r] == plans[2].rows[r])
    table = holder(Radio(), owner=sender)
    for chunk in holder(Radio(), plans[1]).chunks(0):
        table.accept(chunk)
    (change,) = holder(Radio(), *plans.values()).chunks(1)
    assert table.own_row(2) == TableRow()
    assert table.accept(change) and not table.accept(change)
    assert table.own_row(1) == table.own_row(2) == held(plans[1], sender)


def drain(outbox):
    data, items = b"".join(outbox), []
    outbox.clear()
    while data:
        route, _, target, size = ITEM.unpack_from(data)
        items.append((route, target, data[ITEM.size : ITEM.size + size]))
        data = data[ITEM.size + size :]
    return items


def test_a_newcomer_is_offered_its_row_asks_for_the_rest_and_passes_that_on_once():
    (plan,), theirs, ours = history(1, Radio()).values(), [], []
    neighbour, table = TableSync(holder(Radio(), plan), theirs), holder(Radio())
    newcomer = TableSync(table, ours)
    neighbour.offer(OFFER, [7])
    ((route, target, chunk),) = drain(theirs)
    newcomer.hear_chunk(route, chunk)
    assert (route, target, table.own_row(1), ours) == (OFFER, 7, held(plan), [])
    for frame in range(100, 104):
        newcomer.want(frame, 1, neighbour=3)
    for route, target, body in drain(ours):
        assert (route, target) == (CALL, 3)
        neighbour.hear_want(body, set())
    answer = drain(theirs)
    for route, _, chunk in answer * 2:
        newcomer.hear_chunk(route, chunk)
    assert table.whole_epoch == 1 and drain(ours) == answer and answer[0][:2] == (TABLE, EVERYONE)


def test_a_relay_that_missed_a_chunk_of_a_flood_gets_that_very_chunk_and_floods_it_on():
    (plan,), theirs, ours = history(1, Radio()).values(), [], []
    flood, table = holder(Radio(), plan).chunks(0), holder(Radio())
    neighbour, asker = TableSync(holder(Radio()), theirs), TableSync(table, ours)
    for chunk in flood:
        neighbour.hear_chunk(FLOOD, chunk)
    for chunk in flood[1:]:
        asker.hear_chunk(FLOOD, chunk)
    neighbour.sending = False
    for frame in range(100, 104):
        asker.want(frame, 1, neighbour=3)
    for *_, body in drain(ours):
        neighbour.hear_want(body, set())
    for route, _, chunk in drain(theirs):
        asker.hear_chunk(route, chunk)
    assert table.whole_epoch == 1 and drain(ours) == [(FLOOD, EVERYONE, flood[0])]
