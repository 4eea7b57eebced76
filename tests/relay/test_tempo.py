"""Rates passed down a booting mesh, against the oscillators that only the air knows."""

import pytest

from lanterncast.mac.radio import HEARD
from lanterncast.model.mesh import Radio
from lanterncast.model.record import RecordWriter
from lanterncast.model.scenario import Scenario
from lanterncast.relay.clock import Clock
from lanterncast.relay.clock_rate import Tempo
from lanterncast.testbed.simulation.simulation import Simulation
from lanterncast.wire.notes import split_notes
from tests.simulation.stories import sketch

RADIO = Radio()
CHAIN = sketch("g" + "".join(chr(0x100 + hop) for hop in range(25)), radio=Radio(guard_us=6))


def light_up(directory, seed):
    """When the last relay has the time, and the most that any rate was off, as a share of its bound."""
    with RecordWriter(directory, CHAIN, mode="simulate") as record:
        city, worst = Simulation(CHAIN, Scenario(seconds=9, seed=seed, drift_ppm=40), record), 0
        while not city.relay(25).epoch:
            city.step()
            for relay in range(1, 26):
                rate, bound = city.relay(relay)._beacons.clock.rate()
                worst = max(worst, abs(rate - city._air._clocks.rate[relay]) / bound if bound < 39e-6 else 0)
        return city.frame, worst


@pytest.mark.parametrize("seed", range(3))
def test_bounds_stay_honest_and_time_crosses_a_chain_much_sooner(seed, tmp_path, monkeypatch):
    frames, worst = light_up(tmp_path / "with", seed)
    monkeypatch.setattr(Tempo, "hear", lambda *arguments: None)
    assert 0 < worst < 1
    assert frames < 0.8 * light_up(tmp_path / "without", seed)[0]


def hear_order(listener, sender, frame, arrival_error_ns, heard_frame=None):
    ((_, body),) = split_notes(sender.note(frame))
    made = frame if heard_frame is None else heard_frame
    record = HEARD.pack(0, 1, 1, made * RADIO.frame_ns + arrival_error_ns, 0, 1, 0, made, *[0] * 7)
    listener.hear(body, record, made + 1)


def gateway():
    return Tempo(RADIO, 0, Clock(RADIO, 20, exact=True))


def test_two_orders_of_one_sender_give_the_rate():
    clock, sender = Clock(RADIO, 20, exact=False), gateway()
    listener = Tempo(RADIO, 1, clock)
    hear_order(listener, sender, 10, 500_000)
    hear_order(listener, sender, 20, 501_000)
    assert clock.rate()[0] == pytest.approx(10e-6)


def test_orders_are_not_compared_across_a_reboot_or_with_another_orders_beacon():
    clock, sender = Clock(RADIO, 20, exact=False), gateway()
    listener = Tempo(RADIO, 1, clock)
    hear_order(listener, sender, 10, 500_000)
    hear_order(listener, gateway(), 20, 501_000)
    hear_order(listener, sender, 21, 501_000, heard_frame=22)
    assert clock.rate() == (0, pytest.approx(20e-6))
