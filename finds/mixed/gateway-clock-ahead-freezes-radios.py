"""A gateway with only a fibre has its clock 0.15 s ahead, which the manual allows. Written by a model.

    r0 (gateway) ═ r1 ~ r2 ~ r3 ═ r4    ═ backhaul, ~ radio

The head-end, the controller and the page keep the gateway's time, and r1 and r3 have the true one.
Nothing fails. `--ahead S` gives another difference, and `--control` none.
"""

import time
from itertools import pairwise

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    net = Net(mesh_of([(n, 0) for n in range(5)], [(1, 2), (2, 3)], [(0, 1), (3, 4)]))
    for name in ["r0", *net.head_ends, *net.controllers, "page"]:
        net.set_clock(name, 0 if CONTROL else option("--ahead", 0.15))
    net.light()
    time.sleep(5)
    began = now()
    time.sleep(30)
    frozen, pictures, changes = {}, {}, {}
    for name, viewer in net.viewers.items():
        times = [began, *(t for t in viewer.times if t > began), now()]
        frozen[name] = round(sum(b - a for a, b in pairwise(times) if b - a > 0.5) / 30, 2)
        pictures[name] = len(times) - 2
        changes[name] = sum(a[2] != b[2] for a, b in pairwise(viewer.visits[-1]) if a[0] > began)
    say(net.brief(), "longest gaps:", net.gaps(began))
    figures = f"in 30 s, frozen shares {frozen}; pictures {pictures}; layer changes {changes}"
    assert frozen["r0"] < 0.03, "the machine is too busy: " + figures
    return max(frozen.values()) > 0.1, figures


main(story)
