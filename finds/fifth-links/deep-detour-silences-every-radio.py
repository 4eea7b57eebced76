"""A mast dies, the way round is deep, and then no radio sends at all, not even the gateway's. By a model.

A street of `--roofs` radio roofs, which all see one mast too. `--control` spares the mast.
"""

import time

from rig import CONTROL, Net, main, mesh_of, now, option, say

STREET = option("--roofs", 18)


def story():
    mast, places = f"r{STREET}", [(n, 0) for n in range(STREET)]
    links = [(n, n + 1) for n in range(STREET - 1)]
    places, links = [*places, (STREET / 2, 3)], links + [(n, STREET) for n in range(STREET)]
    mesh = mesh_of(places, links, layers=1)
    mesh["radio"]["guard_us"] = option("--guard-us", 640)
    net = Net(mesh)
    net.light()
    say("packets in 4 s:", net.air.senders(now() - 4))
    if not CONTROL:
        net.kill(mast)
    began = now()
    for _ in range(6):
        time.sleep(5)
        say("packets in 4 s:", net.air.senders(now() - 4), net.brief()[:300])
    print(*(net.log(name, 4) for name in ("r0", "r1")), sep="\n")
    return net.gaps(began)["r1"] > 3, f"longest gaps in 30 s: {net.gaps(began)}"


main(story)
