"""What the operator's page makes of a mesh with backhaul."""

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.tools.web.operator import restoring
from lanterncast.tools.web.operator.down import faults_of, in_words
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.orders import left_out
from lanterncast.tools.web.operator.reasons import verdict
from lanterncast.tools.web.operator.status import status
from tests.web.staged_run import StagedRun
from tests.web.test_operator_monitor import wait

# gate = hub by dish, hub - far by air, and a spare roof beside the hub.
SITES = Site("gate", 0, 0, True), Site("hub", 4000, 0), Site("far", 4300, 0), Site("spare", 4000, 300)
DISH = (Backhaul((0, 1), 1.6, 0.01),)
MESH = Mesh(
    "dish", Radio(), DEFAULT_LAYERS, SITES, ((1, 2), (1, 3)), (AccessPoint("last", 2, 3),), backhaul=DISH
)
ROWS = (
    Row(backhaul=((1, 2),)),
    Row(0, ((0,), (1, 2)), ((0, 9),)),
    Row(1, (), ((1, 9),)),
    Row(1, (), ((2, 9),)),
)
NAMED = (("gate", "hub"),)


@pytest.fixture
def monitor():
    wait(monitor := Monitor(StagedRun(MESH, Plan(1, 3, ROWS))), 1)
    return monitor


def test_1260_a_parent_with_no_slots_breaks_no_promise_and_leaves_nobody_out(monitor):
    assert "at hub" not in str(status(monitor, Log(monitor)))
    monitor.run.do("drain", relays=("spare",))
    assert left_out(monitor) == []


def test_1260_the_page_names_the_backhaul_link_that_holds_a_roof_back(monitor):
    assert (
        "The backhaul link from gate to hub, on its path, has no room for layer 3"
        in verdict(monitor, 0).reason
    )
    monitor.run.do("throttle", backhaul=NAMED, mbps=0.5)
    assert in_words(faults_of(monitor)) == ["backhaul link gate to hub too thin"]


def test_1260_restoring_undoes_every_fault_of_a_backhaul_link(monitor):
    run = monitor.run
    for verb, fields in (("cut", {}), ("loss", {"rate": 0.1}), ("throttle", {"mbps": 1})):
        run.do(verb, backhaul=NAMED, **fields)
        assert restoring.has_faults(run)
        for event in restoring.remedies(run):
            assert not run._apply(event).refusal
        assert not restoring.has_faults(run)
    assert (run.world.cut, run.world.backhaul_loss, run.world.throttled) == (set(), {(0, 1): 0.01}, {})
