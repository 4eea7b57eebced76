"""Coded packets and the time that forwarding takes, on forged records. r2 has slot 3 to spare for r3."""

import random

import numpy as np
import pytest

from lanterncast.tools.audit import tables
from lanterncast.tools.audit.delivery import Holdings, deliver
from lanterncast.tools.audit.spans import FOREVER
from tests.audit.stage import FIRST_PLAN, WITH_SPARE_SLOT, revised

PRIME = 2**31 - 1


def repaired(stage, holes, blocks):
    """r3 loses these base packets, and then hears a coded packet over each block, one a frame from 790."""
    stage.commits = [(0, WITH_SPARE_SLOT)]
    stage.lost += [(seq, 2, 3, 2) for seq in holes]
    stage.play()
    for frame, (first, last) in enumerate(blocks, start=790):
        stage.also_send(stage.packet(frame, relay=2), slot=3, seq_from=first, seq=last)
    return stage


@pytest.mark.parametrize("window_frames", [1000, 791])
@pytest.mark.parametrize(
    ("blocks", "enough"),
    [
        ([(705, 768)] * 3, True),
        ([(705, 768)] * 2, False),
        ([(705, 725), (715, 735), (725, 740)], True),
        ([(705, 725), (715, 735)], False),
    ],
    ids=["three for three", "two for three", "overlapping", "none counts twice"],
)
def test_it_takes_as_many_coded_packets_as_holes(stage, monkeypatch, window_frames, blocks, enough):
    monkeypatch.setattr(tables, "WINDOW_FRAMES", window_frames)
    report = repaired(stage, (710, 720, 730), blocks).audit()
    assert report.breach_counts == ({} if enough else {"served-unheard-video": 1})


def test_a_second_coded_packet_for_one_hole_does_nothing_for_the_others(stage):
    report = repaired(stage, (710, 720, 730), [(705, 715), (706, 716), (705, 740)]).audit()
    assert report.longest_outage_s == 0.1  # from a picture after the first repair until the keyframe


def test_a_coded_packet_that_was_lost_repairs_nothing(stage):
    repaired(stage, (710, 720), [(705, 730)] * 2).lost.append((791, 3, 3, 2))
    assert stage.audit().breach_counts == {"served-unheard-video": 1}


def test_a_relay_that_decodes_later_than_it_might_have_may_date_a_break_from_then(stage):
    stage.serve([3], (808, 0), (904, 2))
    repaired(stage, (710,), [(705, 712)]).lost += [(seq, 2, 3, 2) for seq in (714, 801)]
    report = stage.audit()
    assert report.ok and report.longest_outage_s == 1.1  # from 794, a picture after the repair


def test_a_block_has_at_most_64_packets(stage):
    assert repaired(stage, (), [(705, 769)]).audit().breach_counts == {"impossible-row": 1}


def test_a_gateway_codes_only_what_the_head_end_has_made(stage):
    stage.play().pictures.remove((696, 174, 1, 696, 700, 2000, False, 1, 0))
    stage.sent = [p for p in stage.sent if not (p.layer == 1 and 696 < p.seq < 700)]
    stage.packet(710, relay=4).seq_from = 698
    assert stage.audit().breach_counts["sent-unheard-video"] == 1


SPACED = revised(FIRST_PLAN, 1, r1={"slots": ((2, 3), (12,))}, r2={"slots": ((4, 5), (14,))})


@pytest.fixture
def spaced(stage):
    stage.version, stage.commits, stage.starts = 2, [(0, SPACED)], {0: SPACED}
    return stage


@pytest.mark.parametrize(("slot", "counts"), [(4, {"sent-too-soon": 1}), (5, {})])
def test_a_radio_forwards_only_what_it_heard_a_whole_slot_earlier(spaced, slot, counts):
    spaced.play().packet(700, relay=1).slot = 3
    spaced.packet(700, relay=2).slot = slot
    assert spaced.audit().breach_counts == counts


@pytest.mark.parametrize(("frame", "counts"), [(713, {"sent-too-soon": 1}), (714, {})])
def test_a_decoded_packet_may_be_sent_two_frames_later(spaced, frame, counts):
    spaced.event(700, "loss", rate=0.01, links=[["r1", "r2"]])
    spaced.lost.append((710, 2, 2, 1))
    spaced.play().also_send(spaced.packet(712, relay=1), slot=3, seq_from=705)
    spaced.also_send(spaced.packet(frame, relay=2), slot=5, seq=710)
    assert spaced.audit().breach_counts == counts


def solvable(rows, size):
    """The unknowns that these equations fix, by elimination modulo a prime."""
    reduced = {}
    for row in rows:
        for pivot, other in reduced.items():
            row = (row - row[pivot] * other) % PRIME
        if row.any():
            pivot = int(np.flatnonzero(row)[0])
            row = row * pow(int(row[pivot]), -1, PRIME) % PRIME
            reduced = {at: (other - other[pivot] * row) % PRIME for at, other in reduced.items()} | {
                pivot: row
            }
    return [at in reduced and np.count_nonzero(reduced[at]) == 1 for at in range(size)]


@pytest.mark.parametrize("seed", range(12))
def test_a_listener_is_credited_with_just_what_random_equations_would_give_it(seed):
    draw, size = random.Random(seed), 200
    holes = sorted(draw.sample(range(size), 12 + 2 * seed))
    holdings, open_until = Holdings.empty(size, 2), np.zeros((1, 2), np.int64)
    holdings.heard[:] = 0
    holdings.heard[holes, 1] = FOREVER
    link, rows = (np.array([0, 1, 2]), np.array([1, 0], np.uint32)), []
    for frame in range(1, 2 * len(holes)):
        plain = draw.random() < 0.2
        last = draw.choice(holes) if plain else draw.randrange(size)
        first = last if plain else max(0, last - draw.randrange(64))
        sent = tuple(np.array([value]) for value in (frame, 0, 0, -1, -1 if plain else first, last, -1, -1))
        none = np.empty(0, np.int64)
        deliver(
            sent,
            np.empty((0, 4), np.int64),
            (none, none),
            np.empty((0, 3), np.int64),
            link,
            tuple(holdings),
            np.arange(size),
            open_until,
            120,
        )
        rows.append(np.array([draw.randrange(1, PRIME) * (first <= hole <= last) for hole in holes]))
        assert (holdings.heard[holes, 1] < FOREVER).tolist() == solvable(rows, len(holes))
