"""Failures that overlap, as the operator's log tells them."""

from dataclasses import replace
from unittest.mock import patch

import pytest
from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.row import Row
from lanterncast.model.world import World
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.record.blame import Blame
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.monitor import Monitor
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document
from tests.web.staged_run import StagedRun
from tests.web.test_operator_monitor import BY_HILL, BY_LANE, GATE, MESH, plan, told, wait


@pytest.fixture
def watched():
    monitor = Monitor(run := StagedRun(MESH, BY_HILL))
    log = Log(monitor)
    wait(monitor, 2, log)
    yield run, log, lambda seconds: wait(monitor, seconds, log)
    assert sum(cost.dark_ap_s for cost in log.costs()) == pytest.approx(monitor.darkness.total_s.sum())


def test_darkness_that_is_reported_after_a_harmless_failure_goes_to_its_cause(watched):
    """W7."""
    run, log, pass_s = watched
    run.do("cut", links=[("hill", "far")])
    dark, run.served = run.served, [3, 3, 2, 3]
    pass_s(0.3)
    run.do("loss", rate=0.01, links=[("gate", "lane")])
    run.served = [3, 3, 2, 3]
    pass_s(0.4)
    run.served, run.late_frames = dark, 80
    pass_s(0.5)
    run.late_frames = 0
    run.commit(BY_LANE)
    pass_s(6)
    assert [line for line in told(log) if "dark" in line] == [
        "Link hill to far cut: 1 dark for up to 1.2 s (outage): last",
        "Up to 1.0% loss on 1 of the links: nobody went dark",
    ]


def test_a_failure_that_keeps_them_dark_takes_over_from_one_that_is_mended(watched):
    """W7."""
    run, log, pass_s = watched
    run.do("kill", head_end=True)
    pass_s(1)
    run.do("cut", links=[("hill", "far"), ("far", "lane")])
    pass_s(7)
    run.do("restart", head_end=True)
    pass_s(2)
    assert [(cost.dark_access_points, cost.dark_ap_s, cost.still_dark) for cost in log.costs()] == [
        (2, 16, 0),
        (0, 0, 0),
        (1, 2, 1),
    ]
    assert log.costs()[-1].failure == "Links hill to far, far to lane cut, as before"


def test_changing_weather_takes_a_line_a_minute_and_leaves_a_death_its_own_darkness(watched):
    run, log, pass_s = watched
    for step in range(180):
        run.do("loss", rate=(0.02, 0.3, 0.1)[step % 3], links=[("far", "lane")])
        if step in (22, 26):  # The death comes together with a worse loss.
            run.do("kill" if step == 22 else "restart", relays=["hill"])
        pass_s(0.5)
    weather = "Link far to lane too lossy; up to 30.0% loss on 1 of the links", 0
    assert [(cost.failure, cost.dark_ap_s) for cost in log.costs()] == [
        weather,
        ("Relay hill down", 4),
        weather,
    ]
    assert len(told(log)) < 10


def test_a_relay_that_dies_in_the_dark_is_not_said_to_cost_nothing(watched):
    """W7."""
    run, log, pass_s = watched
    run.do("kill", relays=["hill"])
    pass_s(0.5)
    run.do("kill", relays=["far"])
    pass_s(2)
    assert [(cost.worst_hit, cost.dark_ap_s) for cost in log.costs()] == [
        (["near", "last"], 3),
        (["last"], 2),
    ]


def test_a_roof_that_never_had_a_path_has_a_line_that_hides_no_other():
    monitor = Monitor(run := StagedRun(replace(MESH, link_loss=(((1, 2), 0.5), ((2, 3), 0.5))), BY_HILL))
    wait(monitor, 2, log := Log(monitor))
    run.served = [3, 0, 0, 3]
    wait(monitor, 1, log)
    assert [(cost.failure, cost.worst_hit, cost.dark_ap_s) for cost in log.costs()] == [
        ("No usable path since launch", ["last"], 3),
        ("Video lost with no new failure", ["near"], 1),
    ]


def searches_after_deaths(count):
    """So many relays die and are restarted between two samples, each by itself, and the city goes dark."""
    mesh = generate_city(80, 1, "grid")
    monitor = Monitor(run := StagedRun(mesh, find_plan(mesh, steps=0)))
    wait(monitor, 2, log := Log(monitor))
    dead = [site.id for at, site in enumerate(mesh.relays) if mesh.access_points_at[at] and not site.gateway]
    for relay in dead[:count]:
        run.do("kill", "outside", relays=[relay])
        run.do("restart", "outside", relays=[relay])
    run.served = [0] * len(mesh.relays)
    with patch.object(Blame, "_last_straws", autospec=True, side_effect=Blame._last_straws) as searches:
        wait(monitor, 1, log)
    assert [cost.dark_access_points > 0 for cost in log.costs()] == [True] * count
    assert sum(cost.dark_ap_s for cost in log.costs()) == pytest.approx(monitor.darkness.total_s.sum())
    return searches.call_count


def test_the_pages_searches_do_not_grow_with_the_deaths():
    """T56: the page lags for as long as this runs. Each death must still be charged with its own."""
    assert searches_after_deaths(30) < 2 * searches_after_deaths(10)


def test_w76_a_cut_that_is_recorded_late_takes_over_the_darkness_of_its_district():
    sites = [structs.replace(site, gateway=site.id in ("gate", "far")) for site in MESH.relays]
    mesh = Mesh("two", MESH.radio, MESH.layers, tuple(sites), ((0, 1), (0, 3)), MESH.access_points)
    monitor = Monitor(run := StagedRun(mesh, plan(Row(None, GATE), Row(0), Row(None), Row(0))))
    log, run.served = Log(monitor), [3] * 4
    wait(monitor, 2, log)
    run.served = dark = [3, 3, 0, 3]
    wait(monitor, 3, log)
    run.do("cut", "outside", cables=[(0, "far")])
    run.served = dark
    wait(monitor, 5, log)
    costs = {cost.failure.split()[0]: cost.dark_ap_s for cost in log.costs()}
    assert costs == pytest.approx({"Video": 3, "Cable": 5}, abs=0.3)


def test_a_failure_is_still_charged_after_the_mesh_has_grown():
    mesh = sketch("gac", "gbc")
    monitor = Monitor(run := StagedRun(mesh, find_plan(mesh, method="greedy-backbone")))
    wait(monitor, 2, log := Log(monitor))
    lit = run.served
    run.do("kill", relays=[parent := mesh.relays[run.commits[-1].rows[2].parent].id])
    run.served = lit
    wait(monitor, 0.3, log)
    run.do("apply", mesh=document(sketch("gac", "gbc", "ge")))
    run.served[2], run.late_frames = 0, 20
    wait(monitor, 1, log)
    assert any(f"{parent} down" in cost.failure and "at-c" in cost.worst_hit for cost in log.costs())


@pytest.mark.parametrize("killed", [0, 1], ids=["the active one", "the standby"])
def test_z1744_a_takeover_is_not_charged_to_weather_that_came_with_it(killed):
    run = StagedRun(MESH, BY_HILL)
    run.world = World(MESH, head_ends=2)
    log = Log(monitor := Monitor(run))
    wait(monitor, 2, log)
    run.do("loss", rate=0.3, links=[("far", "lane")])
    wait(monitor, 0.5, log)
    run.do("kill", head_ends=(killed,))
    lit, run.served, run.active_head_end = run.served, [0] * len(MESH.relays), 1 - killed
    wait(monitor, 0.5, log)
    run.served = lit
    wait(monitor, 8, log)
    (dark,) = (cost for cost in log.costs() if cost.dark_ap_s)
    assert (dark.failure == f"Head-end {killed} down") == (killed == 0)
