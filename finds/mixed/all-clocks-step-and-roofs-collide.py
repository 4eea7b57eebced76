"""Every machine's clock is stepped by the same 3 ms, and two roofs then collide for good. By a model.

The clocks agree before and after. `--step S` gives another step, and `--control` none.

    r0 (gateway) ~ r1 ~ r4        ~ radio, ═ backhaul
      ╚══ r2 ~ r3 ~ r5            r2 and r3 interfere with r0 and r1, by distance, but have no link to them
"""

import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    places = [(0, 0), (1, 0), (0, 1.5), (1, 1.5), (2, 0), (2, 1.5)]
    net = Net(mesh_of(places, [(0, 1), (1, 4), (2, 3), (3, 5)], [(0, 2)], layers=5))
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    earlier, began = net.air.overlaps(net.mesh), now()
    assert not earlier, earlier
    for name in net.everything:
        net.set_clock(name, 0 if CONTROL else option("--step", 0.003))
    time.sleep(30)
    say(net.brief())
    print(*(net.log(name, 4) for name in ("r0", "r2")), sep="\n")
    overlaps, last = net.air.overlaps(net.mesh, began), net.air.overlaps(net.mesh, now() - 5)
    return bool(overlaps), f"overlaps in 30 s {overlaps}; in the last 5 s {last}; gaps {net.gaps(began)}"


main(story)
