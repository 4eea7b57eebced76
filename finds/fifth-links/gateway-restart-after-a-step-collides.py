"""All clocks step alike, one of two radio gateways later restarts, and radios collide. By a model.

    r0 (gateway) ~ r1 ~ r4
    r2 (gateway) ~ r3 ~ r5         the streets interfere by distance; `--joined` links r4 to r5

`--backhaul` joins the gateways. `--step S` gives the step, `--off S` how long r2 is off,
and `--control` leaves the step out.
"""

import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    places = [(0, 0), (1, 0), (0, 1.5), (1, 1.5), (2, 0), (2, 1.5)]
    links = [(0, 1), (1, 4), (2, 3), (3, 5), *[(4, 5)] * ("--joined" in sys.argv)]
    net = Net(mesh_of(places, links, [(0, 2)] * ("--backhaul" in sys.argv), gateways=(0, 2), layers=5))
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    for name in net.everything:
        net.set_clock(name, 0 if CONTROL else option("--step", 0.001))
    time.sleep(4)
    assert not (earlier := net.air.overlaps(net.mesh)), earlier
    net.kill("r2")
    time.sleep(option("--off", 11.0))
    net.start("r2")
    began = now()
    time.sleep(25)
    say(net.brief(), dict(net.restarts()))
    print(*(net.log(name, 7) for name in ("r0", "r2")), sep="\n")
    say("left from each second on:", [sum(net.air.overlaps(net.mesh, began + n).values()) for n in range(12)])
    overlaps, last = net.air.overlaps(net.mesh, began), net.air.overlaps(net.mesh, now() - 5)
    return bool(overlaps), f"overlaps in 25 s {overlaps}; in the last 5 s {last}; gaps {net.gaps(began)}"


main(story)
