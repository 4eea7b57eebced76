#!/usr/bin/env python3
"""W2241: a camera has frozen, and the backup is on the air. Then the standby head-end is restarted.

On real roofs it takes over, and airs the frozen picture for good. `--lone` has one head-end.
`--control` restarts nothing. Written by a tester that is a model.
"""

import sys

from rig import CONTROL, RTMP, Net, film, main, need, now, say, splitter, wait


def story():
    backup, is_lone = film("backup.mp4", 2, 120), "--lone" in sys.argv
    camera = film("camera.flv", 1, 150, frozen_from=20, sound="anullsrc=r=48000")
    net = Net("--video", RTMP, "--video", backup, head_ends=2 - is_lone).launch()
    viewer = net.viewer()
    wait(lambda: viewer.shows() == "backup", 90, "viewers have video")
    splitter(camera)
    net.settle(viewer, 18)
    wait(lambda: viewer.shows() == "backup", 30, "the camera freezes, and the backup is on the air")
    net.follow(6)
    if not CONTROL:
        net.restart("h0" if is_lone else f"h{net.status()['head_ends'].index('standby')}")
    net.follow(35)
    say("the viewer got", viewer.story())
    need(len(marks := viewer.marks(now() - 15)) > 300, "the viewer got too few pictures")
    words = f"{len(set(marks))} different pictures in the last 15 s; the page says {net.label()!r}"
    return len(set(marks)) == 1, words


main(story)
