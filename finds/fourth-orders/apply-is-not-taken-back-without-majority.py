"""The take-back of an `apply` is refused while there is no majority, and is not tried again.

The tester is a model. A file removes the roof that feeds dock, and its lossy way round is watched. Two
controllers restart, and are away for 6 s, in which the way round fails. With --drain the order is a drain.
--control leaves the controllers running.
"""

import sys
import time

from roofs import (
    CONTROL,
    DIAMOND,
    LOSSY,
    THIN,
    Net,
    await_way_round,
    darkness,
    filed,
    main,
    meanwhile,
    wait,
    ways_to_dock,
    without,
)


def story():
    net = Net(DIAMOND).launch(3)
    roof, other = ways_to_dock(net)
    net.filter((other, "dock", LOSSY))
    time.sleep(12)
    words = (
        ("drain", roof) if "--drain" in sys.argv else ("apply", filed("new.json", without(net.mesh, roof)))
    )
    meanwhile(net, *words)
    await_way_round(net, other)
    away = [] if CONTROL else [name for name in net.controllers if name != f"c{net.status()['leader']}"][:2]
    net.kill(*away)
    time.sleep(1)
    net.filter((other, "dock", THIN))
    time.sleep(5)
    net.start(*away)
    wait(lambda: net.status()["majority"], 30, "the majority is back")
    time.sleep(8)
    dark_s = darkness(net, "dock")
    return dark_s > 5, f"dock was dark for {dark_s} s of 20, from 8 s after the majority was back"


main(story)
