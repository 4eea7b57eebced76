#!/usr/bin/env python3
"""W2247: after an early restart of a live HLS encoder, the standby stands still in the old stream.

The encoder ends its playlist after about 45 s, and begins again from segment 0 before the head-ends have run
dry. The active head-end is killed 12 s later. `--control` leaves the encoder alone.
Written by a tester that is a model.
"""

from rig import CONTROL, LiveHls, Net, film, main, need, now, say, sleep, wait


def story():
    backup, hls = film("backup.mp4", 2, 60), LiveHls()
    net = Net("--video", hls.url, "--video", backup).launch()
    net.settle(viewer := net.viewer())
    wait(lambda: hls.edge() >= 22, 60, "the playlist grows")
    need(hls.edge() < 28, "the start took too long")
    if not CONTROL:
        hls.stop(with_end=True)
        sleep(2.2)
        hls.began, hls.stopped, hls.has_ended = now() - 4, None, False
        say("the encoder has begun again")
    net.follow(12)
    need(viewer.shows() == "main", "the active head-end does not play the source")
    before = viewer.marks()[-1][1]
    net.kill(f"h{net.status()['head_ends'].index('active')}")
    since = now()
    net.follow(12)
    say("the viewer got", viewer.story())
    need(len(marks := viewer.marks(since)) > 200, "the viewer got too few pictures")
    wrong_s = sum(not mark or mark[0] != 1 or not -30 < mark[1] - before < 450 for mark in marks) / 30
    return wrong_s > 1, f"{wrong_s:.1f} s after the takeover were not from the place that viewers were at"


main(story)
