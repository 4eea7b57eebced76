"""A roof that reboots behind a drain still has it taken back, if that roof feeds another.

The tester is a model. The chain behind the drained roof is dock, barn, leaf, and barn reboots.
--first reboots dock, which the drained roof fed itself. --control reboots leaf.
"""

import sys
import threading
import time

from rig import CONTROL, Net, main, need, wait

VICTIM = "leaf" if CONTROL else "dock" if "--first" in sys.argv else "barn"


def story():
    net = Net(["g0-mill", "g0-hall", "mill-dock", "hall-dock", "dock-barn", "barn-leaf"]).launch(3)
    roof = net.parent_of("dock")

    def reboot():
        wait(net.drained, 20)
        net.kill(VICTIM)
        time.sleep(5)
        net.start(VICTIM)

    threading.Thread(target=reboot, daemon=True).start()
    began = time.time()
    done = net.order("drain", roof)
    sound = "dock" if VICTIM != "dock" else "hall" if roof == "mill" else "mill"
    need((gap := net.viewers[sound].gap(began)) < 1, "the way round did fail")
    return "brings no video" in done.stdout, f"{sound} waited at most {gap} s; {done.stdout.strip()}"


main(story)
