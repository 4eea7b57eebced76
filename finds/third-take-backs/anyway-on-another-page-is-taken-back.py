"""An order that was given again with --anyway on a second page is still taken back by the first page.

The tester is a model. The way round loses 15% of its packets, so it is watched for 10 s. The order is
repeated with --anyway meanwhile, and the way round then fails. It is an `apply`, or with --drain a drain in
format 1. --control repeats it on the same page.
"""

import json
import shutil
import sys
import threading
import time
from pathlib import Path

from rig import CONTROL, Net, main, mesh_of, need, say, wait

LINKS, IS_DRAIN = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"], "--drain" in sys.argv


def story():
    net = Net(LINKS).launch(3)
    shutil.copytree("h0", "page2")
    net.start("page2")
    wait(lambda: net.status("page2")["health"]["state"] == "live", 30, "the second page")
    if IS_DRAIN:
        need(not net.order("releases", "--use-format=1").returncode, "no format 1")
        time.sleep(3)
    roof, edition = net.parent_of("dock"), net.status()["mesh_edition"]
    other = "hall" if roof == "mill" else "mill"
    smaller = mesh_of([link for link in LINKS if roof not in link])
    smaller["relays"] = [each for each in net.mesh["relays"] if each["id"] != roof]
    Path("new.json").write_text(json.dumps(smaller))
    words = ("drain", roof) if IS_DRAIN else ("apply", "new.json")
    net.filter((other, "dock", "numgen random mod 100 < 15 drop"))
    time.sleep(12)
    threading.Thread(target=net.order, args=words, daemon=True).start()
    wait(lambda: net.drained() or net.status()["mesh_edition"] != edition, 20, "the order is stored")
    page = {"page": "page" if CONTROL else "page2"}
    threading.Thread(target=net.order, args=(*words, "--anyway"), kwargs=page, daemon=True).start()
    time.sleep(3)
    need(not net.status()["taken_back"], "it was taken back too soon")
    say(net.status()["drained"], net.status()["removal"])
    net.filter((other, "dock", "limit rate over 20 kbytes/second drop"))
    time.sleep(10)
    say(taken_back := net.status()["taken_back"])
    undone = [each["order"] for each in taken_back if not each["trouble"]]
    return bool(undone), f"taken back after --anyway: {undone}"


main(story)
