"""When pictures are due."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.model.mesh import Radio
from lanterncast.video.stream.playout import EASING, Playout
from tests.stream.channel import Channel


def test_viewers_wait_for_the_whole_delay_at_the_launch_and_after_a_short_break_but_not_after_a_long_one():
    playout = Playout(Radio(), 2.5)
    playout.launch()
    playout.start(100, 130)
    assert playout.due(100) == 350
    playout.stop(1000)
    playout.start(800, 1010)
    assert playout.due(800) == 1050
    playout.stop(2000)
    playout.start(2200, 2230)
    assert playout.due(2200) == 2230


def test_a_long_delay_keeps_nobody_waiting_for_over_five_seconds_from_the_launch():
    playout = Playout(Radio(), 10)
    playout.launch()
    playout.start(100, 130)
    assert playout.due(100) == 500


def restarted(boot_frame=1050, *, is_lossy=False):
    """Upper layers are now and then held up for repairs."""
    channel = Channel(first_frame=1000)
    channel.relay.playout.reboot(boot_frame)
    channel.relay.playout.is_lossy = is_lossy
    channel.run(80, lambda frame, layer: None)
    return channel.run(900, lambda frame, layer: 45 if layer > 1 and frame % 100 == 50 else 5)


def test_a_relay_that_has_video_soon_after_a_restart_waits_for_repairs_and_does_not_flicker():
    hasty, patient = restarted(900), restarted(1080)
    assert len(hasty.levels) > 2 and patient.levels == [5]


@pytest.mark.parametrize(("earliest", "due"), [(1040, 1085), (1130, 1130), (1280, 1280)])
def test_that_wait_never_takes_darkness_past_a_second(earliest, due):
    playout = Playout(Radio(), 2.5)
    playout.reboot(1000)
    playout.start(earliest - 20, earliest)
    assert playout.due(earliest - 20) == due


def test_a_relay_that_restarts_among_lossy_links_waits_for_repairs_and_does_not_flicker():
    hasty, patient = restarted(is_lossy=False), restarted(is_lossy=True)
    assert len(hasty.levels) > 2 and patient.levels == [5]
    assert patient.changes[0] - hasty.changes[0] == 35


@pytest.mark.parametrize(("earliest", "due"), [(1100, 1135), (1130, 1150), (1280, 1280)])
def test_that_wait_never_takes_darkness_past_half_of_the_promise(earliest, due):
    playout = Playout(Radio(), 2.5)
    playout.reboot(1000)
    playout.is_lossy = True
    playout.start(earliest - 20, earliest)
    assert playout.due(earliest - 20) == due


@given(
    st.sampled_from([0.5, 2.5, 10]),
    st.integers(0, 2000),
    st.integers(0, 2000),
    st.lists(st.tuples(st.integers(1, 200), st.booleans())),
)
def test_the_lag_never_passes_the_delay_and_only_eases_towards_it(delay_s, stopped, waited, steps):
    playout, frame = Playout(Radio(), delay_s), 1000
    playout.stop(stopped)
    playout.start(frame, frame + waited)
    lag = playout.due(frame) - frame
    assert min(waited, 100 * delay_s) <= lag <= 100 * delay_s
    for frames, marks in steps:
        frame += frames
        before, lag = lag, playout.due(frame) - frame
        assert min(before + frames // EASING, 100 * delay_s) <= lag
        assert lag <= min(before + frames // EASING + 1, 100 * delay_s)
        if marks:
            playout.mark(frame)
            assert playout.due(frame) - frame == lag
