"""Rates passed down a booting mesh, against the oscillators that only the air knows."""

import pytest

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.mesh import Radio
from lanterncast.model.scenario import Scenario
from lanterncast.nodes.relay.clock import Clock
from lanterncast.nodes.relay.clock_rate import RateFit, pack_rate
from lanterncast.record.record import RecordWriter
from tests.simulation.stories import sketch

RADIO = Radio()
CHAIN = sketch("g" + "".join(chr(0x100 + hop) for hop in range(25)), radio=Radio(guard_us=6))


def light_up(directory, seed, drift_ppm):
    """When the last relay has the time, and the most that any rate was off, as a share of its bound."""
    with RecordWriter(directory, CHAIN, mode="simulate") as record:
        city, worst = Simulation(CHAIN, Scenario(seconds=9, seed=seed, drift_ppm=drift_ppm), record), 0
        while not city.relay(25).epoch:
            city.step()
            for relay in range(1, 26):
                clock = city.relay(relay).clock
                worst = max(worst, abs(clock.rate - city._air._clocks.rate[relay]) / clock.rate_bound)
        city.wait(1)
        assert city._air.collisions == 0
        return city.frame - RADIO.frames(1), worst


@pytest.mark.parametrize(("seed", "drift_ppm"), [(0, 40), (1, 75), (2, 1000)])
def test_bounds_stay_honest_however_poor_the_clocks_and_time_crosses_a_chain_much_sooner(
    seed, drift_ppm, tmp_path, monkeypatch
):
    frames, worst = light_up(tmp_path / "with", seed, drift_ppm)
    monkeypatch.setattr(RateFit, "teach", lambda *arguments: None)
    assert 0 < worst < 1
    assert frames < 0.8 * light_up(tmp_path / "without", seed, drift_ppm)[0]


def test_two_readings_of_one_sender_give_the_rate():
    clock, fit = Clock(RADIO, exact=False), RateFit(boot=1, true_ns=10**8)
    fit.add(10**8, 500_000, 1, 0, 0)
    fit.add(2 * 10**8, 501_000, 1, 0, 0)
    fit.teach(clock, *pack_rate(Clock(RADIO, exact=True)))
    assert clock.rate == pytest.approx(10e-6)


def test_readings_are_not_compared_across_a_reboot():
    assert RateFit(1, 0).takes(1, 10**8) and not RateFit(1, 0).takes(2, 10**8)


@pytest.mark.parametrize(("seed", "drift_ppm"), [(0, 20), (1, 20), (2, 1000)])
def test_the_time_that_a_young_clock_takes_from_its_fit_is_within_its_bound(seed, drift_ppm, tmp_path):
    """Every order of a booting chain, against the true error of what it sent."""
    shares = []
    with RecordWriter(tmp_path, CHAIN, mode="simulate") as record:
        city = Simulation(CHAIN, Scenario(seconds=9, seed=seed, drift_ppm=drift_ppm), record)
        while city.frame < 300:
            city.step()
            sent, steps = city._air.sent(), city._air._radios.each["order"]["bound"]
            sent = sent[sent["relay"] > 0]
            shares += (abs(sent["error_ns"]) / (steps[sent["relay"]] * 3000.0 / 255)).tolist()
    assert len(shares) > 10_000
    assert 0.3 < max(shares) < 1
