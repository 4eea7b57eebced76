"""A drain that a late head-end gives back leaves a roof with no path, though nobody gave --anyway.

The tester is a model. Mill is drained while head-end 0 is off. The store is lost, and goes on from head-end
0's copy, without that drain. Hall, dock's other way in, is drained and called safe. Then head-end 1 starts.
--control starts head-end 1 before hall is drained.
"""

import shutil
import time

from rig import CONTROL, Net, main, need, say, wait


def story():
    net = Net(["g0-mill", "g0-hall", "mill-dock", "hall-dock"], head_ends=2).launch(2)
    net.stop("h0")
    wait(lambda: net.status()["active_head_end"] == 1 and not net.dark(), 20, "head-end 1 is active")
    need(not net.order("drain", "mill").returncode, "the first drain failed")
    net.kill("h1", *net.controllers)
    for name in net.controllers:
        shutil.rmtree(f"{name}/store")
    net.start("h0", *net.controllers)
    wait(lambda: net.status()["epoch"] > 1000 and not (net.dark() or net.drained()), 60, "the store goes on")
    time.sleep(5)
    if CONTROL:
        net.start("h1")
        wait(net.drained, 30, "the drain is given back")
    need(("safe to switch off" in net.order("drain", "hall").stdout) != CONTROL, "another answer")
    began = time.time()
    if not CONTROL:
        net.start("h1")
    time.sleep(20)
    status, gap = net.status(), net.viewers["dock"].gap(began)
    say(status["health"]["text"], status["drained"], status["taken_back"])
    return gap > 3, f"drained: {net.drained()}; dock waited {gap} s of 20"


main(story)
