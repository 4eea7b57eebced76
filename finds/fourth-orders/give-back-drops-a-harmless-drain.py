"""One drain that cannot be given back takes every other drain of that copy with it.

The tester is a model. mill and park are drained while head-end 0 is off. Nobody is fed through park. The
store is lost and goes on from head-end 0, and hall is drained, which rules out mill's drain. Then head-end 1
starts. --control leaves hall's drain out.
"""

import time

from roofs import CONTROL, DIAMOND, Net, lose_store, main, must, need, stop_head_end_0


def story():
    net = Net([*DIAMOND, "g0-park"], head_ends=2).launch(2)
    stop_head_end_0(net)
    must(net, "drain", "park")
    must(net, "drain", "mill")
    lose_store(net)
    need(not net.drained(), "head-end 0 knew of the drains")
    if not CONTROL:
        must(net, "drain", "hall")
    net.start("h1")
    time.sleep(15)
    return "park" not in net.drained(), f"drained: {net.drained()}; {net.status()['health']['text']}"


main(story)
