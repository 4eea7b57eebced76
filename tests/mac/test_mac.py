"""What the radios' firmware does by itself, and what it leaves to relays."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.mac.radio import EVERYONE, FLOOD_HEAD, item
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.stamps import pack_horizon, pack_stamp
from tests.air.rig import FULL, line, order, play, seqs_sent, video


def test_a_payload_is_forwarded_a_whole_slot_after_it_was_heard_and_no_sooner():
    air = line()
    orders = {relay: order(air, [slot], frames=2) for relay, slot in {1: 12, 2: 14, 3: 15, 4: 17}.items()}
    inboxes = play(air, orders | {0: order(air, [10], video(9, b"picture"))})
    assert dict(air.sent()[["relay", "seq"]].tolist()) == {0: 9, 1: 9, 2: 9, 3: -1, 4: -1}
    assert inboxes[3].payloads == [b"picture"]
    play(air, {})
    assert dict(air.sent()[["relay", "seq"]].tolist()) == {1: -1, 2: -1, 3: 9, 4: 9}


def test_a_relay_is_woken_so_that_its_next_order_follows_on_and_it_has_heard_nothing_of_the_frame_before():
    air, woken = line(), {}
    play(air, {})
    batches = {1: air.compact([]), 2: b""}  # The wake after frame 0 is for frame 2.
    air.step(batches[1])
    batch = air.compact([(3, order(air, [], frames=3))])
    for seq in range(2, 5):
        waiting = dict(air.wakes())
        woken |= {air.frame: bytes(waiting[3])} if 3 in waiting else {}
        air.step(batch + air.compact([(2, order(air, [3], video(seq, b"seq %d" % seq)))]))
        batch = b""
    assert list(woken) == [4]
    assert [seq for seq in range(2, 5) if b"seq %d" % seq in woken[4]] == [2, 3]


def test_an_order_stands_for_its_frames_with_its_turn_and_then_lapses():
    air, sent = line(), []
    standing = {1: order(air, [5], frames=4, turn_slot=100, turn_wait=1, cycle=2)}
    for seq in range(6):
        play(air, {0: order(air, [10], video(seq, b"a"))} | (standing if seq == 0 else {}))
        sent += air.sent()[["frame", "slot", "seq"]][air.sent()["relay"] == 1].tolist()
    assert sent == [(0, 5, -1), (1, 5, 0), (1, 100, -1), (2, 5, 1), (3, 5, 2), (3, 100, -1)]


@pytest.mark.parametrize(
    ("stamp", "frames"),
    [
        pytest.param(Stamp(7, 0, 3, 0), [1, 2], id="up to its horizon"),
        pytest.param(Stamp(7, 0, 1, 0), [], id="not if it has expired"),
        pytest.param(Stamp(7, 9, 9, 0), [], id="not if it is empty"),
        pytest.param(Stamp(9, 3, 9, 7), [], id="not for another epoch"),
    ],
)
def test_radios_whose_leases_have_lapsed_all_resume_in_the_frame_of_a_new_stamp(stamp, frames):
    air, sent = line(), []
    waiting = {k: order(air, [2 * k], frames=5, lapsed=pack_horizon(7, 0)) for k in range(1, 6)}
    play(air, waiting)
    assert not len(air.sent())
    first, rest = pack_stamp(stamp, 1, 0)
    for _ in range(4):
        play(air, {0: order(air, [0], stamp=first, stamp_rest=rest)})
        sent += air.sent()[["frame", "relay"]][air.sent()["relay"] > 0].tolist()
    assert sent == [(frame, relay) for frame in frames for relay in range(1, 6)]


def test_a_stop_ends_a_standing_order():
    air = line()
    play(air, {relay: order(air, [relay], frames=4) for relay in (3, 5)})
    air.silence(3)
    air.resume(3)
    play(air, {})
    assert air.sent()["relay"].tolist() == [5]


@pytest.mark.parametrize("route", [mac.ALERT, mac.CALL, mac.TABLE, mac.FACT, mac.OFFER])
def test_no_load_of_notes_stops_the_base_layer(route):
    air, sent = line(), []
    for seq in range(200):
        load = [item(route, 1, 1, bytes(400)) for _ in range(3)]
        if route in (mac.ALERT, mac.FACT):
            load = [item(route, 1, 0, mac.FACT_HEAD.pack(k, seq, 0) + bytes(6)) for k in range(100)]
        play(air, {2: order(air, [0], video(seq, bytes(FULL), born=seq), *load, next_hop=1)})
        sent += [number for number in seqs_sent(air, 2) if number >= 0]
    assert sent == list(range(len(sent))) and len(sent) >= 200 - 17


def test_a_stamp_crosses_ordered_slots_in_one_frame_and_only_the_greatest_is_passed_on():
    air = line()
    orders = {relay: order(air, [2 * relay], stamp=3 if relay == 2 else 0) for relay in range(1, 6)}
    inboxes = play(air, orders | {0: order(air, [0], stamp=5)})
    assert [inbox.stamp for inbox in inboxes.values()] == [5] * 6
    assert [(place, firsts) for place, *_, firsts, _, _ in inboxes[3].heard] == [(2, 1), (4, 0)]


def test_a_flood_is_repeated_once_by_each_radio_and_a_much_older_one_by_none():
    def flood(serial):
        return item(mac.FLOOD, 0, EVERYONE, FLOOD_HEAD.pack(serial, 0, mac.EVERY_WARD) + b"rows")

    air, heard = line(), []
    for frame in range(6):
        items = {0: [flood(8)], 3: [flood(8), flood(4)]}.get(frame, [])
        inboxes = play(air, {r: order(air, [2 * r], *items * (r == 0)) for r in range(6)})
        heard += [(frame, relay) for relay, inbox in inboxes.items() for _ in inbox.notes]
    assert heard == [(0, relay) for relay in range(1, 6)]


def test_notes_go_only_to_their_addressee_or_to_everyone():
    air = line()
    inboxes = play(
        air, {2: order(air, [3], item(mac.CALL, 0, 3, b"you"), item(mac.CALL, 0, EVERYONE, b"all"))}
    )
    assert (inboxes[1].notes, inboxes[3].notes) == ([b"all"], [b"you", b"all"])


@pytest.mark.parametrize(
    ("wake_on", "route", "woken"),
    [
        (mac.ON_CALL, mac.CALL, True),
        (mac.ON_CALL, mac.OFFER, False),
        (mac.ON_CALL, mac.TABLE, False),
        (mac.ON_TABLE, mac.OFFER, True),
        (mac.ON_PACKET, mac.TABLE, True),
        (0, mac.CALL, False),
    ],
)
def test_a_sleeping_relay_is_woken_by_what_it_asked_to_be(wake_on, route, woken):
    air = line()
    orders = {3: order(air, [], frames=9, wake_on=wake_on), 2: order(air, [3], item(route, 0, 3, b"note"))}
    assert (3 in play(air, orders)) == woken


def test_a_relay_that_sleeps_through_news_is_woken_with_it_when_more_overtakes_it():
    air, first, second = line(), 1 << 32 | 7, 2 << 32
    orders = {3: order(air, [], frames=9, wake_on=mac.ON_CALL), 2: order(air, [3], stamp=first)}
    assert 3 not in play(air, orders)
    inbox = play(air, {2: order(air, [3], stamp=second)})[3]
    assert (inbox.overtaken, inbox.stamp) == (first, second)


@pytest.mark.parametrize("trouble", [None, "gap", "note", "piece", "silence", "no stamps"])
def test_trouble_cuts_a_long_order_short_but_never_to_less_than_a_short_one(trouble):
    """A gap in the video is none, since the radio mends it. With long naps, nor is a `piece` of a flood."""
    air, woken = line(), []
    for frame in range(12):
        seq = frame + (trouble == "gap" and frame > 0)
        note = item(mac.FLOOD, 0, EVERYONE, FLOOD_HEAD.pack(1, frame, mac.EVERY_WARD))
        items = [video(seq, b"picture"), *[note] * (trouble in ("note", "piece"))]
        orders = {2: order(air, [3], *items, stamp=1 + frame * (trouble != "no stamps"))}
        if not (frame and trouble == "silence"):
            orders[4] = order(air, [9], lease=20, flags=mac.PROMISE)
        if not frame:
            flags = mac.LONG_NAPS * (trouble == "piece")
            orders[3] = order(air, [], frames=16, wake_on=mac.ON_TROUBLE, next_hop=2, flags=flags)
        if 3 in play(air, orders):
            woken.append(air.frame + 1)
    assert woken[:1] == {"note": [4], "silence": [6], "no stamps": [6]}.get(trouble, [])


@pytest.mark.parametrize("trouble", [None, "news", "silence", "no video", "no lease"])
def test_a_relay_sleeps_past_its_check_only_if_the_radio_finds_all_calm(trouble):
    air, woken = line(), []
    for frame in range(34):
        is_late = frame > 7
        horizon = 10 if trouble == "no lease" else frame + 20
        stamp = horizon + ((trouble == "news" and is_late) << 32)
        items = [] if trouble == "no video" and is_late else [video(frame, b"picture")]
        orders = {2: order(air, [3], *items, stamp=stamp, stamp_rest=frame)}
        if not (is_late and trouble == "silence"):
            orders[4] = order(air, [9], lease=20, flags=mac.PROMISE)
        if not frame:
            orders[3] = order(air, [], frames=32, check_frames=16, next_hop=2)
        if 3 in play(air, orders):
            woken.append(air.frame + 1)
    assert woken[0] == (16 if trouble else 32)


@settings(max_examples=400, deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 680), st.integers(0, 255)), max_size=4),
    st.integers(0, 760),
    st.booleans(),
)
def test_a_damaged_order_never_puts_an_impossible_packet_on_the_air(damage, length, in_the_head):
    air = line()
    data = bytearray(order(air, [3, 9], item(mac.CALL, 0, 3, bytes(40)), video(1, bytes(FULL)), frames=3))
    for at, value in damage:
        data[at % (200 if in_the_head else len(data))] = value
    for orders in ({2: bytes(data[: length if length % 2 else None])}, {}, {}):
        play(air, orders)
        sent = air.sent()
        assert ((sent["slot"] < 120) & (sent["layer"] <= 5) & (sent["bytes"] <= 540)).all()


def test_a_listeners_call_does_not_wait_for_the_turns_that_a_flood_takes():
    chunks = [
        item(mac.FLOOD, 0, EVERYONE, FLOOD_HEAD.pack(8, place, mac.EVERY_WARD) + bytes(472))
        for place in range(3)
    ]
    air = line(2)
    turn = order(air, [], *chunks, item(mac.CALL, 0, 1, b"?" * 60), turn_wait=0, cycle=16)
    assert play(air, {0: turn})[1].notes == [b"?" * 60]
