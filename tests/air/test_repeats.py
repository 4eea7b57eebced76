"""T2056: video that many gateways hand their radios goes in a batch once, and each radio still gets it."""

import numpy as np
import pytest

from lanterncast.emulator.air.repeats import Repeats
from lanterncast.protocol.mac.radio import CALL, ENVELOPE, item
from tests.air.rig import FULL, line, order, video

FEED = [video(seq, bytes([seq]) * FULL) for seq in range(8)]


def _batch(orders):
    return b"".join(ENVELOPE.pack(relay, len(each)) + each for relay, each in orders)


def test_t2056_a_batch_holds_the_feed_once_however_many_gateways_there_are():
    air = line(12)
    batch = air.compact([(relay, order(air, [], *FEED)) for relay in range(12)])
    assert len(batch) < 2 * len(order(air, [], *FEED))


@pytest.mark.parametrize("dead", [None, 0])
def test_each_radio_gets_its_own_video_even_if_the_first_to_have_it_has_died(dead):
    air, note = line(), item(CALL, 1, 2, b"note")
    items = {0: FEED, 1: [note, *FEED, note], 2: FEED[:-1], 3: [*FEED[:-1], video(7, b"x" * FULL)], 4: FEED}
    orders = [(relay, order(air, [], *own)) for relay, own in items.items()]
    batch, live = np.frombuffer(air.compact(orders[::-1]), np.uint8), np.arange(6) != dead
    assert Repeats().restore(batch, np.ones(6, bool), live).tobytes() == _batch(orders)
    if dead is None:
        orders[4] = 4, order(air, [])
    assert Repeats().restore(batch, np.arange(6) == 1, live).tobytes() == _batch(orders)
