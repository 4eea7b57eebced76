"""Seconds that keep to the clock, and segments that are made apart and join without a seam."""

import asyncio
import io
from itertools import groupby, pairwise

import av
import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from lanterncast.nodes.relay.hls import transcoder
from lanterncast.nodes.relay.hls.ceiling import Ceiling
from lanterncast.nodes.relay.hls.playlists import qualities
from lanterncast.nodes.relay.hls.reel import LATE_S, Reel, SharedShift, Shot
from lanterncast.nodes.relay.hls.transcoding import transcode
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.video.sources.pattern import read_tick
from lanterncast.video.stream import slices
from tests.encoding.clips import SMALL_LAYERS
from tests.viewers.rooftop import lone_server, shoot_in_a_loop

QUALITIES = qualities(SMALL_LAYERS)
FIRST = 1_800_000_000


def play(arrivals, until_s, shared=None, shoot=lambda tick: (tick % 30 == 0, [b"1", b"2"]), start_s=0):
    """`arrivals` are ticks after their times. Returns each second after the time at which it was closed."""
    reel, waiting, closed = Reel(shared or SharedShift(), start_s, FIRST + start_s), list(arrivals), []
    for now_s in np.arange(start_s, until_s, 0.01):
        while waiting and waiting[0][0] <= now_s:
            tick = waiting.pop(0)[1]
            reel.add(tick, Shot(tick, *shoot(tick)), now_s)
        closed += [(now_s, second) for second in reel.close(now_s)]
    return closed


def on_time(ticks, later_s=0):
    return [(tick / 30 + later_s, tick) for tick in ticks]


def own_ticks(second):
    return [shot.tick for shot in second.shots if shot.tick >= second.first_tick]


STORIES = {
    "steady": on_time(range(600)),
    "no picture at first": on_time(range(240, 600)),
    "an outage": on_time([*range(100), *range(305, 600)]),
    "the air stands still": on_time(range(100)) + on_time(range(100, 450), 5),
    "another run": on_time(range(9000, 9100), -300) + on_time(range(450), 5),
    "air time jumps ahead": on_time(range(100)) + on_time(range(90_000, 90_480), 4 - 3000),
}


@pytest.mark.parametrize("story", STORIES)
def test_a_second_closes_every_second_whatever_the_pictures_do_and_they_come_back_whole(story):
    times_s, seconds = zip(*play(STORIES[story], 19.9), strict=True)
    assert [second.number for second in seconds] == list(range(FIRST, FIRST + len(seconds)))
    assert max(np.diff(times_s)) < 1.1 + LATE_S and 17 <= len(seconds) <= 20
    assert all(len(own_ticks(second)) == 30 for second in seconds[-3:])


STRETCHES = st.lists(
    st.tuples(st.integers(-50, 100), st.integers(0, 100), st.integers(1, 60)), min_size=1, max_size=6
)
"""Each has the ticks that are skipped before it, those for which it is awaited, and its pictures."""


def play_stretches(stretches):
    """Six steady seconds follow them."""
    arrivals, tick, clock = [], 400, 0
    for skipped, waited, count in [*stretches, (0, 0, 180)]:
        tick, clock = tick + skipped, clock + waited
        for n in range(count):  # Those that have waited come all at once.
            tick, clock = tick + 1, clock + (n >= waited)
            arrivals.append((clock / 30, tick))
    return zip(*play(arrivals, clock / 30), strict=True)


@given(STRETCHES)
def test_whatever_comes_each_second_follows_the_last_and_decodes_and_the_pictures_come_back(stretches):
    _, seconds = play_stretches(stretches)
    assert {b.number - a.number for a, b in pairwise(seconds)} == {1}
    for second in seconds:
        assert all(
            b.keyframe or b.tick == a.tick + 1 for a, b in pairwise(second.shots[second.keyframe_at :])
        )
    assert len(own_ticks(seconds[-1])) == 30


@given(STRETCHES)
@example([(0, 0, 60), *[(0, 40, 1), (0, 0, 60)] * 3])
def test_z1621_whatever_comes_the_seconds_keep_to_the_clock(stretches):
    """In 0.4.0 the stream stayed between half a second behind it and one ahead."""
    times_s, _ = play_stretches(stretches)
    behind_s = np.array(times_s) - np.arange(len(times_s))
    assert np.ptp(behind_s) <= 1.5


def test_no_picture_is_given_that_follows_a_gap_and_no_keyframe():
    ticks = [tick for _, second in play(STORIES["an outage"], 19.9) for tick in own_ticks(second)]
    assert ticks == [*range(100), *range(330, 570)]


def test_relays_that_play_apart_and_begin_apart_make_the_same_seconds():
    shared = SharedShift()
    first = [second for _, second in play(on_time(range(600)), 20, shared)]
    later = [second for _, second in play(on_time(range(150, 600), 2.4), 20, shared, start_s=7)]
    assert len(later) > 10 and all(second in first for second in later[2:])


@pytest.fixture(scope="module")
def seconds():
    def shoot(tick):
        keyframe, layers = shoot_in_a_loop(tick)
        return keyframe, layers[: 1 if 45 <= tick < 60 else 3]

    return [second for _, second in play(on_time(range(120)), 6, shoot=shoot)]


def decoded(data, kind):
    with av.open(io.BytesIO(data)) as stream:
        return list(stream.decode(**{kind: 0}))


@pytest.mark.parametrize("name", QUALITIES)
def test_the_counters_and_the_sounds_stamps_run_on_from_segment_to_segment(seconds, name):
    data = b"".join(transcode(second.within(QUALITIES[name].layers), QUALITIES[name]) for second in seconds)
    counts = {}
    for packet in (data[at : at + 188] for at in range(0, len(data), 188)):
        assert packet[0] == 0x47 and len(packet) == 188
        counts.setdefault(int.from_bytes(packet[1:3]) & 0x1FFF, []).extend(
            [packet[3] & 15] * bool(packet[3] & 16)
        )
    assert {(b - a) % 16 for some in counts.values() for a, b in pairwise(some)} == {1}
    assert {b.pts - a.pts for a, b in pairwise(decoded(data, "audio"))} == {1920}


def test_the_sound_has_no_click_at_a_seam(seconds):
    """The clip's own loop has a seam too, so it is compared with the stream's sound decoded in one piece."""
    data = b"".join(transcode(second.within(1), QUALITIES["sound"]) for second in seconds[:4])
    heard = np.concatenate([frame.to_ndarray()[0] for frame in decoded(data, "audio")])
    opus = av.AudioCodecContext.create("opus", "r")
    opus.sample_rate, opus.layout = 48_000, "stereo"
    packets = (each for tick in range(120) for each in slices.playable(shoot_in_a_loop(tick)[1]).sound)
    sent = np.concatenate(
        [frame.to_ndarray()[0] for each in packets for frame in opus.decode(av.Packet(each))]
    )
    lead = FIRST * 48_000 % 1024 + 2048 + 4 * 48_000 - len(sent)  # Opus's decoder holds a little back.
    errors = abs(heard[lead:] - sent[: len(heard) - lead])[4800:]
    assert errors.max() < 0.1 * abs(sent).max()


def test_a_fall_of_layers_costs_no_picture_and_an_outage_holds_the_last(seconds):
    data = b"".join(transcode(second.within(3), QUALITIES["live"]) for second in seconds)
    shown = [read_tick(frame.to_ndarray(format="gray")) for frame in decoded(data, "video")]
    assert shown == [tick % 30 for tick in range(120)] + [29] * 30


def test_t261_a_picture_that_cannot_be_decoded_is_passed_over(seconds):
    spoilt = [
        shot._replace(layers=[shot.layers[0][:20]]) if shot.tick == 7 else shot for shot in seconds[0].shots
    ]
    assert len(decoded(transcode(seconds[0]._replace(shots=spoilt), QUALITIES["live"]), "video")) == 30


@pytest.mark.parametrize(("mbps", "mostly"), [(0.6, "low"), (1.5, "medium"), (20, "live")])
def test_a_player_that_never_adapts_is_given_what_its_line_carries(mbps, mostly):
    """It begins three segments behind, and takes each as soon as it is there."""
    ceiling, now_s, given, late_s = Ceiling(), 3.0, [], []
    for number in range(600):
        now_s = max(now_s, number + 1 + number % 3 / 2)
        given.append(ceiling.quality_for("live", int(now_s) - 1 - number, now_s))
        now_s += {"low": 0.4, "medium": 0.95, "live": 3.6}[given[-1]] / mbps
        late_s.append(now_s - number)
    assert given.count(mostly) > 550 and max(late_s) < 20
    assert max(late_s[60:]) <= max(late_s[:60]) + 1, "it stalls again"


def test_a_segment_is_made_once_for_all_relays_that_received_the_same(seconds, monkeypatch):
    made = []

    async def make(self, second, quality):
        made.append((quality.name, len(second.shots[-1].layers)))
        return b"x"

    async def story():
        transcoders = transcoder.Transcoders()
        for layers in (3, 3, 2, 3, 1):
            for name in ("live", "low"):
                await transcoders.segment(seconds[0].within(layers), QUALITIES[name])

    monkeypatch.setattr(transcoder.Transcoders, "_try", make)
    asyncio.run(story())
    assert made == [("live", 3), ("low", 1), ("live", 2), ("live", 1)]


@pytest.mark.parametrize("delay_s", [2, 6, 10])
def test_f2244_e2245_a_relay_that_eases_back_to_a_long_delay_never_holds_a_picture_for_long(delay_s):
    """After a second of darkness it plays the whole delay early, and a tenth slower."""

    async def story():
        hls, closed = lone_server().hls, []
        hls._reel = reel = Reel(SharedShift(), 0, FIRST)
        for tick in (*range(150), *range(180 + 30 * delay_s, 400 * delay_s + 600)):
            early_s = max(0, delay_s - (tick - 180 - 30 * delay_s) / 300) * (tick >= 150)
            while (now_s := len(closed) / 30) < tick / 30 - early_s:
                closed.append(list(reel.close(now_s)))
            keyframe, layers = shoot_in_a_loop(tick)
            hls.show([Picture(tick, keyframe, (1,), layers, round(1000 * early_s))], now_s)
        return [own_ticks(second) for some in closed for second in some]

    seconds = asyncio.run(story())
    shown = [tick for ticks in seconds for tick in ticks]
    assert max(len(list(run)) for is_held, run in groupby(not ticks for ticks in seconds) if is_held) <= 2
    assert shown == sorted(set(shown)), "a picture is shown again"
    assert len(shown) > 0.98 * (shown[-1] - 30 * delay_s - 30)


def test_f2243_a_stream_that_begins_within_a_second_begins_with_its_first_picture(seconds):
    late = seconds[1]._replace(first_tick=20, shots=[s for s in seconds[1].shots if 30 <= s.tick < 45])
    first, *_, at_its_time = decoded(transcode(late.within(1), QUALITIES["live"]), "video")[:11]
    assert abs(first.to_ndarray().astype(int) - at_its_time.to_ndarray()).mean() < 3
