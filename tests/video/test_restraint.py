"""Layers that standing loss keeps breaking are held back. Those that a failure stopped are not."""

from itertools import pairwise

import pytest

from lanterncast.audit.quality import MAX_SWITCHES_PER_MIN
from lanterncast.video.reassembly import Reassembler

from .test_packets import Channel

SECOND = 100


def lossy(channel, lost=lambda frame, layer: False):
    """Holes turn up all the time and are mended, except for the `lost` packets."""

    def fate(frame, layer):
        channel.relay.mending(1, frame)
        return None if lost(frame, layer) else 5

    return fate


def breaking(layer, every_s=3):
    return lambda frame, other: other == layer and 40 <= frame % (every_s * SECOND) < 48


def changes_after(channel, seconds):
    return [(frame, layers) for frame, layers in channel.relay.served if frame > seconds * SECOND]


@pytest.mark.parametrize("layer", [2, 5])
def test_a_layer_that_keeps_breaking_makes_at_most_four_changes_a_minute(layer):
    channel = Channel()
    channel.run(140 * SECOND, lossy(channel, breaking(layer)))
    frames = [frame for frame, _ in changes_after(channel, 5)]
    assert len(frames) > MAX_SWITCHES_PER_MIN, "the layer comes back"
    assert all(b - a >= 60 * SECOND for a, b in zip(frames, frames[MAX_SWITCHES_PER_MIN:], strict=False))
    assert all(b.number == a.number + 1 for a, b in pairwise(channel.got))


def test_only_the_layer_that_keeps_breaking_is_held_back():
    channel = Channel()
    channel.run(30 * SECOND, lossy(channel, breaking(4)))
    assert [layers for _, layers in changes_after(channel, 5)] == [3, 5, 3]


def test_a_held_layer_returns_once_the_loss_is_over():
    channel = Channel()
    assert channel.run(15 * SECOND, lossy(channel, breaking(4))).relay.layers == 3
    assert channel.run(5 * SECOND).relay.layers == 5


def test_the_base_layer_is_never_held_back():
    channel = Channel()
    channel.run(30 * SECOND, lossy(channel, breaking(1)))
    assert channel.longest_freeze(channel.handed) < SECOND
    assert channel.relay.layers == 5


def test_layers_that_stopped_altogether_return_at_once_however_often():
    channel = Channel()
    channel.run(30 * SECOND, lossy(channel, lambda frame, layer: layer > 1 and 20 <= frame % 700 < 90))
    rises = [frame for frame, layers in changes_after(channel, 5) if layers == 5]
    assert len(rises) == 4
    assert all(frame % 700 < 150 for frame in rises)


def test_breaks_above_what_anybody_asks_for_spend_nothing():
    channel = Channel()
    channel.relay = Reassembler(channel.radio, 5, asks=[3])
    channel.run(15 * SECOND, lossy(channel, breaking(4)))
    assert channel.run(3 * SECOND, lossy(channel, breaking(2))).relay.layers == 5


def test_breaks_that_a_new_epoch_answers_hold_nothing_back():
    channel = Channel()
    for _ in range(10):
        channel.run(SECOND, fate := lossy(channel, breaking(4))).relay.switched(channel.frame)
        assert channel.run(2 * SECOND, fate).relay.layers == 5
