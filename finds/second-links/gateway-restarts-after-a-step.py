"""F2420: after a step of all clocks, one of two gateways that restarts stays dark, though its clock is right.

Four roofs in a line over IP, with a gateway at each end. Every wall clock steps by the same 5 s, and then
gateway k restarts. Later g is killed, which leaves k as the only way in.
--control leaves the step out. The tester is a model.
"""

import time

from clocks import set_clock
from rig import CONTROL, City, main


def story(folder):
    city = City(folder, [("g", "a"), ("a", "b"), ("b", "k")], ["g", "k"], imported=True)
    machines = [*city.cabled, *city.roofs]
    for name in machines:
        set_clock(city, name, 0)
    city.launch(watched=["a", "k"], settle_s=5)
    city.healthy(3)
    for name in machines:
        set_clock(city, name, 0 if CONTROL else 5)
    city.follow("the clocks agree with each other", 4)
    city.kill("k")
    city.start("k")
    since = city.follow("gateway k has restarted", 20)
    gap_s = city.seen("k", since, time.monotonic())[0]
    print(*(folder / "k.log").read_text().splitlines()[-4:], sep="\n")
    city.kill("g")
    starved_s = city.starved("a", city.follow("gateway g is killed", 15))
    return gap_s > 10, (
        f"viewers at k had no picture for {gap_s:.1f} of 20 s; with g killed, a starved {starved_s:.1f} s"
    )


main(story)
