#!/usr/bin/env python3
"""D2242: with two head-ends, `--record` loses the show while the only gateway is down.

The standby is switched off first, and the gateway is then down for 15 s. With `--restart` the standby is
only restarted during the outage, and with `--pause` it stalls for 1 s.
`--control` leaves the standby alone, and `--lone` has none.
Written by a tester that is a model.
"""

import signal
import sys
from pathlib import Path

from rig import CONTROL, RTMP, Net, film, main, marks_in, need, runs_of, say, send, sleep, splitter


def story():
    is_lone, restarts = "--lone" in sys.argv, "--restart" in sys.argv
    pauses = "--pause" in sys.argv
    camera = film("camera.flv", 1, 150)
    net = Net("--video", RTMP, "--record=show.webm", head_ends=2 - is_lone).launch()
    splitter(camera)
    net.settle(net.viewer())
    net.follow(4)
    standby = None if CONTROL or is_lone else f"h{net.status()['head_ends'].index('standby')}"
    if standby and not (restarts or pauses):
        net.stop(standby)
    net.follow(4)
    net.kill("gate")
    net.follow(1)
    if standby and restarts:
        net.restart(standby)
    if standby and pauses:
        send(net.running[standby], signal.SIGSTOP)
        sleep(1)
        send(net.running[standby], signal.SIGCONT)
    net.follow(14)
    net.start("gate")
    net.follow(10)
    kept = set()
    for part in sorted(Path().glob("show*.webm")):
        say(part, runs_of(marks := marks_in(part)))
        kept |= {mark[1] for mark in marks if mark}
    need(kept and max(kept) - min(kept) > 30 * 30, "the recording did not span the outage")
    numbers = sorted(kept)
    lost_s = max(numbers[n + 1] - numbers[n] - 1 for n in range(len(numbers) - 1)) / 30
    return lost_s > 2, f"the longest stretch of the camera that no part holds is {lost_s:.1f} s"


main(story)
