"""Layers that standing loss keeps breaking are held back. Those that a failure stopped are not."""

from itertools import pairwise
from random import Random

import pytest

from lanterncast.audit.quality import MAX_SWITCHES_PER_MIN
from lanterncast.stream.reassembly import Reassembler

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


def test_upper_layers_that_loss_starves_make_at_most_four_changes_a_minute():
    channel = Channel()
    channel.run(50 * SECOND, lossy(channel, lambda frame, layer: layer > 1 and 20 <= frame % 700 < 90))
    assert 2 <= len(changes_after(channel, 5)) <= MAX_SWITCHES_PER_MIN


def test_layers_that_a_failure_stopped_return_at_once_however_often():
    channel = Channel()
    fate = lossy(channel, lambda frame, layer: layer > 1 and 20 <= frame % 700 < 90)
    for _ in range(5):
        channel.run(40, fate).relay.trouble(channel.frame)
        channel.run(660, fate)
    rises = [frame for frame, layers in changes_after(channel, 5) if layers == 5]
    assert len(rises) == 4
    assert all(frame % 700 < 150 for frame in rises)


def test_breaks_above_what_anybody_asks_for_spend_nothing():
    channel = Channel()
    channel.relay = Reassembler(channel.radio, 5, asks=[3])
    channel.run(15 * SECOND, lossy(channel, breaking(4)))
    assert channel.run(3 * SECOND, lossy(channel, breaking(2))).relay.layers == 5


def test_breaks_near_trouble_that_the_leader_announces_hold_nothing_back():
    channel = Channel()
    for _ in range(10):
        channel.run(SECOND, fate := lossy(channel, breaking(4))).relay.trouble(channel.frame)
        assert channel.run(2 * SECOND, fate).relay.layers == 5


@pytest.mark.parametrize("lag_s", [0.2, 1.5, 2.4])
def test_trouble_that_the_leader_finds_late_frees_no_change_over_5_s_after_the_event(lag_s):
    channel, event = Channel(), 10 * SECOND
    channel.run(event + round(lag_s * SECOND), lossy(channel)).relay.trouble(channel.frame)
    channel.run(event + 5 * SECOND - channel.frame, lossy(channel))
    channel.run(40 * SECOND, lossy(channel, breaking(4)))
    assert 2 <= len(changes_after(channel, 15)) <= MAX_SWITCHES_PER_MIN


def most_in_a_minute(channel, ask):
    steps = pairwise(channel.relay.served)
    frames = [at for (_, a), (at, b) in steps if min(a, ask) != min(b, ask) and at > 5 * SECOND]
    return max((sum(first <= at < first + 60 * SECOND for at in frames) for first in frames), default=0)


@pytest.mark.parametrize("seed", range(6))
def test_no_pattern_of_breaks_above_the_base_makes_over_four_changes_a_minute_at_any_ask(seed):
    dice, asks, channel = Random(seed), [2, 4, 5], Channel()
    channel.relay = Reassembler(channel.radio, 5, asks)
    chance = dice.choice([1e-4, 3e-4, 3e-3])
    channel.run(150 * SECOND, lossy(channel, lambda frame, layer: layer > 1 and dice.random() < chance))
    assert 2 <= max(most_in_a_minute(channel, ask) for ask in asks) <= MAX_SWITCHES_PER_MIN


def test_the_fall_that_uses_the_last_change_goes_down_to_the_base_layer():
    channel, lost = Channel(), {7: 5, 10: 5, 13: 4}
    channel.run(20 * SECOND, lossy(channel, lambda frame, layer: lost.get((frame - 5) / SECOND) == layer))
    assert [layers for _, layers in changes_after(channel, 5)] == [4, 5, 4, 1]


def test_a_layer_that_the_plan_withdraws_and_gives_back_spends_two_changes():
    channel = Channel()
    channel.run(7 * SECOND, lossy(channel))
    channel.run(SECOND, away := lossy(channel, lambda frame, layer: layer == 5))
    channel.run(SECOND, away).run(3 * SECOND, lossy(channel)).run(9 * SECOND, lossy(channel, breaking(4)))
    assert [layers for _, layers in changes_after(channel, 5)] == [4, 5, 3]


@pytest.mark.parametrize(("delay", "layers"), [(30, 5), (83, 4)])
def test_under_loss_a_layer_that_is_only_just_in_time_does_not_rise(delay, layers):
    channel = Channel()
    channel.run(2 * SECOND, lossy(channel, lambda frame, layer: layer == 5))

    def fate(frame, layer):
        channel.relay.mending(5, frame)
        return delay if layer == 5 else 5

    assert channel.run(6 * SECOND, fate).relay.layers == layers
    assert max(layers for _, layers in channel.relay.served) == layers


def test_loss_on_a_link_holds_layers_back_though_holes_are_rare():
    channel = Channel()

    def fate(frame, layer):
        channel.relay.lost(frame)
        return None if breaking(4, every_s=6)(frame, layer) else 5

    channel.run(55 * SECOND, fate)
    assert 2 <= len(changes_after(channel, 5)) <= MAX_SWITCHES_PER_MIN


def bursts(channel, every_s, lost):
    """Each is noticed as it ends."""

    def fate(frame, layer):
        if frame % round(every_s * SECOND) == 48:
            channel.relay.set_bursts(True)
            channel.relay.lost(frame)
        return lost(frame, layer)

    return fate


def losing(broken):
    return lambda frame, layer: None if broken(frame, layer) else 5


def test_f9_a_lull_between_bursts_is_not_taken_for_their_end():
    channel = Channel()
    channel.run(70 * SECOND, bursts(channel, 7, losing(breaking(4, every_s=7))))
    assert 2 <= most_in_a_minute(channel, 5) <= MAX_SWITCHES_PER_MIN


def test_f9_among_bursts_the_leaders_word_frees_nothing():
    channel = Channel()
    for _ in range(10):
        channel.run(3 * SECOND, bursts(channel, 0.5, losing(breaking(4)))).relay.trouble(channel.frame)
    assert 1 <= most_in_a_minute(channel, 5) <= MAX_SWITCHES_PER_MIN


def test_f9_a_base_layer_that_bursts_make_nearly_late_keeps_the_changes_for_one_break():
    channel = Channel()

    def lost(frame, layer):
        if layer > 1:
            return None if breaking(2)(frame, layer) else 5
        return None if 3040 <= frame < 3048 else 70 if frame // 10 % 30 == 5 else 5

    channel.run(40 * SECOND, bursts(channel, 0.5, lost))
    assert 0 in dict(channel.relay.served).values()
    assert most_in_a_minute(channel, 5) <= MAX_SWITCHES_PER_MIN


def test_f44_one_short_failure_under_light_bursts_holds_no_layer_back():
    """What the failure held up comes all at once after it, and too late."""
    channel = Channel()

    def fate(frame, layer):
        if 2010 <= frame < 2130:
            return 2135 - frame if layer == 1 else None
        return 5

    assert channel.run(24 * SECOND, bursts(channel, 0.5, fate)).relay.layers == 5
    assert 0 in dict(channel.relay.served).values()


@pytest.mark.parametrize("stuttering", [False, True])
def test_f46_stops_of_the_base_layer_are_failures_unless_bursts_have_made_it_stutter(stuttering):
    channel, stops = Channel(), [range(1010, 1130), range(1510, 1630), range(2010, 2130)]

    def fate(frame, layer):
        if stuttering and 600 <= frame < 640:
            return 645 - frame
        return None if any(frame in stop for stop in stops) else 5

    assert channel.run(25 * SECOND, bursts(channel, 0.5, fate)).relay.layers == (1 if stuttering else 5)


def test_a_held_layer_returns_once_frequent_bursts_are_over():
    channel = Channel()
    assert channel.run(20 * SECOND, bursts(channel, 0.5, losing(breaking(4)))).relay.layers < 5
    assert channel.run(5 * SECOND).relay.layers == 5


def test_f9_the_leaders_first_word_frees_the_onset_of_rare_bursts():
    channel = Channel()
    channel.run(10 * SECOND).relay.trouble(channel.frame)
    channel.run(2 * SECOND, bursts(channel, 1, losing(breaking(2, every_s=1))))
    assert channel.run(8 * SECOND, bursts(channel, 4, losing(lambda frame, layer: False))).relay.layers == 5


def test_f25_failures_that_no_leader_announces_hold_no_layer_back():
    """They leave holes, but no link loses a packet."""
    channel = Channel()
    for _ in range(5):
        channel.run(5 * SECOND)
        channel.run(SECOND, lossy(channel, lambda frame, layer: layer > 1))
        assert channel.run(2 * SECOND).relay.layers == 5


def test_f28_a_hole_after_bursts_have_ended_holds_no_layer_back_for_a_minute():
    """A new plan's change of path leaves one, though no link loses a packet."""
    channel = Channel()
    channel.run(20 * SECOND, bursts(channel, 0.5, losing(breaking(4)))).run(5 * SECOND)
    channel.run(SECOND, lossy(channel, lambda frame, layer: layer == 4))
    assert channel.run(5 * SECOND).relay.layers == 5


@pytest.mark.parametrize("switching", [True, False])
def test_f28_after_bursts_holes_keep_layers_held_only_if_no_switch_explains_them(switching):
    channel = Channel()
    assert channel.run(20 * SECOND, bursts(channel, 0.5, losing(breaking(4)))).relay.layers < 5
    for _ in range(6):
        if switching:
            channel.relay.switch(channel.frame)
        channel.run(20, lossy(channel)).run(80)
    assert (channel.relay.layers == 5) is switching


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F9 is open: it costs rate")
def test_rare_bursts_that_begin_within_a_minute_of_other_trouble_hold_no_layer_back():
    channel = Channel()
    channel.run(2 * SECOND).relay.trouble(channel.frame)
    channel.run(8 * SECOND).relay.trouble(channel.frame)
    channel.run(2 * SECOND, bursts(channel, 1, losing(breaking(2, every_s=1))))
    assert channel.run(8 * SECOND, bursts(channel, 4, losing(lambda frame, layer: False))).relay.layers == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F47 is open: it costs rate")
def test_a_cut_as_short_as_a_burst_holds_no_layer_back_after_other_failures():
    channel = Channel()
    for _ in range(2):
        channel.run(6 * SECOND).run(SECOND, lossy(channel, lambda frame, layer: layer > 1))
    assert channel.run(6 * SECOND).relay.layers == 5
    channel.run(SECOND, bursts(channel, 1, losing(breaking(2, every_s=1))))
    assert channel.run(6 * SECOND).relay.layers == 5
