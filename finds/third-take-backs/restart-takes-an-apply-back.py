"""A roof that restarts just after an `apply` has the whole file taken back, and a sound way round is blamed.

The tester is a model. The file removes the roof that feeds dock, and dock is then off for 4 s.
--quick restarts dock at once, as a service manager does. --control drains that roof instead.
"""

import sys
import threading
import time

from rig import CONTROL, Net, get, main, mesh_of, need, say, wait

LINKS = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"]


def story():
    net = Net(LINKS).launch(3)
    roof, edition = net.parent_of("dock"), net.status()["mesh_edition"]

    def restart():
        wait(lambda: net.drained() or net.status()["mesh_edition"] != edition, 20)
        time.sleep(1)
        net.stop("dock")
        time.sleep(0 if "--quick" in sys.argv else 4)
        net.start("dock")

    (restarting := threading.Thread(target=restart, daemon=True)).start()
    smaller = mesh_of([link for link in LINKS if roof not in link])
    smaller["relays"] = [each for each in net.mesh["relays"] if each["id"] != roof]
    net.order("drain", roof) if CONTROL else net.apply(smaller)
    restarting.join()
    time.sleep(5)
    say(taken_back := net.status()["taken_back"])
    roofs = [each["relay"] for each in get(net.url + "/mesh")["access_points"]]
    if taken_back:
        net.settle()
        need("safe to switch off" in net.order("drain", roof).stdout, "the way round is not sound")
    return bool(taken_back), f"{len(taken_back)} taken back; access points are at {roofs}"


main(story)
