"""Outages, stalls and restarts, played to the steadier on a made-up clock."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.nodes.relay.hls.steadying import EARLY_TICKS, LATE_TICKS, SAMPLES_PER_TICK, Sound, Steadier
from lanterncast.video.stream.slices import first_sound_packet

PACKET_SAMPLES = 960
BLANK = -1


def sounds(tick):
    """Each sample says which it is."""
    starts = [PACKET_SAMPLES * n for n in range(first_sound_packet(tick), first_sound_packet(tick + 1))]
    return [Sound(at, np.tile(np.arange(at, at + PACKET_SAMPLES, dtype=np.float32), (2, 1))) for at in starts]


def play(arrivals, last_segment_s=0):
    """Each is a picture's tick and that of the clock as it comes. Gives the pictures shown and the sound."""
    steadier, now_s, made = Steadier(BLANK, 0, last_segment_s), 0, []
    for tick, clock in arrivals:
        while (late_s := now_s + steadier.patience_s(now_s)) < clock / 30:
            made += steadier.hold(now_s := late_s)
        made += steadier.show(tick, tick, sounds(tick), now_s := clock / 30)
    return [image for image, _ in made], np.concatenate([samples[0] for _, samples in made])


def test_a_stream_that_comes_in_bursts_is_passed_on_whole():
    shown, heard = play((300 + n, n + -n % 6) for n in range(90))
    assert shown == list(range(300, 390))
    assert np.array_equal(heard, np.arange(300 * SAMPLES_PER_TICK, 390 * SAMPLES_PER_TICK))


def test_an_outage_is_filled_with_the_last_picture_in_silence():
    shown, heard = play((tick, tick) for tick in [*range(30), *range(150, 180)])
    assert shown == [*range(30), *[29] * 120, *range(150, 180)]
    assert not heard[30 * SAMPLES_PER_TICK : 150 * SAMPLES_PER_TICK].any()
    assert np.array_equal(heard[150 * SAMPLES_PER_TICK :], np.arange(150 * SAMPLES_PER_TICK, len(heard)))


def test_t101_a_successor_whose_players_have_run_dry_gives_a_segment_with_its_first_picture():
    assert play([(300, 0)], last_segment_s=-1.5)[0] == [300]
    assert play([(300, 0)], last_segment_s=-2.5)[0] == [300] * 31
    shown, heard = play(((300 + n, n) for n in range(90)), last_segment_s=-2.5)
    assert shown[30:] == list(range(300, 390))
    assert np.array_equal(
        heard[30 * SAMPLES_PER_TICK :], np.arange(300 * SAMPLES_PER_TICK, 390 * SAMPLES_PER_TICK)
    )


def test_time_that_a_busy_machine_has_lost_is_not_made_good():
    steadier = Steadier(BLANK, 0)
    assert len(list(steadier.hold(60))) == 2 * LATE_TICKS and steadier.patience_s(60) > 0


@given(
    st.lists(
        st.tuples(st.integers(-50, 100), st.integers(0, 100), st.integers(1, 60)), min_size=1, max_size=6
    )
)
def test_whatever_comes_the_stream_keeps_to_the_clock_and_its_sound_to_its_picture(stretches):
    arrivals, tick, clock = [], 400, 0
    for skipped, waited, count in stretches:
        tick, clock = tick + skipped, clock + waited
        for n in range(count):  # Those that have waited come all at once.
            tick, clock = tick + 1, clock + (n >= waited)
            arrivals.append((tick, clock))
    shown, heard = play(arrivals)
    assert -LATE_TICKS <= len(shown) - clock <= EARLY_TICKS
    assert 0 <= len(shown) * SAMPLES_PER_TICK - len(heard) <= 3 * SAMPLES_PER_TICK
    at = np.flatnonzero(heard)
    shifts = [(tick - place) * SAMPLES_PER_TICK for place, tick in enumerate(shown)] + [None]
    for place, shift in set(zip(at // SAMPLES_PER_TICK, heard[at] - at, strict=True)):
        assert shift in shifts[place : place + 2]
