"""After an upgrade, a page that starts before the controllers loses its order to one from long before.

The tester is a model. Needs 0.5.0's program in $OLD. A guarantee is given under 0.5.0, and the cabled nodes
and the page are upgraded. After a power cut the page is the first to start, and a notice is told to wait.
Nobody else gives an order. --control spares the page that power cut.
"""

import os
import time

from steps import roofs as r

OLD = os.environ.get("OLD", "")


def story():
    r.need(OLD, "give the path of 0.5.0's `lanterncast` in $OLD")
    net = r.Net(["g0-mill"], program=OLD).launch()
    cabled = [*net.controllers, "h0"]
    r.must(net, "guarantee", "at-mill", 0.4)
    for name in [*cabled, "page"]:
        net.programs[name] = "lanterncast"
        net.restart(name)
        time.sleep(2.5)
        r.wait(lambda: not net.status()["down"] and not net.dark(), 40, f"{name} is back")
    time.sleep(2)
    page = ["page"] * (not r.CONTROL)
    net.kill(*page, *net.controllers)
    net.start(*page)
    time.sleep(6)
    net.start("c0")
    r.wait(net.status, 30, "the page answers")
    net.order("notice", "en=Leave the pier")
    r.need(net.status()["waiting_orders"], "the notice does not wait")
    net.start("c1", "c2")
    r.wait(lambda: net.status()["waiting_orders"][0]["state"] != "waiting", 40, "the notice has its outcome")
    time.sleep(4)
    return not net.notices("mill"), f"mill shows {net.notices('mill')}; {net.status()['waiting_orders']}"


r.main(story)
