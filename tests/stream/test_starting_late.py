"""How late a relay starts to play after it has been dark."""

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.video.stream.playout import Playout

KEYFRAME, WHOLE = 2000, 2030
"""When the first picture left the encoder, and the soonest that it could be played."""


def lag_after(break_frame, cut_off_until=0, upper_age=0, is_lossy=False):
    playout = Playout(Radio(), 2.5)
    playout.start(0, 20)
    playout.note_cut_off(cut_off_until)
    playout.stop(break_frame)
    playout.upper_age, playout.is_lossy = upper_age, is_lossy
    playout.start(KEYFRAME, WHOLE)
    return playout.lag_frames


def test_a_relay_whose_layers_are_all_prompt_starts_at_once():
    assert lag_after(1000, cut_off_until=1990, upper_age=10) == WHOLE - KEYFRAME


@pytest.mark.parametrize(("upper_age", "is_lossy", "lag"), [(10, True, 65), (80, False, 95), (80, True, 130)])
def test_f101_a_relay_that_was_cut_off_starts_as_late_as_its_upper_layers_need(upper_age, is_lossy, lag):
    assert lag_after(1000, 1990, upper_age, is_lossy) == lag


def test_it_waits_for_no_more_than_half_of_promise_4_from_its_return():
    assert KEYFRAME + lag_after(1000, cut_off_until=1950, upper_age=240) == 1950 + 150


def test_one_that_may_have_been_reachable_for_that_long_does_not_wait():
    assert lag_after(1800, upper_age=80, is_lossy=True) == WHOLE - KEYFRAME


def test_after_a_reboot_the_wait_counts_from_the_boot_however_long_it_was_out_of_touch():
    playout = Playout(Radio(), 2.5)
    playout.reboot(1800)
    playout.note_cut_off(1990)
    playout.upper_age = 80
    playout.start(KEYFRAME, WHOLE)
    assert playout.due(KEYFRAME) == WHOLE
