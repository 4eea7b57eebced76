import random

import pytest
from lanterncast.relay.asking import Asking
from lanterncast.relay.stream import LayerStream
from lanterncast.wire.requests import AT_ONCE, SOON, Request

from lanterncast.mac.radio import ITEM, REPAIR, VIDEO
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.relay.streams import Streams
from lanterncast.stream.packets import OFFSET_BYTES, RECORD, Packetizer
from lanterncast.stream.picture import EncodedPicture
from lanterncast.stream.reassembly import Reassembler

PARENT = 5


class Taken:
    """Stands where the reassembler does, and lists what it is given."""

    def __init__(self):
        self.payloads, self.frames, self.encoded = [], [], None

    def push(self, layer, payloads, frame):
        self.payloads += [payload[0] for payload in payloads]
        self.frames += [frame] * len(payloads)

    def encoded_frame(self, layer):
        return self.encoded

    def mending(self, layer, frame):
        pass

    def slots(self, layer):
        return 1

    def skip(self, layer):
        self.payloads += ["gap"] if self.payloads else []


def relay(*seqs, keeps=True, frame=0, loss=0.0, slots=1, pictures=None):
    taken, outbox = pictures or Taken(), []
    asking = Asking(1, lambda neighbour: loss, lambda: {PARENT: 1}, outbox)
    stream = LayerStream(Radio(), 1, slots, taken, asking, outbox)
    stream.outbox, stream.keeps, stream.repairs.slots = outbox, keeps, slots
    give(stream, seqs, frame)
    return stream, taken


def give(stream, seqs, frame):
    for seq in seqs:
        stream.receive(seq, bytes([seq]), PARENT, frame)
    stream.hand_on(frame)


def ordered(stream):
    """Route, covers, target and body of what it has told its radio to send since the last call."""
    items, stream.outbox[:] = list(stream.outbox), []
    heads = map(ITEM.unpack_from, items)
    return [(head[0], *head[2:4], item[ITEM.size :]) for head, item in zip(heads, items, strict=True)]


def ask(child, parent, frame, urgency=AT_ONCE):
    child.mend(frame, urgency)
    for *_, note in ordered(child):
        parent.hear_request(id(child), note, frame + 2)


def answer(parent, children, frame):
    """Returns how many packets each repair covers; 0 for a plain one."""
    parent.serve(frame, 0, 0)
    repairs = ordered(parent)
    for child in children:
        for _, covers, last, body in repairs:
            if covers:
                child.receive_coded(last + 1 - covers, last, body, frame)
            else:
                child.receive(last, body, PARENT, frame)
        child.mend(frame, None)
        child.hand_on(frame)
    return [covers for _, covers, *_ in repairs]


def test_one_packet_of_a_run_can_be_resent():
    parent, _ = relay(0)
    packets = [bytes([seq]) * Radio().payload_bytes for seq in (1, 2)] + [b"\3"]
    parent.receive(1, b"".join(packets), PARENT, 0)
    ask(relay(0, 1, 4)[0], parent, 10)
    parent.serve(12, 0, 0)
    assert ordered(parent) == [(REPAIR, 0, 2, packets[1]), (REPAIR, 0, 3, packets[2])] and not parent.holes


def test_packets_that_waited_behind_a_hole_keep_the_earliest_frame_in_which_they_can_have_come():
    stream, taken = relay(frame=10)
    give(stream, [0, 2], frame=20)
    give(stream, [3], frame=30)
    give(stream, [1, 4], frame=40)
    assert taken.payloads == [0, 1, 2, 3, 4] and taken.frames == [10, 30, 10, 20, 30]


@pytest.mark.parametrize(
    ("before", "after"),
    [([], [1, 2]), ([], [2, 1]), ([2], [1]), ([], [1, 2, 200]), ([3], [1, 2, 5])],
    ids=["in order", "out of order", "filling a hole", "before a restart", "before a hole is given up"],
)
def test_packets_that_lay_in_the_radio_through_a_pause_are_dated_before_it(before, after):
    stream, taken = relay(0, *before, frame=10)
    for seq in after:
        stream.receive(seq, bytes([seq]), PARENT, 60)
    stream.mend(200, None)
    stream.hand_on(200)
    assert taken.payloads[:3] == [0, 1, 2] and max(taken.frames) == 10


def test_lost_packets_are_asked_for_resent_once_and_put_back_in_order():
    parent, _ = relay(*range(8))
    child, taken = relay(0, 1, 3, 6, 7, keeps=False)
    assert taken.payloads == [0, 1]
    ask(child, parent, 5)
    assert answer(parent, [child], 7) == [0, 0, 0]
    assert taken.payloads == list(range(8)) and not child.holes


def test_a_request_that_crossed_its_answer_is_not_answered_again_but_a_later_one_is():
    parent, _ = relay(*range(8))
    ask(relay(0, 1, 3)[0], parent, 5)
    assert answer(parent, [], 7) == [0]
    ask(relay(0, 1, 3)[0], parent, 7)
    assert answer(parent, [], 11) == []
    ask(relay(0, 1, 3)[0], parent, 13)
    assert len(answer(parent, [], 15)) == 1


def test_one_coded_packet_mends_a_different_loss_at_every_listener():
    hub, _ = relay(*range(30))
    leaves = [relay(*(seq for seq in range(30) if seq != lost), keeps=False) for lost in range(1, 29)]
    for leaf, _ in leaves[5:12]:
        ask(leaf, hub, 20, SOON)
    assert answer(hub, [leaf for leaf, _ in leaves], 22) == [30]
    assert all(taken.payloads == list(range(30)) for _, taken in leaves)


def test_under_loss_a_lone_listener_gets_codes_and_spare_ones_for_those_that_may_be_lost():
    def codes(loss):
        parent, _ = relay(*range(12), slots=4)
        parent.repairs.hear(1, Request(1, SOON, 20, loss, 0, [2, 3, 5, 7, 8]))
        return answer(parent, [], 22)

    assert codes(0) == [0] * 5
    assert codes(0.2) == [12] * 5 + [9] * 2


def test_a_sender_passes_on_what_it_decodes():
    hub, _ = relay(*range(9))
    children = [relay(*(seq for seq in range(9) if seq != lost))[0] for lost in (1, 2, 4, 6)]
    for child in children:
        ask(child, hub, 20)
    answer(hub, children, 22)
    assert [ordered(child) for child in children] == [[(VIDEO, 0, seq, bytes([seq]))] for seq in (1, 2, 4, 6)]


@pytest.mark.parametrize(("loss", "hurried"), [(0.15, True), (0.4, False)])
def test_a_link_worse_than_the_promise_covers_takes_no_slot_from_video(loss, hurried):
    parent, _ = relay(*range(250))
    parent.repairs.slots = 2
    child, _ = relay(0, loss=loss)
    for first in range(1, 240, 5):
        give(child, range(first + 2, first + 5), 2 * first)
        ordered(parent)
        ask(child, parent, 2 * first)
        last = parent.serve(2 * first + 2, 0, 0)
    assert ordered(parent) and last == hurried


@pytest.mark.parametrize(("video_waiting", "sends"), [(0, True), (12, False)])
def test_repairs_go_ahead_of_need_only_while_no_video_waits(video_waiting, sends):
    parent, _ = relay(*range(100))
    parent.repairs.slots = 2
    parent.repairs.hear(1, Request(1, AT_ONCE, 10, 0.1, 0, [50]))
    parent.serve(12, video_waiting, 0)
    assert any(covers for _, covers, *_ in ordered(parent)) == sends


def test_a_code_does_not_reach_back_over_a_gap_that_its_asker_has_given_up():
    hub, _ = relay(*range(30))
    leaves = [relay(*(seq for seq in range(20) if seq != 10), keeps=False) for _ in range(5)]
    for lost, (leaf, _) in enumerate(leaves, 22):
        leaf.mend(100, None)
        give(leaf, [seq for seq in range(20, 30) if seq != lost], 100)
        ask(leaf, hub, 110, SOON)
    assert answer(hub, [leaf for leaf, _ in leaves], 112) == [19]
    assert all(taken.payloads == [*range(10), "gap", *range(11, 30)] for _, taken in leaves)


def test_a_hole_that_nobody_fills_is_given_up_and_the_rest_goes_on():
    child, taken = relay(0, 2, 3)
    child.mend(100, AT_ONCE)
    child.hand_on(100)
    assert taken.payloads == [0, "gap", 2, 3] and not ordered(child)


def test_a_fresh_hole_is_given_up_if_its_picture_is_already_too_old():
    for encoded, holes in ((110, [1]), (90, [])):
        child, taken = relay(0, 2, 3, frame=190)
        taken.encoded = encoded
        child.mend(200, None)
        assert list(child.holes) == holes


def test_once_loss_has_made_an_upper_layer_late_its_holes_are_given_up_except_the_newest():
    stream = LayerStream(Radio(), 2, 1, taken := Taken(), Asking(2, lambda other: 0, dict, []), [])
    give(stream, [seq for seq in range(40) if seq % 10 != 5], 200)
    taken.encoded, stream.asking.loss = 90, 0.1
    stream.mend(201, None)
    assert [*stream.holes] == [25, 35]


def test_after_an_outage_the_stream_resumes_at_once_without_asking():
    child, taken = relay(0, 1, 200, 201)
    assert taken.payloads == [0, 1, "gap", 200, 201]
    assert not child.holes


@pytest.mark.parametrize(("silent_frames", "fetched"), [(0, True), (85, False)])
def test_in_a_thinned_layer_the_gap_after_a_failure_is_skipped_but_that_of_a_switch_is_not(
    silent_frames, fetched
):
    child, _ = relay(0, 1, slots=6)
    child.hand_on(silent_frames)
    give(child, [80], silent_frames + 4)
    assert bool(child.holes) == fetched


def test_a_new_parent_fetches_packets_from_before_it_had_the_layer():
    grandparent, _ = relay(*range(10))
    parent, _ = relay(8, 9)
    child, taken = relay(4, 5, 8, 9, keeps=False)
    ask(child, parent, 5)
    assert answer(parent, [child], 7) == []
    ask(parent, grandparent, 7)
    assert answer(grandparent, [parent, child], 9) == [0, 0]
    assert taken.payloads == [4, 5, 6, 7, 8, 9]


def test_a_backlog_is_kept_while_its_pictures_can_arrive_in_time_and_shed_when_they_cannot():
    for frame, shed in ((30, False), (70, True)):
        sender, taken = relay(frame=frame)
        taken.encoded = 0
        give(sender, range(20), frame)
        assert sender.sheds(20) == shed


def test_a_backlog_is_not_shed_for_the_age_of_a_picture_from_before_a_gap():
    radio = Radio()
    sender, _ = relay(pictures=Reassembler(radio, 1))
    packetizer = Packetizer(radio, DEFAULT_LAYERS[:1], 500)
    packetizer.add(EncodedPicture(number=0, frame=500, keyframe=True, layers=[bytes(10_000)]))
    packets = [packet for frame in range(530, 545) for packet in packetizer.take(frame)]
    sender.hand_on(545)
    for _, seq, payload in packets[1:]:
        sender.receive(seq, payload, PARENT, 545)
    sender.hand_on(546)
    assert len(packets) - 1 > 10 and not sender.sheds(len(packets) - 1)


def test_packets_that_came_before_a_layer_stops_are_handed_on_before_the_gap():
    stream, taken = relay(0)
    stream.receive(1, b"\1", PARENT, 1)
    stream.stop(2)
    assert taken.payloads == [0, 1, "gap"]


def test_a_packet_heard_by_cable_and_by_air_is_handed_on_once():
    gateway, taken = relay(0, 1)
    for seq in (1, 0, 2):
        gateway.inject(seq, bytes([seq]), 0)
    gateway.hand_on(0)
    assert taken.payloads == [0, 1, 2]


def test_garbled_requests_and_coded_packets_do_no_harm():
    chance = random.Random(1)
    stream, taken = relay(*range(20))
    for frame in range(300):
        stream.hear_request(1, b"\1" + chance.randbytes(chance.randrange(5, 12)), frame)
        first, size = chance.randrange(30), chance.choice((0, 1, 100, 501, 508))
        stream.receive_coded(first, first + chance.randrange(255), chance.randbytes(size), frame)
        stream.mend(frame, AT_ONCE)
        stream.serve(frame, 0, 0)
    assert [each for each in taken.payloads if each != "gap"] == list(range(20))


@pytest.mark.parametrize("dark", [False, True])
def test_a_dark_relay_does_not_wait_for_holes_far_behind_the_newest_packet(dark):
    stream, taken = relay(0, *range(2, 60))
    stream.dark = dark
    stream.mend(5, None)
    stream.hand_on(5)
    assert taken.payloads == ([0, "gap", *range(2, 60)] if dark else [0])


def dark_relay():
    """A dark relay, and 60 packets of one picture each. Packet 40 begins a keyframe."""
    packetizer, packets = Packetizer(Radio(), DEFAULT_LAYERS[:1], 0), []
    size = Radio().payload_bytes - OFFSET_BYTES - RECORD.size
    for number in range(-1, 60):
        packetizer.add(EncodedPicture(number + 1, 0, number in (-1, 40), [bytes(size)], None))
        packets += [*packetizer.take(100), *packetizer.take(100)]
    pictures = Reassembler(Radio(), 1)
    return relay(pictures=pictures)[0], pictures, [payload for _, _, payload in packets[1:]]


def test_a_dark_relay_neither_fetches_nor_queues_what_comes_before_a_keyframe():
    stream, pictures, payloads = dark_relay()
    for seq in (0, 20, 21):
        stream.receive(seq, payloads[seq], PARENT, 1)
    stream.seek_keyframe(1)
    assert (stream.holes, stream.shed_below) == ({}, 21)
    for seq in (*range(22, 38), *range(39, 50)):
        stream.receive(seq, payloads[seq], PARENT, 2)
    for frame in (2, 3):
        stream.seek_keyframe(frame)
        stream.hand_on(frame)
    pictures.poll(3)
    assert (stream.holes, stream.shed_below, pictures.layers) == ({}, 40, 1)


def test_a_dark_relay_still_asks_for_a_lost_packet_which_may_begin_a_keyframe():
    stream, _, payloads = dark_relay()
    for seq in (39, 41, 42, 43):
        stream.receive(seq, payloads[seq], PARENT, 1)
    stream.seek_keyframe(1)
    assert list(stream.holes) == [40]
    assert stream.shed_below <= 40


@pytest.mark.parametrize("in_bursts", [False, True])
def test_a_dark_relay_fetches_a_keyframe_that_heavy_bursts_have_torn(in_bursts):
    """Without bursts, so long a run of holes is an outage, and holds nothing worth the wait."""
    stream, _, payloads = dark_relay()
    stream.dark, stream.in_bursts = True, in_bursts
    for seq in (20, 59):
        stream.receive(seq, payloads[seq], PARENT, 1)
    stream.seek_keyframe(1)
    stream.mend(1, SOON)
    assert (set(range(21, 59)) <= stream.holes.keys(), 40 in stream.holes) == (in_bursts, in_bursts)


@pytest.mark.parametrize(("switched_frame", "fetched"), [(-1, True), (40, False)])
def test_an_upper_layers_silence_is_fetched_after_a_burst_but_not_after_a_repair(switched_frame, fetched):
    asking = Asking(2, lambda neighbour: 0, lambda: {PARENT: 2}, [])
    stream = LayerStream(Radio(), 2, 1, Taken(), asking, [])
    give(stream, [0, 1], 0)
    stream.hand_on(38)
    give(stream, [42], 42)
    stream.switched_frame = switched_frame
    stream.mend(42, SOON)
    assert bool(stream.holes) == fetched


@pytest.mark.parametrize("rescue", [False, True])
def test_a_long_gap_in_the_base_layer_is_replayed_after_a_repair_but_not_in_a_rescue(rescue):
    streams = Streams(Radio(), DEFAULT_LAYERS, [], lambda: {PARENT: 1}, lambda neighbour: 0, [1])
    base = streams.layers[0]
    give(base, [0, 1], 0)
    base.hand_on(1)
    base.hand_on(58)
    streams.switch(55)
    if rescue:
        streams.interrupt(55)
    give(base, [50], 60)
    base.mend(60, SOON)
    assert (len(base.holes), base.shed_below) == ((0, 50) if rescue else (48, 0))


def test_a_packet_that_was_given_up_is_not_fetched_again_for_a_child():
    parent, _ = relay(*(seq for seq in range(20) if seq != 10))
    child, _ = relay(*(seq for seq in range(20) if seq != 10), frame=60)
    parent.mend(80, None)
    ask(child, parent, 80)
    assert not parent.holes
