"""A proof that had to wait for a majority is stored after the way round has failed, and ends the watch.

The tester is a model. The roof that feeds dock is drained, and two controllers are then away for some 15 s.
The way round works at first, and fails before they return. The drain has not been called safe by then. With
--pause they are paused, and not killed. With --long they return 10 s later. --control lets the way round fail
at once.
"""

import signal
import sys
import time

from roofs import (
    CONTROL,
    DIAMOND,
    THIN,
    Net,
    await_way_round,
    darkness,
    main,
    meanwhile,
    need,
    say,
    ways_to_dock,
)


def story():
    net = Net(DIAMOND).launch(3)
    roof, other = ways_to_dock(net)
    away = [name for name in net.controllers if name != f"c{net.status()['leader']}"]
    meanwhile(net, "drain", roof)
    await_way_round(net, other)
    time.sleep(1)
    net.signal(signal.SIGSTOP, *away) if "--pause" in sys.argv else net.kill(*away)
    time.sleep(0 if CONTROL else 10)
    net.filter((other, "dock", THIN))
    time.sleep(15 if CONTROL or "--long" in sys.argv else 5)
    say((status := net.status())["drained"], status["waiting_orders"])
    need(not status["drained"][0]["safe_to_switch_off"], "it has been called safe")
    net.signal(signal.SIGCONT, *away) if "--pause" in sys.argv else net.start(*away)
    time.sleep(10)
    dark_s = darkness(net, "dock", 15)
    return bool(net.drained()) and dark_s > 4, f"drained: {net.drained()}; dock was dark for {dark_s} s of 15"


main(story)
