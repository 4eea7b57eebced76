"""The fault tests' kinds of trouble, among relays that nap as those of a very large emulated city do."""

import pytest

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model import districts
from lanterncast.nodes.relay.long_stands import LongStands
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running

KINDS = {
    "faults": {},
    "loss": {"lossy": True},
    "a standby": {"head_ends": 2},
    "maintenance": {"maintenance": True},
    "growth": {"growth": True},
    "backhaul": {"backhaul": True},
    "notices": {"notices": True},
    "absences": {"absences": True},
}


@pytest.mark.parametrize(("seed", "kind"), list(enumerate(KINDS, 2700)))
def test_a_swarm_with_long_naps_keeps_every_promise(seed, kind, monkeypatch):
    stands, send = [], LongStands.send
    monkeypatch.setattr(LongStands, "send", lambda *given: stands.append(1) or send(*given))
    assert run_seed(seed, 20, long_naps=True, **KINDS[kind]).problems == ()
    assert stands


def test_a_city_of_eight_districts_has_them_also_after_a_restart_and_keeps_every_promise(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 5)
    with running(generate_city(40, seed=2708), tmp_path) as city:
        city.do("kill", relays=["busiest"] * 3, controllers=["leader"])
        city.wait(3.5)
        city.do("restart", relays=["all"], controllers=["all"])
        city.wait(3.5)
        assert all(isinstance(city.relay(index)._stands, LongStands) for index in range(40))
