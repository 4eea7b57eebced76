"""A page that starts before the controllers dates its logbook from `setup`, so `report` loses a whole show.

The tester is a model. On real roofs there are two shows, and all nodes are stopped between them. In each, a
roof is dead for 6 s. The page starts first, and the controllers a second apart. --together starts all at
once, which is a race. --control starts the page once there is video.
"""

import json
import subprocess
import sys
from datetime import datetime

from show import rig


def show(net, viewer):
    """Returns the darkness that the page saw."""
    if not (rig.CONTROL or "--together" in sys.argv):
        net.start("page")
        rig.sleep(2)
        for name in ("c0", "c1"):
            net.start(name)
            rig.sleep(1)
    net.launch(*net.running, *["page"] * rig.CONTROL)
    rig.wait(lambda: viewer.shows() == "main", 90, "there is video")
    net.launch(*net.running).settle(viewer)
    rig.sleep(2)
    net.kill("mill")
    rig.sleep(6)
    net.start("mill")
    rig.sleep(14)
    rig.need((dark_s := net.status()["dark_ap_s"]) > 5, "the page saw the darkness")
    for name in list(net.running):
        net.stop(name)
    return dark_s


def story():
    net = rig.Net("--video", rig.film("main.mp4", 1, 30), "--encoding=live", head_ends=1)
    viewer = net.viewer("gate")
    seen = [round(show(net, viewer), 1) for _ in range(2)]
    done = subprocess.run(["lanterncast", "report", "net", "--json"], capture_output=True, text=True)
    night = json.loads(done.stdout)
    early_s = rig.now() - datetime.fromisoformat(night["began_at"]).timestamp()
    early_s -= night["seen_s"] + night["unseen_s"]
    words = f"the pages saw {seen} s of darkness, and `report` gives {night['dark_s']}"
    return early_s > 20, f"{words}; its night ends {early_s:.0f} s before the second show did"


rig.main(story)
