"""The clock's bound against true time, over chains far deeper than a city's."""

import math
import random

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.clock_rate import RateFit, pack_rate

RADIO = Radio()
HALF_GUARD_NS = 4000


class Roof:
    def __init__(self, chance, ppm, gateway=False):
        self.clock, self.fits = Clock(RADIO, exact=gateway), {}
        self.offset_ns = 0 if gateway else chance.uniform(-1e6, 1e6)
        self.rate = 0 if gateway else chance.uniform(-ppm, ppm) * 1e-6
        self.wander = 0 if gateway else 0.05e-6 / 10

    def error_ns(self, frame):
        return self.clock.timing(frame)[0] - frame * RADIO.frame_ns - self.offset_ns


def play(chance, roofs, frames, deaf=()):
    """Each roof that may send is heard by both its neighbours. Yields the error of every sender."""
    for frame in frames:
        true_ns, fit = frame * RADIO.frame_ns, [roof.clock.steps_before(frame + 1) for roof in roofs]
        sent = [
            (k, roof.error_ns(frame), math.ceil(fit[k]), pack_rate(roof.clock))
            for k, roof in enumerate(roofs)
            if fit[k] <= BOUND_STEPS
        ]
        for k, error_ns, steps, rate in sent:
            yield frame, k, error_ns
            for roof in (roofs[j] for j in (k - 1, k + 1) if 0 < j < len(roofs) and k not in deaf):
                noise_ns = max(-400, min(400, chance.gauss(0, 100)))
                if k not in roof.fits or not roof.fits[k].takes(0, true_ns):
                    roof.fits[k] = RateFit(0, true_ns)
                roof.fits[k].add(true_ns, roof.offset_ns - roofs[k].offset_ns + noise_ns, 1, 0, 0)
                roof.fits[k].teach(roof.clock, *rate)
                roof.clock.hear(true_ns, true_ns + error_ns + roof.offset_ns + noise_ns, 400, steps)
        for roof in roofs:
            roof.offset_ns += roof.rate * RADIO.frame_ns
            roof.rate += chance.gauss(0, roof.wander)


@pytest.mark.parametrize(("seed", "ppm"), [(0, 20), (1, 20), (2, 20), (3, 75), (4, 900)])
def test_forty_five_hops_of_single_packets_all_get_the_time_and_stay_within_half_the_guard(seed, ppm):
    chance = random.Random(seed)
    roofs = [Roof(chance, ppm, gateway=k == 0) for k in range(46)]
    sent = list(play(chance, roofs, range(1000)))
    assert max(abs(error_ns) for _, _, error_ns in sent) < HALF_GUARD_NS
    assert sum(frame >= 900 for frame, *_ in sent) == 100 * len(roofs)


def test_a_relay_that_has_the_time_but_has_not_measured_its_rate_may_not_send():
    clock = Clock(RADIO, exact=False)
    clock.hear(RADIO.frame_ns, RADIO.frame_ns + 500, 400 / 12**0.5, 0)
    assert clock.steps_before(2) > BOUND_STEPS


def test_an_island_cannot_keep_itself_in_step():
    chance = random.Random(0)
    roofs = [Roof(chance, 20, gateway=k == 0) for k in range(8)]
    list(play(chance, roofs, range(500)))
    island = [packet for packet in play(chance, roofs, range(500, 2000), deaf={0}) if packet[1]]
    assert 550 < max(frame for frame, *_ in island) < 1500
    assert max(abs(error_ns) for _, _, error_ns in island) < HALF_GUARD_NS
