"""F60: a sender with one slot a frame fetches a backlog that it can never clear.

F61: a plan leans on a cut that nobody has reported yet, so some relays switch late.
"""

import pytest

from benchmarks.disasters import play
from lanterncast.model import districts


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
    assert all(breach.startswith("promise 4") for breach in run["breaches"])
    assert longest_s <= limit_s
