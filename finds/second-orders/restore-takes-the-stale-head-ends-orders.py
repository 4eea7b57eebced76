"""After a restore, the store takes its orders from the first head-end, though the other has later ones.

The controllers are backed up. Head-end 0 is stopped for repair, and orders are given meanwhile. The machine
room loses power, and the controllers are restored as the manual says. Head-end 1 boots 10 s after the rest.
--control leaves head-end 0 running while the orders are given. --empty starts with empty controllers.
"""

import shutil
import sys
import time
from pathlib import Path

from rig import CONTROL, Net, main, need, say, wait


def story():
    net = Net(["g0-mill", "g0-hall", "mill-hall"], head_ends=2).launch(2)
    need(not net.order("notice", "en=The east gate is closed", "--seconds=3600").returncode, "no notice")
    for name in net.controllers:
        ignore = shutil.ignore_patterns("member", "sockets", "*.lock", "*.tmp", ".*")
        shutil.copytree(f"{name}/store", f"backup-{name}", ignore=ignore)
    if not CONTROL:
        net.stop("h0")
        wait(lambda: net.status()["active_head_end"] == 1 and not net.dark(), 20, "head-end 1 is active")
    for words in ("drain", "mill"), ("guarantee", "at-hall", 0.8), ("notice", "--withdraw"):
        need(not net.order(*words).returncode, "an order failed")
    time.sleep(3)

    def orders():
        status = net.status()
        return net.drained(), [each["ap"] for each in status["guarantees"]], net.notices("hall")

    before, room = orders(), [*net.head_ends, *net.controllers, "page"]
    net.kill(*(name for name in room if name in net.running))
    say("on their disks:", {str(p): p.stat().st_size for p in Path().glob("h?/**/orders-*")})
    for name in net.controllers:
        shutil.rmtree(f"{name}/store")
        if "--empty" not in sys.argv:
            shutil.copytree(f"backup-{name}", f"{name}/store")
    net.start(*(name for name in room if name != "h1"))
    time.sleep(10)
    net.start("h1")
    wait(lambda: not net.dark() and sorted(net.status()["head_ends"]) == ["active", "standby"], 90, "video")
    wait(lambda: net.status()["epoch"] > 1000, 30, "the store has gone on")
    time.sleep(10)
    say(net.status()["health"]["text"], "; active head-end:", net.status()["active_head_end"])
    return orders() != before, f"drains, guarantees and notices were {before}, and are {orders()}"


main(story)
