"""A roof of release 0.5.0 refuses the site file that an upgraded page has written, and stays dark.

The tester is a model. Needs 0.5.0's program in $OLD. The controllers, the head-end and the page are upgraded,
in format 1. A roof is upgraded by `restart`, with its file from the page's folder, and then rolled back. With
--apply no roof is upgraded: an access point is added, and `restart --due` brings its roof the new file.
--control leaves the page on 0.5.0.
"""

import os
import sys
import time
from pathlib import Path

from roofs import CONTROL, Net, main, need, say, wait

OLD = os.environ.get("OLD", "")


def story():
    need(OLD, "give the path of 0.5.0's `lanterncast` in $OLD")
    net = Net(["g0-mill", "g0-hall", "mill-hall"], program=OLD).launch()
    for name in [*net.controllers, "h0", *["page"] * (not CONTROL)]:
        net.programs[name] = "lanterncast"
        net.restart(name)
        time.sleep(2.5)
        wait(lambda: not net.status()["down"] and not net.dark(), 40, f"{name} is back")
    time.sleep(2)
    say("format", net.status()["format"], net.status()["applying"])
    if "--apply" in sys.argv:
        net.mesh["access_points"].append({"id": "tent", "relay": "mill", "asks": 1})
        need(not net.apply(net.mesh).returncode, "the file was refused")
        net.order("restart", "--due", "--patience=15", *net.restarter())
    else:
        for net.programs["mill"] in "lanterncast", OLD:
            net.order("restart", "--roofs", "mill", "--patience=15", *net.restarter())
    time.sleep(3)
    ended = [roof for roof in net.roofs if net.running[roof].poll() is not None]
    said = {roof: Path(f"{roof}.log").read_text().splitlines()[-1] for roof in ended}
    return bool(ended), f"dark: {net.dark()}; ended: {said}"


main(story)
