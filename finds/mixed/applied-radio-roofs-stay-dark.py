"""`apply` adds radio roofs to a running network, and they never get video. No fault. Written by a model.

By default the network began over IP, and gains a mast with a fibre and one radio roof beyond it.
With `--street` it began as two radio roofs, and gains a street of six more.
`--control` gives the same final mesh to `setup`.
"""

import sys
import time

from rig import CONTROL, Net, main, mesh_of, now, say


def story():
    if "--street" in sys.argv:
        first, last = (
            mesh_of([(x, 0) for x in range(n)], [(x, x + 1) for x in range(n - 1)]) for n in (2, 8)
        )
    else:
        first = mesh_of([(0, 0), (5, 0)], [], [(0, 1)])
        last = mesh_of([(0, 0), (5, 0), (10, 0), (11, 0)], [(2, 3)], [(0, 1), (1, 2)])
    net = Net(last if CONTROL else first, wired=last)
    net.light()
    if not CONTROL:
        net.mesh = last
        code, said = net.order("apply", *net.files())
        if code:
            return False, "it was refused"
        time.sleep(2)
        due = [name for name in net.relays if f"sites/{name}.json" in said]
        net.stop(*(name for name in due if name in net.running))
        net.copy(*due)
        net.start(*due)
    time.sleep(30)
    say(net.brief(), "packets in the last 10 s:", net.air.senders(now() - 10))
    print(*(net.log(name, 3) for name in net.relays[-4:]), sep="\n")
    return max(net.gaps(now() - 10).values()) > 9, f"dark after 30 s: {net.dark()}"


main(story)
