"""Pictures cross a channel that delays, loses and stops packets, layer by layer."""

from collections import defaultdict
from itertools import groupby, pairwise
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.encoding.synthetic import SyntheticSource
from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Radio
from lanterncast.stream.keyframes import KeyframeRequest, KeyframeSchedule
from lanterncast.stream.packets import Packetizer
from lanterncast.stream.picture import EncodedPicture, budget_bytes_per_s
from lanterncast.stream.reassembly import Reassembler

INTERVAL_FRAMES = 4


class EvenSource(SyntheticSource):
    """Keyframes of 3 to 6 pictures in every layer, for the tests that time each step to the frame."""

    debts = (0,) * 5

    def _picture(self, tick, frame, ladder):
        keyframe, layers, debts = self._keyframes.is_keyframe(tick), [], []
        for slots, debt in zip(self._whole, self.debts, strict=True):
            share = (
                self._random.uniform(3, 6) if keyframe else max(self._random.gauss(1 - debt / 10, 0.15), 0.1)
            )
            debts.append(debt + share - 1)
            layers.append(self._random.randbytes(round(slots * 1400 * share)))
        self.debts, self._number = debts, self._number + 1
        return EncodedPicture(self._number - 1, frame, keyframe, layers)


class Channel:
    """A head-end and one relay. `fate(frame, layer)` is a packet's delay, or None to lose it."""

    def __init__(self, radio=None, layers=DEFAULT_LAYERS, first_frame=0, source=SyntheticSource):
        self._source = source
        self.radio, self.layers, self.frame = radio or Radio(), layers, first_frame
        self.restart_head_end()
        self.relay = Reassembler(self.radio, len(layers))
        self.relay.on_picture = self._check
        self.made, self.got, self.packets = {}, [], []
        self.handed, self.offered = {}, {}
        """By picture, the frame of its hand-over, and of its first coming out, early or not."""
        self.arrived, self.dark_frames = {}, []
        self._in_flight, self._last_arrival, self._next_seq = defaultdict(list), defaultdict(int), {}

    def restart_head_end(self):
        self.source = self._source(self.radio, self.layers, self.frame, seed=1)
        self.packetizer = Packetizer(self.radio, self.layers, self.frame)

    def run(self, frames, fate=lambda frame, layer: 5, poll_every=1):
        for frame in range(self.frame, self.frame + frames):
            self.frame = frame
            for picture in self.source.pictures(frame):
                self.made[picture.number] = picture
                self.packetizer.add(picture)
            for layer, seq, payload in self.packetizer.take(frame):
                self.packets.append((frame, layer, seq, payload))
                if (delay := fate(frame, layer)) is not None:
                    self._last_arrival[layer] = max(self._last_arrival[layer], frame + delay)
                    self._in_flight[self._last_arrival[layer]].append((layer, seq, payload))
            for layer, seq, payload in self._in_flight.pop(frame, ()):
                if seq != self._next_seq.get(layer):
                    self.relay.skip(layer)
                self._next_seq[layer] = seq + 1
                self.arrived[layer, seq] = frame
                self.relay.push(layer, [payload], frame)
            if frame % poll_every == 0:
                self.relay.poll(frame)
                self.dark_frames += [] if self.relay.layers else [frame]
        self.frame += 1
        return self

    def _check(self, whole):
        picture = EncodedPicture(whole.number, whole.frame, whole.keyframe, whole.layers())
        made = self.made[picture.number]
        assert picture == made._replace(layers=made.layers[: len(picture.layers)])
        assert self.frame - picture.frame <= self.radio.frames(1)
        self.offered.setdefault(picture.number, self.frame)
        if whole.early:
            return
        self.handed[picture.number] = self.frame
        if not picture.keyframe:
            assert picture.number == self.got[-1].number + 1
            assert len(picture.layers) <= len(self.got[-1].layers)
        self.got.append(picture)

    def longest_freeze(self, frames_by_picture):
        return max(after - before for before, after in pairwise(sorted(frames_by_picture.values())))

    def served_by_oracle(self):
        """With hindsight: a layer counts from the hand-over of its keyframe until the first picture without
        it was due, or was known to be without it, and only while the layers below count."""
        whole = {
            (row.picture, row.layer): self.arrived.get((row.layer, row.last_seq))
            for row in self.packetizer.rows
        }
        spans = []
        for layer in range(1, len(self.layers) + 1):
            numbers = [picture.number for picture in self.got if len(picture.layers) >= layer]
            for _, run in groupby(enumerate(numbers), lambda at: at[1] - at[0]):
                first, *_, last = 2 * [number for _, number in run]
                due = max(whole[last, below] for below in range(1, layer + 1)) + INTERVAL_FRAMES
                known = [frame for number, frame in self.handed.items() if number > last][:1]
                known += [frame for frame in self.dark_frames if frame >= self.handed[last]][:1]
                spans.append((layer, first, last, min(due, *known)))
        served = np.zeros(self.frame, int)
        for layer, first, _, end in spans:
            breaks = [broke + 1 for _, _, last, broke in spans if last < first]  # each shows for a frame
            part = served[max([self.handed[first], *breaks]) : end]
            part[part == layer - 1] = layer
        return served

    @property
    def levels(self):
        return [layers for _, layers in self.relay.served]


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
    assert len(channel.got) >= 290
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
    bodies = {(layer, seq): payload[2:] for _, layer, seq, payload in channel.run(50).packets}
    for row in rows:
        held = [bodies[row.layer, seq] for seq in range(row.first_seq, row.last_seq + 1)]
        data = channel.made[row.picture].layers[row.layer - 1]
        assert data in b"".join(held)
        assert data not in b"".join(held[:-1])


def test_a_hole_that_is_filled_in_time_costs_nothing():
    channel = Channel().run(600, lambda frame, layer: 55 if (layer, frame % 100) == (4, 60) else 5, 8)
    assert channel.levels == [5]


def test_a_lost_packet_costs_its_layer_and_those_above_until_the_keyframe():
    channel = Channel().run(400, lambda frame, layer: None if layer == 3 and 140 <= frame < 143 else 5)
    (_, _), (fell, _), (rose, _) = channel.relay.served
    assert channel.levels == [5, 2, 5]
    assert 140 <= fell <= 150 and 205 < rose < 240


def test_when_packets_just_stop_the_break_is_dated_back():
    channel = Channel().run(400, lambda frame, layer: 5 if frame < 170 else None)
    frame, layers = channel.relay.served[-1]
    assert layers == 0 and 172 <= frame <= 183


def test_upper_layers_that_trail_do_not_postpone_the_date_of_the_bases_break():
    channel = Channel().run(400, lambda frame, layer: 6 * layer if frame < 170 - layer else None)
    assert len(channel.got[-1].layers) < 5 and channel.levels == [5, 0]
    assert channel.relay.served[-1][0] <= 169 + 6 + 4


def test_a_paused_relay_hands_over_nothing_stale_and_dates_the_break_back():
    channel = Channel().run(170)
    channel.run(300, lambda frame, layer: None, poll_every=1000).run(100)
    assert channel.levels == [5, 0, 5]
    assert 160 <= channel.relay.served[1][0] <= 180


def test_a_new_layer_is_served_from_its_first_keyframe():
    channel = Channel(source=EvenSource).run(
        300, lambda frame, layer: 3 * layer if layer < 4 or frame >= 197 else None
    )
    assert channel.levels == [3, 5]
    assert channel.relay.served[1][0] < 240


def test_a_keyframe_that_waits_for_a_rise_does_not_postpone_the_date_of_a_break():
    def fate(frame, layer):
        if layer == 1:
            return 5 if frame < 225 else None
        return 35 if layer == 2 and frame >= 150 else None

    channel = Channel().run(400, fate)
    assert len(channel.got[-1].layers) == 2
    assert channel.levels == [1, 0] and channel.relay.served[-1][0] <= 224 + 5 + INTERVAL_FRAMES


@pytest.mark.parametrize(
    ("lit_frames", "dark_frames", "levels", "latest_frame"),
    [(190, 100, [5, 0, 5], 355), (40, 250, [5, 0, 1, 5], 330), (0, 290, [1, 5], 330)],
    ids=["short", "long", "since its boot"],
)
def test_only_a_long_outage_ends_without_waiting_for_upper_layers(
    lit_frames, dark_frames, levels, latest_frame
):
    channel = (
        Channel(first_frame=1000, source=EvenSource)
        .run(lit_frames)
        .run(dark_frames, lambda frame, layer: None)
    )
    channel.run(200, lambda frame, layer: 5 if layer == 1 else 18 + 2 * (frame > 1300) * layer)
    assert channel.levels[: len(levels)] == levels
    assert channel.dark_frames[-1] < 1000 + latest_frame


def test_a_keyframe_does_not_wait_for_a_layer_that_has_stalled():
    channel = Channel().run(300, lambda frame, layer: 5 if layer == 1 or 170 <= frame < 190 else None)
    assert channel.levels == [1]
    assert channel.longest_freeze(channel.handed) <= 20  # the keyframe's own time on the air


@pytest.mark.parametrize(
    ("fate", "levels"),
    [
        (lambda frame, layer: 5 if layer < 3 else 40 if frame >= 140 else None, [2, 5]),
        (lambda frame, layer: 5 if layer == 1 or frame < 120 + 5 * layer else None, [5, 4, 3, 2, 1]),
    ],
    ids=["rising", "stopping"],
)
def test_the_base_is_offered_early_while_a_picture_waits_for_upper_layers(fate, levels):
    channel = Channel().run(400, fate)
    assert (channel.levels[0], channel.levels[-1]) == (levels[0], levels[-1])
    assert channel.longest_freeze(channel.handed) > 35
    assert channel.longest_freeze(channel.offered) <= 30


def test_a_layer_that_is_called_off_does_not_hold_the_base_up():
    channel = Channel(source=EvenSource).run(160).run(6, lambda frame, layer: 5 if layer < 5 else None)
    channel.relay.skip(5)
    channel.run(10, lambda frame, layer: 5 if layer < 5 else None)
    assert channel.levels == [5, 4]


def test_a_restarted_head_end_repeats_no_number():
    channel = Channel().run(205)
    before = len(channel.made)
    channel.restart_head_end()
    channel.run(200)
    assert len({(layer, seq) for _, layer, seq, _ in channel.packets}) == len(channel.packets)
    assert len(channel.made) >= before + 59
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


@settings(deadline=None, max_examples=25)
@given(st.randoms(use_true_random=True), st.sampled_from([0.001, 0.01, 0.1]), st.sampled_from([1, 8, 32]))
def test_whatever_is_lost_or_late_only_decodable_pictures_come_out(random, risk, poll_every):
    def fate(frame, layer):
        return random.choice([None, 50, 120]) if random.random() < risk else 5

    channel = Channel().run(400, fate, poll_every).run(300, poll_every=poll_every)
    frames = [frame for frame, _ in channel.relay.served]
    assert frames == sorted(set(frames))
    assert channel.relay.layers == 5


@pytest.mark.parametrize("seed", range(60))
def test_served_is_what_an_oracle_with_hindsight_says(seed):
    random, delays = Random(seed), dict.fromkeys(range(1, 4), 5)

    def fate(frame, layer):
        if random.random() < 0.01:
            delays[layer] = random.choice([None, 2, 2, 10, 30, 60])
        return None if random.random() < 0.001 else delays[layer]

    channel = Channel(layers=DEFAULT_LAYERS[:3])
    poll_every = random.choice([1, 3, 12])
    channel.run(1000, fate, poll_every).run(200, lambda frame, layer: None, poll_every)
    served, expected = np.zeros(channel.frame, int), channel.served_by_oracle()
    for (before, layers_before), (frame, layers) in pairwise([(-1, 0), *channel.relay.served]):
        assert frame > before and layers != layers_before
        served[frame:] = layers
    assert served.tolist() == expected.tolist()


@settings(deadline=None, max_examples=50)
@given(st.lists(st.tuples(st.integers(1, 5), st.binary(max_size=60))))
def test_garbage_never_crashes_the_reassembler_and_it_recovers(packets):
    channel = Channel()
    channel.relay.on_picture = lambda picture: picture.layers()
    for layer, payload in packets:
        channel.relay.push(layer, [payload, b"\0\0" + payload], 0)
        channel.relay.poll(0)
    assert channel.run(450).relay.layers == 5


@pytest.mark.parametrize("frames_a_run", [1, 3, 12])
def test_payloads_may_come_joined_end_to_end(frames_a_run):
    singly, runs = Channel().run(300, lambda frame, layer: 0), defaultdict(lambda: [b""])
    radio, got = singly.radio, []
    for frame, layer, _, payload in singly.packets:
        batch = runs[frame // frames_a_run, layer]
        batch[-1] += payload
        batch += [b""] * (len(payload) < radio.payload_bytes)
    relay = Reassembler(radio, len(singly.layers))
    relay.on_picture = lambda whole: whole.early or got.append(whole.layers())
    for (step, layer), batch in sorted(runs.items()):
        relay.push(layer, batch, (step + 1) * frames_a_run)
        relay.poll((step + 1) * frames_a_run)
    assert len(got) > 80 and got == [picture.layers for picture in singly.got]


def test_the_last_viewer_may_leave_in_the_middle_of_a_hand_over(monkeypatch):
    channel, handed = Channel(source=EvenSource).run(200), []
    channel.relay.on_picture = handed.append
    reads = iter([handed.append])
    monkeypatch.setattr(type(channel.relay), "on_picture", property(lambda _: next(reads, None)), False)
    channel.run(100)
    assert len(handed) == 1


@pytest.mark.parametrize(("mending", "layers"), [(True, 2), (False, 1)])
def test_a_keyframe_waits_for_a_layer_that_is_being_mended_but_not_for_one_that_has_stalled(mending, layers):
    channel = Channel(source=EvenSource)
    channel.run(200, lambda frame, layer: 5 if layer == 1 else None)
    for _ in range(250):
        if mending:
            channel.relay.mending(2, channel.frame)
        channel.run(1, lambda frame, layer: {1: 5, 2: 50}.get(layer))
    assert channel.relay.layers == layers
