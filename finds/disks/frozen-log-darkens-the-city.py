"""Real roofs: a head-end whose log lies on the recording's disk stops broadcasting when that disk freezes.

--relay freezes the disk of a roof's log instead, and kills its relay process once.
--control keeps the log on another disk. The freeze, and the kill, stay.
"""

import os
import signal
import sys
import time

from rig import CONTROL, Disk, Net, main, mesh_of, say, sh


def story():
    disk, is_relay = Disk("data", 400), "--relay" in sys.argv
    net = Net(
        mesh_of(["g0-mill", "mill-dock"]), options=[] if is_relay else [f"--record={disk.path}/show.webm"]
    )
    node = "mill" if is_relay else "h0"
    if not CONTROL:
        net.logs[node] = disk.path / "node.log"
    net.launch()
    time.sleep(5)
    disk.freeze()
    began = time.monotonic()
    if is_relay:
        os.kill(int(sh("pgrep", "-P", net.running["mill"].pid, "relay")), signal.SIGKILL)
    time.sleep(30)
    gap = net.viewers["dock"].gap(began)
    say("frozen:", net.brief())
    disk.thaw()
    time.sleep(8)
    say("thawed:", net.brief())
    say(sh("tail", "-5", net.logs.get(node, f"{node}.log")))
    return gap > 6, f"dock had no video for {gap} s of a freeze of 30 s"


main(story)
