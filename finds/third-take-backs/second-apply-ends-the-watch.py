"""A second `apply` that only adds an access point ends the watch on the first, whose way round then fails.

The tester is a model. The first file removes the roof that feeds dock. The way round loses 15% of its
packets, so it is watched for 10 s, and fails in that time. Nobody gives --anyway. --control leaves the second
file out.
"""

import json
import threading
import time
from pathlib import Path

from rig import CONTROL, Net, main, mesh_of, need, say, wait

LINKS = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"]


def story():
    net = Net(LINKS).launch(3)
    roof = net.parent_of("dock")
    other = "hall" if roof == "mill" else "mill"
    smaller = mesh_of([link for link in LINKS if roof not in link])
    smaller["relays"] = [each for each in net.mesh["relays"] if each["id"] != roof]
    Path("first.json").write_text(json.dumps(smaller))
    net.filter((other, "dock", "numgen random mod 100 < 15 drop"))
    time.sleep(12)
    threading.Thread(target=net.order, args=("apply", "first.json"), daemon=True).start()
    wait(lambda: net.status()["removal"], 20, "the first file is in force")
    smaller["access_points"].append({"id": "tent", "relay": "g0", "asks": 1})
    need(CONTROL or not net.apply(smaller).returncode, "the second file was refused")
    need(net.status()["removal"], "the way round has been called safe")
    net.filter((other, "dock", "limit rate over 20 kbytes/second drop"))
    began = time.time()
    time.sleep(25)
    status, dark_s = net.status(), net.viewers["dock"].dark_s(began)
    say(status["health"]["text"], status["removal"], status["taken_back"])
    return dark_s > 6, f"{len(status['taken_back'])} taken back; dock was dark for {dark_s} s of 25"


main(story)
