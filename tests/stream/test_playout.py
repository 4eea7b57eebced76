"""When pictures are due."""

from hypothesis import given
from hypothesis import strategies as st

from lanterncast.model.mesh import Radio
from lanterncast.stream.playout import EASING, Playout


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
