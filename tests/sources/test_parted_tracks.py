"""E84: a live feed whose picture and sound come seconds apart. Each piece bears its own stamp."""

import math

import numpy as np
import pytest

from lanterncast.record.shows import Shows
from lanterncast.sources.media import Moment
from lanterncast.sources.timeline import MAX_SKEW_S, Manner, Timeline
from tests.sources.test_feeds import fed, ffmpeg, needs_ffmpeg

SECONDS, PIECE_S = 30, 0.02


def last_ten_seconds(picture_comes_s, sound_comes_s):
    """Of what is played. The two functions give the time at which a stamp arrives."""
    pictures = [(picture_comes_s(at / 30), at / 30, False) for at in range(60 * SECONDS)]
    sounds = [(sound_comes_s(at * PIECE_S), at * PIECE_S, True) for at in range(100 * SECONDS)]
    timeline, came = Timeline(Manner(True, True, True, MAX_SKEW_S, 30)), []
    for now_s, stamp_s, is_sound in sorted(each for each in pictures + sounds if each[0] < SECONDS):
        while len(came) < 30 * now_s:
            came.append(timeline.take())
        if is_sound:
            timeline.add_sound(stamp_s, np.full((960, 2), 1 + 100 * stamp_s, np.int16))
        elif (tick := timeline.place_picture(stamp_s, 1 / 30)) is not None:
            timeline.put_picture(tick, stamp_s)
    return came[-300:]


def on_time(stamp_s):
    return stamp_s


def is_heard(moment):
    return isinstance(moment, Moment) and moment.sound.all()


@pytest.mark.parametrize("held_s", [1, 2, 2.5, 3, 4, 4.5, 6])
@pytest.mark.parametrize("is_sound", [False, True])
def test_e84_a_track_that_was_held_up_once_is_back_in_step(is_sound, held_s):
    def held(stamp_s):
        return max(stamp_s, 8 + held_s) if stamp_s > 8 else stamp_s

    came = last_ten_seconds(*((on_time, held) if is_sound else (held, on_time)))
    assert all(is_heard(moment) and moment.shows == Shows.NEW for moment in came)
    assert max(abs(moment.picture - moment.sound[0, 0] / 100) for moment in came) < 0.1


@pytest.mark.parametrize("lead_s", [2, 2.75, 3, 3.25, 3.5, 4, 5])
@pytest.mark.parametrize("is_sound", [False, True])
def test_e84_both_go_on_however_far_one_has_come_to_lead(is_sound, lead_s):
    def early(stamp_s):
        return stamp_s - lead_s * min(stamp_s / 15, 1)

    def in_bunches(comes_s):
        return lambda stamp_s: comes_s(math.ceil(stamp_s * 3) / 3)

    came = last_ten_seconds(*((on_time, in_bunches(early)) if is_sound else (early, in_bunches(on_time))))
    assert all(map(is_heard, came))
    assert sum(moment.shows == Shows.NEW for moment in came) > 280


@needs_ffmpeg
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug E87 is open")
def test_a_live_slide_is_shown_with_its_narration(tmp_path, monkeypatch):
    """The one slide that is white comes at 4 s, and the next at 8 s."""
    screen = "color=black:160x90:30:20,negate=enable=eq(n\\,120),select=lt(t\\,2)+not(mod(n\\,120))"
    coding = "-fps_mode vfr -c:v libx264 -tune zerolatency -c:a aac"
    ffmpeg("-f lavfi -i", screen, "-f lavfi -i sine=d=20", coding, path := tmp_path / "screen.flv")
    assert fed(path, monkeypatch)[6 * 30].picture[45, 80] > 220
