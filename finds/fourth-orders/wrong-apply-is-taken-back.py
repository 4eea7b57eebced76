"""Of two watched `apply`s the page takes back the harmless first, and then cannot take back the second.

The tester is a model. The first file removes the link that feeds dock. Its way round loses 15% and works, but
is watched for 10 s. The second removes the link that feeds park, whose way round is lossy too, and then
fails. Nobody gives --anyway. --control gives the second file only once the first has been called safe.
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
    filed,
    get,
    main,
    meanwhile,
    wait,
    ways_to_dock,
    without,
)


def story():
    net = Net([*DIAMOND, "g0-park", "mill-park"]).launch(3)
    roof, other = ways_to_dock(net)
    net.filter((other, "dock", LOSSY), ("mill", "park", LOSSY))
    time.sleep(12)
    first = meanwhile(net, "apply", filed("first.json", without(net.mesh, f"{roof}-dock")))
    await_way_round(net, other)
    if CONTROL:
        wait(lambda: first and not first[0].returncode, 30, "the first file is in force")
    meanwhile(net, "apply", filed("second.json", without(net.mesh, f"{roof}-dock", "g0-park")))
    await_way_round(net, "mill", "park")
    net.filter((other, "dock", LOSSY), ("mill", "park", THIN))
    dark_s = darkness(net, "park", 25)
    links = ["-".join(each["ends"]) for each in get(net.url + "/mesh")["backhaul"]]
    return dark_s > 5, f"park was dark for {dark_s} s of 25; the links are {links}"


main(story)
