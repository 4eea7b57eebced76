"""With nothing failing, a long row of backhaul elsewhere keeps a gateway's radio from sending. By a model.

    r1 ~ r0 (gateway) ═ r2 ═ r3 ═ ...          ~ radio, ═ backhaul

`--hops N` is the row's length. `--control` joins the same roofs to r0 in rows of four.
"""

import time

from rig import CONTROL, Net, main, mesh_of, now, option, say

HOPS = option("--hops", 22)


def story():
    places = [(0, 0), (1, 0), *((0, 3 * n) for n in range(1, HOPS + 1))]
    lines = [(n - 1 if (n - 2) % (4 if CONTROL else HOPS) else 0, n) for n in range(2, HOPS + 2)]
    mesh = mesh_of(places, [(0, 1)], lines, layers=1)
    mesh["radio"]["guard_us"] = option("--guard-us", 820)
    net = Net(mesh)
    net.start(*net.everything)
    if not net.until(lambda: set(net.dark()) <= {"r1"}, 90):
        raise RuntimeError("the backhaul never lit: " + net.brief())
    time.sleep(10)
    began = now()
    time.sleep(15)
    say("packets in 15 s:", net.air.senders(began), net.brief())
    print(*(net.log(name, 3) for name in ("r0", "r1")), sep="\n")
    return net.gaps(began)["r1"] > 3, f"longest gaps in 15 s: {net.gaps(began)}"


main(story)
