"""The simulator charges no less for a way round a cut cable than the real `Cables` take."""

import pytest

from lanterncast.emulator.simulation import costs
from lanterncast.protocol.messages.cable import HEAD_END, Report
from lanterncast.protocol.net.routes import BEAT_S, SLOW_EVERY_BEATS
from tests.net.test_routes import HEAD, Wiring, _many_on_the_air


@pytest.mark.parametrize("is_slow", [False, True])
@pytest.mark.parametrize("beats_before", range(SLOW_EVERY_BEATS))
def test_a_report_goes_round_a_cut_within_what_is_charged(is_slow, beats_before):
    wiring, beats = _many_on_the_air(8) if is_slow else Wiring(), 0
    wiring.beat(beats_before)
    wiring.sever(HEAD, "gateway 4")
    while not wiring.hearers("gateway 4", HEAD_END, Report(4, 1, [])):
        wiring.beat(1)
        beats += 1
        assert beats * BEAT_S <= (costs.SLOW_DETOUR_S if is_slow else costs.DETOUR_S)
