"""A failure above a drain, which breaks the old path too, has the drain taken back and its way round blamed.

The tester is a model. Trunk feeds both of dock's ways in, and reboots just after the drain is stored.
--gateway reboots the gateway instead, and --head-end the only head-end. --control reboots nothing.
"""

import sys
import threading
import time

from rig import CONTROL, Net, main, need, say, wait

VICTIM = "g0" if "--gateway" in sys.argv else "h0" if "--head-end" in sys.argv else "trunk"


def story():
    net = Net(["g0-trunk", "trunk-mill", "trunk-hall", "mill-dock", "hall-dock"]).launch(3)
    roof = net.parent_of("dock")

    def reboot():
        wait(net.drained, 20)
        net.kill(VICTIM)
        time.sleep(5)
        net.start(VICTIM)

    rebooting = threading.Thread(target=None if CONTROL else reboot, daemon=True)
    rebooting.start()
    net.order("drain", roof)
    rebooting.join()
    net.settle()
    taken_back, drained = net.status()["taken_back"], net.drained()
    need("safe to switch off" in net.order("drain", roof).stdout, "the way round is not sound")
    say(taken_back)
    return bool(taken_back), f"{len(taken_back)} taken back; drained once all were back: {drained}"


main(story)
