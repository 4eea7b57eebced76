import random

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.relay.seats import Usher, read_seat
from lanterncast.wire.notes import split_notes
from lanterncast.wire.tables import Layout

RELAYS = 900


def layout(cycle_frames, lowest_slot):
    """The last relay has no turn."""
    chance = random.Random(0)
    phases = [chance.randrange(cycle_frames) for _ in range(RELAYS - 1)]
    slots = [chance.randrange(lowest_slot, 120) for _ in phases]
    return Layout(cycle_frames, [*phases, -1], [*slots, 0], [3] * RELAYS)


@pytest.mark.parametrize(("cycle_frames", "lowest_slot", "pages"), [(8, 112, 3), (32, 0, 5)])
def test_one_round_of_pages_gives_every_stranger_its_own_turn(cycle_frames, lowest_slot, pages):
    turns = layout(cycle_frames, lowest_slot)
    usher = Usher(Radio(), turns)
    assert usher.round_frames() == 2 * pages * cycle_frames
    bodies = [body for _ in range(2 * pages) for _, body in split_notes(usher.notes([], strangers=True))]
    for relay, (phase, slot) in enumerate(zip(turns.turn_phases, turns.turn_slots, strict=True)):
        seats = [seat[:3] for body in bodies if (seat := read_seat(body, relay))]
        assert seats == [(cycle_frames, phase, slot)] * (phase >= 0)


def test_a_silent_neighbour_is_told_its_turn_and_nobody_elses():
    turns = layout(8, 112)
    ((_, body),) = split_notes(Usher(Radio(), turns).notes([17], strangers=False))
    assert [relay for relay in range(RELAYS) if read_seat(body, relay)] == [17]
    assert read_seat(body, 17)[:3] == (8, turns.turn_phases[17], turns.turn_slots[17])
