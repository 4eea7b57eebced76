"""One repair serves children that lack different packets."""

from collections import defaultdict
from random import Random

import pytest

from lanterncast.protocol.mac.layout import MOST_COVERED, XOR_BYTES
from lanterncast.protocol.mac.radio import HEADER_BYTES, NOBODY
from tests.air.rig import FULL, RADIO, Tree, covers


def star(*missed):
    """Each child has missed these of the packets from (1, 0) to (2, 7), and is about to say so."""
    tree = Tree(*[0] * len(missed))
    for child in tree.parents:
        tree.orders[child]["feeder"] = NOBODY
    for seq in range(8):
        for layer in (1, 2):
            missed_by = [child for child, lost in enumerate(missed, 1) if (layer, seq) in lost]
            tree.play(tree.packet(seq, layer, size=FULL - seq), missed_by=missed_by)
    for child in tree.parents:
        tree.orders[child]["feeder"] = 0
    tree.sent.clear()
    return tree


def is_whole(tree, child):
    return tree.seqs(child, 1) == tree.seqs(child, 2) == [*range(8)]


@pytest.mark.parametrize("children", range(2, 7))
def test_one_xor_mends_a_different_hole_at_each_of_up_to_four_children(children):
    tree = star(*([(1, child + 1)] for child in range(children)))
    tree.wait(5)
    assert all(is_whole(tree, child) for child in tree.parents)
    assert [*map(len, tree.sent[0])] == [*filter(None, [min(children, 4), max(0, children - 4)])]


def test_an_xor_is_on_record_with_all_that_it_covers_under_its_highest_layer_and_is_charged_for_naming_them():
    tree = star([(1, 5)], [(2, 2)], [(2, 3)])
    tree.wait(2)
    row = tree.air.sent()[0]
    assert (covers(row), row["layer"], row["seq"]) == ([(1, 5), (2, 2), (2, 3)], 2, 3)
    assert row["bytes"] == HEADER_BYTES + RADIO.payload_bytes - 2 + XOR_BYTES[3]
    assert all(is_whole(tree, child) for child in tree.parents)


def test_children_that_lack_the_same_packet_share_one_copy():
    tree = star([(1, 3)], [(1, 3)], [(1, 3)])
    tree.wait(5)
    assert tree.sent[0] == [[(1, 3)]]


def test_no_xor_covers_two_packets_that_its_child_lacks():
    tree = star([(1, 2), (1, 3)], [(1, 3)])
    tree.wait(5)
    assert tree.sent[0] == [[(1, 2)], [(1, 3)]]


def test_only_a_radio_that_holds_the_rest_decodes_an_xor():
    tree = star([(1, 2)], [(1, 4)], [(1, 4)], [(1, 2), (1, 4)])
    for bystander in (3, 4):
        tree.orders[bystander]["feeder"] = NOBODY
    tree.wait(5)
    assert tree.sent[0] == [[(1, 2), (1, 4)]]
    tree.orders[4]["patience"] = 0
    tree.wait(1)
    assert is_whole(tree, 3) and tree.seqs(4) == [0, 1, 3, 5, 6, 7]


def test_a_sender_passes_on_what_it_decodes():
    tree = Tree(0, 0, 1, 2)
    tree.orders[1]["feeder"] = tree.orders[2]["feeder"] = NOBODY
    for seq, missed_by in enumerate([[], [1], [2], []]):
        tree.stream([seq], missed_by)
    tree.orders[1]["feeder"] = tree.orders[2]["feeder"] = 0
    tree.wait(5)
    assert tree.sent[0][4:] == [[(1, 1), (1, 2)]]
    assert tree.seqs(3) == tree.seqs(4) == [0, 1, 2, 3]


@pytest.mark.parametrize("seed", range(20))
def test_some_child_lacks_the_oldest_packet_of_each_repair_and_no_other(seed):
    chance, packets = Random(seed), [(layer, seq) for layer in (1, 2) for seq in range(1, 7)]
    missed = [set(chance.sample(packets, chance.randrange(1, 7))) for _ in range(6)]
    tree = star(*missed)
    tree.wait(20)
    for covered in tree.sent[0]:
        assert len(covered) <= MOST_COVERED and {covered[0]} in [lost & {*covered} for lost in missed]
        missed = [lost - {*covered} if len(lost & {*covered}) == 1 else lost for lost in missed]
    assert all(is_whole(tree, child) for child in tree.parents)


@pytest.mark.parametrize("burst_ms", [0, 50])
@pytest.mark.parametrize("seed", range(3))
def test_under_heavy_loss_radios_send_and_hand_over_just_what_the_record_says_they_hold(seed, burst_ms):
    tree, held = Tree(0, 0, 0, 1, 1, 1, 4, other_links=[(2, 5), (3, 4)], seed=seed), defaultdict(set)
    for sender in (0, 1, 4):
        tree.slots[sender] = range(12 * sender, 12 * sender + 10, 2)
    for frame in range(400):
        tree.air.set_loss(0.3 * (0 < frame < 300), burst_ms=burst_ms)
        new = {(layer, frame) for layer in (1, 2) if frame <= 300}
        held[0] |= new
        tree.play(*(tree.packet(seq, layer) for layer, seq in new))
        lost = tree.air.lost()[["slot", "relay"]].tolist()
        for row in tree.air.sent():
            sender, covered = int(row["relay"]), {*covers(row)}
            assert covered <= held[sender]
            for hearer in (a + b - sender for a, b in tree.links if sender in (a, b)):
                if (row["slot"], hearer) not in lost and len(covered - held[hearer]) == 1:
                    held[hearer] |= covered
        assert all({*tree.got[relay][-20:]} <= held[relay] for relay in tree.parents)
    assert all(tree.seqs(relay, layer) == [*range(301)] for relay in tree.parents for layer in (1, 2))
    assert max(map(len, tree.sent[1])) > 1
