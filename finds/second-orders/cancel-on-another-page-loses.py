"""Cancelling a waiting order on another page fails: the earlier order wins, and the later is refused.

With two of three controllers down, one page takes a wrong notice, which waits. The operator then withdraws it
on a second page, as the manual says. That waits too. The controllers return. The two orders
race, so this tries up to four times.
--control withdraws it on the same page. --drain uses a drain and an undrain.
"""

import sys
import time

from rig import CONTROL, Net, main, need, say, wait

IS_DRAIN = "--drain" in sys.argv
ORDER = ("drain", "mill") if IS_DRAIN else ("notice", "en=Leave the square", "--seconds=3600")
OPPOSITE = ("undrain", "mill") if IS_DRAIN else ("notice", "--withdraw")


def one_round(net):
    net.stop(*(away := [name for name in net.controllers if name != f"c{net.status()['leader']}"]))
    wait(lambda: not net.status()["majority"], 15, "no majority")
    for words, page in (ORDER, "page"), (OPPOSITE, "page" if CONTROL else "page2"):
        need("as soon as a majority can" in net.order(*words, page=page).stdout, "it was not told to wait")
    net.start(*away)

    def listed():
        return [each for page in ("page", "page2") for each in net.status(page).get("waiting_orders", [])]

    wait(lambda: net.status()["majority"] and net.status()["leader"] is not None, 60, "a majority")
    wait(lambda: all(each["state"] != "waiting" for each in listed()), 60, "outcomes")
    time.sleep(6)
    say(listed())
    return net.drained() if IS_DRAIN else [roof for roof in net.roofs if net.notices(roof)]


def story():
    net = Net(["g0-mill", "g0-hall", "mill-hall"])
    net.copy("page2")
    net.start("page2")
    net.launch()
    wait(lambda: net.status("page2")["health"]["state"] == "live", 30, "the second page says Live")
    standing = next(filter(None, (one_round(net) for _ in range(4))), [])
    return bool(standing), f"the cancelled {ORDER[0]} stands at {standing}"


main(story)
