"""T1680: once a shard is lost, the air stands still until the recorder has played all that it was behind."""

import pytest

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.exchange import Exchange
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.record_line import RecordLine

DISTRICT_FRAME_S = 0.0014
"""What the recorder took for one district's frame, in a city of sixteen on eight cores."""


class Line:
    is_open, unsent_bytes = True, 0


def frames_allowed_behind(districts):
    record = RecordLine()
    record.feed = Feed(Line(), range(districts))
    record.feed.in_step = True
    record.hear(air.Recorded(1000, 0, 0))
    return next(lag for lag in range(1000) if record.holds_up(1000 + lag, Exchange(districts)))


@pytest.mark.parametrize("districts", [2, 4, 8, 16, 32])
def test_a_recorder_is_never_behind_by_more_than_it_can_play_in_a_moment(districts):
    assert 0 < frames_allowed_behind(districts) * districts * DISTRICT_FRAME_S < 0.6


@pytest.mark.parametrize("districts", [0, 1, 4])
def test_one_that_plays_little_may_be_a_second_behind(districts):
    assert frames_allowed_behind(districts) == 100
