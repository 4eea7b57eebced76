"""Every machine's clock is stepped by the same amount, as at a leap second. Written by a model.

The clocks agree before and after. The gateway goes on by the old time, and the roof that has both radio and
backhaul restarts on the new. `--step S` gives another step than -1 s. With `--control` r2 is joined by radio.

    r0 (gateway) ~ r1 ═ r2 ~ r3 ~ r4       ~ radio, ═ backhaul
"""

import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    places, links, line = [(n, 0) for n in range(5)], [(0, 1), (2, 3), (3, 4)], [(1, 2)]
    net = Net(mesh_of(places, links + line) if CONTROL else mesh_of(places, links, line))
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    began, before = now(), net.restarts()
    for name in net.everything:
        net.set_clock(name, option("--step", -1.0))
    time.sleep(30)
    gaps, overlaps = net.gaps(began), net.air.overlaps(net.mesh, began)
    say(net.brief(), "packets in the last 10 s:", net.air.senders(now() - 10))
    print(*(net.log(name, 4) for name in ("r0", "r1", "r2")), sep="\n")
    figures = f"longest gaps in 30 s {gaps}; overlaps {overlaps}; restarts {dict(net.restarts() - before)}"
    return max(gaps.values()) > 10 or bool(overlaps), figures


main(story)
