"""Many links turn bad at once, by different amounts."""

from pathlib import Path
from random import Random

import pytest

from benchmarks import disasters
from lanterncast.model.mesh_file import load_mesh
from tests.simulation.stories import running

OLD_TOWN = Path(disasters.__file__).with_name("cities") / "old-town.json"


@pytest.mark.parametrize("seed", [1, 2, 4])
def test_f102_a_downpour_starves_nobody_within_reach_and_its_rescue_ends(seed, tmp_path):
    mesh, shares = load_mesh(OLD_TOWN), {0.85: 0.15, 0.7: 0.15, 0.35: 0.2, 0.1: 0.25, 0.02: 0.25}
    with running(mesh, tmp_path, seed=seed) as city:
        city.wait(2)
        for event in disasters.uneven_loss(Random(seed), mesh, shares):
            city.do("loss", rate=event.rate, links=event.links)
        city.wait(10)
        assert not city.rescuing
