"""The clock's bound against true time, over chains far deeper than a city's."""

import random

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.relay.clock import BOUND_STEPS, Clock

RADIO = Radio()
HALF_GUARD_NS = 4000


class Roof:
    def __init__(self, chance, gateway=False):
        self.clock = Clock(RADIO, 20, exact=gateway)
        self.offset_ns = 0 if gateway else chance.uniform(-1e6, 1e6)
        self.rate = 0 if gateway else chance.uniform(-20e-6, 20e-6)
        self.wander = 0 if gateway else 0.05e-6 / 10

    def error_ns(self, frame):
        return self.clock.timing(frame)[0] - frame * RADIO.frame_ns - self.offset_ns


def play(chance, roofs, frames, deaf=()):
    """Each roof that may send is heard by both its neighbours. Yields the error and bound of every sender."""
    for frame in frames:
        sent = [(k, roof.error_ns(frame), roof.clock.bound_steps(frame)) for k, roof in enumerate(roofs)]
        for k, error_ns, steps in (packet for packet in sent if packet[2] <= BOUND_STEPS):
            yield frame, k, error_ns, steps
            for roof in (roofs[j] for j in (k - 1, k + 1) if 0 <= j < len(roofs) and k not in deaf):
                noise_ns = max(-400, min(400, chance.gauss(0, 100)))
                reading_ns = round(frame * RADIO.frame_ns + error_ns + roof.offset_ns + noise_ns)
                roof.clock.hear(frame, 0, reading_ns, 1, steps)
        for roof in roofs:
            roof.offset_ns += roof.rate * RADIO.frame_ns
            roof.rate = max(-20e-6, min(20e-6, roof.rate + chance.gauss(0, roof.wander)))


@pytest.mark.parametrize("seed", range(3))
def test_forty_five_hops_of_single_packets_all_get_the_time_and_stay_within_half_the_guard(seed):
    chance = random.Random(seed)
    roofs = [Roof(chance, gateway=k == 0) for k in range(46)]
    sent = list(play(chance, roofs, range(1000)))
    assert max(abs(error_ns) for _, _, error_ns, _ in sent) < HALF_GUARD_NS
    assert sum(frame >= 900 for frame, *_ in sent) == 100 * len(roofs)


def test_an_island_cannot_keep_itself_in_step():
    chance = random.Random(0)
    roofs = [Roof(chance, gateway=k == 0) for k in range(8)]
    list(play(chance, roofs, range(500)))
    island = [packet for packet in play(chance, roofs, range(500, 2000), deaf={0}) if packet[1]]
    assert 550 < max(frame for frame, *_ in island) < 1500
    assert max(abs(error_ns) for _, _, error_ns, _ in island) < HALF_GUARD_NS
