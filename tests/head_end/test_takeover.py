"""What a successor needs of the head-end before it, and of the controllers."""

import pytest
from msgspec.structs import replace

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.head_end.paired_station import PairedStation
from lanterncast.protocol.messages.cable import Commit, Committed, Detour, Grant, Word
from lanterncast.tools.maps.generate import generate_city
from tests.messages.pages import asking, page_of, take
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark

CITY = generate_city(200, seed=1)


def commit(epoch, shift):
    rows = tuple(Row(None, (((relay + shift) % 100,),), ()) for relay in range(len(CITY.relays)))
    return Committed(Commit(Plan(epoch, 2, rows), CITY.fingerprint, 40, 40), nonce=7)


def test_d19_no_relay_keeps_a_row_that_a_predecessor_announced_and_never_stamped():
    """Epoch 3 changes every row and epoch 5 changes them back. The tenure ends just as 3 is announced."""
    first, relay = HeadEnd(CITY, 7, 0, paired=True), page_of(CITY, 0)

    def play(head_end, frames):
        for frame in frames:
            head_end.approved_epoch = head_end.legacy.epoch if head_end.legacy else 0  # A round trip late.
            take(relay, feed.chunks if (feed := head_end.tick(frame)) else ())
            if not relay.whole_epoch:
                head_end.hear_report(asking(CITY.gateways[0]))

    first.hear(commit(1, 0))
    play(first, range(50))
    first.hear(commit(3, 1))
    told = first.legacy
    play(first, [50])  # Its claim of this frame is lost.
    assert relay.whole_epoch == 3

    second = HeadEnd(CITY, 8, 90, told, paired=True)
    second.hear(commit(1, 0))
    play(second, range(90, 100))
    second.hear(commit(5, 0))
    play(second, range(100, 200))
    assert second.running_epoch == 5
    assert relay.own_row(5).slots == commit(5, 0).commit.plan.rows[0].slots


def test_t29_a_standby_that_missed_a_commit_gets_it_from_the_one_controller_that_is_left(tmp_path):
    with running(sketch("gabc", "gdc"), tmp_path, head_ends=2, reserve=False) as city:
        city.do("isolate", head_ends=["standby"])
        before = city.plan.epoch
        city.do("kill", relays=["busiest"])
        city.wait(2)
        assert city.plan.epoch > before
        city.do("kill", head_end=True, controllers=[0, 1])
        city.do("rejoin", head_end=True)
        city.wait(2.5)
        assert city.head_ends[1].head_end and not dark(city)


def test_t33_head_ends_that_cannot_reach_each_other_find_a_controller_that_reaches_both():
    station = PairedStation(sketch("ga"), 7, 0, head_end_index=0, controllers=3)

    def go_betweens(frame):
        for number in range(3):
            station.hear(Grant(f"controller {number}", 0, 0, frame, False, None))
        return {to for to, message in station.tick(frame, ()) if isinstance(message, Detour)}

    assert go_betweens(100) == {"controller 0", "controller 1", "controller 2"}
    word = Word(103, False, False, frozenset(), (), 0, False, None, None)
    station.hear(Detour(0, replace(word, controllers=frozenset({"controller 1", "controller 2"}))))
    assert go_betweens(104) == {"controller 1"}


@pytest.mark.parametrize("standby", ["is off", "stalls", "runs"])
def test_d2242_one_head_end_records_while_no_gateway_lives(tmp_path, standby):
    def encoding():
        return [bool(each and (each.ladder or each.unaired_ladder)) for each in stations]

    with running(sketch("gab"), tmp_path, head_ends=2, clean=False) as city:
        stations = [city.head_ends[0], city.head_ends[1]]
        for station in stations:
            station.has_recording = True
        city.do("kill", relays=["g"])
        if standby != "runs":
            city.do("pause", head_ends=["standby"])
        for tenth in range(50):
            if tenth == 15 and standby == "stalls":
                city.do("resume", head_end=True)
            city.wait(0.1)
            assert encoding()[0]
        assert encoding() == [True, False]
        city.do("restart", relays=["g"])
        city.wait(4)
        assert [each.unaired_ladder for each in stations] == [None, None] and not dark(city)
