"""Any stream slot carries any layer that the radio sends."""

import pytest

from lanterncast.mac.radio import REPAIR, SPARE_BITS, item
from tests.air.rig import line, order, play, seqs_sent, video


def sent(air):
    rows = air.sent()
    return list(zip(rows["slot"].tolist(), rows["layer"].tolist(), rows["seq"].tolist(), strict=True))


def test_a_slot_that_its_layer_leaves_idle_carries_another_and_is_recorded_as_that():
    air = line(2)
    play(air, {0: order(air, {0: 1, 4: 2, 8: 3}, *(video(seq, b"v", 3) for seq in (7, 8, 9)))})
    assert sent(air) == [(0, 3, 7), (4, 3, 8), (8, 3, 9)]


def test_a_layer_without_a_slot_is_not_sent():
    air = line(2)
    play(air, {0: order(air, {0: 1, 4: 2}, video(7, b"v", 3))})
    assert sent(air) == [(0, 1, -1)]


def test_the_base_goes_first_and_then_the_layer_that_lags_most():
    air = line(2)
    items = [video(5, b"v", 1), video(5, b"v", 2), *(video(seq, b"v", 3) for seq in range(5))]
    play(air, {0: order(air, {0: 3, 2: 2, 4: 1}, *items)})
    assert sent(air) == [(0, 1, 5), (2, 3, 0), (4, 3, 1)]


def test_a_lag_is_counted_at_the_ladders_pace_and_not_at_that_of_the_slots_held():
    slots = {0: 1, 2: 2, 4: 3, 6: 3, 8: 3, 10: 3}
    items = [video(5, b"v", 2), *(video(seq, b"v", 3) for seq in range(3))]
    for spare, first in ((0, 2), (3 << 2 * SPARE_BITS, 3)):
        air = line(2)
        play(air, {0: order(air, slots, *items, spare=spare)})
        assert sent(air)[0][1] == first


def test_on_lossy_links_an_idle_slot_repeats_the_packet_that_lags_most():
    for copies, seqs in ((1, [1, 20]), (2, [1, 20, 1])):
        air = line(2)
        play(air, {0: order(air, [0, 2, 4], video(20, b"new"), video(1, b"late"), flood_copies=copies)})
        assert [seq for *_, seq in sent(air)] == seqs


def seqs_before_a_silent_follower(slots, echoing_frames, followed=1 << 1):
    """What a radio sends of one new packet a frame, with a coded one always waiting for an idle slot."""
    air, seqs = line(3), []
    for seq in range(40):
        items = video(seq, b"v"), item(REPAIR, 1, 100 + seq, b"coded", covers=2)
        own = order(air, slots, *items, flood_copies=3, followers=1, followed=followed)
        play(air, {0: own, 1: order(air, [8] * (seq < echoing_frames))})
        seqs += seqs_sent(air, 0)
    return seqs


def test_a_packet_that_the_follower_is_not_heard_passing_on_is_repeated_once_ahead_of_idle_repairs():
    seqs = seqs_before_a_silent_follower([0, 4], echoing_frames=25)
    assert [seqs.count(seq) for seq in range(28)] == [1] * 25 + [2] * 3


def test_a_follower_that_has_fallen_silent_soon_takes_no_more_slots():
    seqs = seqs_before_a_silent_follower([0, 4], echoing_frames=25)
    assert [seqs.count(seq) for seq in range(36, 40)] == [1] * 4


def test_no_echo_is_awaited_in_a_layer_that_is_not_followed():
    assert seqs_before_a_silent_follower([0, 4], echoing_frames=25, followed=1 << 2).count(25) == 1


def test_a_repeat_never_takes_a_slot_from_new_video_in_its_own_layer():
    assert seqs_before_a_silent_follower([0], echoing_frames=25) == [*range(40)]


@pytest.mark.parametrize(("layer", "copies"), [(1, 2), (2, 1)])
def test_in_a_full_pool_only_the_base_layer_is_repeated(layer, copies):
    air, rows = line(3), []
    for seq in range(20):
        items = [video(seq, b"v", each) for each in (1, 2, 3)]
        own = order(air, {0: 1, 2: 2, 4: 3}, *items, flood_copies=3, followers=1, followed=0b1110)
        play(air, {0: own, 1: order(air, {8: 1, 10: 2, 12: 3} if seq < 15 else {})})
        rows += air.sent()[["relay", "layer", "seq"]].tolist()
    assert rows.count((0, layer, 15)) == copies
