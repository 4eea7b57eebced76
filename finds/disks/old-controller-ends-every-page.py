"""Real roofs: one controller of three that returns with the folder of an earlier `setup` ends every page.

It was off while the mesh was changed, or it was restored from a backup of its machine.
--control gives it the new folder first.
"""

import time

from rig import CONTROL, Net, main, mesh_of, say, sh, wait


def story():
    net = Net(mesh := mesh_of(["g0-mill", "g0-hall", "mill-dock", "hall-dock"]))
    net.launch()
    net.stop("c2")
    mesh["access_points"].append({"id": "kiosk", "relay": "dock", "asks": 1})
    net.setup(mesh)
    net.stop(*(others := list(net.running)))
    net.copy(*others)
    net.start(*others)
    time.sleep(3)
    wait(lambda: not net.dark() and net.status().get("ready"), 60, "the new set-up is on the air")
    if CONTROL:
        net.copy("c2")
    net.start("c2")
    codes = []
    for _ in range(2):
        time.sleep(8)
        if (code := net.running["page"].poll()) is not None:
            codes.append(code)
            say(sh("tail", "-n1", "page.log").strip())
            net.start("page")
    time.sleep(4)
    drain = net.order("drain", "mill").returncode
    return bool(codes), f"the page exited with {codes}; `drain` exits {drain}; dark: {net.dark()}"


main(story)
