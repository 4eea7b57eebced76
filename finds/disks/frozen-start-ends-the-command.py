"""Real roofs: a controller that is started on a frozen disk gives up, and takes the head-end with it.

One machine has the head-end and controller 0, in the one command that `setup` gives such a machine. The other
two controllers are sound. The disk of its store freezes, and the command is restarted.
--control leaves out the freeze.
"""

import time

from rig import CONTROL, Disk, Net, main, mesh_of, say, sh


def story():
    net = Net(mesh_of(["g0-mill"]))
    disk = Disk("state", 300)
    net.controllers.remove("c0")
    net.roles["h0"] = ["controller:0", f"--state={disk.path}"]
    net.launch()
    time.sleep(3)
    began = time.monotonic()
    net.stop("h0")
    if not CONTROL:
        disk.freeze()
    net.start("h0")
    time.sleep(20)
    gap = net.viewers["mill"].gap(began)
    disk.thaw()
    time.sleep(8)
    say(net.brief(), sh("tail", "-n2", "h0.log"))
    code = net.running["h0"].poll()
    return (
        gap > 15 or code is not None,
        f"dark for {gap} s of 20; after the thaw the command's exit code is {code}",
    )


main(story)
