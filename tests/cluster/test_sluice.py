"""A head-end that dies in its first frames, and the one that follows it."""

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.nodes.sluice import Sluice
from lanterncast.video.packets import Packetizer
from lanterncast.video.synthetic import SyntheticSource


def live(frames: range):
    """The rows that one head-end records, the packets that it sends, and those that it has made."""
    source = SyntheticSource(Radio(), DEFAULT_LAYERS, frames[0], seed=1)
    packetizer, sluice = Packetizer(Radio(), DEFAULT_LAYERS, frames[0]), Sluice(DEFAULT_LAYERS)
    recorded, sent, made = [], [], []
    for frame in frames:
        for picture in source.pictures(frame):
            packetizer.add(picture)
        made += (taken := packetizer.take(frame))
        rows, packets = sluice.pass_on(frame, packetizer, taken)
        recorded += rows
        sent += packets
        for layer, seq, _ in packets:
            assert any(row.layer == layer and row.first_seq <= seq <= row.last_seq for row in recorded)
    return recorded, sent, made


@pytest.mark.parametrize("death", range(1001, 1030, 2))
def test_no_packet_number_is_on_record_for_two_head_ends(death):
    first, second = live(range(1000, death))[0], live(range(death, death + 50))[0]
    assert {row.layer for row in second} == {1, 2, 3, 4, 5}
    assert all(old.last_seq < new.first_seq for old in first for new in second if old.layer == new.layer)


def test_every_packet_is_passed_on_in_its_layers_order():
    _, sent, made = live(range(1000, 1250))
    assert sorted(sent, key=lambda packet: packet[0]) == sorted(made)
