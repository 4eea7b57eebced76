"""A drain that was given with --anyway while the way round was down is not given back after another drain.

The tester is a model. hall's link to dock is cut, and mill is drained with --anyway while head-end 0 is off.
The store is lost and goes on from head-end 0. park, which feeds nobody, is drained. Then head-end 1 starts.
--control gives park a guarantee instead.
"""

import time

from steps import roofs as r


def story():
    net = r.Net([*r.DIAMOND, "g0-park"], head_ends=2).launch(2)
    net.cut("hall", "dock")
    r.stop_head_end_0(net)
    r.must(net, "drain", "mill", "--anyway")
    r.lose_store(net)
    r.need(not net.drained(), "head-end 0 knew of the drain")
    r.must(net, *(("guarantee", "at-park", 0.8) if r.CONTROL else ("drain", "park")))
    net.start("h1")
    time.sleep(15)
    return "mill" not in net.drained(), f"drained: {net.drained()}; {net.status()['health']['text']}"


r.main(story)
