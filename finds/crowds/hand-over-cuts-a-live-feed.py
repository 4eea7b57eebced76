#!/usr/bin/env python3
"""D2246: a planned hand-over cuts about 0.3 s out of an RTMP feed, for viewers and in the recording.

Five head-ends get SIGTERM in turn. `--control` restarts the standby instead, and `--hls` has live HLS as the
source, whose place is handed on. Written by a tester that is a model.
"""

import sys
from itertools import pairwise
from pathlib import Path

from rig import CONTROL, RTMP, LiveHls, Net, film, main, marks_in, need, say, sleep, splitter


def story():
    camera = film("camera.flv", 1, 150)
    source = LiveHls().url if "--hls" in sys.argv else RTMP
    net = Net("--video", source, "--record=show.webm").launch()
    if source == RTMP:
        splitter(camera)
    net.settle(viewer := net.viewer())
    sleep(5)
    first = viewer.marks()[-1][1]
    for _ in range(5):
        need(net.label() == "Live", f"the page says {net.label()!r}")
        net.restart(f"h{net.status()['head_ends'].index('standby' if CONTROL else 'active')}")
        sleep(10)
    parts = [[mark[1] for mark in marks_in(part) if mark] for part in Path().glob("show*.webm")]
    parts = sorted((part for part in parts if part and part[-1] > first), key=lambda part: part[-1])
    need(len(parts) == (1 if CONTROL else 6), f"the recording has {len(parts)} parts")
    seams = [after[0] - before[-1] - 1 for before, after in pairwise(parts)]
    say("the viewer got", viewer.story())
    return sum(lost >= 6 for lost in seams) > 0, f"pictures of the camera missing at each seam: {seams}"


main(story)
