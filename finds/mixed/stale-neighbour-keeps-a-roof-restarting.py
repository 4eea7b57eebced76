"""A roof comes back between the video and a neighbour that has true time but no video. By a model.

    r0 (gateway) ═ r1 ═ r2 ~ r3         ═ backhaul, ~ radio

The link from r0 to r1 takes 60 ms, as the mesh file says. r1 is off for 8 s, and is started again.
`--delay MS` gives another delay. With `--control` r2 to r3 is backhaul too, so that r2 has no true time.

With `--gateway` all links are plain IP, with the frames that `import --over-ip` gives. Then r2 is a second
gateway whose cable is cut, except in the control.
"""

import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, option, say

DELAY_MS = option("--delay", 60)


def story():
    places, lines, last = [(n, 0) for n in range(4)], [(0, 1), (1, 2)], [(2, 3)]
    mesh = mesh_of(places, [], lines + last) if CONTROL else mesh_of(places, last, lines)
    if has_gateway := "--gateway" in sys.argv:
        mesh = mesh_of(places, [], lines + last, gateways=(0, 2))
        mesh["radio"] |= {"frame_ms": 25, "slots": 120, "slot_bytes": 1290, "guard_us": 8.0}
        mesh["layers"] = [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}]
    mesh["backhaul"][0]["delay_ms"] = DELAY_MS
    net = Net(mesh)
    net.delay("r0", "r1", DELAY_MS)
    net.light()
    if has_gateway and not CONTROL:
        net.cut |= {("ip", "r2", other) for other in net.head_ends + net.controllers}
        net.wire()
        time.sleep(8)
        assert not net.dark(), net.brief()
    net.kill("r1")
    time.sleep(8)
    net.start("r1")
    began = now()
    time.sleep(30)
    say(net.brief())
    print(net.log("r1", 3))
    gaps = net.gaps(began)
    return max(gaps.values()) > 5, f"longest gaps in 30 s {gaps}; restarts {dict(net.restarts())}"


main(story)
