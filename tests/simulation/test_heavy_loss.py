"""Promise 4 and the four changes a minute, at the heaviest loss that they cover."""

import pytest

from lanterncast.controller.recovery import recovery_warning
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.testbed.simulation.random_runs import draw_run
from lanterncast.testbed.simulation.swarm import run_seed
from tests.simulation.lossy import Line
from tests.simulation.stories import running
from tests.simulation.test_known_breaches import KnownBreachError, open_bug, raise_if_late


@open_bug("F5")
@pytest.mark.parametrize(
    ("seed", "relays", "lossy"),
    [
        pytest.param(5100014, 60, True, id="a reboot under 15% loss in a crowded frame"),
    ],
)
def test_a_run_of_the_swarm(seed, relays, lossy):
    mesh, _, _ = draw_run(seed, relays, lossy=lossy)
    assert recovery_warning(mesh, find_plan(mesh, steps=5))
    raise_if_late(run_seed(seed, relays, lossy=lossy).problems)


@open_bug("Y4 (and so F5 and F9)")
def test_heavy_bursts_on_every_link_keep_breaking_the_base_layer(tmp_path):
    with running(Line(hops=8, leaves=4).mesh(), tmp_path, clean=False) as city:
        city.do("loss", rate=0.2, burst_ms=100)
        city.wait(30)
    assert city.report.breach_counts.keys() <= {"unasked-switches", "outage"}
    if city.report.breaches:
        raise KnownBreachError(city.report.breaches[0])
