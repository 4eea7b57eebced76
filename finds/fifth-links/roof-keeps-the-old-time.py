"""All clocks are set back, the head-end later stalls for 1.2 s, and roofs over IP stay dark. By a model.

    r3 ═ r0 (gateway) ═ r1 ═ r2 (gateway)

`--step S` gives the step, and `--control` leaves it out. `--kill` restarts the head-end instead.
`--stall S` gives the stall.
"""

import signal
import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, option, say


def story():
    net = Net(mesh_of([(0, 0), (5, 0), (10, 0), (0, 5)], [], [(0, 1), (1, 2), (0, 3)], (0, 2)))
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    for name in net.everything:
        net.set_clock(name, 0 if CONTROL else option("--step", -5.0))
    time.sleep(3)
    assert not net.dark(), net.brief()
    if "--kill" not in sys.argv:
        net.signal("head-end", signal.SIGSTOP)
        time.sleep(option("--stall", 1.2))
        net.signal("head-end", signal.SIGCONT)
    else:
        net.kill("head-end")
        net.start("head-end")
    began = now()
    time.sleep(option("--seconds", 60))
    say(net.brief(), dict(net.restarts()))
    print(*(net.log(name, 5) for name in net.relays), sep="\n")
    return max(net.gaps(began).values()) > 10, f"longest gaps since then: {net.gaps(began)}"


main(story)
