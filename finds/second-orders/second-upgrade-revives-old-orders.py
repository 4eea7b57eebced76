"""Upgrading a head-end again puts back the orders of the first upgrade, over those confirmed since.

Needs release 0.5.0's program in $OLD. A network of 0.5.0 is upgraded in format 1, takes a drain, and is
rolled back. Under 0.5.0 the machine room loses power and the controllers their disks, so the drain is gone.
New orders are confirmed. Then the controllers and the head-end are upgraded again, one at a time.
--control: the controllers keep their disks, and the drain is ended by `undrain`.
"""

import os
import shutil
import time

from rig import CONTROL, Net, main, need, say, wait

OLD = os.environ.get("OLD", "")


def story():
    need(OLD, "give the path of 0.5.0's `lanterncast` in $OLD")
    net = Net(["g0-mill", "g0-hall", "mill-hall"], program=OLD).launch()
    room = [*net.controllers, "h0", "page"]

    def move(program):
        for name in room:
            net.programs[name] = program
            net.restart(name)
            time.sleep(2.5)
            wait(lambda: not net.status()["down"] and not net.dark(), 40, f"{name} is back")

    def orders():
        return net.drained(), [each["ap"] for each in net.status()["guarantees"]], net.notices("hall")

    move("lanterncast")
    need(not net.order("drain", "mill").returncode, "the drain failed")
    move(OLD)
    net.kill(*room)
    for name in [] if CONTROL else net.controllers:
        shutil.rmtree(f"{name}/store")
    net.start(*room)
    net.settle(60)
    for words in ("undrain", "mill"), ("guarantee", "at-hall", 0.8), ("notice", "en=Gate B", "--seconds=900"):
        need(not net.order(*words).returncode, "an order failed")
    before = orders()
    move("lanterncast")
    time.sleep(6)
    say(net.status()["health"]["text"])
    return orders() != before, f"drains, guarantees and notices were {before}, and are {orders()}"


main(story)
