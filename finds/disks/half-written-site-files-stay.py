"""Real roofs: site files of an `apply` that the page could not finish are kept when it is given up.

The page's disk has room for one more block. An `apply` moves an access point from mill to a new roof, and its
files cannot all be written. The operator gives it up, as the manual says, makes room, and copies what is due.
--control leaves room on the disk.
"""

import json
import time
from pathlib import Path

from rig import CONTROL, Disk, Net, main, mesh_of, say, wait

LINKS = ["g0-mill", "mill-dock"]


def story():
    disk = Disk("page", 8, tmpfs=True)
    net = Net(first := mesh_of(LINKS))
    net.launch()
    wait(lambda: list(Path("page/nights").glob("*")), 20, "the logbook is begun")
    if not CONTROL:
        disk.fill(leave=4096)
    moved = mesh_of([*LINKS, "dock-silo"])
    next(point for point in moved["access_points"] if point["id"] == "at-mill")["relay"] = "silo"
    net.apply(moved, "--anyway", new=["silo"])
    say(net.status()["applying"])
    net.roofs.remove("silo")
    net.apply(first, "--anyway")
    time.sleep(2)
    disk.make_room()
    time.sleep(4)
    say(net.status()["applying"])
    say("copied and restarted:", net.deliver())
    time.sleep(8)
    say(net.brief())
    points = json.loads(Path("page/sites/mill.json").read_text())["access_points"]
    return "at-mill" not in points, f"mill's file lists {points}; viewers are dark at {net.dark()}"


main(story)
