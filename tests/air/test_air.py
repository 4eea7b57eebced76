"""The air against the radio model, driven with hand-made orders."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.mac.radio import (
    DOZE,
    ENTRY,
    EVERYONE,
    FORWARD,
    HEARD,
    INBOX,
    ORDER,
    RUN,
    SEND,
    SLEEP,
    STAND,
)
from lanterncast.model.mesh import DEFAULT_LAYERS, Mesh, Radio, Site
from lanterncast.testbed.air import Air
from lanterncast.wire.notes import note, split_notes

FRAME_NS = 10_000_000


def line(relays=6, gap_m=1000, **options):
    """Relays in a row, too far apart to interfere except within two links."""
    sites = tuple(Site(f"r{k}", k * gap_m, 0, gateway=k == 0) for k in range(relays))
    links = tuple((k, k + 1) for k in range(relays - 1))
    mesh = Mesh("line", Radio(interference_m=500), DEFAULT_LAYERS, sites, links, ())
    air = Air(mesh, **{"seed": 1, "offset_ms": 0, "drift_ppm": 0, "owned": range(relays), **options})
    for relay in range(relays):
        air.boot(relay)
    return air


def order(air, *entries, late_ns=0, sleep=1, mode=SLEEP):
    head = ORDER.pack(air.frame * FRAME_NS + late_ns, FRAME_NS, 7, sleep, mode, len(entries), b"")
    return head + b"".join(entries)


def send(slot, payload=b"", seq=0, notes=b"", action=SEND):
    return ENTRY.pack(slot, 1, action, seq, len(notes), len(payload)) + notes + payload


def forward(slot):
    return send(slot, action=FORWARD)


def play(air, orders):
    """One frame. Returns each woken relay's senders heard, payloads and notes."""
    air.step(air.compact(list(orders.items())))
    return {relay: unpack(inbox) for relay, inbox in air.wakes()}


def unpack(inbox):
    _, heard, runs, _ = INBOX.unpack_from(inbox)
    at = INBOX.size + heard * HEARD.size
    records, payloads = list(HEARD.iter_unpack(inbox[INBOX.size : at])), []
    for _ in range(runs):
        *_, size = RUN.unpack_from(inbox, at)
        at += RUN.size + size
        payloads.append(bytes(inbox[at - size : at]))
    return {"heard": records, "payloads": payloads, "notes": list(split_notes(bytes(inbox[at:])))}


def receivers(inboxes):
    return [relay for relay, inbox in inboxes.items() if inbox["payloads"]]


def test_a_packet_reaches_live_neighbours_over_uncut_links_and_nobody_else():
    air = line()
    assert receivers(play(air, {2: order(air, send(3, b"one", 1))})) == [1, 3]
    air.set_cut([(1, 2)], True)
    assert receivers(play(air, {2: order(air, send(3, b"two", 2))})) == [3]
    air.silence(3)
    assert receivers(play(air, {2: order(air, send(3, b"three", 3))})) == []
    assert len(air.lost()) == 0


def test_interferers_in_one_slot_are_lost_to_all_their_neighbours_but_distant_relays_share_it():
    air = line()
    assert receivers(play(air, {1: order(air, send(3, b"a", 1)), 3: order(air, send(3, b"b", 2))})) == []
    assert sorted(air.lost()[["sender", "relay"]].tolist()) == [(1, 0), (1, 2), (3, 2), (3, 4)]
    both = play(air, {1: order(air, send(3, b"c", 3)), 4: order(air, send(3, b"d", 4))})
    assert receivers(both) == [0, 2, 3, 5]
    assert air.collisions == 2


@pytest.mark.parametrize(("late_ns", "collisions"), [(7_900, 0), (8_100, 2)])
def test_neighbouring_slots_collide_once_the_guard_is_used_up(late_ns, collisions):
    air = line()
    play(air, {1: order(air, send(3, b"a", 1), late_ns=late_ns), 2: order(air, send(4, b"b", 2))})
    assert air.collisions == collisions
    assert air.sent()["error_ns"].tolist() == pytest.approx([late_ns, 0], abs=1)


def test_a_late_last_slot_spoils_the_first_of_the_next_frame():
    air = line()
    play(air, {1: order(air, send(119, b"a", 1), late_ns=20_000)})
    assert receivers(play(air, {2: order(air, send(0, b"b", 2))})) == []


def test_a_payload_crosses_ordered_slots_in_one_frame_and_waits_at_a_wrap():
    air = line()
    slots = {1: 11, 2: 12, 3: 5}
    orders = {0: order(air, send(10, b"picture", 9))} | {r: order(air, forward(s)) for r, s in slots.items()}
    inboxes = play(air, orders)
    assert receivers(inboxes) == [1, 2, 3]
    assert inboxes[3]["payloads"] == [b"picture"]
    assert dict(air.sent()[["relay", "seq"]].tolist()) == {0: 9, 1: 9, 2: 9, 3: -1}


def test_notes_go_only_to_their_addressee_or_to_everyone():
    air = line()
    inboxes = play(air, {2: order(air, send(3, notes=note(1, 3, b"you") + note(2, EVERYONE, b"all")))})
    assert inboxes[1]["notes"] == [(2, b"all")]
    assert inboxes[3]["notes"] == [(1, b"you"), (2, b"all")]


def test_an_order_for_a_past_frame_or_with_too_many_bytes_sends_nothing():
    air = line()
    stale = order(air, send(3, b"a", 1))
    play(air, {})
    play(air, {2: stale, 4: order(air, send(3, bytes(500), 1, notes=note(1, 3, bytes(9))))})
    assert len(air.sent()) == 0


def test_a_sleeping_relay_gets_everything_when_it_wakes():
    air = line()
    play(air, {3: order(air, sleep=4)})
    for seq in (1, 2):
        assert 3 not in play(air, {2: order(air, send(3, bytes([seq]), seq))})
    assert play(air, {})[3]["payloads"] == [b"\x01", b"\x02"]


@pytest.mark.parametrize(("mode", "kind", "woken"), [(SLEEP, 1, True), (SLEEP, 5, False), (DOZE, 1, False)])
def test_an_urgent_note_wakes_a_sleeping_relay_but_not_a_dozing_one(mode, kind, woken):
    air = line()
    orders = {3: order(air, sleep=9, mode=mode), 2: order(air, send(3, notes=note(kind, 3, b"table")))}
    assert (3 in play(air, orders)) == woken


def test_a_dozing_relay_is_woken_a_frame_early_and_hears_that_frame_next_time():
    air, early = line(), {}
    orders = {3: order(air, sleep=3, mode=DOZE)}
    for seq in range(6):
        batch = air.compact([(2, order(air, send(3, bytes([seq]), seq))), *orders.items()])
        orders = {}
        for relay, inbox in air.early_wakes():
            early[air.frame] = (relay, INBOX.unpack_from(inbox)[3], b"".join(unpack(inbox)["payloads"]))
            orders[relay] = order(air, send(9), late_ns=FRAME_NS, sleep=3, mode=DOZE)
        air.step(batch)
        assert (3 in air.sent()["relay"]) == (seq == 3)
        assert 3 not in dict(air.wakes())
    assert early == {2: (3, 1, b"\0\1"), 5: (3, 1, b"\2\3\4")}


def test_only_full_payloads_are_joined_into_a_run():
    air, sizes = line(), [500, 500, 7, 7, 500]
    packets = [send(seq, bytes([seq]) * size, seq) for seq, size in enumerate(sizes)]
    assert list(map(len, play(air, {2: order(air, *packets)})[3]["payloads"])) == [1007, 7, 500]


def test_a_standing_order_forwards_for_its_frames_and_then_lapses():
    air = line()
    standing, heard_from_1 = {1: order(air, forward(5), sleep=3, mode=STAND)}, []
    for seq in range(1, 5):
        play(air, {0: order(air, send(10, bytes([seq]), seq))} | (standing if seq == 1 else {}))
        heard_from_1 += air.sent()["seq"][air.sent()["relay"] == 1].tolist()
    assert heard_from_1 == [-1, 1, 2]


def test_an_urgent_note_or_a_stop_ends_a_standing_order():
    air = line()
    orders = {relay: order(air, forward(relay), sleep=4, mode=STAND) for relay in (1, 3, 5)}
    assert 1 in play(air, orders | {0: order(air, send(10, notes=note(1, 1, b"wake up")))})
    air.silence(3)
    air.resume(3)
    play(air, {})
    assert air.sent()["relay"].tolist() == [5]


def test_the_echo_of_a_note_to_everyone_is_delivered_but_wakes_nobody():
    air, news, more = line(), note(1, EVERYONE, b"chunk number 1"), note(1, EVERYONE, b"another chunk")

    def standing():
        return {1: order(air, forward(1), sleep=4, mode=STAND)}

    assert 1 in play(air, standing() | {0: order(air, send(10, notes=news))})
    assert 1 not in play(air, standing() | {2: order(air, send(10, notes=news))})
    assert len(play(air, {0: order(air, send(10, notes=more))})[1]["notes"]) == 2


def test_loss_and_reading_noise_have_the_stated_sizes():
    air = line()
    air.set_loss(0.2, [(0, 1)])
    lost, errors = [], []
    for frame in range(2000):
        inboxes = play(air, {1: order(air, send(0))})
        lost += air.lost()["relay"].tolist()
        errors.append(inboxes[2]["heard"][0][3] - frame * FRAME_NS)
    assert set(lost) == {0}
    assert 340 < len(lost) < 460
    assert 90 < np.std(errors) < 110
    assert max(map(abs, errors)) <= 401


def test_shards_play_the_same_frames_as_one_air():
    options = {"offset_ms": 0.01, "drift_ppm": 20}
    whole, left, right = (line(owned=owned, **options) for owned in (range(6), [0, 2, 4], [1, 3, 5]))
    for air in (whole, left, right):
        air.set_loss(0.3)
    for seq in range(100):
        orders = {0: order(whole, send(1, bytes([seq]) * 500, seq))}
        orders |= {relay: order(whole, forward(2 * relay + 1)) for relay in range(1, 6)}
        shares = [[(relay, orders[relay]) for relay in range(first, 6, 2)] for first in (0, 1)]
        batch = left.compact(shares[0]) + right.compact(shares[1])
        expected = play(whole, dict(shares[0] + shares[1]))
        left.step(batch)
        right.step(batch)
        assert {relay: unpack(inbox) for air in (left, right) for relay, inbox in air.wakes()} == expected
        assert left.lost().tolist() == right.lost().tolist() == whole.lost().tolist()


@settings(max_examples=400, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 80), st.integers(0, 255)), max_size=4), st.integers(0, 90))
def test_a_damaged_order_never_puts_an_impossible_packet_on_the_air(damage, length):
    air = line()
    data = bytearray(order(air, send(3, b"video", 1, notes=note(1, 3, b"hi")), forward(9)).ljust(81, b"\0"))
    for at, value in damage:
        data[at] = value
    play(air, {2: bytes(data[:length])})
    sent = air.sent()
    assert ((sent["slot"] < 120) & (sent["layer"] <= 5) & (sent["bytes"] <= 540)).all()
