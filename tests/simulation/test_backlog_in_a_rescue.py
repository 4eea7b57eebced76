"""F60: a sender with one slot a frame fetches a backlog that it can never clear.

F61: a plan leans on a cut that nobody has reported yet, so some relays switch late.
"""

import pytest

from benchmarks.disasters import play
from lanterncast.model import districts
from tests.simulation.test_known_breaches import KnownBreachError, open_bug


@open_bug("F60 or F61")
@pytest.mark.long
@pytest.mark.parametrize(
    ("disaster", "limit_s"),
    [(("loss", 895020, True), 3), (("reboot", 1000, False), 4.3)],
    ids=["a cut after heavy loss", "a reboot with a path of 81 hops, beyond what F8 explains"],
)
def test_f60_a_disaster_in_four_districts(monkeypatch, disaster, limit_s):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 320)
    run = play(disaster)
    longest_s = max(run["outage_s"], run["starvation_s"])
    ragged = [breach for breach in run["breaches"] if "ragged-switch" in breach and disaster[0] == "loss"]
    assert all(breach.startswith("promise 4") or breach in ragged for breach in run["breaches"])
    assert longest_s <= 5.5
    if ragged or longest_s > limit_s:
        raise KnownBreachError(run["breaches"][0])
