from lanterncast.relay.asking import Asking
from lanterncast.wire.requests import AT_ONCE


def test_f23_a_switch_after_minutes_without_a_request_forgets_the_feeders():
    asking = Asking(1, lambda neighbour: 0, lambda: {1: 1, 2: 1}, [])
    asking.feeders = {1: 1.0, 2: 1.0}
    asking.ask({7: 0}, (), 8, AT_ONCE, 60_000)
    asking.switched()
    assert not asking.feeders
