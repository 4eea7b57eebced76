"""Pictures into packets."""

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Radio
from lanterncast.video.stream.keyframes import KeyframeRequest, KeyframeSchedule
from lanterncast.video.stream.packets import BEGINS_KEYFRAME, PREFIX, PREFIX_BYTES, Packetizer
from lanterncast.video.stream.picture import DELAY_S, PICTURES_PER_S, EncodedPicture, budget_bytes_per_s
from tests.stream.channel import Channel


@pytest.mark.parametrize(
    ("radio", "layers"),
    [
        (Radio(), DEFAULT_LAYERS),
        (Radio(slot_bytes=128), (Layer(0.2, 3), Layer(0.5, 4))),
        (Radio(frame_ms=50, slot_bytes=9000), (Layer(1.4, 1),)),
        (Radio(frame_ms=2), (Layer(2, 1), Layer(4, 1))),
    ],
)
def test_every_picture_arrives_and_slots_stay_free_for_repair(radio, layers):
    channel = Channel(radio, layers).run(radio.frames(10), lambda frame, layer: layer)
    assert channel.levels == [len(layers)]
    assert len(channel.got) >= 290 - DELAY_S * PICTURES_PER_S
    for number, layer in enumerate(layers, 1):
        rows = [row for row in channel.packetizer.rows if row.layer == number]
        assert sum(row.bytes for row in rows) >= 0.8 * 10 * budget_bytes_per_s(radio, layer)
        payloads = [payload for _, of, _, payload in channel.packets if of == number]
        assert len(payloads) <= 0.9 * layer.slots * radio.frames(10)
        assert max(map(len, payloads)) == radio.payload_bytes


def test_rows_name_exactly_the_packets_that_hold_a_picture():
    channel = Channel().run(300)
    rows = list(channel.packetizer.rows)
    named = {(row.layer, seq) for row in rows for seq in range(row.first_seq, row.last_seq + 1)}
    assert {(layer, seq) for _, layer, seq, _ in channel.packets} <= named
    bodies = {(layer, seq): payload[PREFIX_BYTES:] for _, layer, seq, payload in channel.run(50).packets}
    for row in rows:
        held = [bodies[row.layer, seq] for seq in range(row.first_seq, row.last_seq + 1)]
        data = channel.made[row.picture].layers[row.layer - 1]
        assert data in b"".join(held)
        assert data not in b"".join(held[:-1])


@pytest.mark.parametrize("first_frame", [0, BEGINS_KEYFRAME - 150])
def test_each_packet_tells_radios_when_its_newest_picture_was_made_and_whether_a_keyframe_begins(first_frame):
    channel = Channel(layers=DEFAULT_LAYERS[:2], first_frame=first_frame).run(300)
    packets, rows = list(channel.packets), channel.run(50).packetizer.rows
    for _, layer, seq, payload in packets:
        held = [row for row in rows if row.layer == layer and row.first_seq <= seq <= row.last_seq]
        begins = any(row.keyframe and row.first_seq == seq for row in held)
        assert PREFIX.unpack_from(payload)[0] == held[-1].frame % BEGINS_KEYFRAME + BEGINS_KEYFRAME * begins


def test_a_restarted_head_end_repeats_no_number():
    channel = Channel().run(205)
    before = len(channel.made)
    channel.restart_head_end()
    channel.run(400)
    assert len({(layer, seq) for _, layer, seq, _ in channel.packets}) == len(channel.packets)
    assert len(channel.made) >= before + 119
    assert channel.relay.layers == 5


def test_a_layer_that_bursts_is_left_out_until_the_next_keyframe():
    packetizer = Packetizer(Radio(), DEFAULT_LAYERS[:3], 0)
    for number, (keyframe, size) in enumerate([(True, 900), (False, 90_000), (False, 900), (True, 900)]):
        packetizer.add(EncodedPicture(number, 0, keyframe, [bytes(900), bytes(size), bytes(900)]))
    for frame in range(30):
        packetizer.take(frame)
    assert [row.picture for row in packetizer.rows if row.layer == 1] == [0, 1, 2, 3]
    assert [row.picture for row in packetizer.rows if row.layer == 3] == [0, 3]


@pytest.mark.parametrize(
    ("urgent", "expected"), [(False, [0, 7, 14, 21, 30, 37, 44, 51, 60]), (True, list(range(0, 61, 7)))]
)
def test_endless_requests_never_bring_keyframes_close_together(urgent, expected):
    schedule = KeyframeSchedule()
    for tick in range(61):
        schedule.request(KeyframeRequest(tick, urgent))
    assert [tick for tick in range(61) if schedule.is_keyframe(tick)] == expected
