"""An order with --anyway on something else keeps the page from taking back an order that darkens a roof.

The tester is a model. In format 1, the roof that feeds dock is drained, and its lossy way round is watched.
Then a leaf that feeds nobody is drained with --anyway, and the way round fails. With --apply, in format 2, a
file removes the roof, and a second adds an access point. --control gives the second order without --anyway.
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
    must,
    need,
    ways_to_dock,
    without,
)


def story():
    net = Net([*DIAMOND, "g0-park"]).launch(3)
    roof, other = ways_to_dock(net)
    net.filter((other, "dock", LOSSY))
    if "--apply" in sys.argv:
        words = "apply", filed("first.json", mesh := without(net.mesh, roof))
        mesh["access_points"].append({"id": "tent", "relay": "g0", "asks": 1})
        second = "apply", filed("second.json", mesh)
    else:
        must(net, "releases", "--use-format=1")
        words, second = ("drain", roof), ("drain", "park")
    time.sleep(12)
    first = meanwhile(net, *words)
    await_way_round(net, other)
    must(net, *second, *["--anyway"] * (not CONTROL))
    need(not first, "the first order has ended")
    net.filter((other, "dock", THIN))
    dark_s = darkness(net, "dock")
    return dark_s > 5, f"dock was dark for {dark_s} s of 20"


main(story)
