"""F100: `apply` gives an installed roof a cable, or takes its cable away, and nobody loses a picture."""

import json

import pytest

from lanterncast.model.mesh_file import mesh_json
from lanterncast.tools.audit import run_audit
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import running, sketch
from tests.simulation.test_growth import layers
from tests.simulation.test_maintenance import DIAMOND, clauses, document

LINE = ("gabcd",)


def cable(city, gateways):
    mesh = city.world.mesh
    file = json.loads(mesh_json(mesh.with_gateways(mesh.relay_index[name] for name in gateways)))
    assert not city.do("apply", mesh=file).refusal


def cabled(city):
    sites = city.world.mesh.relays
    return "".join(site.id for relay, site in enumerate(sites) if city.relay(relay).is_gateway)


def nobody_noticed(city, folder):
    assert not clauses(folder)
    return not (city.report.longest_outage_s or city.report.repairs or city.rescues)


@pytest.mark.parametrize(
    ("steps", "head_ends"), [("g gd g", 1), ("gc g gc", 1), ("g c g", 1), ("g d", 2), ("gc c", 2)]
)
def test_f100_roofs_gain_and_lose_their_cables(tmp_path, steps, head_ends):
    first, *later = steps.split()
    with running(sketch(*LINE, gateways=first), tmp_path, head_ends=head_ends) as city:
        for gateways in later:
            cable(city, gateways)
            city.wait(3)
            assert cabled(city) == gateways
            city.wait(3)
            assert min(layers(city, name) for name in "gabcd") >= 3
    assert nobody_noticed(city, tmp_path)


def test_f100_a_new_gateway_keeps_the_time_and_the_show_alone_through_restarts(tmp_path):
    with running(sketch(*LINE), tmp_path) as city:
        cable(city, "gd")
        city.wait(2)
        city.do("kill", relays=["g"])
        city.wait(2)
        everything = {"relays": ["d", "c"], "controllers": ["all"], "head_end": True}
        city.do("kill", **everything)
        city.do("restart", **everything)
        city.wait(8)
        assert layers(city, "a") >= 3
    assert not clauses(tmp_path)


def test_f100_a_cable_lights_an_island(tmp_path):
    with running(sketch("ga", "xyz"), tmp_path) as city:
        cable(city, "gx")
        city.wait(6)
        assert layers(city, "z") >= 3
    assert not clauses(tmp_path)


@pytest.mark.parametrize(("away", "back"), [("kill", "restart"), ("pause", "resume")])
def test_f100_roofs_that_are_down_meanwhile_come_back_as_the_mesh_has_them(tmp_path, away, back):
    with running(sketch("gabcd", "gd", gateways="gb"), tmp_path) as city:
        city.do(away, relays=["b", "c"])
        cable(city, "gc")
        city.wait(3)
        city.do(back, relays=["b", "c"])
        city.wait(4)
        assert cabled(city) == "gc" and not city.dark()
    assert not clauses(tmp_path)


def test_f100_the_old_gateway_does_not_wait_for_a_new_one_that_was_down_all_along(tmp_path):
    with running(sketch(*LINE), tmp_path) as city:
        city.do("kill", relays=["d"])
        cable(city, "bd")
        city.wait(3.2)
        assert cabled(city) == "b"


def test_w781_an_apply_that_came_in_time_is_not_blamed_for_the_old_path_that_the_next_keeps(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=document(DIAMOND, points=[("tent", "a")]))
        city.wait(2.4)
        city.do("apply", mesh=with_roof(document(DIAMOND, without="c"), "n", "a", "d"))
        city.wait(3.2)
    assert not clauses(tmp_path)


def test_f100_a_head_end_that_restarts_with_no_majority_goes_by_the_new_gateways_word(tmp_path):
    with running(sketch(*LINE), tmp_path) as city:
        cable(city, "c")
        city.wait(4)
        city.do("kill", controllers=[0, 1], head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
        assert city.rescuing and not city.dark()
    assert not clauses(tmp_path)


def test_a_new_cable_does_not_shorten_the_starvation_before_it(tmp_path):
    with running(sketch(*LINE), tmp_path, clean=False) as city:
        city.wait(1)
        city.do("loss", rate=0.99, links=[["c", "d"]])
        city.wait(4)
        cable(city, "gd")
        city.wait(6)
    log = tmp_path / "events.jsonl"
    log.write_text(log.read_text().replace("0.99", "0.01"))  # So d counts as reachable.
    assert run_audit(tmp_path).longest_starvation_s >= 4
