"""A roof's radio is unplugged, and the roof stops its backhaul as well. Written by a model.

    r0 (gateway) ═ r1 ═ r2         ═ backhaul
                    ~ r3           ~ radio

r1 is started again whenever it ends, as by its systemd unit. With `--control` the interface only goes down.
"""

import time

from rig import CONTROL, Net, ip, main, mesh_of, now, say


def story():
    net = Net(mesh_of([(0, 0), (5, 0), (10, 0), (5, 1)], [(1, 3)], [(0, 1), (1, 2)]))
    net.light()
    ip("link set radio0 down" if CONTROL else "link delete radio0", inside="r1")
    began = now()
    while now() < began + 30:
        time.sleep(0.5)
        if net.running["r1"].poll() is not None:
            net.start("r1")
    say(net.brief())
    print(net.log("r1", 3))
    gaps = net.gaps(began)
    return max(gaps["r1"], gaps["r2"]) > 3, f"longest gaps in 30 s: {gaps}"


main(story)
