"""Children say what they lack, and parents send it again."""

import pytest

from lanterncast.protocol.mac.radio import (
    HEADER_BYTES,
    NO_TURN,
    NOBODY,
    SPARE,
    STAMP_BYTES,
    STRAINED,
    WATCHED,
)
from tests.air.rig import DELAY_FRAMES, Tree


def with_a_hole(tree):
    """Relay 1 has missed packet 4, and has just said so."""
    tree.stream(range(4))
    tree.stream([4], missed_by=[1])
    tree.stream([5])
    return tree


def bytes_sent(tree, relay):
    sent = tree.air.sent()
    return sent["bytes"][sent["relay"] == relay].tolist()


def test_a_hole_is_reported_and_mended_in_the_next_frame_with_one_packet():
    tree = with_a_hole(Tree(0))
    assert tree.seqs(1) == [0, 1, 2, 3]
    tree.stream([6])
    assert tree.seqs(1) == [*range(7)]
    tree.wait(20)
    assert tree.sent[0] == [[(1, seq)] for seq in (0, 1, 2, 3, 4, 5, 4, 6)]


def test_a_radio_with_no_holes_says_nothing():
    tree = with_a_hole(Tree(0))
    assert bytes_sent(tree, 1) > [HEADER_BYTES + STAMP_BYTES]
    tree.stream(range(6, 16))
    assert bytes_sent(tree, 1) == [HEADER_BYTES + STAMP_BYTES]


@pytest.mark.parametrize("way", [(0, 1), (1, 0)], ids=["repairs", "reports"])
def test_losing_these_costs_only_time(way):
    tree = Tree(0)
    tree.orders[1]["feeder"] = NOBODY
    with_a_hole(tree).orders[1]["feeder"] = 0
    tree.air.set_loss(1, ways=[way])
    tree.wait(100)
    assert tree.seqs(1) == [0, 1, 2, 3]
    tree.air.set_loss(0)
    tree.wait(2)
    assert tree.seqs(1) == [*range(6)]


def test_a_packet_is_resent_only_once_for_each_time_that_it_was_lacked():
    tree = with_a_hole(Tree(0))
    tree.wait(30, missed_by=[1])
    assert tree.copies(0, 4) == 2


def test_a_listener_on_a_bad_link_is_sent_a_base_repair_a_few_more_times_unasked():
    tree = Tree(0)
    tree.orders[1]["needs"] = STRAINED
    with_a_hole(tree).wait(30, missed_by=[1])
    assert tree.copies(0, 4) == 5


@pytest.mark.parametrize("turn_slot", [1, 2])
def test_a_report_that_crosses_its_repair_is_not_answered_again(turn_slot):
    tree = Tree(0)
    tree.slots[0], tree.orders[1]["turn_slot"] = [0, 60], turn_slot
    with_a_hole(tree).wait(10)
    assert (tree.seqs(1), tree.copies(0, 4)) == ([*range(6)], 2)


def test_a_packet_that_still_waits_to_be_passed_on_is_not_also_resent():
    tree = Tree(0)
    tree.stream([0, 2])
    slots, tree.slots[0] = tree.slots[0], []
    tree.stream([1])
    tree.slots[0] = slots
    tree.wait(5)
    assert (tree.seqs(1), tree.copies(0, 1)) == ([0, 1, 2], 1)


def test_only_the_feeder_answers_though_another_neighbour_has_the_packet():
    tree = Tree(0, 0, 2, other_links=[(1, 2)])
    tree.air.set_cut([(1, 2)], True)
    tree.orders[1]["turn_wait"] = NO_TURN
    with_a_hole(tree).orders[1]["turn_wait"] = 0
    tree.air.set_cut([(1, 2)], False)
    tree.wait(5)
    assert (tree.copies(0, 4), tree.copies(2, 4)) == (2, 1)


def test_a_packet_that_is_overheard_need_not_be_asked_for():
    tree = with_a_hole(Tree(0, 0, 2, other_links=[(1, 2)]))
    tree.wait(5)
    assert (tree.seqs(1), tree.copies(0, 4)) == ([*range(6)], 1)


def test_a_sender_passes_on_what_follows_a_hole_at_once_and_the_repair_when_it_comes():
    tree = with_a_hole(Tree(0, 1))
    tree.wait(5)
    assert tree.sent[1] == [[(1, seq)] for seq in (0, 1, 2, 3, 5, 4)]
    assert tree.seqs(2) == [*range(6)]


def test_a_branch_catches_up_after_a_cut_and_nobody_sends_a_packet_in_vain():
    tree = Tree(0, 1, 2)
    tree.stream(range(10))
    tree.stream(range(10, 160), missed_by=[1])
    tree.stream(range(160, 330))
    assert tree.seqs(3) == [*range(330)]
    assert [len(tree.sent[relay]) for relay in range(3)] == [330 + 150, 330, 330]


def test_a_sender_whose_slots_are_full_of_video_reports_far_apart_holes_in_the_room_beside_it():
    tree, holes = Tree(0, 1), (5, 100, 190)
    tree.slots[1], tree.orders[1]["feeder"] = [12], NOBODY
    for seq in range(200):
        tree.stream([seq], missed_by=[1] * (seq in holes))
    tree.orders[1]["feeder"] = 0
    tree.stream(range(200, 204))
    assert [tree.copies(0, seq) for seq in holes] == [2, 2, 2]
    assert tree.seqs(1) == [*range(204)]


def test_a_new_parent_fetches_for_its_child_what_came_before_it_had_the_layer():
    tree = Tree(0, 1, other_links=[(0, 2)])
    tree.air.silence(1)
    tree.stream(range(5))
    tree.air.set_cut([(0, 2)], True)
    tree.stream(range(5, 40))
    tree.air.boot(1)
    tree.stream(range(40, 90))
    assert tree.seqs(2) == [*range(90)]
    assert [tree.copies(0, seq) for seq in (4, 5, 39, 40)] == [1, 2, 2, 1]


@pytest.mark.parametrize(("need", "copies"), [(WATCHED, 2), (SPARE, 1)])
def test_l3_it_fetches_nothing_that_nobody_waits_for(need, copies):
    tree = Tree(0, 1, other_links=[(0, 2)])
    tree.orders[2]["need"] = need
    tree.air.silence(1)
    tree.stream(range(5))
    tree.air.set_cut([(0, 2)], True)
    tree.stream(range(5, 40))
    tree.air.boot(1)
    tree.stream(range(40, 90))
    assert tree.copies(0, 5) == copies


def test_packets_that_came_while_a_relay_had_no_row_are_sent_to_a_child_that_lacks_them():
    tree = Tree(0, 1)
    tree.stream([0])
    tree.orders[1]["layers"] = 0
    tree.stream(range(1, 10))
    tree.orders[1]["layers"] = 1
    tree.stream(range(10, 25))
    assert tree.seqs(2) == [*range(25)]


@pytest.mark.parametrize(("cut_frames", "copies"), [(DELAY_FRAMES - 10, 2), (DELAY_FRAMES, 1)])
def test_nothing_older_than_the_delay_is_asked_for_or_resent(cut_frames, copies):
    tree = Tree(0)
    tree.orders[1]["feeder"] = NOBODY
    with_a_hole(tree).wait(cut_frames)
    tree.orders[1]["feeder"] = 0
    tree.wait(1)
    assert (bytes_sent(tree, 1) > [HEADER_BYTES + STAMP_BYTES]) == (copies > 1)
    tree.wait(5)
    assert tree.copies(0, 4) == copies


def test_a_repair_that_grows_too_old_while_it_waits_is_dropped():
    tree = with_a_hole(Tree(0))
    slots, tree.slots[0] = tree.slots[0], []
    tree.wait(DELAY_FRAMES)
    tree.slots[0] = slots
    tree.wait(5)
    assert tree.copies(0, 4) == 1
