"""F2541: the page dies just after it has stored a drain whose way round is too thin, and starts again.

The tester is a model. --apply removes the roof instead, and --format-1 orders that format first.
--control leaves the page alone.
"""

import sys
import threading
import time

from rig import CONTROL, Net, main, mesh_of, need, say, wait

LINKS = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"]


def story():
    net = Net(LINKS).launch(3)
    if "--format-1" in sys.argv:
        need(not net.order("releases", "--use-format", 1).returncode, "format 1 was refused")
        time.sleep(3)
    roof, edition = net.parent_of("dock"), net.status()["mesh_edition"]
    net.filter(("hall" if roof == "mill" else "mill", "dock", "limit rate over 28 kbytes/second drop"))
    smaller = mesh_of([link for link in LINKS if roof not in link])
    smaller["relays"] = [each for each in net.mesh["relays"] if each["id"] != roof]

    def stands():
        return bool(net.drained()) or net.status()["mesh_edition"] != edition

    give = (lambda: net.apply(smaller)) if "--apply" in sys.argv else (lambda: net.order("drain", roof))
    threading.Thread(target=give, daemon=True).start()
    wait(stands, 20, "the order is stored")
    began = time.time()
    if not CONTROL:
        net.kill("page")
        net.start("page")
    wait(lambda: net.status()["ready"], 40, "the page is back")
    time.sleep(25)
    say(net.status()["taken_back"])
    viewer = net.viewers["dock"]
    lately_s = viewer.dark_s(time.time() - 10)
    return stands(), f"dock was dark for {viewer.dark_s(began)} s, and for {lately_s} s of the last 10"


main(story)
