"""F2801 on real roofs over IP: 14 of 16 gateways lose their route to the head-end, and the rest suffer.

Written by a model, as tester. The delay is 10 s. `--control` kills those gateways instead.
"""

import sys
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "third-speed"))
from rig import CONTROL, City, main, sh


def story(folder):
    gateways = [f"g{n}" for n in range(16)]
    links = [("g0", other) for other in gateways[2:]] + [("g1", "hall")]
    city = City(folder, links, gateways, frame_ms=10, setup=["--delay=10"])
    city.launch(["g1", "hall"], within_s=150, settle_s=12)
    head_end = [psutil.Process(pid) for pid in city.pids("h0")]

    def follow(title, seconds):
        for each in head_end:
            each.cpu_percent()
        since = city.follow(title, seconds)
        print(f"the head-end took {sum(each.cpu_percent() for each in head_end):.0f}% of a core")
        return since

    follow("before", 5)
    city.healthy(2)
    for n in range(2, 16):
        if CONTROL:
            city.kill(f"g{n}")
        else:
            sh("ip", "-netns", "h0", "route", "add", "blackhole", f"10.0.0.{10 + n}")
    gap, pictures, mbps = city.seen("g1", follow("after", 35))
    return gap > 1 or mbps < 1, f"an untouched gateway: gap {gap:.1f} s, {pictures:.0f}/s, {mbps:.1f} Mbps"


main(story)
