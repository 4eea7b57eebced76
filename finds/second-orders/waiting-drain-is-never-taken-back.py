"""A drain that had to wait is not taken back when its way round brings no video, so viewers stay dark.

Dock's spare link is too thin for the base layer. The drain is given without --anyway, while two of three
controllers are down for a few seconds. --control gives it with all of them up.
"""

import time

from rig import CONTROL, Net, main, need, say, wait


def story():
    net = Net(["g0-mill", "g0-hall", "mill-dock", "hall-dock"]).launch(3)
    roof = net.parent_of("dock")
    away = [] if CONTROL else [name for name in net.controllers if name != f"c{net.status()['leader']}"]
    net.stop(*away)
    net.filter(("hall" if roof == "mill" else "mill", "dock", "limit rate over 28 kbytes/second drop"))
    said = net.order("drain", roof).stdout
    need(("taken back" if CONTROL else "as soon as a majority can") in said, "another answer")
    net.start(*away)
    wait(lambda: all(each["state"] != "waiting" for each in net.status()["waiting_orders"]), 40, "an outcome")
    began = time.time()
    viewer, falsely_safe = net.viewers["dock"], 0
    while time.time() < began + 30:
        is_safe = any(each["safe_to_switch_off"] for each in net.status().get("drained", ()))
        falsely_safe += is_safe and not viewer.lit()
        time.sleep(0.3)
    status, gap = net.status(), viewer.gap(began)
    say(f"dock was dark for {viewer.dark_s(began)} s; {falsely_safe} readings said safe while it was")
    say(status["waiting_orders"], status["drained"], status["health"]["text"])
    return bool(status["drained"]) and gap > 3, f"drained: {net.drained()}; dock waited {gap} s of 30"


main(story)
