"""The air against the radio model."""

import numpy as np
import pytest

from lanterncast.protocol.mac.radio import (
    ALERT,
    EVERY_WARD,
    EVERYONE,
    FACT_HEAD,
    FLOOD,
    FLOOD_HEAD,
    NOBODY,
    item,
)
from tests.air.rig import FRAME_NS, FULL, line, order, play, receivers, unpack, video


def test_a_packet_reaches_live_neighbours_over_uncut_links_and_nobody_else():
    air = line()
    assert receivers(play(air, {2: order(air, [3], video(1, b"one"))})) == [1, 3]
    air.set_cut([(1, 2)], True)
    assert receivers(play(air, {2: order(air, [3], video(2, b"two"))})) == [3]
    air.silence(3)
    assert receivers(play(air, {2: order(air, [3], video(3, b"three"))})) == []
    assert len(air.lost()) == 0


def test_interferers_in_one_slot_are_lost_to_all_their_neighbours_but_distant_relays_share_it():
    air = line()
    assert (
        receivers(play(air, {1: order(air, [3], video(1, b"a")), 3: order(air, [3], video(2, b"b"))})) == []
    )
    assert sorted(air.lost()[["sender", "relay"]].tolist()) == [(1, 0), (1, 2), (3, 2), (3, 4)]
    both = play(air, {1: order(air, [3], video(3, b"c")), 4: order(air, [3], video(4, b"d"))})
    assert receivers(both) == [0, 2, 3, 5]
    assert air.collisions == 2


@pytest.mark.parametrize(("late_ns", "collisions"), [(7_900, 0), (8_100, 2)])
def test_neighbouring_slots_collide_once_the_guard_is_used_up(late_ns, collisions):
    air = line()
    play(air, {1: order(air, [3], late_ns=late_ns), 2: order(air, [4])})
    assert air.collisions == collisions
    assert air.sent()["error_ns"].tolist() == pytest.approx([late_ns, 0], abs=1)


@pytest.mark.parametrize(
    ("last_ns", "first_ns", "collide"),
    [(20_000, 0, True), (0, -20_000, True), (5_000, -5_000, True), (3_900, -3_900, False)],
)
def test_a_frames_last_slot_and_the_next_ones_first_are_both_lost_if_they_overlap(last_ns, first_ns, collide):
    air = line()
    assert receivers(play(air, {1: order(air, [119], video(1, b"a"), late_ns=last_ns)})) == []
    heard = receivers(play(air, {2: order(air, [0], video(2, b"b"), late_ns=first_ns)}))
    assert heard == ([] if collide else [0, 1, 2, 3])
    lost = [(0, 1, 0), (0, 1, 2), (1, 2, 1), (1, 2, 3)] if collide else []
    assert air.lost()[["frame", "sender", "relay"]].tolist() == lost


def test_a_frames_last_slot_reaches_nobody_who_only_came_back_after_it():
    air = line()
    air.silence(1)
    air.set_cut([(2, 3)], True)
    play(air, {2: order(air, [119], video(1, b"a"))})
    air.resume(1)
    air.set_cut([(2, 3)], False)
    assert receivers(play(air, {})) == []


def test_a_frames_last_slot_is_heard_whatever_befalls_its_links_and_listeners_after_it():
    air = line()
    play(air, {2: order(air, [119], video(1, b"a"))})
    air.set_loss(1)
    air.set_cut([(2, 3)], True)
    air.silence(1)
    heard = receivers(play(air, {}))
    assert len(air.lost()) == 0
    air.resume(1)
    assert heard + [relay for relay, inbox in play(air, {}).items() if inbox.payloads] == [3, 1]


def test_neighbours_hear_the_very_bytes_that_were_sent_though_another_layer_used_the_same_number():
    air = line()
    inboxes = play(air, {0: order(air, [3], video(9, b"left")), 5: order(air, [1], video(9, b"right!", 2))})
    assert (inboxes[1].packets, inboxes[4].packets) == ({(1, 9): b"left"}, {(2, 9): b"right!"})


def test_a_packet_whose_place_is_taken_while_it_is_on_the_air_is_not_heard_as_the_other():
    air, far = line(), video(9 + (1 << 20), b"right!")
    play(air, {0: order(air, [119], video(9, b"left"))})
    inboxes = play(air, {5: order(air, [1], far)})
    assert inboxes[1].payloads in ([], [b"left"]) and inboxes[4].payloads == [b"right!"]


def test_an_order_for_a_past_frame_sends_nothing():
    air = line()
    stale = order(air, [3], video(1, b"a"))
    play(air, {})
    play(air, {2: stale})
    assert len(air.sent()) == 0


def test_loss_and_reading_noise_have_the_stated_sizes_and_radios_count_what_they_miss():
    air = line()
    air.set_loss(0.2, [(0, 1)])
    lost, errors, missed = [], [], 0
    for frame in range(2000):
        inboxes = play(air, {1: order(air, [0])})
        lost += air.lost()["relay"].tolist()
        errors.append(inboxes[2].reading[8] - frame * FRAME_NS)
        missed += sum(record[2] for record in inboxes[0].heard)
    assert set(lost) == {0}
    assert 340 < len(lost) < 460 and 0 <= len(lost) - missed < 8
    assert 90 < np.std(errors) < 110
    assert max(map(abs, errors)) <= 401


def test_bursts_lose_the_same_share_in_stretches():
    air, lost = line(), []
    air.set_loss(0.2, [(0, 1)], burst_ms=50)
    for _ in range(4000):
        play(air, {1: order(air, [0])})
        lost.append(len(air.lost()))
    stretches = np.count_nonzero(np.diff(lost) == 1)
    assert 600 < sum(lost) < 1000 and 5 <= sum(lost) / stretches < 8


def busy_orders(air, seq):
    """Video, repairs and floods go down the line, and alerts come up it."""
    flood = item(FLOOD, 0, EVERYONE, FLOOD_HEAD.pack(seq + 1, 0, EVERY_WARD) + bytes(300))
    items = {0: [video(seq, bytes([seq]) * FULL, born=seq), flood]}
    items[5] = [item(ALERT, 0, 0, FACT_HEAD.pack(seq, 0, 0))]
    slots = {relay: [2 * relay + 1, 119 - relay % 3] for relay in range(6)}
    return {
        r: order(air, slots[r], *items.get(r, ()), next_hop=max(0, r - 1), feeder=r - 1 if r else NOBODY)
        for r in range(6)
    }


def test_shards_play_the_same_frames_as_one_air_even_one_that_joins_late():
    options = {"offset_ms": 0.01, "drift_ppm": 20}
    whole, left, right = (line(owned=owned, **options) for owned in (range(6), [0, 2, 4], [1, 3, 5]))
    for air in (whole, left, right):
        air.set_loss(0.3)
    for seq in range(250):
        if seq == 150:
            right = line(owned=[1, 3, 5], **options)
            right.restore([left.snapshot([0])])
        orders = busy_orders(whole, seq)
        shares = [[(relay, orders[relay]) for relay in range(first, 6, 2)] for first in (0, 1)]
        batch = left.compact(shares[0]) + right.compact(shares[1])
        expected = play(whole, dict(shares[0] + shares[1]))
        left.step(batch)
        right.step(batch)
        got = {relay: unpack(bytes(inbox)) for air in (left, right) for relay, inbox in air.wakes()}
        for relay, inbox in expected.items():
            packets = got[relay].packets
            if seq == 150:  # The new shard's radios hand over all that they hold.
                packets = {key: packets[key] for key in inbox.packets}
            assert (packets, got[relay].notes) == (inbox.packets, inbox.notes)
        assert got.keys() == expected.keys()
        assert left.lost().tolist() == right.lost().tolist() == whole.lost().tolist()
        assert left.sent().tobytes() == right.sent().tobytes() == whole.sent().tobytes()
