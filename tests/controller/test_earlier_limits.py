"""Two fault tests with the limits that they had in 0.3.0."""

import pytest

from lanterncast.controller.beliefs import Beliefs
from lanterncast.wire.cable import LinkState
from tests.controller.test_beliefs import CITY, down_after, loses, lost
from tests.controller.test_rescue import DOWN, MESH, A, B, G, P, Q, Watch, X, about


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K7")
def test_k7_in_bursts_the_silence_of_those_behind_a_cut_calls_the_rescue_within_30_frames():
    watch = Watch()
    watch.darkness.many = 2
    watch.after(1, about(MESH, G, X, watch.frame, DOWN), about(MESH, G, P, watch.frame, DOWN))
    watch.after(1, *(about(MESH, G, relay, watch.frame, LinkState(0.1, 100)) for relay in (X, P)))
    watch.after(50, watch.page(A, lost=[B]), watch.page(P, lost=[Q]))
    assert watch.starts == []
    if not watch.after(30):
        pytest.fail("no rescue")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K8")
def test_links_that_come_back_soon_with_only_a_drizzles_loss_delay_no_later_failure():
    beliefs = Beliefs(CITY)
    for frame, other in ((100, 1), (200, 2)):
        down_after(beliefs, frame, lost(4, other, frame))
        down_after(beliefs, frame + 10, loses(4, other, frame + 10, 0.02))
        assert not beliefs.links.reported
    if (3, 4) not in down_after(beliefs, 300, lost(4, 3, 300)):
        assert (3, 4) in down_after(beliefs, 340)
        pytest.fail("the failure is believed 0.4 s late")
