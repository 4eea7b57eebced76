"""A far shard's relays hear the same from its portions as they would from whole batches."""

import random

import msgspec

from lanterncast.air import portions
from lanterncast.air.portions import Divider, Portion, Rebuilder
from lanterncast.mac.radio import EVERYONE, REPAIR, REQUEST, VIDEO, item
from tests.air.rig import line, order, unpack

GROUPS = [range(3), range(3, 6)]
HEARERS = [{near // 3 for near in (relay - 1, relay + 1) if 0 <= near < 6} for relay in range(6)]


def across(portion):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(portion), type=Portion)


def test_relays_hear_the_very_bytes_that_were_sent(monkeypatch):
    """Some packets come again with other bytes, and shards now and then join with nothing kept."""
    monkeypatch.setattr(portions, "KEPT_PACKETS", 20)
    chance, divider, rebuilders = random.Random(0), Divider(HEARERS), [Rebuilder(), Rebuilder()]
    whole, shards = line(), [line(owned=group) for group in GROUPS]
    payloads, coded_heard = [chance.randbytes(chance.choice((40, 500))) for _ in range(40)], 0

    def items(frame):
        yield item(chance.choice((VIDEO, REPAIR)), 1, frame + chance.randrange(9), chance.choice(payloads))
        yield item(REQUEST, 1, EVERYONE, b"a note", covers=chance.randrange(2))
        yield item(REPAIR, 1, frame + 20, b"coded" + chance.randbytes(495), covers=4)

    for frame in range(200):
        if frame % 47 == 0:
            divider.start_afresh()
            rebuilders[frame % 2] = Rebuilder()
        slots = {relay: range(10 * relay, 10 * relay + 9) for relay in chance.sample(range(6), 3)}
        batch = whole.compact([(relay, order(whole, own, *items(frame))) for relay, own in slots.items()])
        whole.step(batch)
        due, portion_of = {relay: bytes(inbox) for relay, inbox in whole.wakes()}, divider.divide(batch)
        for number, shard in enumerate(shards):
            shard.step(rebuilders[number].rebuild(across(portion_of(number))))
            assert shard.sent().tobytes() == whole.sent().tobytes()
            heard = {relay: unpack(bytes(inbox)).payloads for relay, inbox in shard.wakes()}
            assert all(heard[relay] == unpack(due[relay]).payloads for relay in GROUPS[number])
            coded_heard += sum(body.startswith(b"coded") for each in heard.values() for body in each)
    assert coded_heard > 100


def test_a_shard_is_sent_neither_a_packet_that_it_has_had_nor_a_coded_one_that_it_cannot_hear():
    air, chance, divider = line(), random.Random(0), Divider(HEARERS)
    plain = [item(REPAIR, 1, seq, chance.randbytes(500)) for seq in range(10)]
    coded = [item(REPAIR, 1, 9, chance.randbytes(500), covers=4) for _ in range(10)]
    batch = air.compact([(0, order(air, [0], *plain, *coded))])
    first, again = divider.divide(batch), divider.divide(batch)
    kilobytes = [len(msgspec.msgpack.encode(each)) // 1000 for each in (first(0), again(0), again(1))]
    assert kilobytes == [10, 5, 0]
