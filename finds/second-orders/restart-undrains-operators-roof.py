"""In format 1, in which every upgrade's `restart` runs, `restart` ends a drain that an operator gave.

While `restart` has a roof drained, the operator drains it too, on the same page, and is told that it is safe
to switch off. --control stays in format 2.
"""

import time

from rig import CONTROL, Net, main, need, say


def story():
    net, said = Net(["g0-mill", "g0-hall", "mill-dock", "hall-dock"]).launch(3), []
    need(CONTROL or not net.order("releases", "--use-format=1").returncode, "format 1 was refused")
    time.sleep(3)
    roof = net.parent_of("dock")

    def operator(_):
        said.append(net.order("drain", roof))
        say("the page lists as restart's own:", net.status()["drained_by_restart"])

    done = net.order("restart", "--roofs", roof, *net.restarter(before=operator))
    need(not done.returncode and "safe to switch off" in said[0].stdout, "a command failed")
    time.sleep(2)
    return roof not in net.drained(), f"the operator drained {roof}; drained now: {net.drained()}"


main(story)
