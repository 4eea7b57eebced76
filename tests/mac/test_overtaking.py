from lanterncast.mac.radio import ALERT, FACT, item
from tests.air.rig import line, order, play


def test_an_alert_overtakes_a_storm_of_facts_that_are_already_waiting():
    air = line()
    facts = [item(FACT, 0, 0, b"%20d" % number) for number in range(300)]
    play(air, {1: order(air, [3], *facts, next_hop=0)})

    inboxes = play(air, {1: order(air, [3], item(ALERT, 0, 0, b"down"), next_hop=0)})
    first, *others = inboxes[0].notes
    assert first == b"down" and others
