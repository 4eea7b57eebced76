"""A roof with both radio and backhaul starts with its clock a second ahead. Written by a model.

The manual: "A wrong clock costs only time. A node that starts with one logs the difference, and waits."
It goes on the air instead. `--ahead S` gives another error, and `--control` none.

    r0 (gateway) ~ r1 ~ r2 ~ r3        ~ radio
      ╚═══════════ r4 ~~~╯             ═ backhaul; nobody needs r4
"""

import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    places = [(0, 0), (1, 0), (2, 0), (3, 0), (2, 1)]
    net = Net(mesh_of(places, [(0, 1), (1, 2), (2, 3), (2, 4)], [(0, 4)]))
    net.light()
    net.kill("r4")
    time.sleep(4)
    net.set_clock("r4", 0 if CONTROL else option("--ahead", 1.0137))
    began, before = now(), net.restarts()
    net.start("r4")
    time.sleep(30)
    gaps, overlaps = net.gaps(began), net.air.overlaps(net.mesh, began)
    del gaps["r4"]
    say(net.brief(), "packets:", net.air.senders(began))
    print(*(net.log(name) for name in ("r0", "r2", "r4")), sep="\n")
    figures = f"others' longest gaps {gaps}; overlaps {overlaps}; restarts {dict(net.restarts() - before)}"
    return max(gaps.values()) > 3 or bool(overlaps), figures


main(story)
