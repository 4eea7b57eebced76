"""What the operator is told of a mesh that has changed, and of roofs with awkward ids."""

import dataclasses
from urllib.request import urlopen

import pytest
from msgspec.structs import replace

from benchmarks.room import admitted
from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event, parse_action
from lanterncast.model.world import Action, Why, World
from lanterncast.nodes.controller.installation import install
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.front.process import _Line
from lanterncast.tools.web.operator.down import faults_of
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.reported_view import ReportedView
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import DIAMOND, document
from tests.web.staged_run import StagedRun, serving
from tests.web.test_operator_page import SECRET
from tests.web.test_reported_view import CLUSTER


def staged(mesh):
    return StagedRun(mesh, api.plan(mesh, steps=1))


def test_w114_metrics_count_nothing_that_was_removed():
    run = staged(mesh := sketch("gabh", "gb", gateways="gh"))
    run.do("apply", mesh=document(mesh, without="h", cut=["bg"]))
    for work in Action("drain", drains=(3,)), Action("kill", relays=(3,)), Action("cut", links=((0, 2),)):
        run.world.apply(work)
    with serving(run, SECRET) as url:
        lines = urlopen(f"{url}/metrics").read().decode().splitlines()
    for name in 'gateways{state="dead"}', 'relays{state="dead"}', "relays_drained", "links_cut":
        assert f"lanterncast_{name} 0.0" in lines


def test_w114_a_page_that_only_looks_does_not_call_an_added_roofs_death_maintenance():
    reported_view = ReportedView(
        replace(CLUSTER, hub=replace(CLUSTER.hub, port=9000)).placed(DIAMOND), DIAMOND, None
    )
    reported_view._take_mesh(admitted(DIAMOND, sketch("gacd", "gbc", "dn")))
    assert reported_view.world.why_unreachable() == {5: Why.RELAY_DOWN}


def test_w121_a_roof_named_all_does_not_stand_for_all_that_are_to_be_restored():
    sites = tuple(replace(site, id="all") if site.id == "d" else site for site in DIAMOND.relays)
    run = staged(mesh := dataclasses.replace(DIAMOND, relays=sites))
    run.do("drain", relays=("a",))
    with serving(run, SECRET) as url:
        assert main(["undrain", "all", "--url", url]) == 0 and not run.world.drained

    def acts_on(verb, **more):
        return resolve(run.world, parse_action({"do": verb, "relays": ["all"], **more}, mesh, 3, 1)).relays

    assert acts_on("kill") == (3,)
    run.do("kill", relays=("a", "all"))
    assert (acts_on("restart"), acts_on("restart", by_id=True)) == ((1, 3), (3,))


def test_w122_a_new_roofs_wait_for_its_first_picture_is_no_failure():
    monitor = Monitor(run := staged(DIAMOND))
    log = Log(monitor)
    run.do("apply", mesh=with_roof(document(DIAMOND, points=[("tent", "n")]), "n", "d"))
    for _ in range(10):
        run.frame += 10
        monitor.sample(0.1)
        log.sample()
    assert monitor.darkness.count == 1 and not log.costs()


@pytest.mark.parametrize(
    "file",
    [with_roof(document(DIAMOND), name, "d") for name in ("", "all")]
    + [document(DIAMOND, points=[("", "d")])],
)
def test_f100_apply_adds_nothing_that_could_not_be_named(file):
    (world := World(DIAMOND)).admit = install(DIAMOND).admit
    assert " id " in resolve(world, Event(0, "apply", mesh=file)).refusal[1]


def test_w112_a_front_port_that_restarts_with_no_conductor_knows_what_was_applied_to_its_own_mesh():
    def started(mesh):
        return _Line(CLUSTER.placed(mesh), mesh, "b", kept)

    kept = RestartMemory(bytes)
    started(DIAMOND)._hear(Ways({5: ("b", 9005)}, {}, {"tent": 5}, is_stored=True))
    assert (started(DIAMOND).ways.homes, started(DIAMOND).ways.addresses[5]) == ({"tent": 5}, ("b", 9005))
    assert started(sketch("ga")).ways.homes is None


def test_w701_a_link_that_is_being_put_back_is_no_failure_until_it_is_cut_again():
    monitor, link = Monitor(run := staged(mesh := sketch("gab", "gb"))), ((0, 2),)
    run.do("apply", mesh=document(mesh, cut=["bg"]))
    run.world.apply(Action("cut", links=link))
    run.do("apply", mesh=document(mesh))
    assert run.world.cut and not list(faults_of(monitor))
    for verb in "mend", "cut":
        run.world.apply(Action(verb, links=link))
    assert [fault.state for fault in faults_of(monitor)] == ["cut"]
