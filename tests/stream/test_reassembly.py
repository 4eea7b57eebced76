"""Packets back into pictures, which are handed over when they are due."""

from collections import defaultdict
from itertools import pairwise
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.stream.packets import PREFIX_BYTES
from lanterncast.video.stream.picture import DELAY_S
from lanterncast.video.stream.reassembly import SLACK_FRAMES, Reassembler
from tests.stream.channel import Channel

INTERVAL_FRAMES, DELAY_FRAMES = 4, Radio().frames(DELAY_S)


def test_from_the_launch_every_picture_is_due_the_whole_delay_after_it_was_made():
    channel = Channel().run(500)
    assert {channel.due[picture.number] - picture.frame for picture in channel.got} == {DELAY_FRAMES}
    assert channel.got[0].number == min(channel.made) and channel.levels == [5]


@pytest.mark.parametrize("layer", [1, 4])
def test_a_hole_that_is_filled_in_time_costs_nothing(layer):
    channel = Channel(nap_frames=8).run(900, lambda frame, of: 200 if (of, frame % 300) == (layer, 60) else 5)
    assert channel.levels == [5]


def test_a_lost_packet_costs_its_layer_and_those_above_until_the_keyframe():
    channel = Channel().run(600, lambda frame, layer: None if layer == 3 and 140 <= frame < 143 else 5)
    _, fell, rose = channel.changes
    assert channel.levels == [5, 2, 5]
    seq = next(seq for frame, layer, seq, _ in channel.packets if layer == 3 and frame >= 140)
    torn = next(row for row in channel.packetizer.rows if row.layer == 3 and row.last_seq >= seq)
    assert (fell, rose) == (torn.frame + DELAY_FRAMES, 200 + DELAY_FRAMES)


@pytest.mark.parametrize("trailing", [0, 6])
def test_when_packets_just_stop_the_break_is_dated_from_when_the_next_picture_was_due(trailing):
    channel = Channel().run(600, lambda frame, layer: 5 + trailing * layer if frame < 170 else None)
    assert channel.levels[-1] == 0 and 150 <= channel.got[-1].frame < 170
    assert 0 < channel.changes[-1] - channel.due[channel.got[-1].number] <= INTERVAL_FRAMES


def test_a_paused_relay_hands_over_nothing_stale_and_dates_the_break_back():
    channel = Channel().run(370).run(300, lambda frame, layer: None, paused=True).run(150)
    assert channel.levels == [5, 0, 5]
    assert 370 <= channel.changes[1] <= 380


def test_a_pause_costs_only_the_pictures_up_to_the_next_keyframe_if_the_radio_has_gone_on_hearing():
    channel = Channel().run(370).run(40, paused=True).run(300)
    assert channel.levels == [5, 0, 5] and channel.changes[2] == 200 + DELAY_FRAMES


def test_a_new_layer_is_served_from_its_first_keyframe():
    channel = Channel().run(500, lambda frame, layer: 3 * layer if layer < 4 or frame >= 197 else None)
    assert channel.levels == [3, 5] and channel.changes[1] == 200 + DELAY_FRAMES


@pytest.mark.parametrize("delay", [None, DELAY_FRAMES])
def test_an_upper_layer_that_stops_or_is_late_never_holds_the_base_up(delay):
    channel = Channel().run(700, lambda frame, layer: 5 if layer == 1 or frame < 150 else delay)
    assert channel.levels[0] == 5 and channel.levels[-1] == 1 and 0 not in channel.levels
    assert all(later.number == earlier.number + 1 for earlier, later in pairwise(channel.got))


def test_a_layer_that_is_not_timely_does_not_rise_but_one_that_is_served_goes_on():
    channel = Channel()
    channel.relay.timely = 2
    channel.run(400).relay.timely = 4
    channel.run(100).relay.timely = 1
    assert channel.run(200).levels == [2, 4]


@pytest.mark.parametrize(("expected", "most_frames"), [(1, 50), (5, 65)])
def test_a_relay_that_boots_late_plays_at_its_first_keyframe_and_eases_back_without_a_break(
    expected, most_frames
):
    channel = Channel(layers=DEFAULT_LAYERS[:expected], first_frame=1000)
    channel.run(80, lambda frame, layer: None).run(2600)
    lags = [channel.due[picture.number] - picture.frame for picture in channel.got]
    assert channel.got[0].frame == 1100 and channel.levels == [expected]
    assert lags[0] <= most_frames and lags == sorted(lags) and lags[-1] == DELAY_FRAMES


def test_a_relay_that_plays_sooner_than_the_delay_stalls_at_a_late_picture_and_goes_on_from_it():
    channel = Channel(first_frame=1000).run(
        600, lambda frame, layer: 100 if (layer, frame // 5) == (1, 248) else 5
    )
    assert channel.levels == [5, 0, 5]
    assert all(later.number == earlier.number + 1 for earlier, later in pairwise(channel.got))


def test_after_a_long_outage_pictures_play_without_waiting_for_the_buffer_to_fill():
    channel = Channel().run(300).run(390, lambda frame, layer: None).run(200)
    assert channel.levels[-2:] == [0, 5] and 700 < channel.changes[-1] <= 765


def test_packets_that_a_replaced_radio_hands_over_again_show_no_picture_twice_and_cause_no_break():
    channel = Channel().run(400, lambda frame, layer: 0)
    for _, layer, seq, payload in channel.packets[-600:]:
        channel.relay.push(layer, seq, payload)
    assert channel.run(400, lambda frame, layer: 0).levels == [5]


def test_a_viewer_who_comes_late_is_given_the_base_since_the_last_keyframe():
    channel = Channel().run(420)
    since = [picture for picture in channel.got if picture.frame >= 100]
    assert [each.layers() for each in channel.relay.since_keyframe()] == [each.layers[:1] for each in since]
    assert channel.run(400, lambda frame, layer: None).relay.since_keyframe() == []


def rough(random, delays, losing):
    """A fate in which layers now and then stop, or change their delay, and single packets are lost."""
    now = {}

    def fate(frame, layer):
        if layer in losing and random.random() < 0.01:
            now[layer] = random.choice(delays)
        return None if layer in losing and random.random() < 0.001 else now.get(layer, 5)

    return fate


@pytest.mark.parametrize("seed", range(40))
def test_whatever_is_lost_or_late_served_says_just_what_was_handed_over_and_the_relay_recovers(seed):
    random, delay_s = Random(seed), [DELAY_S, 1][seed % 2]
    channel = Channel(layers=DEFAULT_LAYERS[:3], nap_frames=random.choice([1, 3, 12]), delay_s=delay_s)
    channel.run(1000, rough(random, [None, 2, 2, 10, 60, 200, 300], losing=(1, 2, 3))).run(700)
    assert channel.relay.layers == 3
    channel.run(400, lambda frame, layer: None)
    served, shown = np.zeros((2, channel.frame), int)
    for (before, layers_before, _), (frame, layers, number) in pairwise([(-1, 0, -1), *channel.relay.served]):
        assert frame > before and layers != layers_before and frame == channel.due.get(number, frame)
        served[frame:] = layers
    for picture in channel.got:
        due = channel.due[picture.number]
        shown[due : due + INTERVAL_FRAMES + 1] = len(picture.layers)
        assert served[due] == len(picture.layers)
    assert (served <= shown).all()


@pytest.mark.parametrize("seed", range(20))
def test_each_picture_has_all_the_layers_that_an_oracle_with_hindsight_gives_it(seed):
    random, nap_frames = Random(seed), [1, 3, 12][seed % 3]
    channel = Channel(layers=DEFAULT_LAYERS[:3], nap_frames=nap_frames)
    channel.run(1200, rough(random, [None, 2, 2, 100, 230, 245, 300], losing=(2, 3)))
    whole = {
        (row.picture, row.layer): max(
            channel.arrived.get((row.layer, seq), np.inf) for seq in range(row.first_seq, row.last_seq + 1)
        )
        for row in channel.packetizer.rows
    }

    def by_oracle(early_frames):
        layers = 0
        for picture in channel.got:
            by = picture.frame + DELAY_FRAMES - early_frames
            late = [layer for layer in (1, 2, 3) if whole[picture.number, layer] > by]
            yield (layers := min([*late, 4 if picture.keyframe else layers + 1]) - 1)

    assert [picture.number for picture in channel.got] == [*channel.made][: len(channel.got)]
    assert len(channel.got) > 280
    for least, picture, most in zip(
        by_oracle(nap_frames + SLACK_FRAMES), channel.got, by_oracle(0), strict=True
    ):
        assert least <= len(picture.layers) <= most


@pytest.mark.parametrize("seed", range(10))
def test_a_lost_base_packet_costs_no_picture_before_it_nor_any_from_the_next_keyframe_on(seed):
    random, decodable, intact = Random(seed), [], False
    channel = Channel(layers=DEFAULT_LAYERS[:1], nap_frames=[1, 3, 12][seed % 3])
    channel.run(2000, lambda frame, layer: None if random.random() < 0.005 else 5)
    for row in channel.run(400, lambda frame, layer: None).packetizer.rows:
        whole = all((1, seq) in channel.arrived for seq in range(row.first_seq, row.last_seq + 1))
        intact = whole and (intact or row.keyframe)
        decodable += [row.picture] * intact
    assert [picture.number for picture in channel.got] == decodable


@settings(deadline=None, max_examples=25)
@given(st.lists(st.tuples(st.integers(1, 5), st.integers(0, 3), st.binary(max_size=60))))
def test_garbage_never_crashes_the_reassembler_and_it_recovers(packets):
    channel = Channel()
    channel.relay.on_picture = lambda picture: picture.layers()
    for layer, seq, payload in packets:
        channel.relay.push(layer, seq, payload)
        channel.relay.push(layer, seq + 1, bytes(PREFIX_BYTES) + payload)
        channel.relay.poll(0)
    assert channel.run(700).relay.layers == 5


@pytest.mark.parametrize("frames_a_run", [1, 3, 12])
def test_payloads_may_come_joined_end_to_end(frames_a_run):
    singly, runs, got = Channel().run(600, lambda frame, layer: 0), defaultdict(list), []
    radio = singly.radio
    for frame, layer, seq, payload in singly.packets:
        batch = runs[frame // frames_a_run, layer]
        if batch and len(batch[-1][1]) % radio.payload_bytes == 0:
            batch[-1][1] += payload
        else:
            batch.append([seq, payload])
    relay = Reassembler(radio, len(singly.layers), DELAY_S, frames_a_run, frames_a_run)
    relay.on_picture = lambda whole: got.append(whole.layers())
    relay.playout.launch()
    for (step, layer), batch in sorted(runs.items()):
        for seq, run in batch:
            relay.push(layer, seq, run)
        relay.poll((step + 1) * frames_a_run)
    assert len(got) > 100 and got[:100] == [picture.layers for picture in singly.got[:100]]


def test_the_last_viewer_may_leave_in_the_middle_of_a_hand_over(monkeypatch):
    channel, handed = Channel().run(300), []
    reads = iter([handed.append])
    monkeypatch.setattr(type(channel.relay), "on_picture", property(lambda _: next(reads, None)), False)
    channel.run(100)
    assert len(handed) == 1
