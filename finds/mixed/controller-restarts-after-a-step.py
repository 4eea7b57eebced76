"""All clocks step by a second together, and later the controllers restart one at a time. By a model.

Their clocks are right, and the same as everybody's. Yet they wait for good, and no order can be stored.
The network is three roofs over IP. `--step S` gives another step than -1 s, and `--control` none.
"""

import time

from rig import CONTROL, Net, main, mesh_of, option, say


def story():
    net = Net(mesh_of([(0, 0), (5, 0), (5, 5)], [], [(0, 1), (0, 2), (1, 2)]), controllers=3)
    for name in net.everything:
        net.set_clock(name, 0)
    net.light()
    for name in net.everything:
        net.set_clock(name, 0 if CONTROL else option("--step", -1.0))
    time.sleep(5)
    say("stepped;", net.brief())
    for name in net.controllers:
        net.stop(name)
        net.start(name)
        time.sleep(8)
        say(name, "restarted;", net.brief())
    time.sleep(10)
    code, said = net.order("drain", "r1")
    say(net.brief())
    print(*(net.log(name, 3) for name in net.controllers), sep="\n")
    return code != 0, f"18 s after the last restart, `drain` exits {code}: {said}"


main(story)
