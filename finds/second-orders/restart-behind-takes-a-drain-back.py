"""A roof that reboots behind a drain has the drain taken back, and a sound way round is blamed.

The manual says that `drain` waits for a roof that is restarting. --control reboots no roof.
"""

import threading
import time

from rig import CONTROL, Net, main, need, wait


def story():
    net = Net(["g0-mill", "g0-hall", "mill-dock", "hall-dock", "dock-leaf"]).launch(3)
    roof = net.parent_of("dock")

    def reboot():
        wait(net.drained, 20)
        net.kill("leaf")
        time.sleep(5)
        net.start("leaf")

    if not CONTROL:
        threading.Thread(target=reboot, daemon=True).start()
    began = time.time()
    done = net.order("drain", roof)
    need((gap := net.viewers["dock"].gap(began)) < 1, "the way round did fail")
    return "brings no video" in done.stdout, f"dock waited at most {gap} s; {done.stdout.strip()}"


main(story)
