"""F2621, W2622: a gateway sends no more than its line can carry up."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.relay import collector
from lanterncast.nodes.relay.collector import Collector
from lanterncast.nodes.relay.uplink import Uplink
from lanterncast.protocol.messages.cable import CONTROLLER, LEAN, AskFact, Feed, Report, Stamp
from lanterncast.protocol.net import cables
from lanterncast.protocol.net.way_up import LEAN_S, STANDING_S, WayUp
from tests.mac.shadow import config_of
from tests.net.test_routes import CONTROLLERS, GATEWAYS, LEADER, NOTICED_BEATS, End, Wiring
from tests.simulation.stories import sketch

GATEWAY, NEWS = GATEWAYS[0], AskFact(4, 1, (1,), 1)


@pytest.fixture
def line(monkeypatch):
    """What the kernel says of every cable, and the ways on which a message has gone with no copy."""
    line = SimpleNamespace(trip_s=0.01, is_backed_up=False, now_s=0, once=[])

    def send_once(end, data):
        line.once.append(end.way)
        end.send_packed(data)

    monkeypatch.setattr(End, "round_trip_s", property(lambda _: line.trip_s))
    monkeypatch.setattr(End, "is_backed_up", property(lambda _: line.is_backed_up))
    monkeypatch.setattr(End, "send_once", send_once)
    monkeypatch.setattr(cables, "time", SimpleNamespace(monotonic=lambda: line.now_s))
    return line


def queued(line):
    wiring, line.trip_s = Wiring(), 0.2
    wiring.beat(1)
    line.once.clear()
    return wiring


def test_f2621_a_report_takes_the_place_of_a_beat():
    wiring = Wiring()
    wiring.ways_used.clear()
    for frame in range(10):
        wiring.nodes[GATEWAY].send(CONTROLLER, Report(4, frame, []))
        wiring.beat(1)
    assert wiring.ways_used[GATEWAY, LEADER] == 10 and not wiring.nodes[GATEWAY]._detours


def test_f2621_a_gateway_sends_nothing_twice_until_long_after_its_line_had_a_queue(line):
    wiring, line.trip_s = queued(line), 0.01
    for line.now_s, copies_spared in ((LEAN_S - 1, 3), (LEAN_S + 1, 0)):
        wiring.beat(1)
        line.once.clear()
        assert wiring.hearers(GATEWAY, CONTROLLER, Report(4, 1, [])) == CONTROLLERS
        assert len(line.once) == copies_spared


def test_f2621_only_news_joins_a_backlog_or_goes_again_round_a_cut(line):
    wiring, line.is_backed_up = queued(line), True
    assert wiring.hearers(GATEWAY, CONTROLLER, Report(4, 1, [])) == []
    assert wiring.hearers(GATEWAY, CONTROLLER, news := Report(4, 2, [NEWS])) == CONTROLLERS
    line.is_backed_up = False
    wiring.hearers(GATEWAY, CONTROLLER, Report(4, 3, []))
    wiring.heard.clear()
    wiring.sever(GATEWAY, LEADER)
    wiring.beat(NOTICED_BEATS)
    assert wiring.heard[LEADER] == [news]


@pytest.mark.parametrize("is_backed_up", [False, True])
def test_a_line_that_has_only_grown_longer_gets_its_copies_back(is_backed_up):
    way_up = WayUp()
    for now_s in range(round(STANDING_S) + 3):
        way_up.note(now_s, 0.2 if now_s else 0.01, is_backed_up=is_backed_up)
    assert way_up.is_lean == is_backed_up


def test_f2621_a_large_citys_facts_are_repeated_only_as_there_is_room(monkeypatch):
    monkeypatch.setattr(collector, "read_fact", lambda kind, *_: AskFact(kind, 1, (1,), 1))
    known = Collector(0, 1)
    for origin in range(1000):
        known.hear(origin, b"", 1)
    assert len(known.report(4, 4).facts) > 1000 and len(known.report(8, 8).facts) > 40
    known.spare_facts = 0
    known.hear(1000, b"", 9)
    assert known.report(9, 9) is None and [fact.origin for fact in known.report(12, 12).facts] == [1000]
    known.spare_facts = 5
    assert len(known.report(16, 16).facts) == 1
    known.replay_soon()
    assert len(known.report(20, 20).facts) == 5


def test_w2622_a_gateway_whose_reports_are_late_is_fed_for_as_long_as_they_say_so():
    beliefs = Beliefs(sketch("ga"))
    for frame in range(200, 400, 4):
        beliefs.hear(frame, Report(0, frame - 100, [], fed_frame=min(frame - 100, 200)))
        assert beliefs.is_fed(frame) == (frame <= 320)
    beliefs.hear(400, Report(0, 200, [], fed_frame=200))  # It has come again, by a detour.
    assert not beliefs.is_fed(400)


@pytest.mark.parametrize(("cap", "trip_s", "beats"), [(LEAN, 0.2, 4), (None, 0.2, 20), (LEAN, 0.01, 20)])
def test_f2621_controllers_beat_seldom_on_a_line_that_has_a_queue_and_lacks_layers(line, cap, trip_s, beats):
    wiring, uplink = Wiring(), Uplink(None, MagicMock(config=config_of(sketch("ga"), 0, 2.5)))
    uplink.cables, line.trip_s = wiring.nodes[GATEWAY], trip_s
    wiring.beat(1)
    uplink.hear(Feed(Stamp(1, 0, 9, 0), (), [], 0, 1, cap))
    wiring.beat(NOTICED_BEATS)
    wiring.ways_used.clear()
    wiring.beat(20)
    assert wiring.ways_used[LEADER, GATEWAY] == beats and not uplink.cables._detours
