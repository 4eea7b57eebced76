"""What the holder of the network's key can and cannot do, and how that ends."""

import pytest
from msgspec.structs import replace

from lanterncast.protocol.mac.radio import CALL, EVERYONE, FLOOD, OFFER, TABLE
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.notes import CHUNK
from lanterncast.protocol.messages.stamps import pack_stamp
from tests.mac.reference_codec import Note, Stamped
from tests.mac.shadow import KEY
from tests.messages.pages import announced
from tests.relay.street import MESH, PLAN_KEY, Street


@pytest.mark.parametrize("key", [None, KEY, PLAN_KEY], ids=["no key", "the network's", "the plan key"])
def test_g100_only_the_plan_key_can_give_a_relay_a_slot(key):
    (street := Street({0: KEY})).wait(100)
    used = {slot for _, slot, _ in street.sent}
    free = min(set(range(120)) - used)
    rows = tuple(replace(row, slots=((free,),)) for row in street.plan.rows)
    (piece,) = announced(MESH, (0,) * 4, replace(street.plan, epoch=3, rows=rows), plan_key=key).take()
    for route in (FLOOD, CALL, TABLE, OFFER):
        street.say(notes=(Note(route, CHUNK, EVERYONE, b"\x63" + piece[1:]),))
        street.wait(5)
    street.commit(street.plan, 3)
    street.wait(100)
    assert {slot for _, slot, _ in street.sent} - used == ({free} if key == PLAN_KEY else set())
    for roof in street.roofs:
        assert roof.relay.epoch == 3 and bool(roof.relay.refused_chunks) == (key != PLAN_KEY)
    assert street.is_lit


def test_a_forged_stamp_darkens_the_street_until_the_next_key_begins_and_then_no_more():
    def attack(frames):
        for _ in range(frames):
            stamp = Stamp(99, street.frame, street.frame + 30, 0)
            street.say(stamped=Stamped(*pack_stamp(stamp, street.frame, street.fingerprint), 0, 0xFFF))
            street.wait(1)

    (street := Street({0: KEY, 500: bytes(32)})).wait(300)
    assert street.is_lit
    attack(200)
    assert not street.is_lit
    attack(300)
    assert street.is_lit and [(roof.boot, roof.relay.epoch) for roof in street.roofs] == [(2, 1)] * 3
    assert street.roofs[-1].radio.dropped["wrong tag"] > 290
