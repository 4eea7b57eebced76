"""All clocks step alike, and a gateway's cable is later cut. By a model.

    r0 (gateway) ~ r1 ~ r4        ~ radio, ═ backhaul
      ║
    r2 (gateway) ~ r3 ~ r5        the streets interfere by distance

With `--joined`, a radio link from r4 to r5 takes the backhaul's place.
With `--over-ip` all links are backhaul.
`--step S` gives the step, and `--control` leaves it out.
"""

import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    places = [(0, 0), (1, 0), (0, 1.5), (1, 1.5), (2, 0), (2, 1.5)]
    links, lines = [(0, 1), (1, 4), (2, 3), (3, 5)], [(0, 2)]
    if "--joined" in sys.argv:
        links, lines = [*links, (4, 5)], []
    if "--over-ip" in sys.argv:
        links, lines = [], links + lines
    net = Net(mesh_of(places, links, lines, gateways=(0, 2), layers=5))
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    for name in net.everything:
        net.set_clock(name, 0 if CONTROL else option("--step", 0.001))
    time.sleep(4)
    assert not (net.air.overlaps(net.mesh) or net.dark()), net.brief()
    net.cut = {("ip", "r2", other) for other in net.head_ends + net.controllers}
    net.wire()
    began = now()
    time.sleep(30)
    say(net.brief(), dict(net.restarts()))
    print(*(net.log(name, 5) for name in ("r0", "r2")), sep="\n")
    overlaps, last = net.air.overlaps(net.mesh, began), net.air.overlaps(net.mesh, now() - 5)
    gaps = net.gaps(began)
    shows = bool(overlaps) or max(gaps.values()) > 10
    return shows, f"overlaps in 30 s {overlaps}; in the last 5 s {last}; gaps {gaps}"


main(story)
