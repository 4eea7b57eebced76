"""Time through relays whose packets leave late."""

import math
from dataclasses import replace

import pytest

from lanterncast.emulator.trial.builtin_mesh import RADIO, village
from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.standalone.setup import lateness_ns
from lanterncast.nodes.standalone.timeliness import Timeliness
from lanterncast.protocol.messages.site import SiteConfig

FRAME_NS, LATENESS_NS, CYCLE = RADIO.frame_ns, lateness_ns(village()), 5
CONFIG = replace(RelayConfig.of(village(), SiteConfig(0, 0, 0, CYCLE, None, (), ())), lateness_ns=LATENESS_NS)


@pytest.mark.parametrize("late_ns", [0, LATENESS_NS])
def test_lateness_that_leans_one_way_at_every_hop_silences_a_relay_before_it_could_overlap(late_ns):
    error_ns, steps, hops = 0, 0, -1
    while steps <= BOUND_STEPS:
        assert 2 * abs(error_ns) + LATENESS_NS <= RADIO.guard_us * 1000
        clock = Clock(RADIO, exact=False, lateness_ns=LATENESS_NS)
        clock.learn_rate(0, 0, 0)
        clock.hear(0, error_ns + late_ns - LATENESS_NS / 2, clock.noise_ns / math.sqrt(5), steps)
        error_ns, steps, hops = clock.timing(0)[0], math.ceil(clock.steps_before(0)), hops + 1
    assert hops >= 2 * max(village().hops().values())


def test_a_packet_that_was_held_up_is_not_believed_even_as_the_first():
    timeliness = Timeliness(CONFIG, Clock(RADIO, exact=False))
    late_ns = [900_000, 300_000, 0, LATENESS_NS, 0, 300_000]
    believed = [
        timeliness.believes(1, n * FRAME_NS, n * FRAME_NS + 10**12 + ns) for n, ns in enumerate(late_ns)
    ]
    assert believed == [False, False, False, True, True, False] and timeliness.ahead_ns == 10**12


@pytest.mark.parametrize(
    ("step_ns", "is_believed"), [(200_000, True), (2_000_000, False), (-2_000_000, False)]
)
def test_a_step_of_the_airs_time_is_never_taken_for_drift(step_ns, is_believed):
    (clock := Clock(RADIO, exact=False, lateness_ns=LATENESS_NS)).hear(0, 0, clock.noise_ns, 0)
    clock.learn_rate(0, 0, 20e-6)
    timeliness = Timeliness(CONFIG, clock)
    believed = [timeliness.believes(1, n * FRAME_NS, n * FRAME_NS + step_ns) for n in (50, 51)]
    assert believed[1] == is_believed != timeliness.is_contradicted
