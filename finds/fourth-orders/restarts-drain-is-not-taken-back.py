"""`drain` says "has been taken back" while its drain darkens a roof, if `restart` drained it first.

The tester is a model. `restart` drains the roof that feeds dock, and its lossy way round is watched. An
operator drains the same roof, without --anyway, and the way round fails. --control leaves `restart` out.
"""

import time

from roofs import (
    CONTROL,
    DIAMOND,
    LOSSY,
    THIN,
    Net,
    await_way_round,
    darkness,
    main,
    meanwhile,
    wait,
    ways_to_dock,
)


def story():
    net = Net(DIAMOND).launch(3)
    roof, other = ways_to_dock(net)
    net.filter((other, "dock", LOSSY))
    time.sleep(12)
    if not CONTROL:
        meanwhile(net, "restart", "--roofs", roof, *net.restarter())
        wait(lambda: net.status()["drained_by_restart"], 20, "`restart` has drained it")
    said = meanwhile(net, "drain", roof)
    wait(lambda: net.drained() and not net.status()["drained_by_restart"], 9, "the drain is the operator's")
    await_way_round(net, other)
    net.filter((other, "dock", THIN))
    wait(lambda: said, 30, "`drain` has ended")
    time.sleep(6)
    dark_s = darkness(net, "dock")
    return dark_s > 5, f"drained: {net.drained()}; dock was dark for {dark_s} s of 20"


main(story)
