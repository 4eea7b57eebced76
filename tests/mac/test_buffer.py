"""What a radio holds, however seqs run, and what it forgets."""

import pytest

from lanterncast.protocol.mac.layout import SEQ_BITS
from lanterncast.protocol.mac.radio import ALERT, FACT_HEAD, HEADER_BYTES, NOBODY, STAMP_BYTES, item
from lanterncast.video.stream.packets import BEGINS_KEYFRAME, SEQ_GRAIN
from tests.air.rig import DELAY_FRAMES, Tree, linked


@pytest.mark.parametrize("first", [0, (1 << SEQ_BITS) - 300, (1 << 32) - 300, 1 << 45])
def test_holes_are_mended_while_seqs_wrap_the_ring_and_the_bits_that_name_them(first):
    tree = Tree(0, 1, delay_s=0.5)
    for seq in range(first, first + 600):
        tree.stream([seq], missed_by=[1] * (seq % 7 == first % 7 + 1) + [2] * ((seq - first) % 5 == 3))
    tree.wait(10)
    assert tree.seqs(2) == [*range(first, first + 600)]


def test_ages_are_right_while_the_frames_in_packets_wrap():
    tree = Tree(0)
    tree.air.skip(BEGINS_KEYFRAME - 20)
    tree.orders[1]["ripeness"] = 30
    tree.stream(range(100), age=10)
    assert tree.seqs(1) == [*range(82)]


@pytest.mark.parametrize("jump", [2, 100, 447, 448, 511, 512, 513, 10_000, 1 << SEQ_BITS, 1 << 40])
def test_after_seqs_jump_the_stream_goes_on_and_is_mended_and_nothing_is_made_up(jump):
    tree, after = Tree(0, 1), range(9 + jump, 9 + jump + DELAY_FRAMES + 20)
    tree.stream(range(10))
    for seq in after:
        tree.stream([seq], missed_by=[2] * (seq == after[5]))
    assert tree.seqs(2) == [*range(10), *after]
    assert len(tree.sent[0]) == len(tree.sent[1]) - 1 == 10 + len(after)


@pytest.mark.parametrize("jump", [SEQ_GRAIN, 3 * SEQ_GRAIN, 1 << 40])
def test_packets_that_wait_to_be_played_outlast_a_jump_in_seqs(jump):
    """As when a head-end takes over."""
    tree = Tree(0)
    tree.orders[1]["ripeness"] = DELAY_FRAMES - 30
    tree.stream([*range(300), *range(jump, jump + 300)])
    assert tree.seqs(1)[:301] == [*range(300), jump]


def test_the_record_has_the_true_seqs_across_a_jump_and_the_old_head_ends_stragglers_displace_nothing():
    tree = Tree(0, 0)
    tree.stream([0, 1, 3, 8192, 2, 4, 5])
    tree.stream([8193], missed_by=[1])
    tree.stream([8194], missed_by=[2])
    tree.stream(range(8195, 8202))
    assert tree.seqs(1) == tree.seqs(2) == [0, 1, 2, 3, *range(8192, 8202)]
    assert {seq for covered in tree.sent[0] for _, seq in covered} == {*tree.seqs(1)}


def test_a_radio_fetches_a_new_head_ends_first_packets_but_cannot_know_of_the_old_ones_last():
    tree = Tree(0, 1)
    tree.stream(range(8))
    tree.stream([8, 9, *range(8192, 8292)], missed_by=[1])
    tree.stream(range(8292, 8500))
    assert tree.seqs(1) == tree.seqs(2) == [*range(8), *range(8192, 8500)]


def test_a_break_too_long_to_make_good_is_not_fetched_and_holds_nothing_up():
    tree = Tree(0)
    tree.stream(range(10))
    tree.stream(range(10, 230), missed_by=[1])
    tree.stream(range(230, 240))
    assert tree.seqs(1) == [*range(10), *range(230, 240)] and len(tree.sent[0]) == 240


@pytest.mark.parametrize(("age", "is_fetched"), [(10, True), (70, False)])
def test_f8_a_late_packet_does_not_make_a_long_break_seem_short(age, is_fetched):
    tree = Tree(0)
    tree.stream(range(10))
    tree.stream(range(10, 170), missed_by=[1])
    tree.wait(age)
    tree.stream(range(170, 180), age=age)
    assert (len(tree.sent[0]) > 180) == is_fetched


@pytest.mark.parametrize(("ripeness", "sent"), [(20, 60), (DELAY_FRAMES - 30, 110)])
def test_a_break_in_an_upper_layer_is_fetched_only_if_the_relay_could_still_play_it(ripeness, sent):
    tree = Tree(0)
    tree.orders[0]["layers"], tree.orders[1]["ripeness"] = 2, ripeness
    tree.stream(range(5), layer=2)
    tree.stream(range(5, 55), missed_by=[1], layer=2)
    tree.stream(range(55, 60), layer=2)
    tree.wait(50)
    assert len(tree.sent[0]) == sent


def test_f54_a_short_delay_fetches_all_of_a_break_that_could_still_be_played():
    tree = Tree(0, delay_s=0.5)
    tree.stream(range(10), age=15)
    tree.stream(range(10, 38), missed_by=[1], age=15)
    tree.stream(range(38, 80), age=15)
    assert tree.seqs(1) == [*range(80)]


def test_l3_a_new_sender_does_not_pass_on_what_it_overhears_from_a_later_one():
    tree = Tree(0, 1, 0, 3, other_links=[(1, 3)])
    tree.air.silence(3)
    tree.slots[1] = []
    tree.stream(range(40))
    tree.air.boot(3)
    tree.stream(range(40, 45))
    tree.slots[1] = [12]
    tree.stream(range(45, 60))
    assert tree.sent[1] == [[(1, seq)] for seq in range(15)]
    assert tree.sent[3] == [[(1, seq)] for seq in range(40, 60)]


@pytest.mark.parametrize(("layer", "ripeness", "first"), [(2, 30, 50), (2, DELAY_FRAMES - 30, 0), (1, 30, 0)])
def test_a_sender_that_plays_early_skips_a_long_queue_of_an_upper_layer(layer, ripeness, first):
    tree = Tree(0, 1)
    tree.orders[0]["layers"], tree.slots[1] = 2, []
    tree.orders[1] |= {"layers": 2, "ripeness": ripeness}
    for seq in range(60):
        tree.stream([seq], layer=layer, keyframe=seq == 50)
    tree.slots[1] = [12]
    tree.wait(1)
    assert tree.sent[1] == [[(layer, first)]]


def test_a_packet_from_before_the_ring_is_not_taken_for_the_one_in_its_place():
    tree = Tree(0)
    tree.stream([1024, 0, 512, 1025])
    assert tree.sent[0] == [[(1, 1024)], [(1, 1025)]] and tree.seqs(1) == [1024, 1025]


def test_a_packet_that_comes_by_cable_and_by_air_is_handed_over_and_passed_on_once():
    tree = Tree(0, 1)
    tree.stream([0, 1, 0, 1, 2])
    assert tree.seqs(0) == tree.seqs(2) == [0, 1, 2] and len(tree.sent[0]) == len(tree.sent[1]) == 3


def test_a_radio_that_reboots_forgets_what_it_held_lacked_owed_and_had_to_pass_on():
    tree = Tree(0, 1)
    tree.orders[1] |= {"feeder": NOBODY, "ripeness": 100}
    for seq, missed_by in enumerate([[], [1], [2], []]):
        tree.stream([seq], missed_by)
    tree.slots[1] = []
    tree.stream([4, 5])
    tree.air.boot(1)
    tree.slots[1], tree.orders[1] = [12, 14], {"feeder": 0}
    tree.sent.clear()
    tree.got.clear()
    tree.wait(10)
    assert not tree.sent[0] and not tree.sent[1] and not tree.got[1]
    assert tree.air.sent()["bytes"][1] == HEADER_BYTES + STAMP_BYTES
    tree.orders[1]["feeder"] = NOBODY
    tree.stream([6])
    tree.wait(10)
    assert tree.sent[1] == [[(1, 6)]] and tree.seqs(1) == [6]


def test_a_radio_that_was_only_paused_keeps_what_it_held_and_fetches_the_rest():
    tree = Tree(0)
    tree.orders[1]["ripeness"] = 100
    tree.stream(range(20))
    tree.air.silence(1)
    tree.stream(range(20, 60))
    tree.air.resume(1)
    tree.stream(range(60, 200))
    assert tree.seqs(1) == [*range(102)]


@pytest.mark.parametrize("burst_ms", [0, 50])
def test_a_snapshot_taken_in_the_midst_of_repairs_plays_on_identically(burst_ms):
    first, second = trees = [Tree(0, 0, 0, 1, 1, 1, delay_s=1) for _ in range(2)]
    for tree in trees:
        tree.air.set_loss(0.3, burst_ms=burst_ms)
        tree.slots[0], tree.slots[1] = [0, 2, 119], [14, 16, 18]
        tree.orders[0]["next_hop"], tree.orders[1]["next_hop"] = 1, 1
    for frame in range(600):
        if frame % 37 == 36:
            second.air = linked(first.links, delay_s=1)
            second.air.restore([first.air.snapshot([0])])
        for tree in trees:
            fact = item(ALERT, 0, 0, FACT_HEAD.pack(frame, frame, 0))
            tree.play(tree.packet(frame), tree.packet(frame, 2), *[fact] * (frame % 9 == 0))
        assert first.air.sent().tobytes() == second.air.sent().tobytes()
        assert first.air.lost().tobytes() == second.air.lost().tobytes()
    assert max(map(len, first.sent[1])) > 1


def test_t720_a_restored_radio_hands_over_only_what_can_still_be_played():
    """A thin layer's ring holds many times the delay, and a whole shard's worth of that stopped the air."""
    tree = Tree(0, delay_s=1)
    tree.stream(range(600), layer=5)
    snapshot, tree.air = tree.air.snapshot([0]), linked(tree.links, delay_s=1)
    tree.air.restore([snapshot])
    tree.got.clear()
    tree.wait(2)
    assert set(range(500, 600)) <= set(tree.seqs(1, layer=5)) <= set(range(480, 600))
