import pytest

from lanterncast.mac.radio import REPAIR, item
from tests.air.rig import line, order, play, seqs_sent, video


def test_packets_heard_out_of_order_reach_the_relay_as_one_run():
    air, payloads = line(2), {seq: bytes([seq]) * 500 for seq in (3, 1, 4, 2)}
    repairs = [item(REPAIR, 1, seq, payload) for seq, payload in payloads.items()]
    inboxes = play(air, {0: order(air, [0, 1, 2, 3], *repairs)})
    assert seqs_sent(air, 0) == [3, 1, 4, 2]
    assert inboxes[1].payloads == [b"".join(payloads[seq] for seq in (1, 2, 3, 4))]


@pytest.mark.parametrize(("hurried", "seqs"), [(0, [8, 9, 1]), (1 << 2, [8, 9, 1]), (1 << 1, [1, 8, 9])])
def test_a_repair_waits_for_an_idle_slot_unless_its_own_layer_is_hurried(hurried, seqs):
    air, items = line(2), (item(REPAIR, 1, 1, b"old"), video(8, b"new"), video(9, b"new"))
    play(air, {0: order(air, [0, 1, 2], *items, hurried=hurried)})
    assert seqs_sent(air, 0) == seqs


def test_base_packets_below_the_orders_floor_are_not_sent():
    air, items = line(2), [video(seq, b"new") for seq in (6, 7, 8, 9)]
    play(air, {0: order(air, [0, 1, 2], *items, base_from=8)})
    assert seqs_sent(air, 0) == [8, 9]
