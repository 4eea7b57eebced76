"""A second `apply` that removes an idle link ends the watch on the first, which says "may be switched off".

The tester is a model. The first file removes the roof that feeds dock. The way round loses 15% of its
packets, so it is watched for 10 s, and fails in that time. Nobody gives --anyway. With --drain the first
order is a drain, and the second a file that removes the drained roof. --control leaves the second order out.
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
    ways_to_dock,
    without,
)


def story():
    net = Net([*DIAMOND, "g0-park", "mill-park", "hall-park"]).launch(3)
    roof, other = ways_to_dock(net)
    net.filter((other, "dock", LOSSY))
    time.sleep(12)
    if "--drain" in sys.argv:
        first, second = meanwhile(net, "drain", roof), without(net.mesh, roof)
    else:
        first = meanwhile(net, "apply", filed("first.json", without(net.mesh, roof)))
        second = without(net.mesh, roof, f"{other}-park")
    await_way_round(net, other)
    time.sleep(1)
    said = [] if CONTROL else meanwhile(net, "apply", filed("second.json", second))
    time.sleep(4)
    net.filter((other, "dock", THIN))
    dark_s = darkness(net, "dock")
    is_safe = any("may be switched off" in each.stdout for each in first + said)
    return dark_s > 5, f"called safe: {is_safe}; dock was dark for {dark_s} s of 20"


main(story)
