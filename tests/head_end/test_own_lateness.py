"""W1702: a head-end that is late itself does not take its line for thin."""

from lanterncast.nodes.head_end.lateness import OwnLateness
from lanterncast.nodes.head_end.rate_limiter import RateLimiter
from lanterncast.protocol.messages.cable import REPORT_EVERY_FRAMES, Report
from tests.simulation.stories import sketch

LENGTH_FRAMES = 10


def is_found_full(own_frames, queue_frames):
    """From frame 200 on, its feeds leave so late, and then wait so long in the line."""
    lateness, limiter, verdicts = OwnLateness(), RateLimiter(sketch("ga")), []
    for frame in range(100, 400, REPORT_EVERY_FRAMES):
        own, queued = (own_frames, queue_frames) if 200 <= frame < 300 else (0, 0)
        report = Report(0, frame, [], feed_lag=LENGTH_FRAMES + own + queued)
        lag = lateness.excuse(report, played_frame=frame - own, now_frame=frame).feed_lag
        verdicts.append(limiter.hear(frame, lag, wary=False))
    assert limiter.lag.least == LENGTH_FRAMES
    return any(verdicts)


def test_only_a_queue_in_the_line_fills_it():
    assert (is_found_full(20, 0), is_found_full(0, 20), is_found_full(1, 20)) == (False, True, True)
