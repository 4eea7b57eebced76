from lanterncast.relay.neighbours import Neighbours
from lanterncast.relay.uplink import Reporter, Uplink
from lanterncast.wire.cable import AskFact, LinkFact, Quality
from lanterncast.wire.facts import ALERT, ask_summary, head, roster_pieces
from lanterncast.wire.notes import ALERTS, ASKS, ROSTER, split_notes

BESIDE_BEACON_AND_VIDEO = 12
NOW = 200_000


def at_gateway(*notes):
    uplink = Uplink(5)
    for kind, body in split_notes(b"".join(notes)):
        uplink.add(kind, body, NOW)
    return list(dict.fromkeys(Reporter(0, 5).report(uplink, NOW, Neighbours()).facts))


def test_an_alert_overtakes_a_storm_of_asks_in_the_smallest_room():
    uplink = Uplink(5)
    for origin in range(900):
        uplink.add(ASKS, head(origin, NOW) + ask_summary([5], 1, 5), NOW)
    uplink.add(ALERTS, head(4, NOW) + ALERT.pack(9, Quality.DOWN), NOW)
    assert at_gateway(uplink.take(BESIDE_BEACON_AND_VIDEO, 1)) == [LinkFact(4, NOW, 9, 9, (), ())]
    assert at_gateway(uplink.take(BESIDE_BEACON_AND_VIDEO, 1)) == [AskFact(0, NOW, (0, 0, 0, 0, 1), 1)]


def test_asks_from_one_relay_merge_to_the_latest_in_any_order():
    uplink = Uplink(5)
    for frame, asks in ((NOW - 9, [1, 1]), (NOW - 2, [2, 4]), (NOW - 5, [5, 5])):
        uplink.add(ASKS, head(7, frame) + ask_summary(asks, 3, 5), NOW)
    assert at_gateway(uplink.take(500, 1)) == [AskFact(7, NOW - 2, (0, 1, 0, 1, 0), 3)]


def test_a_hubs_roster_travels_in_pieces_that_cover_every_relay_once():
    heard = {relay: Quality.POOR if relay == 30 else Quality.GOOD for relay in range(0, 300, 3)}
    uplink = Uplink(5)
    for piece in roster_pieces(heard):
        uplink.add(ROSTER, head(1, NOW) + piece, NOW)
    facts = at_gateway(*(uplink.take(27, 1) for _ in range(uplink.waiting)))
    assert [relay for fact in facts for relay in range(fact.low, min(fact.high, 999) + 1)] == list(
        range(1000)
    )
    assert [relay for fact in facts for relay in fact.poor] == [30]
    assert {relay for fact in facts for relay in fact.good} == heard.keys() - {30}


def verdicts(heard_in, streaming=lambda frame: True):
    neighbours, found = Neighbours(), []
    neighbours.cycle_frames = 8
    for frame in range(1000):
        if heard_in(frame):
            neighbours.hear(3, 1, frame, streaming(frame))
        neighbours.judge(frame + 1)
        found += [(frame, quality) for quality in neighbours.changes.values()]
        neighbours.changes.clear()
    return found


def test_a_sender_is_down_after_five_silent_frames_and_up_as_soon_as_it_is_heard():
    assert verdicts(lambda frame: not 200 <= frame < 400) == [(204, Quality.DOWN), (400, Quality.GOOD)]


def test_a_sender_whose_lease_runs_out_raises_no_alarm():
    assert verdicts(lambda frame: frame < 200 or frame % 8 == 0, streaming=lambda frame: frame < 195) == []


def test_two_percent_loss_is_good_and_twenty_is_poor():
    assert verdicts(lambda frame: frame % 50) == []
    assert [quality for _, quality in verdicts(lambda frame: frame % 5)] == [Quality.POOR]


def test_a_dead_link_overtakes_the_alerts_that_heavy_loss_has_left_queued():
    uplink = Uplink(5)
    for origin in range(500):
        uplink.add(ALERTS, head(origin, NOW - 9) + ALERT.pack(900, Quality.POOR), NOW)
    uplink.add(ALERTS, head(400, NOW) + ALERT.pack(900, Quality.DOWN), NOW)
    assert at_gateway(uplink.take(BESIDE_BEACON_AND_VIDEO, 1)) == [LinkFact(400, NOW, 900, 900, (), ())]
