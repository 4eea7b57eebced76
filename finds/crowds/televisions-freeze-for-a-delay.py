#!/usr/bin/env python3
"""F2244: after a relay's process restarts, televisions are frozen for the whole `--delay`, here 6 s.

With `--newcomer` (E2245) the delay is 10 s, and a first television comes after the restart. It gets a 503
that blames the machine. `--control` kills nothing. Written by a tester that is a model.
"""

import os
import signal
import sys
from itertools import groupby, pairwise

from rig import CONTROL, Net, family, film, main, need, now, runs_of, say, sleep, wait
from television import Television


def story():
    delay_s = 10 if (is_new := "--newcomer" in sys.argv) else 6
    options = "--video", film("a.mp4", 1, 200), "--encoding=live", f"--delay={delay_s}"
    net = Net(*options, head_ends=1).launch()
    net.settle(viewer := net.viewer())
    sleep(10 * delay_s)  # A relay starts early, and eases back to the delay by a tenth.
    if not is_new:
        television = Television(net.ports["mill"], "at-mill")
        wait(lambda: len(television.segments) > 8, 30, "the television plays")
    since = now()
    if not CONTROL:
        relay = next(pid for pid, name in family(net.running["mill"]).items() if name == "relay mill")
        os.kill(relay, signal.SIGKILL)
    if is_new:
        sleep(5)
        need(viewer.shows() == "main", "the relay is not back")
        television = Television(net.ports["mill"], "at-mill")
        wait(lambda: television.segments, 40, "the television plays")
        took_s = television.segments[0][0] - television.began
        return took_s > 7, f"the first segment took {took_s:.1f} s, after the answers {television.errors}"
    sleep(20)
    gap_s = max(b - a for a, b in pairwise([since, *(at for at, _ in viewer.seen if at > since), now()]))
    say("the television got", runs_of(marks := television.marks(since)))
    need(gap_s < 2 and len(marks) > 400, f"the relay took {gap_s:.1f} s, or segments are missing")
    held_s = max(len(list(same)) for _, same in groupby(marks)) / 30
    return held_s > 3.5, f"HLS held one picture for {held_s:.1f} s; /watch had none for {gap_s:.1f} s"


main(story)
