import pytest

from lanterncast.emulator.simulation import simulation
from lanterncast.nodes.controller.jobs import vet
from tests.simulation.stories import running, two_ways_round
from tests.simulation.watching import layers_of, play_out


@pytest.mark.parametrize("hops", [20, 36])
def test_a_layer_that_moves_to_a_long_new_branch_loses_no_picture(hops, tmp_path, monkeypatch):
    """Bug F10."""
    mesh, before, after = two_ways_round(20, hops)
    plans = [before]
    monkeypatch.setattr(simulation, "run_job", lambda mesh, job, options: vet(mesh, job, plans[-1]))
    with running(mesh, tmp_path, first_plan=before) as city:
        city.wait(2)
        plans.append(after)
        city.wait(10)
        assert city.plan.rows == after.rows and layers_of(city, 20) == 2
        play_out(city)
    assert city.report.unasked_switches_per_min_max == 0
