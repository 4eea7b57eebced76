import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.planner.local.fallback import fallback
from lanterncast.web.operator.log import Log
from lanterncast.web.operator.metrics import metrics_text
from lanterncast.web.operator.monitor import Monitor
from lanterncast.web.operator.reasons import verdict
from tests.web.staged_run import StagedRun

# gate - hill - far, and a way round through lane. A frame has no room for hill to send a third layer.
SITES = Site("gate", 0, 0, True), Site("hill", 300, 0), Site("far", 600, 0), Site("lane", 300, 200)
POINTS = AccessPoint("near", 1, 3), AccessPoint("last", 2, 3)
MESH = Mesh("hamlet", Radio(slots=10), DEFAULT_LAYERS[:3], SITES, ((0, 1), (1, 2), (0, 3), (2, 3)), POINTS)
GATE, SENDS_TWO = ((0,), (1, 2), (3, 4)), ((5,), (6, 7))


def plan(*rows):
    return Plan(1, 4, tuple(replace(row, turns=((phase, 9),)) for phase, row in enumerate(rows)))


BY_HILL = plan(Row(None, GATE), Row(0, SENDS_TWO), Row(1), Row(0))
BY_LANE = plan(Row(None, GATE), Row(0), Row(3), Row(0, SENDS_TWO))


@pytest.fixture
def run():
    return StagedRun(MESH, BY_HILL)


@pytest.fixture
def monitor(run):
    return Monitor(run)


def wait(monitor, seconds):
    for _ in range(round(seconds * 10)):
        monitor.run.frame += 10
        monitor.sample()


def broken(monitor):
    return [promise.name for promise in monitor.promises() if promise.state == "broken"]


def test_the_worst_served_rate_is_the_lowest_average_while_reachable(run, monitor):
    wait(monitor, 10)
    run.do("kill", relays=["hill"])
    wait(monitor, 2)
    run.commit(BY_LANE)
    wait(monitor, 8)
    assert (monitor.worst_access_point, monitor.worst_served_mbps) == (1, pytest.approx(1.2 * 18 / 20))
    assert monitor.longest_outage_s == pytest.approx(2)
    assert min(point.lowest_mbps for point in monitor.history) == 0
    assert broken(monitor) == []


def test_an_access_point_that_gets_all_that_its_viewers_ask_counts_as_fully_served(run, monitor):
    run.do("viewers", ap="last", counts=(4, 1, 0))
    wait(monitor, 1)
    assert (monitor.lowest_mbps, monitor.short()) == (2.0, [0, 0, 0])
    run.watching = {1: (0, 0, 1)}
    wait(monitor, 1)
    assert (monitor.lowest_mbps, monitor.short(), monitor.viewers.sum()) == (1.2, [0, 0, 1], 6)
    run.watching = {}
    wait(monitor, 1)
    assert monitor.lowest_mbps == 2.0


def test_a_long_outage_breaks_the_fourth_promise_unless_there_was_no_majority(run, monitor):
    run.do("kill", relays=["hill"], controllers=[0, 1])
    wait(monitor, 5)
    assert broken(monitor) == []
    run.do("restart", controllers=["all"])
    wait(monitor, 3.1)
    assert broken(monitor) == ["Base layer in 3 s"]


def test_launch_is_allowed_ten_seconds(run, monitor):
    run.first_frame, run.served = None, [0] * 4
    wait(monitor, 10)
    assert monitor.promises()[3].state == "waiting"
    wait(monitor, 0.1)
    assert broken(monitor) == ["Base layer in 3 s"]


def test_a_planted_breach_of_each_other_promise_shows_and_stays(run, monitor):
    wait(monitor, 1)
    run.collisions = 1
    run.commit(plan(Row(None, GATE[:1]), Row(0, SENDS_TWO), Row(1), Row(0)), epoch=5)
    run.commit(BY_HILL, epoch=4)
    run.commit(BY_HILL, epoch=6)
    wait(monitor, 1)
    assert broken(monitor) == ["No collision", "Never backward", "Layers never rise"]
    assert 'lanterncast_promise_broken{promise="2"} 1.0' in metrics_text(monitor).splitlines()


@pytest.mark.parametrize(
    ("verb", "fields", "reason"),
    [
        ("mend", {"links": ["all"]}, "It takes 2 of a frame's slots, and relay hill has 1 free"),
        ("viewers", {"ap": "last", "counts": (1,)}, "all that it asks for"),
        ("pause", {"relays": ["far"]}, "Its relay, far, is paused"),
        ("kill", {"relays": ["hill"]}, "hill, on its path, is dead. A repair needs a new epoch."),
        ("cut", {"links": [("gate", "hill")]}, "The link from gate to hill, on its path, has failed"),
        ("kill", {"relays": ["hill", "lane"]}, "cut every usable path"),
        ("kill", {"head_end": True}, "The head-end is dead"),
    ],
)
def test_an_access_point_is_told_why_it_gets_what_it_gets(run, monitor, verb, fields, reason):
    run.do(verb, **fields)
    wait(monitor, 0.1)
    assert reason in verdict(monitor, 1).reason


def test_the_log_tells_a_failure_and_its_repair(run):
    log = Log(run)
    log.sample()
    log.entries.clear()
    run.do("kill", relays=["hill"], controllers=["leader"])
    log.sample()
    run.leader = 2
    run.commit(BY_LANE)
    log.sample()
    told = [entry.text for entry in log.entries]
    assert told == ["Relay hill down", "Controller 0 down", "Controller 2 leads", "Epoch 2: 3 rows changed"]


def test_the_operator_is_told_of_the_lifeboat(run, monitor):
    log = Log(run)
    log.sample()
    run.lifeboats.append(2)
    mesh = run.world.mesh
    run.commit(fallback(mesh, run.commits[-1], Conditions.of(mesh), frozenset(range(len(mesh.relays)))))
    wait(monitor, 0.1)
    log.sample()
    assert log.entries[-1].text == "Epoch 2: the lifeboat, base layer only"
    assert "only the base layer is sent" in verdict(monitor, 1).reason
