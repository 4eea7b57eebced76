"""During an upgrade, any order from a page of 0.5.0 ends the watch on another page's drain.

The tester is a model. Needs 0.5.0's program in $OLD. One of two pages has been upgraded, and drains the roof
that feeds dock. While it is watched, the other page gives a guarantee at the gateway. The way round then
fails. --control gives the guarantee on the upgraded page.
"""

import os
import time

from steps import roofs as r

OLD = os.environ.get("OLD", "")


def story():
    r.need(OLD, "give the path of 0.5.0's `lanterncast` in $OLD")
    net = r.Net(r.DIAMOND, program=OLD).launch()
    net.copy("page2")
    net.start("page2")
    for name in [*net.controllers, "h0", "page"]:
        net.programs[name] = "lanterncast"
        net.restart(name)
        time.sleep(2.5)
        r.wait(lambda: not net.status()["down"] and not net.dark(), 40, f"{name} is back")
    net.settle()
    time.sleep(3)
    roof, other = r.ways_to_dock(net)
    net.filter((other, "dock", r.LOSSY))
    drain = r.meanwhile(net, "drain", roof)
    r.await_way_round(net, other)
    r.meanwhile(net, "guarantee", "at-g0", 0.4, page="page" if r.CONTROL else "page2")
    r.wait(lambda: net.status()["guarantees"], 8, "the guarantee is stored")
    r.need(not drain and net.drained(), "the drain was not being watched any more")
    net.filter((other, "dock", r.THIN))
    time.sleep(8)
    dark_s = r.darkness(net, "dock", 15)
    r.need(not drain or drain[0].returncode, "the drain was called safe")
    return bool(net.drained()) and dark_s > 4, f"drained: {net.drained()}; dock was dark for {dark_s} s of 15"


r.main(story)
