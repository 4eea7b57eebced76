"""A radio hands its relay each layer in order, and each packet once."""

from random import Random

import pytest

from lanterncast.protocol.mac.radio import NOBODY, SEEK
from tests.air.rig import FULL, Tree


def unaided(**named):
    """Relay 1 has nobody to ask."""
    tree = Tree(0)
    tree.orders[1] |= {"feeder": NOBODY, **named}
    return tree


def test_packets_heard_out_of_order_reach_the_relay_as_one_run():
    tree = unaided()
    tree.stream([0, 3, 4, 2])
    ((layer, seq, _),) = tree.play(tree.packet(1))[1].runs
    assert (layer, seq, tree.seqs(1)) == (1, 1, [0, 1, 2, 3, 4])


def test_only_full_payloads_are_joined_into_a_run():
    tree, sizes = unaided(), [FULL, FULL, 3, 3, FULL]
    tree.slots[0] = range(5)
    runs = tree.play(*(tree.packet(seq, size=size) for seq, size in enumerate(sizes)))[1].runs
    assert [(seq, len(run)) for _, seq, run in runs] == [(0, 1007), (3, 7), (4, 500)]


def test_a_packet_is_handed_over_once_the_one_before_is_ripe_since_it_may_end_that_ones_picture():
    tree = unaided(ripeness=40)
    tree.stream(range(39))
    assert tree.seqs(1) == [0]
    tree.stream(range(39, 42))
    assert tree.seqs(1) == [0, 1, 2, 3]


def test_a_hole_holds_up_only_its_own_layer_and_only_until_patience_is_over():
    tree = unaided(patience=40)
    tree.stream([0, 2, 3])
    tree.stream(range(37), layer=2)
    assert (tree.seqs(1), tree.seqs(1, 2)) == ([0], [*range(37)])
    tree.wait(1)
    assert tree.seqs(1) == [0, 2, 3]


def test_a_packet_that_comes_after_it_was_given_up_is_not_handed_over():
    tree = unaided(patience=0)
    tree.stream([0, 2, 1, 3])
    assert tree.seqs(1) == [0, 2, 3]


@pytest.mark.parametrize(
    ("flags", "lost", "handed"),
    [
        pytest.param(0, [2], [0, 1], id="not unless it is told to"),
        pytest.param(SEEK, [2], [0, 1, *range(8, 24)], id="past a hole"),
        pytest.param(SEEK, [2, 10], [0, 1, *range(16, 24)], id="past a torn keyframe"),
        pytest.param(SEEK, [2, 8, 19], [0, 1], id="not without a whole one"),
        pytest.param(SEEK, [], [*range(24)], id="not without a hole"),
    ],
)
def test_a_dark_relays_radio_seeks_the_first_whole_keyframe(flags, lost, handed):
    tree = unaided(flags=flags)
    for seq in range(24):  # Each picture has four packets.
        tree.stream([seq], missed_by=[1] * (seq in lost), age=seq % 4, keyframe=seq in (8, 16))
    assert tree.seqs(1) == handed


def test_a_radio_that_seeks_still_asks_for_a_lost_packet_which_may_begin_a_keyframe():
    tree = Tree(0)
    tree.orders[1]["flags"] = SEEK
    for seq in range(12):
        tree.stream([seq], missed_by=[1] * (seq == 4), keyframe=seq == 4)
    assert tree.seqs(1) == [*range(12)]


def test_the_relay_is_told_what_waits_and_how_old_the_newest_whole_picture_is():
    tree = unaided(layers=2)
    tree.stream([0, 1, 3, 4], layer=2)
    tree.wait(5)
    assert tree.play()[1].flows[1] == (4, 10, 5, 9, 1, 0)
    assert tree.play(tree.packet(2, 2, age=8))[1].flows[1] == (5, 11, 5, 8, 3, 0)


def test_the_relay_is_told_how_many_frames_of_the_stream_its_holes_add_up_to():
    tree = unaided()
    tree.stream([0], layer=2)
    for seq in range(1, 40, 2):
        tree.stream([seq], missed_by=[1], layer=2)
        tree.stream([seq + 1], layer=2)
    assert tree.play()[1].flows[1][-1] == 20


@pytest.mark.parametrize("seed", range(10))
def test_whatever_is_lost_and_however_orders_change_each_layer_comes_in_order_and_once(seed):
    chance, tree, seq = Random(seed), Tree(0, 1, seed=seed, delay_s=0.5), 0
    for frame in range(600):
        if frame % 20 == 0:
            tree.air.set_loss(chance.choice([0, 0.3, 1]), [chance.choice(tree.links)])
            for child in tree.parents:
                tree.orders[child] |= {"ripeness": chance.randrange(50), "patience": chance.randrange(50)}
                tree.orders[child]["flags"] = chance.choice([0, SEEK])
        seq += chance.randrange(1000) if chance.random() < 0.01 else 1
        tree.stream([seq], size=chance.choice([FULL, 9]), keyframe=frame % 30 == 0)
    for child in tree.parents:
        assert tree.seqs(child) == sorted({*tree.seqs(child)}) and tree.seqs(child)
