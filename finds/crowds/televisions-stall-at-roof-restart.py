#!/usr/bin/env python3
"""F2243: when a real roof is restarted, HLS has no segment for over 5 s, though /watch is back in 1 s.

`--delay=10` makes that 13 s. `--control` restarts nothing. Written by a tester that is a model.
"""

import sys
from itertools import pairwise

from rig import CONTROL, Net, film, main, need, now, runs_of, say, sleep, wait
from television import Television


def story():
    delay = [word for word in sys.argv if word.startswith("--delay=")]
    net = Net("--video", film("a.mp4", 1, 120), "--encoding=live", *delay, head_ends=1).launch()
    net.settle(viewer := net.viewer())
    television = Television(net.ports["mill"], "at-mill")
    wait(lambda: len(television.segments) > 10, 50, "the television plays")
    since = now()
    if not CONTROL:
        net.restart("mill")
    sleep(22)
    waited_s = television.longest_wait_s(since)
    gap_s = max(b - a for a, b in pairwise([since, *(at for at, _ in viewer.seen if at > since), now()]))
    say("the television got", runs_of(television.marks(since)), "\n        ", set(television.errors) or "")
    need(gap_s < 2, f"the roof itself took {gap_s:.1f} s")
    return (
        waited_s > 4,
        f"HLS had no new segment for {waited_s:.1f} s, and /watch no picture for {gap_s:.1f} s",
    )


main(story)
