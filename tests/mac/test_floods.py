"""Bug Y4: radios make good a lost piece of a flood by themselves, in the frame after the burst."""

from lanterncast.protocol.mac.radio import (
    EVERY_WARD,
    EVERYONE,
    FLOOD,
    FLOOD_HEAD,
    HEADER_BYTES,
    STAMP_BYTES,
    item,
)
from lanterncast.protocol.messages.notes import CHUNK
from tests.air.rig import Tree, line, order, play

SLOTS = [10, 11, 12]


def after_a_burst(heads, heard=0):
    """Relay 1 has had only so many of the pieces that relay 0 has sent."""
    air = line(2)
    for place, head in enumerate(heads):
        air.set_cut([(0, 1)], place >= heard)
        play(air, {0: order(air, SLOTS, item(FLOOD, CHUNK, EVERYONE, FLOOD_HEAD.pack(*head, EVERY_WARD)))})
    air.set_cut([(0, 1)], False)
    return air


def ask(air, flood_copies=2):
    """One frame, in which relay 1 says what it lacks. Returns the pieces that it gets."""
    inboxes = play(air, {0: order(air, SLOTS), 1: order(air, [0], layers=0, flood_copies=flood_copies)})
    return [FLOOD_HEAD.unpack(note)[:2] for note in inboxes[1].notes]


def test_floods_that_a_burst_took_are_resent_in_order_and_only_once():
    heads = [(3, 0), (3, 1), (5, 0)]
    air = after_a_burst(heads)
    assert ask(air) == heads
    for _ in range(2):
        ask(air)
    assert air.sent()["bytes"][air.sent()["relay"] == 0].tolist() == [HEADER_BYTES + STAMP_BYTES]


def test_a_long_flood_goes_on_from_the_first_piece_that_is_lacking():
    heads = [(3, position) for position in range(12)]
    air = after_a_burst(heads, heard=2)
    assert [head for _ in range(6) for head in ask(air)] == heads[2:]


def test_a_gap_that_is_for_other_wards_does_not_hide_a_lost_piece_behind_it():
    heads = [(3, 2), (3, 63), (3, 64), (3, 65)]
    air = after_a_burst(heads, heard=2)
    assert [head for _ in range(6) for head in ask(air)] == heads[2:]


def test_a_flood_stops_at_the_first_radio_of_a_ward_that_it_does_not_name():
    air, heard = line(4), {1: [], 2: [], 3: []}
    pieces = [item(FLOOD, CHUNK, EVERYONE, FLOOD_HEAD.pack(1, *head)) for head in [(0, 1 << 5), (1, 3 << 5)]]
    for sent in ([], pieces, [], []):
        orders = {relay: order(air, [10 * relay], ward=ward) for relay, ward in [(1, 5), (2, 6), (3, 5)]}
        inboxes = play(air, {0: order(air, [0], *sent), **orders})
        for relay, positions in heard.items():
            positions += [FLOOD_HEAD.unpack(note)[1] for note in inboxes[relay].notes]
    assert heard == {1: [0, 1], 2: [1], 3: [1]}


def test_a_radio_whose_links_lose_nothing_spends_no_bytes_on_asking():
    air = after_a_burst([(3, 0)])
    assert ask(air, flood_copies=1) == []
    assert air.sent()["bytes"].tolist() == [HEADER_BYTES + STAMP_BYTES] * 2


def test_f8_a_flood_passes_a_sender_whose_every_slot_the_base_layer_fills_with_no_queue():
    """As when its feeder catches up. It waited for a slot of the upper layer, which never came."""
    tree, piece, notes = Tree(0), FLOOD_HEAD.pack(1, 0, EVERY_WARD) + bytes(200), []
    tree.orders[0]["layers"] = 2
    for frame in range(6):
        flood = [item(FLOOD, CHUNK, EVERYONE, piece)] * (frame == 3)
        notes += tree.play(tree.packet(2 * frame), tree.packet(2 * frame + 1), *flood)[1].notes
    assert notes == [piece]


def test_f1408_the_copies_of_floods_leave_the_base_layer_its_slots():
    """A piece comes in every other frame, and four copies of each would fill both slots."""
    tree, notes = Tree(0), []
    tree.orders[0] |= {"layers": 1, "flood_copies": 4}
    pieces = [FLOOD_HEAD.pack(1, position, EVERY_WARD) + bytes(400) for position in range(30)]
    for frame in range(60):
        flood = [item(FLOOD, CHUNK, EVERYONE, pieces[frame // 2])] * (frame % 2 == 0)
        notes += tree.play(tree.packet(frame), *flood)[1].notes
    assert len(tree.got[1]) >= 55
    assert notes + [note for _ in range(20) for note in tree.play()[1].notes] == pieces
