"""A head-end that gives back one order erases the others, which were stored while it was off.

The tester is a model. A drain and a notice are confirmed while head-end 0 is off. The store is lost, goes on
from head-end 0's copy, and takes a guarantee. It is lost again, and this time head-end 1 starts first, so the
drain and the notice stand. Then head-end 0 starts. --control leaves the guarantee out.
"""

import shutil
import time

from rig import CONTROL, Net, main, need, say, wait


def story():
    net = Net(["g0-mill", "g0-hall", "mill-hall"], head_ends=2).launch(2)

    def orders():
        return net.drained(), [each["ap"] for each in net.status()["guarantees"]], net.notices("hall")

    def lose_store(last, first):
        time.sleep(2)
        epoch = net.status()["epoch"]
        net.kill(last, *net.controllers)
        for name in net.controllers:
            shutil.rmtree(f"{name}/store")
        net.start(first, *net.controllers)
        wait(lambda: net.status()["epoch"] > epoch + 900 and not net.dark(), 60, "the store goes on")
        time.sleep(4)
        say(f"with only {first}:", orders())

    net.stop("h0")
    wait(lambda: net.status()["active_head_end"] == 1 and not net.dark(), 20, "head-end 1 is active")
    for words in ("drain", "mill"), ("notice", "en=The east gate is closed", "--seconds=3600"):
        need(not net.order(*words).returncode, "an order failed")
    lose_store("h1", "h0")
    need(CONTROL or not net.order("guarantee", "at-hall", 0.8).returncode, "the guarantee failed")
    lose_store("h0", "h1")
    need((before := orders())[0] and before[2], "head-end 1 gave nothing back")
    net.start("h0")
    time.sleep(12)
    say(net.status()["health"]["text"])
    after = orders()
    return after[::2] != before[::2], f"drains, guarantees and notices were {before}, and are {after}"


main(story)
