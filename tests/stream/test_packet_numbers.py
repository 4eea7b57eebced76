"""A head-end that dies in its first frames, and the one that follows it."""

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import SEQ_GRAIN, Packetizer
from lanterncast.video.stream.picture import EncodedPicture


def live(frames: range, paced_from=0):
    """The rows that one head-end records, and the packets that it sends."""
    source = SyntheticSource(Radio(), DEFAULT_LAYERS, frames[0], seed=1)
    packetizer, sent = Packetizer(Radio(), DEFAULT_LAYERS, frames[0]), []
    for frame in frames:
        for picture in source.pictures(frame):
            packetizer.add(picture)
        sent += (packets := packetizer.take(frame, paced=frame >= paced_from))
        for layer, seq, _ in packets:
            assert any(row.layer == layer and row.first_seq <= seq <= row.last_seq for row in packetizer.rows)
    return packetizer.rows, sent


@pytest.mark.parametrize("death", range(1001, 1040, 2))
@pytest.mark.parametrize("paced_from", [0, 1030])
def test_no_packet_number_is_on_record_for_two_head_ends(death, paced_from):
    first, _ = live(range(1000, death + 1), paced_from)
    second, _ = live(range(death, death + 50))
    assert {row.layer for row in second} == {1, 2, 3, 4, 5}
    assert all(old.last_seq < new.first_seq for old in first for new in second if old.layer == new.layer)


def test_every_packet_is_passed_on_in_its_layers_order():
    rows, sent = live(range(1000, 1250))
    for number in range(1, len(DEFAULT_LAYERS) + 1):
        seqs = [seq for of, seq, _ in sent if of == number]
        assert seqs == list(range(1000 * SEQ_GRAIN, seqs[-1] + 1))
        newest = max(row for row in rows if row.layer == number)
        assert newest.frame > 1200 and newest.first_seq <= seqs[-1]


def test_the_first_keyframe_of_a_wider_ladder_is_not_priced_at_the_thin_ones_pace():
    packetizer = Packetizer(Radio(), DEFAULT_LAYERS[:2], 0)
    packetizer.take(500, (1, 1))
    packetizer.add(EncodedPicture(0, 501, True, [bytes(900), bytes(40_000)], (1, 2)))
    packetizer.take(501, (1, 2))
    assert [row.layer for row in packetizer.rows] == [1, 2]
