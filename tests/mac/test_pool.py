"""Any stream slot carries any layer that the radio sends, and what is most needed goes first."""

import pytest

from lanterncast.protocol.mac.radio import PASSED_ON, SPARE, WATCHED
from tests.air.rig import DELAY_FRAMES, Tree, line, order, play, seqs_sent, video


def sent(air):
    rows = air.sent()
    return list(zip(rows["slot"].tolist(), rows["layer"].tolist(), rows["seq"].tolist(), strict=True))


def test_a_slot_that_its_layer_leaves_idle_carries_another_and_is_recorded_as_that():
    air = line(2)
    play(air, {0: order(air, {0: 1, 4: 2, 8: 3}, *(video(seq, layer=3) for seq in (7, 8, 9)))})
    assert sent(air) == [(0, 3, 7), (4, 3, 8), (8, 3, 9)]


def test_a_layer_above_those_of_the_order_is_not_sent():
    air = line(2)
    play(air, {0: order(air, {0: 1, 4: 2}, video(7, layer=3), layers=2)})
    assert sent(air) == [(0, 1, -1)]


def test_a_turn_carries_no_video():
    air = line(2)
    play(air, {0: order(air, [4], video(7), video(8), turn_slot=0, turn_wait=0)})
    assert sent(air) == [(0, 0, -1), (4, 1, 7)]


def test_a_layer_that_stops_is_neither_passed_on_nor_repaired_and_its_queue_is_dropped():
    tree = Tree(0)
    tree.stream([0], layer=2)
    tree.stream([1], missed_by=[1], layer=2)
    tree.play(*(tree.packet(seq, 2) for seq in range(2, 9)))
    tree.orders[0]["layers"], before = 1, len(tree.sent[0])
    tree.wait(5)
    assert len(tree.sent[0]) == before
    tree.orders[0]["layers"] = 2
    tree.wait(5)
    assert tree.sent[0][before:] == [[(2, 1)]]


def test_the_base_goes_first_however_old_the_other_layers_are():
    air = line(2)
    play(air, {0: order(air, [0, 2], video(5, layer=2, born=10 - DELAY_FRAMES), video(6))})
    assert sent(air) == [(0, 1, 6), (2, 2, 5)]


@pytest.mark.parametrize(("older_by", "layers"), [(0, [2, 3]), (5, [2, 3]), (50, [3, 2])])
def test_of_upper_layers_the_oldest_goes_first_and_a_lower_one_counts_as_a_little_older(older_by, layers):
    air = line(2)
    play(air, {0: order(air, [0, 2], video(5, layer=3, born=-older_by), video(5, layer=2))})
    assert air.sent()["layer"].tolist() == layers


def test_video_goes_in_order_and_once():
    air = line(2)
    play(air, {0: order(air, [0], video(6), video(4), video(5), video(4))})
    assert seqs_sent(air, 0) == [4]
    play(air, {0: order(air, range(6), video(4), video(5))})
    assert seqs_sent(air, 0) == [5, 6]


def test_video_that_is_older_than_the_delay_is_not_passed_on():
    air, ages = line(2), [DELAY_FRAMES + 2, DELAY_FRAMES + 1, DELAY_FRAMES, 0]
    play(air, {0: order(air, range(4), *(video(seq, born=-age) for seq, age in enumerate(ages)))})
    assert seqs_sent(air, 0) == [2, 3]


def owing(need, layer=2, age=0):
    """Relay 0 has one slot, and owes packet 1 of a layer, which was so old when it was lost."""
    tree = Tree(0)
    tree.slots[0], tree.orders[1]["need"] = [0], need
    for seq in range(3):
        tree.stream([seq], missed_by=[1] * (seq == 1), layer=layer, age=age)
    tree.sent.clear()
    return tree


@pytest.mark.parametrize(
    ("need", "age", "place"),
    [(PASSED_ON, 0, 0), (WATCHED, 0, 3), (WATCHED, 100, 0), (SPARE, 0, 3), (SPARE, 200, 3)],
)
def test_a_repair_that_others_wait_for_goes_first_a_listeners_when_it_is_old_and_a_spare_one_last(
    need, age, place
):
    tree = owing(need, age=age)
    tree.stream(range(3), layer=5 if need == SPARE else 3)
    tree.wait(3)
    assert tree.sent[0].index([(2, 1)]) == place


def test_a_listeners_repair_of_the_base_goes_before_any_upper_layer():
    tree = owing(WATCHED, layer=1)
    tree.stream([0], layer=2, age=DELAY_FRAMES // 2)
    assert tree.sent[0] == [[(1, 1)]]


def test_no_load_of_upper_repairs_delays_the_base_layer():
    tree = Tree(0)
    tree.stream([0], layer=2)
    tree.stream(range(1, 100), missed_by=[1], layer=2)
    tree.stream([100], layer=2)
    tree.slots[0] = [0]
    tree.stream(range(50))
    assert tree.seqs(1) == [*range(50)]


@pytest.mark.parametrize("layer", [1, 2])
def test_y4_the_last_packets_before_a_stall_are_mended_without_waiting_for_the_next(layer):
    tree = Tree(0)
    tree.orders[0]["flood_copies"] = 2
    tree.stream(range(3), layer=layer)
    tree.stream(range(3, 9), missed_by=[1], layer=layer)
    tree.wait(12, missed_by=[1])
    tree.wait(12)
    assert tree.seqs(1, layer) == [*range(9)]


@pytest.mark.parametrize(("age", "copies"), [(0, 2), (DELAY_FRAMES // 2, 5)])
def test_a_listeners_repair_is_sent_again_unasked_once_it_has_few_turns_left(age, copies):
    tree = Tree(0)
    tree.orders[1]["need"] = WATCHED
    for seq in range(3):
        tree.stream([seq], missed_by=[1] * (seq == 1), layer=2, age=age)
    tree.wait(30, missed_by=[1])
    assert tree.copies(0, 1, layer=2) == copies


@pytest.mark.parametrize(("copies", "layers"), [(3, [2, 3]), (1, [3, 2])], ids=["lossy links", "clean links"])
def test_f1222_of_late_video_the_lower_layer_goes_first_among_lossy_links(copies, layers):
    air, packets = line(2), (video(5, layer=3, born=-200), video(5, layer=2, born=-130))
    play(air, {0: order(air, [0, 2], *packets, flood_copies=copies)})
    assert air.sent()["layer"].tolist() == layers


@pytest.mark.parametrize(("queued", "is_first"), [(2, True), (12, False)])
def test_a_lone_repair_lets_video_of_its_age_pass_while_slots_are_short(queued, is_first):
    tree = owing(PASSED_ON)
    tree.play(*(tree.packet(seq, 2) for seq in range(3, 3 + queued)))
    tree.wait(15)
    assert (tree.sent[0].index([(2, 1)]) == 0) == is_first
