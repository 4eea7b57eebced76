import random

import pytest

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import stranded
from lanterncast.nodes.controller.effects import PlanJob
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.site import SITE_BYTES, SiteConfig
from lanterncast.tools.maps.generate import SHAPES, generate_city


def disasters(mesh, dead):
    return [mesh.links_at(random.Random(seed).sample(range(len(mesh.relays)), dead)) for seed in range(20)]


@pytest.mark.parametrize("shape", SHAPES)
def test_it_reaches_whoever_can_be_reached_after_failures_that_it_was_not_told_of(shape):
    mesh = generate_city(150, seed=4, shape=shape)
    plan, rescue = find_plan(mesh, steps=10), install(mesh).rescue
    first = run_job(mesh, PlanJob("first", None, Conditions.of(mesh), 0), PlannerOptions(first_seconds=0.1))
    assert broken_rules(mesh, rescue) == []
    assert Turns.of(rescue) == Turns.of(first.plan)
    assert Turns.of(install(mesh, Turns.of(plan)).rescue) == Turns.of(plan)
    assert not any(stranded(mesh, rescue, links) for links in disasters(mesh, 40))
    assert any(stranded(mesh, plan, links) for links in disasters(mesh, 40))


def test_where_not_all_fit_it_serves_everyone_and_bears_more_than_an_ordinary_plan():
    """Every relay interferes with every other, and there are slots for half of them."""
    mesh = generate_city(120, seed=1, radio=Radio(slots=60, interference_m=50_000))
    plan, rescue = find_plan(mesh, steps=20), install(mesh).rescue
    assert broken_rules(mesh, rescue) == stranded(mesh, rescue, ()) == []
    assert sum(bool(row.slots) for row in rescue.rows) >= 50
    left = [sum(len(stranded(mesh, each, links)) for links in disasters(mesh, 12)) for each in (rescue, plan)]
    assert left[0] < left[1]


def test_f8_a_crowded_frame_is_filled_with_the_senders_that_bridge_most_failures():
    """The base layer takes two slots, and relays that won one each once kept each other out."""
    mesh = generate_city(300, 1, "grid", radio=Radio(slots=60), layers=(Layer(0.8, 2),))
    rescue = install(mesh).rescue
    assert broken_rules(mesh, rescue) == []
    assert sum(not row.slots for row in rescue.rows) > 20
    assert sum(bool(stranded(mesh, rescue, links)) for links in disasters(mesh, 60)) <= 4


def test_where_not_even_a_backbone_fits_there_is_none():
    assert install(generate_city(120, seed=1, radio=Radio(slots=12, interference_m=50_000))).rescue is None


@pytest.mark.parametrize("base_slots", [1, 9, 30])
def test_a_site_configuration_fits_its_bytes_and_reads_back(base_slots):
    mesh = generate_city(
        60, 2, "hub-and-spoke", radio=Radio(slots=600, guard_us=2), layers=(Layer(0.4, base_slots),)
    )
    for relay, near in enumerate(mesh.neighbours):
        site = install(mesh).site(relay)
        assert len(site.pack()) <= SITE_BYTES + len(near)
        assert SiteConfig.unpack(site.pack()) == site
