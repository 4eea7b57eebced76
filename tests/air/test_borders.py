"""An air in districts, against the same air in one piece. A line of six has a border between 2 and 3."""

import random
from itertools import pairwise
from operator import attrgetter

import numpy as np
import pytest

from lanterncast.emulator.air.air_messages import join_borders
from lanterncast.model import districts
from lanterncast.model.districts import districts_of, share_out
from lanterncast.protocol.mac.radio import ALERT, CALL, EVERYONE, FACT_HEAD, FILL, NOBODY, item
from lanterncast.tools.maps.generate import generate_city
from tests.air.rig import FRAME_NS, Tree, covers, line, linked, order, play, receivers, video
from tests.air.test_air import busy_orders


@pytest.fixture
def divided(monkeypatch):
    def divided(relays=6, most=3, **options):
        monkeypatch.setattr(districts, "DISTRICT_RELAYS", most)
        return line(relays, **options)

    return divided


def test_a_packet_crosses_a_frame_late_with_its_bytes_and_its_true_time(divided):
    air = divided()
    first = play(air, {2: order(air, [30], video(1, b"one"), item(CALL, 0, EVERYONE, b"note"))})
    assert receivers(first) == [1] and not first[3].heard
    air.set_cut([(2, 3)], True)
    beyond = play(air, {})[3]
    assert (beyond.payloads, beyond.notes) == ([b"one"], [b"note"])
    assert beyond.reading[8] == pytest.approx(FRAME_NS / 4, abs=401)


@pytest.mark.parametrize("path", [(0, 1, 2, 3, 4, 5), (5, 2, 4, 1, 3, 0), (2, 5, 1, 4, 0, 3)], ids=str)
def test_a_fact_climbs_across_borders_once_though_a_row_there_is_a_number_here(monkeypatch, path):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 3)
    monkeypatch.setattr(districts, "_DIRECTIONS", [(1, 0)])
    next_hops = dict(pairwise((*path, path[-1])))
    air, fact, arrived = linked([tuple(sorted(hop)) for hop in pairwise(path)]), FACT_HEAD.pack(5, 0, 0), []
    for frame in range(20):
        items = {path[0]: [item(ALERT, 0, 0, fact)] * (frame == 0)}
        orders = {
            r: order(air, [10 * r] * (frame % 2), *items.get(r, ()), next_hop=next_hops[r]) for r in path
        }
        arrived += play(air, orders)[path[-1]].notes
    assert arrived == [FACT_HEAD.pack(5, 0, 4)]  # Four radios passed it on.
    assert not any(air.radio_of(relay)[0].each["facts"].any() for relay in (0, 5))


def test_a_planted_collision_across_a_border_is_lost_on_both_sides(divided):
    air = divided()
    heard = receivers(play(air, {1: order(air, [3], video(1, b"a")), 3: order(air, [3], video(2, b"b"))}))
    assert heard + receivers(play(air, {})) == []
    assert sorted(air.lost()[["frame", "sender", "relay"]].tolist()) == [
        (0, 1, 0),
        (0, 1, 2),
        (0, 3, 2),
        (0, 3, 4),
    ]
    assert air.collisions == 2


def test_a_rival_that_stays_silent_costs_no_packet_and_puts_none_out_of_order(divided):
    air = divided()
    play(air, {1: order(air, [1, 3, 9], flags=FILL), 3: order(air, [3], lapsed=1)})
    [(_, packets, missed, *_)] = play(air, {})[0].heard
    assert (packets, missed, air.collisions, len(air.lost())) == (2, 0, 0, 0)


@pytest.mark.parametrize(("frames_before", "decodes"), [(1, True), (0, False)])
def test_a_late_xor_is_decoded_only_with_what_was_held_at_its_true_time(monkeypatch, frames_before, decodes):
    """Beyond the border, 3 lacks both its packets, and hears one from 4 in a late slot."""
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 3)
    tree = Tree(0, 0, 0, 0, other_links=[(3, 4)])
    air, tree.slots[4] = tree.air, [60]
    for child in tree.parents:
        tree.orders[child]["feeder"] = NOBODY
    for seq, missed_by in enumerate([[], [1, 3, 4], [2, 3, 4], []]):
        tree.stream([seq], missed_by)
    tree.wait(1)
    tree.orders[1]["feeder"] = tree.orders[2]["feeder"] = 0
    tree.orders[4]["layers"] = 1
    for left in (1, 0):
        items = {4: [tree.packet(1)] * (left == frames_before)}
        play(air, {r: order(air, tree.slots[r], *items.get(r, ()), **tree.orders[r]) for r in range(5)})
    assert covers(air.sent()[0]) == [(1, 1), (1, 2)]
    tree.orders[3]["patience"] = 0
    tree.wait(2)
    assert tree.seqs(3)[1:] == ([2, 3] if decodes else [3])


@pytest.mark.parametrize("seed", range(4))
def test_just_the_same_receptions_are_lost_as_in_one_piece(divided, seed):
    """Radios send at random and out of time around the end of the frame, or hold slots and stay silent."""

    def outcome(air):
        chance, sent, lost = random.Random(seed), [], []
        for frame in range(150):
            air.set_loss(chance.choice([0, 0.3]))
            orders = {
                relay: order(
                    air,
                    chance.sample([0, 1, 2, 60, 117, 118, 119], 2),
                    late_ns=chance.choice([0, 0, -20_000, 20_000, 60_000]),
                    lapsed=chance.random() < 0.3,
                    flags=FILL,
                )
                for relay in chance.sample(range(12), 6 * (frame < 147))
            }
            play(air, orders)
            sent += air.sent()[["frame", "slot", "relay"]].tolist()
            lost += air.lost().tolist()
        return sorted(sent), sorted(lost), air.collisions

    whole = outcome(divided(12, most=12))
    assert outcome(divided(12, most=3)) == whole
    assert 0.1 < whole[2] / len(whole[0]) < 0.6


def test_replicas_of_some_districts_play_them_as_one_air_does_even_one_that_joins_late(divided):
    rows = attrgetter("sent", "lost")
    options, shares = {"offset_ms": 0.01, "drift_ppm": 20}, [[0, 1, 2], [4], [3, 5]]
    whole, *parts = (divided(owned=owned, **options) for owned in (range(6), *shares))
    for air in (whole, *parts):
        air.set_loss(0.3)
    for seq in range(200):
        before = whole.played
        if seq == 120:
            parts.append(divided(**options))
            parts[3].restore([parts[0].snapshot([0]), parts[1].snapshot([1])])
        orders = busy_orders(whole, seq)
        whole.step(whole.compact(list(orders.items())))
        batches = [
            air.compact([(r, orders[r]) for r in own]) for air, own in zip(parts, shares, strict=False)
        ]
        for air in parts:
            air.step(
                b"".join(batches), join_borders(before, [0, 1]) if seq <= 120 or air in parts[:3] else None
            )
            assert [rows(each) for each in air.played] == [
                rows(whole.played[each.district]) for each in air.played
            ]
        inboxes = {relay: bytes(inbox) for air in parts[:3] for relay, inbox in air.wakes()}
        assert inboxes == {relay: bytes(inbox) for relay, inbox in whole.wakes()}


@pytest.mark.parametrize("groups", [1, 3, 4, 6])
def test_groups_get_whole_districts_or_share_one(monkeypatch, groups):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 30)
    mesh = generate_city(101)
    assert sorted(np.bincount(districts_of(mesh))) == [25, 25, 25, 26]
    pairs = set(zip(share_out(mesh, groups), districts_of(mesh), strict=True))
    assert len(pairs) == max(groups, 4) and {group for group, _ in pairs} == set(range(groups))
