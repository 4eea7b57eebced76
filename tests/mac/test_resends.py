"""Bug Y4: radios make good a burst by themselves, in the frame after it ends."""

from lanterncast.mac.radio import EVERYONE, FLOOD, FLOOD_HEAD, item
from lanterncast.wire.notes import CHUNK
from tests.air.rig import line, order, play, seqs_sent, video

SLOTS, LOST = [10, 11, 12], [2, 3]
SPARE = {"spare": len(SLOTS) - 1}


def after_a_burst(*lost_items, slots=SLOTS):
    """Relay 1 has had base packet 1, and nothing that relay 0 has sent since."""
    air = line(2)
    play(air, {0: order(air, slots, video(1, b"heard"))})
    air.set_cut([(0, 1)], True)
    for each in lost_items:
        play(air, {0: order(air, slots, each)})
    air.set_cut([(0, 1)], False)
    return air


def ask(air, slots=SLOTS, asker_slot=0, **named):
    """One frame, in which relay 1 says what it lacks."""
    asking = order(air, [asker_slot], base_wanted=1, layers=0)
    return play(air, {0: order(air, slots, **named), 1: asking})


def chunk(serial, position):
    return item(FLOOD, CHUNK, EVERYONE, FLOOD_HEAD.pack(serial, position))


def test_base_packets_that_a_listener_does_not_know_of_are_resent_at_once_and_only_once():
    air = after_a_burst(*(video(seq, b"lost") for seq in LOST))
    ask(air, **SPARE)
    assert seqs_sent(air, 0) == LOST
    ask(air, **SPARE)
    assert seqs_sent(air, 0) == [-1]


def test_a_packet_that_crosses_the_request_is_not_resent():
    air = after_a_burst()
    orders = {0: order(air, SLOTS, video(2, b"new"), **SPARE), 1: order(air, [13], base_wanted=1, layers=0)}
    play(air, orders)
    ask(air, **SPARE)
    assert seqs_sent(air, 0) == [-1]


def test_a_radio_with_no_slot_to_spare_leaves_the_resending_to_its_relay():
    air = after_a_burst(video(2, b"lost"), slots=[10])
    ask(air, slots=[10])
    assert seqs_sent(air, 0) == [-1]


def test_what_the_relay_has_shed_is_not_resent():
    air = after_a_burst(*(video(seq, b"lost") for seq in LOST))
    ask(air, base_from=3, **SPARE)
    assert seqs_sent(air, 0) == [3]


def test_packets_that_came_while_a_relay_had_no_row_are_sent_once_it_has_one():
    air = line(3)
    play(air, {0: order(air, SLOTS, video(1, b"early")), 1: order(air, [], layers=0)})
    play(air, {1: order(air, SLOTS, **SPARE), 2: order(air, [0], base_wanted=1, layers=0)})
    assert seqs_sent(air, 1) == [1]


def test_floods_that_a_burst_took_are_resent_in_order_and_only_once():
    heads = [(3, 0), (3, 1), (5, 0)]
    air = after_a_burst(*(chunk(*head) for head in heads))
    assert [FLOOD_HEAD.unpack(note) for note in ask(air)[1].notes] == heads
    for _ in range(2):
        ask(air)
    assert air.sent()["bytes"][air.sent()["relay"] == 0].tolist() == [40]
