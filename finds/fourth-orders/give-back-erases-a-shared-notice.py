"""A give-back cuts up a notice for two places, and erases it at one. No order is given after the loss.

The tester is a model. A notice stands at mill and hall, and both head-ends have it. A second, at mill alone,
is confirmed while head-end 0 is off. The store is lost and goes on from head-end 0, and then head-end 1
starts. --control leaves head-end 0 running until the loss.
"""

import time

from roofs import CONTROL, Net, lose_store, main, must, need, stop_head_end_0


def story():
    net = Net(["g0-mill", "g0-hall", "mill-hall"], head_ends=2).launch(2)

    def shown():
        return {roof: sorted(net.notices(roof)) for roof in ("mill", "hall")}

    must(net, "notice", "en=Leave by the east gate", "--seconds=3600", "--at=at-mill", "--at=at-hall")
    if not CONTROL:
        stop_head_end_0(net)
    must(net, "notice", "en=The bar is closed", "--seconds=3600", "--at=at-mill")
    if CONTROL:
        stop_head_end_0(net)
    time.sleep(3)
    need(len((before := shown())["mill"]) == 2, f"mill does not show both: {before}")
    lose_store(net)
    net.start("h1")
    time.sleep(15)
    return shown() != before, f"the roofs showed {before}, and show {shown()}"


main(story)
