"""T2056: video that many gateways hand their radios goes in a batch once, and each radio still gets it."""

import numpy as np
import pytest

from lanterncast.emulator.air.repeats import Repeats
from lanterncast.protocol.mac.radio import CALL, ENVELOPE, EVERYONE, FLOOD, FLOOD_HEAD, item
from lanterncast.protocol.messages import cadence
from tests.air.rig import FULL, line, order, play, video

FEED = [video(seq, bytes([seq]) * FULL) for seq in range(8)]


def _batch(orders):
    return b"".join(ENVELOPE.pack(relay, len(each)) + each for relay, each in orders)


def test_t2056_a_batch_holds_the_feed_once_however_many_gateways_there_are():
    air = line(12)
    batch = air.compact([(relay, order(air, [], *FEED)) for relay in range(12)])
    assert len(batch) < 2 * len(order(air, [], *FEED))


def test_t2056_so_it_does_each_piece_of_a_table_though_each_gateway_floods_others():
    air, pieces = (
        line(12),
        [item(FLOOD, 1, EVERYONE, FLOOD_HEAD.pack(1, at, -1) + bytes(400)) for at in range(16)],
    )
    orders = [(relay, order(air, [], *pieces[relay : relay + 5])) for relay in range(12)]
    batch, everyone = np.frombuffer(air.compact(orders), np.uint8), np.ones(12, bool)
    assert len(batch) < 1.5 * len(b"".join(pieces))
    assert Repeats().restore(batch, everyone, everyone).tobytes() == _batch(orders)


def test_t2056_nor_does_it_hold_again_what_an_earlier_batch_has_brought(monkeypatch):
    monkeypatch.setattr(cadence, "FEEDS_A_FRAME", 0.1)
    air = line()
    play(air, {0: order(air, [], *FEED[:6])})
    late = {5: order(air, [], *FEED)}
    assert len(air.compact(list(late.items()))) < 3 * len(FEED[0])
    assert play(air, late)[5].payloads == [bytes([seq]) * FULL for seq in range(8)]


@pytest.mark.parametrize("dead", [None, 0])
def test_each_radio_gets_its_own_video_even_if_the_first_to_have_it_has_died(dead):
    air, note = line(), item(CALL, 1, 2, b"note")
    items = {0: FEED, 1: [note, *FEED, note], 2: FEED[:-1], 3: FEED, 4: [*FEED[:-1], video(7, b"x" * FULL)]}
    orders = [(relay, order(air, [], *own)) for relay, own in items.items()]
    batch, live = np.frombuffer(air.compact(orders[::-1]), np.uint8), np.arange(6) != dead
    assert Repeats().restore(batch, np.ones(6, bool), live).tobytes() == _batch(orders)
    if dead is None:
        orders[3] = 3, order(air, [])
    assert Repeats().restore(batch, np.arange(6) == 1, live).tobytes() == _batch(orders)
