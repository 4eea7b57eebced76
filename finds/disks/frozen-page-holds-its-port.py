"""Real roofs: after an `apply` on a frozen disk the page gives a false reason, and cannot be restarted.

--control leaves out the freeze.
"""

import time

from rig import CONTROL, Disk, Net, main, mesh_of, say, sh

LINKS = ["g0-mill", "mill-dock"]


def story():
    disk = Disk("page", 32)
    net = Net(mesh_of(LINKS), controllers=1)
    net.launch()
    if not CONTROL:
        disk.freeze()
    said = net.apply(mesh_of([*LINKS, "mill-silo"]), new=["silo"]).stdout
    say(state := net.brief())
    is_false = "no plan for it is on the air" in said and state["epoch"] == state["running_epoch"]
    net.running["page"].terminate()
    time.sleep(4)
    net.running["page"].kill()
    time.sleep(1)
    net.start("page")
    time.sleep(8)
    say(sh("tail", "-n1", "page.log"))
    is_back = bool(net.status())
    return (
        is_false or not is_back,
        f"`apply` blamed the plan: {is_false}; a restarted page answers: {is_back}",
    )


main(story)
