"""Failures while heavy loss everywhere holds the city in the rescue."""

import pytest
from msgspec.structs import replace

from lanterncast.emulator.trial.builtin_mesh import RADIO, village
from tests.simulation.stories import unaudited
from tests.simulation.watching import layers_at


def newest_parents(city):
    return [row.parent for row in city.commits[max(city.commits)].plan.rows]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_s4_z500_a_plan_leads_round_a_dead_relay_though_a_storm_holds_the_rescue(seed, tmp_path):
    mesh = village(replace(RADIO, slots=20, guard_us=1500), 2)
    with unaudited(mesh, tmp_path, seed=seed) as city:
        city.do("loss", rate=0.4)
        city.wait(20)
        dead, rescues = newest_parents(city)[7], list(city.rescues)
        assert city.rescuing
        city.do("kill", relays=[f"r{dead}"])
        city.wait(6)
        assert dead not in newest_parents(city)
        assert city.rescuing and city.rescues == rescues and layers_at(city, "r9") == 1
