import pytest

from lanterncast.mac.radio import ITEM
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.relay.stream import WANTED, LayerStream
from lanterncast.video.packets import Packetizer
from lanterncast.video.picture import EncodedPicture
from lanterncast.video.reassembly import Reassembler


class Taken:
    """Stands where the reassembler does, and lists what it is given."""

    def __init__(self):
        self.payloads, self.frames, self.outbox = [], [], []

    def push(self, layer, payloads, frame):
        self.payloads += [payload[0] for payload in payloads]
        self.frames += [frame] * len(payloads)

    def encoded_frame(self, layer):
        return 0

    def skip(self, layer):
        self.payloads += ["gap"] if self.payloads else []


def relay(*seqs, keeps=True, frame=0):
    taken = Taken()
    stream = LayerStream(Radio(), 1, 1, taken, taken.outbox)
    stream.outbox = taken.outbox
    stream.keeps = keeps
    give(stream, seqs, frame)
    return stream, taken


def give(stream, seqs, frame):
    for seq in seqs:
        stream.receive(seq, bytes([seq]), 5, frame)
    stream.hand_on(frame)


def ordered(stream):
    """The seq and payload of each packet that it has told its radio to send since the last call."""
    items, stream.outbox[:] = list(stream.outbox), []
    return [(ITEM.unpack_from(item)[3], item[ITEM.size :]) for item in items]


def exchange(child, parent, frame):
    assert child.review_holes(frame)
    for request in child.requests(frame):
        parent.hear_request(*WANTED.unpack(request)[1:], frame)
    resent = [seq for seq, _ in ordered(parent)]
    give(child, resent, frame)
    return resent


def test_one_packet_of_a_run_can_be_resent():
    parent, _ = relay(0)
    packets = [bytes([seq]) * Radio().payload_bytes for seq in (1, 2)] + [b"\3"]
    parent.receive(1, b"".join(packets), 5, 0)
    parent.hear_request(2, 0b111, 10)
    assert ordered(parent) == [(2, packets[1]), (3, packets[2])] and not parent.holes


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
        stream.receive(seq, bytes([seq]), 5, 60)
    stream.review_holes(200)
    stream.hand_on(200)
    assert taken.payloads[:3] == [0, 1, 2] and max(taken.frames) == 10


def test_lost_packets_are_asked_for_resent_once_and_put_back_in_order():
    parent, _ = relay(*range(8))
    child, taken = relay(0, 1, 3, 6, 7, keeps=False)
    assert taken.payloads == [0, 1]
    assert exchange(child, parent, frame=5) == [2, 4, 5]
    assert taken.payloads == list(range(8))
    assert not child.holes


def test_a_hole_that_nobody_fills_is_given_up_and_the_rest_goes_on():
    child, taken = relay(0, 2, 3)
    assert not child.review_holes(100)
    child.hand_on(100)
    assert taken.payloads == [0, "gap", 2, 3]


def test_after_an_outage_the_stream_resumes_at_once_without_asking():
    child, taken = relay(0, 1, 200, 201)
    assert taken.payloads == [0, 1, "gap", 200, 201]
    assert not child.holes


def test_a_new_parent_fetches_packets_from_before_it_had_the_layer():
    grandparent, _ = relay(*range(10))
    parent, _ = relay(8, 9)
    child, taken = relay(4, 5, 8, 9, keeps=False)
    assert exchange(child, parent, frame=5) == []
    give(child, exchange(parent, grandparent, frame=6), frame=7)
    assert taken.payloads == [4, 5, 6, 7, 8, 9]


def test_a_backlog_is_kept_while_its_pictures_can_arrive_in_time_and_shed_when_they_cannot():
    for frame, shed in ((30, False), (70, True)):
        sender, _ = relay(frame=frame)
        give(sender, range(20), frame)
        assert sender.sheds(20) == shed


def test_a_backlog_is_not_shed_for_the_age_of_a_picture_from_before_a_gap():
    radio = Radio()
    pictures, packetizer = Reassembler(radio, 1), Packetizer(radio, DEFAULT_LAYERS[:1], 500)
    sender = LayerStream(radio, 1, 1, pictures, [])
    sender.keeps = True
    packetizer.add(EncodedPicture(number=0, frame=500, keyframe=True, layers=[bytes(10_000)]))
    packets = [packet for frame in range(530, 545) for packet in packetizer.take(frame)]
    sender.hand_on(545)
    for _, seq, payload in packets[1:]:
        sender.receive(seq, payload, 5, 545)
    sender.hand_on(546)
    assert len(packets) - 1 > 10 and not sender.sheds(len(packets) - 1)


def test_packets_that_came_before_a_layer_stops_are_handed_on_before_the_gap():
    stream, taken = relay(0)
    stream.receive(1, b"\1", 5, 1)
    stream.stop(2)
    assert taken.payloads == [0, 1, "gap"]


def test_a_packet_heard_by_cable_and_by_air_is_handed_on_once():
    gateway, taken = relay(0, 1)
    for seq in (1, 0, 2):
        gateway.inject(seq, bytes([seq]), 0)
    gateway.hand_on(0)
    assert taken.payloads == [0, 1, 2]
