"""Real roofs: a head-end that has written to a frozen cache cannot be started again, and its command ends.

It replays a clip, as it does by default below 4 cores. Its cache's disk freezes, a drain thins the ladder,
and the head-end's process is killed once. --control leaves out the freeze.
"""

import os
import signal
import time

from rig import CONTROL, Disk, Net, main, mesh_of, say, sh, wait


def story():
    mesh = mesh_of(["g0-mill", "mill-dock", "g0-hall", "hall-dock"])
    mesh["backhaul"][3]["mbps"] = 2
    mesh["layers"][1] = {"mbps": 2.0, "slots": 4}
    disk, net = Disk("cache", 400), Net(mesh, controllers=1)
    net.env["h0"] = {"XDG_CACHE_HOME": str(disk.path)}
    net.launch()
    time.sleep(8)
    if not CONTROL:
        disk.freeze()
    net.order("drain", "mill")
    wait(lambda: net.status()["layers"][1]["slots"] < 4, 70, "the ladder is thinned")
    time.sleep(8)
    began = time.monotonic()
    os.kill(int(sh("pgrep", "-P", net.running["h0"].pid, "head-end").split()[0]), signal.SIGKILL)
    time.sleep(15)
    gap = net.viewers["dock"].gap(began)
    disk.thaw()
    time.sleep(5)
    say(sh("tail", "-n2", "h0.log"))
    return (
        gap > 8,
        f"dark for {gap} s of 15; after the thaw the command's exit code is {net.running['h0'].poll()}",
    )


main(story)
