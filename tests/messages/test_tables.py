"""Chunks of the slot table, in any order and from any neighbour."""

import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import DEFAULT_LAYERS, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.relay.pieces import UNFLOODED
from lanterncast.nodes.relay.table_sync import TableSync
from lanterncast.protocol.mac.radio import (
    ALERT,
    CALL,
    EVERY_WARD,
    EVERYONE,
    FLOOD,
    FLOOD_HEAD,
    ITEM,
    NOBODY,
    OFFER,
    TABLE,
)
from lanterncast.protocol.messages.tables import HEAD, PAGE_KEYS, TableRow
from tests.messages.pages import announced, page_of, take

RELAYS, OWNER = 900, 300
"""It is the first of its ward, in a line of three."""
WARDS = tuple(relay // 300 for relay in range(RELAYS))
SLOW = Radio(slots=2000, slot_bytes=128, guard_us=1)


def city(radio):
    sites = tuple(Site(str(relay), relay, 0, not relay) for relay in range(RELAYS))
    return Mesh("line", radio, DEFAULT_LAYERS, sites, tuple(pairwise(range(RELAYS))), ())


MESH = city(Radio())


def history(count, radio=MESH.radio, width=3):
    chance = random.Random(0)

    def row(relay):
        layers = chance.choice([0, 0, 1, 5]) or int(relay == OWNER and len(plans) != 3)
        slots = tuple(tuple(chance.sample(range(radio.slots), width)) for _ in range(layers))
        return Row(relay - 1 if relay else None, slots, ((relay % 8, radio.slots - 1 - relay % 5),))

    plans = []
    rows = [row(relay) for relay in range(RELAYS)]
    for epoch in range(1, 2 * count, 2):
        plans.append(Plan(epoch, 8, tuple(rows)))
        for relay in [OWNER] * (len(plans) % 3 == 0) + chance.sample(range(RELAYS), 15):
            rows[relay] = row(relay)
    return plans


def held(plan, relay=OWNER):
    row = plan.rows[relay]
    return TableRow(row.slots, row.parent) if row.slots else TableRow()


def keeper(relay, outbox, *plans, mesh=MESH):
    sync = TableSync(page_of(mesh, relay, WARDS[relay]), outbox)
    for count in range(len(plans)):
        for piece in announced(mesh, WARDS, *plans[: count + 1]).take():
            sync.hear_chunk(FLOOD, piece)
    return sync


def holder(relay, *plans, mesh=MESH):
    return keeper(relay, [], *plans, mesh=mesh)._table


@pytest.mark.parametrize(
    ("radio", "width"), [(Radio(), 3), (SLOW, 20)], ids=["standard", "rows longer than a packet"]
)
@pytest.mark.parametrize("seed", range(8))
def test_whatever_chunks_come_in_whatever_order_no_row_is_held_for_the_wrong_epoch(radio, width, seed):
    plans, chance, mesh, chunks = history(8, radio, width), random.Random(seed), city(radio), []
    head_end = announced(mesh, WARDS)
    for plan in plans:
        head_end.note(plan)
        head_end.announce(0, 1, 20)
        for base in {0, max(0, plan.epoch - 2), plan.epoch // 4 * 2 + 1} - {plan.epoch}:
            chunks += head_end._chunks(range(1, 2) if width > 3 else range(3), base)
    assert FLOOD_HEAD.size + max(map(len, chunks)) <= radio.slot_bytes - 44
    neighbour = keeper(OWNER + 1, theirs := [], mesh=mesh)
    first, second = neighbour._table, holder(OWNER, mesh=mesh)
    heard = chance.sample(range(len(chunks)), len(chunks) * (1 + seed % 2) // 3)
    for chunk in (chunks[place] for place in (sorted(heard) if seed % 2 else heard)):
        neighbour.hear_chunk(FLOOD, UNFLOODED + chunk)
        if chance.random() < 20 / len(heard):
            low, high = sorted(first.low + chance.randrange(RELAYS) for _ in range(2))
            take(second, neighbour._answer(0, chance.randrange(15), low, high))
            neighbour.offer(OFFER, [OWNER])
            for _, _, piece in drain(theirs):
                second.accept(piece[FLOOD_HEAD.size :], offered=True)
        for table, relay in ((first, OWNER + 1), (second, OWNER)):
            for plan in plans:
                assert table.own_row(plan.epoch) in (TableRow(), held(plan, relay))
    for table, relay in ((first, OWNER + 1), (second, OWNER)):
        for base, _, _ in sorted(table.gaps(15), reverse=True):
            for chunk in (
                head_end._chunks(range(1, 2), base) if table.gaps(base + 1) != table.gaps(base) else ()
            ):
                table.accept(chunk)
        assert table.whole_epoch == 15 and table.own_row(15) == held(plans[-1], relay)
        for near in (relay - 1, relay + 1):
            assert table.layers_of(near) == len(held(plans[-1], near).slots)


@pytest.mark.parametrize("had", range(5))
def test_what_a_relay_has_kept_gives_anybody_in_its_ward_its_row_from_any_epoch(had):
    plans = history(5)
    floods = [piece for count in range(had) for piece in announced(MESH, WARDS, *plans[: count + 1]).take()]
    answer = keeper(OWNER, theirs := [], *plans)._answer(0, max(0, 2 * had - 1), PAGE_KEYS, 2 * PAGE_KEYS)
    for relay in range(300, 600):
        take(table := holder(relay), floods + answer)
        assert (table.whole_epoch, table.own_row(9), theirs) == (9, held(plans[-1], relay), [])


def test_a_relay_that_was_given_a_whole_page_does_not_pass_an_emptied_row_off_as_unchanged():
    plans = history(5)
    behind, rebooted = holder(OWNER, *plans[:3]), keeper(OWNER + 1, [], *plans[3:])
    assert held(plans[2]).slots and not held(plans[4]).slots
    take(behind, rebooted._answer(0, 5, behind.low, behind.high))
    assert (behind.whole_epoch, behind.own_row(9)) == (9, TableRow())


def test_once_the_whole_page_is_forgotten_the_head_end_sends_that_alone_and_it_serves_the_next_reboot():
    plans, theirs = history(90), []
    head_end, neighbour = announced(MESH, WARDS, plans[0]), keeper(5, theirs, plans[0])
    for frame, plan in enumerate(plans[1:], 1):
        head_end.note(plan)
        head_end.announce(1000 * frame, 1, 20)
        for piece in head_end.take():
            neighbour.hear_chunk(FLOOD, piece)
    take(table := holder(6), neighbour._answer(90_000, 0, 0, PAGE_KEYS))
    assert not table.whole_epoch and [route for route, _, _ in drain(theirs)] == [ALERT]
    head_end.answer(90_000, 0, 0, 0, gateway_held=179)
    for piece in head_end.take():
        assert HEAD.unpack_from(piece, FLOOD_HEAD.size)[3] <= PAGE_KEYS
        neighbour.hear_chunk(FLOOD, piece)
    take(table, neighbour._answer(91_000, 0, 0, PAGE_KEYS))
    assert table.whole_epoch == 179 and not theirs


@pytest.mark.parametrize("turnless", [set(), {OWNER}])
def test_a_row_whose_proof_is_forgotten_is_fetched_only_for_a_neighbour_that_cannot_ask(turnless):
    sync = TableSync(table := holder(OWNER + 1, *history(1)), outbox := [])
    table.turnless = turnless
    sync.offer(OFFER, [OWNER])
    assert [route for route, _, _ in drain(outbox)] == [ALERT] * len(turnless)


def test_a_repair_is_one_chunk_for_every_ward_and_a_row_that_it_leaves_alone_holds_for_both_epochs():
    before, after = history(2)
    sender = next(r for r in range(OWNER, RELAYS) if before.rows[r].slots and before.rows[r] == after.rows[r])
    table, pieces = holder(sender, before), announced(MESH, WARDS, before, after).take()
    assert [FLOOD_HEAD.unpack_from(piece)[2] for piece in pieces] == [EVERY_WARD]
    assert table.own_row(3) == TableRow()
    assert take(table, pieces * 2) == [True, False]
    assert table.own_row(1) == table.own_row(3) == held(before, sender)


def test_a_relay_with_no_page_takes_its_own_row_and_its_neighbours_from_a_repair():
    plans = history(7)
    table, beside = holder(OWNER), holder(OWNER - 1)
    for each in (table, beside):
        take(each, announced(MESH, WARDS, *plans).take())
    assert table.whole_epoch == 0 and table.own_row(13) == held(plans[6]) != TableRow()
    assert beside.layers_of(OWNER) == len(held(plans[6]).slots)


def test_a_relay_that_missed_the_last_repairs_can_use_the_next_unless_that_would_make_it_much_longer():
    plans = history(7)
    for last, reached in ((plans[6], 5), (plans[2], 1)):
        pieces = announced(MESH, WARDS, *plans[:2], replace(last, epoch=5)).take()
        take(table := holder(OWNER, plans[0]), pieces)
        assert table.whole_epoch == reached


def test_a_relay_learns_from_its_row_that_it_is_drained():
    (plan,) = history(1)
    rows = *plan.rows[:OWNER], replace(plan.rows[OWNER], slots=(), drained=True), *plan.rows[OWNER + 1 :]
    plans = plan, replace(plan, epoch=3, rows=rows), replace(plan, epoch=5)
    assert [holder(OWNER, *plans[:count]).is_drained for count in (1, 2, 3)] == [False, True, False]


def test_a_long_table_goes_only_through_the_wards_that_lead_to_its_rows():
    pieces = announced(MESH, WARDS, *history(1)).take()
    scopes = [FLOOD_HEAD.unpack_from(piece)[2] for piece in pieces]
    assert scopes == sorted(scopes) and set(scopes) == {0b001, 0b011, 0b111}
    farthest, (plan,) = holder(RELAYS - 1), history(1)
    take(farthest, [piece for piece, scope in zip(pieces, scopes, strict=True) if scope & 0b100])
    assert farthest.whole_epoch == 1 and farthest.own_row(1) == held(plan, RELAYS - 1)


def drain(outbox):
    data, items = b"".join(outbox), []
    outbox.clear()
    while data:
        route, _, target, size = ITEM.unpack_from(data)
        items.append((route, target, data[ITEM.size : ITEM.size + size]))
        data = data[ITEM.size + size :]
    return items


def ask(asker, ours, neighbour, epoch=1):
    for frame in range(100, 104):
        asker.want(frame, epoch, neighbour=3)
    for route, target, body in drain(ours):
        assert (route, target) == (CALL, 3)
        neighbour.sending = False
        neighbour.hear_want(104, body, set())


def test_a_newcomer_is_offered_its_row_asks_for_the_rest_and_passes_that_on_once():
    (plan,), theirs, ours = history(1), [], []
    neighbour, table = keeper(OWNER + 1, theirs, plan), holder(OWNER)
    newcomer = TableSync(table, ours)
    neighbour.offer(OFFER, [OWNER])
    ((route, target, chunk),) = drain(theirs)
    newcomer.hear_chunk(route, chunk)
    assert (route, target, table.own_row(1), ours) == (OFFER, OWNER, held(plan), [])
    ask(newcomer, ours, neighbour)
    answer = drain(theirs)
    for route, _, chunk in answer * 2:
        newcomer.hear_chunk(route, chunk)
    assert table.whole_epoch == 1 and answer[0][:2] == (TABLE, EVERYONE)
    assert drain(ours) == [(FLOOD, EVERYONE, piece) for _, _, piece in answer]


@pytest.mark.parametrize("asked", [OWNER + 1, OWNER - 1], ids=["of its ward", "of the ward before"])
def test_a_relay_that_missed_a_piece_of_a_flood_gets_that_very_piece_and_floods_it_on(asked):
    theirs, ours = [], []
    flood, table = announced(MESH, WARDS, *history(1)).take(), holder(OWNER)
    neighbour, asker, missed = (
        TableSync(holder(asked), theirs),
        TableSync(table, ours),
        flood[len(flood) // 2],
    )
    for piece in flood:
        for hearer in (neighbour,) if piece is missed else (neighbour, asker):
            hearer.hear_chunk(FLOOD, piece)
    ask(asker, ours, neighbour)
    for route, _, piece in drain(theirs):
        asker.hear_chunk(route, piece)
    assert table.whole_epoch == 1 and drain(ours) == [(FLOOD, EVERYONE, missed)]


def test_a_neighbour_in_another_ward_offers_the_row_and_asks_the_head_end_for_the_page():
    plans, theirs, ours = history(2), [], []
    head_end, table, gateway = (
        announced(MESH, WARDS, *plans),
        holder(OWNER),
        TableSync(holder(0), [], gateway=True),
    )
    neighbour, newcomer = keeper(OWNER - 1, theirs, *plans), TableSync(table, ours)
    head_end.take()
    neighbour.offer(OFFER, [OWNER])
    for route, _, piece in drain(theirs):
        newcomer.hear_chunk(route, piece)
    assert table.own_row(3) == held(plans[1])
    ask(newcomer, ours, neighbour, epoch=3)
    (route, _, fact), *_ = drain(theirs)
    gateway.hear_want(105, fact, set())
    assert (route, gateway.take_wants(NOBODY)) == (ALERT, ((1, 0),))
    head_end.answer(110, 0, 1, 0)
    take(table, first := head_end.take())
    assert table.whole_epoch == 3
    head_end.answer(129, 0, 1, 0)
    assert not head_end.take(), "the answer may still be on its way"
    head_end.answer(130, 0, 1, 0)
    heads = [FLOOD_HEAD.unpack_from(piece)[:2] for piece in first + head_end.take()]
    assert len(set(heads)) == 2 * len(first), "or radios would take the second for copies"
