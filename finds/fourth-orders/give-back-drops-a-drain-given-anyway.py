"""A drain that was given with --anyway is not given back, once any other roof has been drained since.

The tester is a model. mill, the only way to dock, is drained with --anyway while head-end 0 is off. The store
is lost and goes on from head-end 0. park, which feeds nobody, is drained. Then head-end 1 starts. --control
gives park a guarantee instead.
"""

import time

from roofs import CONTROL, Net, lose_store, main, must, need, stop_head_end_0


def story():
    net = Net(["g0-mill", "mill-dock", "g0-park"], head_ends=2).launch(2)
    stop_head_end_0(net)
    must(net, "drain", "mill", "--anyway")
    lose_store(net)
    need(not net.drained(), "head-end 0 knew of the drain")
    must(net, *(("guarantee", "at-park", 0.8) if CONTROL else ("drain", "park")))
    net.start("h1")
    time.sleep(15)
    return "mill" not in net.drained(), f"drained: {net.drained()}; {net.status()['health']['text']}"


main(story)
