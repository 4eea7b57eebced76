"""No drain or `apply` takes a path from anybody for a way round that is late, or not seen to work."""

import pytest

from lanterncast import api
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller import trials
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.deciding import MEASURED_S
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from lanterncast.protocol.messages.cable import Commit, Report
from tests.controller.facts import page
from tests.simulation.stories import running, sketch
from tests.simulation.test_backhaul import wired
from tests.simulation.test_maintenance import document

STREET = sketch("gmdp", "ghnd")
WITHOUT_OLD, WITHOUT_NEW = (document(STREET, without=roof) for roof in "mn")


def was_ever_idle(city, name):
    return any(city.world.mesh.relay_index[name] in commit.plan.drained for commit in city.commits.values())


@pytest.mark.parametrize("away", ["d", "m"], ids=["the roof behind", "the old feeder"])
def test_w2021_the_old_path_outlasts_a_restart_while_the_new_does_not_work(tmp_path, away):
    with running(STREET, tmp_path, clean=False) as city:
        city.do("cut", links=[["n", "d"]])
        city.do("apply", mesh=WITHOUT_NEW)
        city.wait(4)
        city.do("kill", relays=[away])
        city.wait(1)
        city.do("apply", mesh=WITHOUT_OLD)
        city.wait(4)
        assert not was_ever_idle(city, "m")
        city.do("restart", relays=[away])
        city.wait(6)
        assert city.layers(STREET.relay_index["p"])


def test_w2021_a_dead_roof_that_the_old_path_cannot_feed_holds_nothing_up(tmp_path):
    with running(STREET, tmp_path) as city:
        city.do("apply", mesh=WITHOUT_NEW)
        city.do("kill", relays=["p"])
        city.wait(4)
        city.do("apply", mesh=WITHOUT_OLD)
        city.wait(4)
        assert was_ever_idle(city, "m")


@pytest.mark.parametrize("has_run", [False, True])
def test_w2021_a_roof_that_is_away_keeps_its_path_unless_the_other_has_been_heard(has_run):
    """On real roofs, the roof of an earlier `apply` may still wait for its installer."""
    mesh = sketch("gmd", "gnd")
    g, m, d, n = range(4)
    beliefs = Beliefs(mesh)
    facts = [page(mesh, d, 1), page(mesh, g, 200, lost=[n] * (not has_run)), page(mesh, m, 200, lost=[d])]
    beliefs.hear(200, Report(g, 200, facts + [page(mesh, n, 200, lost=[d])] * has_run, fed_frame=200))
    beliefs.update(200)
    commit = Commit(api.plan(mesh, steps=1), mesh.fingerprint, 10, 10)
    trial = trials.of_request(200, StandingOrders(drained=("m",)), commit, beliefs, beliefs.conditions())
    assert ("at-d" in trial.darkened(run_job(mesh, trial.job, PlannerOptions()))) != has_run


@pytest.mark.parametrize("verb", ["drain", "apply"])
@pytest.mark.parametrize("delay_ms", [1000, 1400])
def test_w2020_a_way_round_that_is_slower_than_the_delay_is_none(tmp_path, verb, delay_ms):
    slow = {"mbps": 100, "delay_ms": delay_ms}
    mesh = wired(*"gacxy", ga=100, ac=100, gx=slow, xy=100, yc=slow)
    without = document(mesh, without="a")
    without["backhaul"] = [each for each in without["backhaul"] if "a" not in each["ends"]]
    with running(mesh, tmp_path, clean=False) as city:
        city.wait(12)
        order = {"relays": ["a"]} if verb == "drain" else {"mesh": without}
        refusal = city.do(verb, **order, may_strand=[]).refusal
        city.wait(10)
        assert city.layers(mesh.relay_index["c"]) and bool(refusal) == (delay_ms > 1250)
    assert not refusal or refusal[1].endswith("at-c")


@pytest.mark.parametrize("delay_ms", [2000, 2800])
def test_w2020_a_measured_delay_counts_where_the_file_gives_none(delay_ms):
    mesh = wired(*"gmqp", gm=20, mq=20, gp=20, pq=20)
    beliefs, commit = Beliefs(mesh), Commit(api.plan(mesh, steps=1), mesh.fingerprint, 10, 10)
    beliefs.hear(1, Report(0, 1, [page(mesh, relay, 1) for relay in range(4)], fed_frame=1, delay_frames=250))
    beliefs.update(1)
    beliefs.capacities.slower = {(mesh.relay_index["p"], mesh.relay_index["q"]): delay_ms}
    trial = trials.of_request(1, StandingOrders(drained=("m",)), commit, beliefs, beliefs.conditions())
    assert trial.darkened(run_job(mesh, trial.job, PlannerOptions())) == ["at-q"] * (delay_ms > 2500)


SQUARE = wired(*"gmqp", gm=20, mq=20, gp=20, pq=20)


def without_m():
    file = document(SQUARE, without="m")
    return file | {"backhaul": [each for each in file["backhaul"] if "m" not in each["ends"]]}


@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_w2020_a_way_round_that_cannot_carry_the_base_layer_is_none(tmp_path, verb):
    with running(SQUARE, tmp_path, clean=False) as city:
        city.do("throttle", backhaul=[["p", "q"]], mbps=0.35)
        city.wait(MEASURED_S)
        order = {"relays": ["m"]} if verb == "drain" else {"mesh": without_m()}
        refusal = city.do(verb, **order, may_strand=[]).refusal
    assert refusal and "at-q" in refusal[1]
