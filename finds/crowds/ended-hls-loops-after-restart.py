#!/usr/bin/env python3
"""W2240: a live HLS source has ended, and the backup is on the air. Then the standby head-end is restarted.

It takes over, and loops the source's last 12 s for good. With `--dies` the encoder leaves no EXT-X-ENDLIST,
and its last segments are aired once more. `--lone` has one head-end. `--control` restarts nothing.
Written by a tester that is a model.
"""

import sys

from rig import CONTROL, LiveHls, Net, film, main, need, now, say, wait


def story():
    backup, hls, is_lone = film("backup.mp4", 2, 120), LiveHls(), "--lone" in sys.argv
    net = Net("--video", hls.url, "--video", backup, head_ends=2 - is_lone).launch()
    net.settle(viewer := net.viewer())
    net.follow(6)
    hls.stop(with_end="--dies" not in sys.argv)
    say("the source's encoder has stopped")
    wait(lambda: viewer.shows() == "backup", 30, "the backup is on the air")
    net.follow(12)
    since = now()
    if not CONTROL:
        net.restart("h0" if is_lone else f"h{net.status()['head_ends'].index('standby')}")
    net.follow(30)
    say("the viewer got", viewer.story())
    need(len(marks := viewer.marks(since)) > 500, "the viewer got too few pictures")
    stale = sum(bool(mark) and mark[0] == 1 for mark in marks) / 30
    return stale > 1, f"{stale:.1f} s of the stopped source were aired again; the page says {net.label()!r}"


main(story)
