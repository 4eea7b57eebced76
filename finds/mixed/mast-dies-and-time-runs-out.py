"""A street of radio roofs that all see one mast too. The mast is drained, and switched off. By a model.

Every roof still has a loss-free path along the street, but 40 s later the far ones go dark for good.
`--no-drain` only kills the mast. `--control` sets the same street up with no mast.
"""

import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, option, say

STREET = option("--roofs", 12)


def story():
    mast, places = f"r{STREET}", [(n, 0) for n in range(STREET)]
    links = [(n, n + 1) for n in range(STREET - 1)]
    if not CONTROL:
        places, links = [*places, (STREET / 2, 3)], links + [(n, STREET) for n in range(STREET)]
    net = Net(mesh_of(places, links, layers=1))
    net.light()
    if not CONTROL:
        if "--no-drain" not in sys.argv:
            if net.order("drain", mast)[0]:
                return False, "the drain was refused"
            time.sleep(5)
            say("drained;", net.brief())
        net.kill(mast)
    began = now()
    net.until(lambda: max(net.gaps(began).values()) > 25, option("--seconds", 150))
    say(net.brief(), "packets in the last 10 s:", net.air.senders(now() - 10))
    print(*(net.log(name, 3) for name in net.dark()[:2]), sep="\n")
    return max(net.gaps(began).values()) > 3, f"longest gaps {round(now() - began)} s on: {net.gaps(began)}"


main(story)
