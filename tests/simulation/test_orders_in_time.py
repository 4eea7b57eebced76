"""Nothing of the system's own holds an order up."""

from dataclasses import replace
from itertools import pairwise

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Radio
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.nodes.relay.steadiness import Steadiness
from lanterncast.protocol.messages.cable import Advisory
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.test_maintenance import DIAMOND


def test_f601_a_guaranteed_roof_is_not_held_back_for_the_changes_that_earlier_orders_made(tmp_path):
    mesh = sketch("gabcd", "gpqrs", asks=4, radio=Radio(slots=50, interference_m=50_000))
    with running(mesh, tmp_path, reserve=False) as city:
        seen = []
        for ap, mbps in [("at-d", 6), ("at-d", 0), ("at-d", 6), ("at-d", 0), ("at-s", 6)]:
            city.do("guarantee", ap=ap, least_mbps=mbps)
            city.wait(5.5)
            seen.append(city.layers(mesh.relay_index["s"]))
        assert seen[3] < seen[1] == seen[4] == 4


@pytest.mark.parametrize(
    "order", [{"do": "drain", "relays": ["a"]}, {"do": "guarantee", "ap": "at-d", "least_mbps": 1.2}]
)
@pytest.mark.parametrize("trouble", ["a rescue goes on", "no gateway lives"])
def test_w604_any_order_is_stored_in_time(tmp_path, monkeypatch, order, trouble):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path) as city:
        if trouble == "no gateway lives":
            city.do("kill", relays=["g"])
        else:
            city.do("kill", head_end=True)
            city.do("restart", head_end=True)
        city.wait(3)
        assert city.rescuing or trouble == "no gateway lives"
        epoch = city.plan.epoch
        city.do(order["do"], **{key: order[key] for key in order.keys() - {"do"}})
        city.wait(3)
        assert city.plan.epoch > epoch


def test_f682_held_layers_stay_so_while_the_delay_has_pictures_with_them():
    steadiness = Steadiness(Radio(), 2.5)
    steadiness.advisory = Advisory(is_ordered=True)
    for order, offered in enumerate([5, 3, 5, 3, 5]):
        steadiness.follow(400 * order, offered, 5)
    for frame in range(2000, 2300, 50):
        steadiness.follow(frame, 3, 5)
        assert steadiness.most == 3
    steadiness.advisory = Advisory()
    steadiness.follow(9000, 5, 5)
    assert steadiness.most >= 5


def test_f683_a_guarantee_that_comes_in_two_steps_makes_no_fifth_change():
    steadiness, served = Steadiness(Radio(), 2.5), []
    steadiness.advisory = Advisory(is_ordered=True)
    for frame, offered in [(0, 5), (400, 3), (800, 5), (1200, 3), (1600, 4), (1700, 5)]:
        steadiness.guaranteed_layers = 5 * (frame >= 1600)
        steadiness.follow(frame, offered, 5)
        served.append(min(offered, steadiness.most))
    if served[-1] < 5:
        pytest.fail("the guarantee is not met")
    assert sum(before != after for before, after in pairwise(served)) <= 4


def test_f683_nor_do_the_pictures_of_the_first_step_that_the_delay_holds(tmp_path):
    mesh = sketch("gabcd", "gpqrs", "axc", "pyr", asks=5, radio=Radio(slots=76, interference_m=50_000))
    with running(replace(mesh, layers=DEFAULT_LAYERS), tmp_path) as city:
        for wait_s, ap, mbps in [(2.29, "at-d", 6), (2.48, "at-d", 0), (3.15, "at-d", 6), (4.21, "at-s", 6)]:
            city.wait(wait_s)
            city.do("guarantee", ap=ap, least_mbps=mbps)
        city.wait(7)
        assert city.layers(mesh.relay_index["s"]) == 5


def test_f683_a_small_guarantee_does_not_let_the_layers_above_it_flicker(tmp_path):
    mesh = sketch("gabcd", "gpqrs", asks=4, radio=Radio(slots=50, interference_m=50_000))
    with running(mesh, tmp_path, reserve=False) as city:
        city.do("guarantee", ap="at-s", least_mbps=0.4)
        for mbps in [6, 0, 6, 0, 6]:
            city.do("guarantee", ap="at-d", least_mbps=mbps)
            city.wait(5.5)
    assert 2 < city.report.unasked_switches_per_min_max <= 4


def test_f700_short_breaks_after_an_order_are_not_counted_as_changes_of_plan(tmp_path):
    layers = (*DEFAULT_LAYERS[:2], Layer(2.4, 3))
    mesh = replace(sketch("gad", "gbd", radio=Radio(slots=15, interference_m=50_000)), layers=layers)
    with running(mesh, tmp_path) as city:
        city.do("guarantee", ap="at-g", least_mbps=0.4)
        for wait_s in (5, 27):
            city.wait(wait_s)
            city.do("cut", links=(link := [[parent_of(city, "d"), "d"]]))
            city.wait(0.3)
            city.do("mend", links=link)
        city.wait(6)
        assert city.layers(mesh.relay_index["d"]) == 3
