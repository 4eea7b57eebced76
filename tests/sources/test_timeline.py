import numpy as np
import pytest

from lanterncast.video.sources.timeline import SourceTraits, Timeline
from lanterncast.video.stream.slices import SAMPLES_PER_S


def tone(seconds):
    return np.ones((round(seconds * SAMPLES_PER_S), 2), np.int16)


@pytest.mark.parametrize("offset_ms", range(20, 30))
def test_stamps_that_are_rounded_to_milliseconds_lose_no_picture(offset_ms):
    """E24: MP3 sound begins 25 ms before the picture, which put the stamps on the edge between two ticks."""
    timeline = Timeline(SourceTraits(False, True, True, 10, 30))
    timeline.add_sound(0, tone(4))
    for number in range(90):
        tick = timeline.place_picture((offset_ms + round(number * 1000 / 30)) / 1000, 0.033)
        assert tick is not None
        timeline.put_picture(tick, np.zeros(1))


def test_a_live_feed_waits_for_sound_that_comes_only_a_little_late():
    """E25: sound that was less than a tick late was cut at each bunch, and nothing ever waited."""
    timeline = Timeline(SourceTraits(True, True, True, 1.5, 30))
    timeline.add_sound(0, tone(0.32))
    for number in range(30):
        timeline.put_picture(timeline.place_picture(number / 30, 1 / 30), np.zeros(1))
    assert all(timeline.take() is not None for _ in range(10))
    timeline.add_sound(0.32, tone(0.32))
    assert timeline.take() is None


@pytest.mark.parametrize("offset_ms", range(0, 33, 3))
@pytest.mark.parametrize("rate", [30, 60])
def test_stamps_that_jitter_lose_no_picture(offset_ms, rate):
    """E33."""
    timeline, ticks = Timeline(SourceTraits(False, True, True, 10, 30)), []
    timeline.add_sound(0, tone(4))
    for number in range(3 * rate):
        stamp_s = offset_ms / 1000 + number / rate + 0.005 * np.sin(2.1 * number)
        if (tick := timeline.place_picture(stamp_s, 1 / rate)) is not None:
            timeline.put_picture(tick, np.zeros(1))
            ticks.append(tick)
    assert 90 <= len(ticks) <= 90 + (rate > 30)
    assert ticks[-1] - ticks[0] <= 90
