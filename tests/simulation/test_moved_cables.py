"""Moves of the only cable that meet a failure, or each other."""

import pytest

from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import Action, Cable, World
from tests.simulation.stories import running
from tests.simulation.test_maintenance import DIAMOND, clauses, document
from tests.simulation.test_recabling import cable, cabled, nobody_noticed


@pytest.mark.parametrize(("verb", "roof", "head_ends"), [("kill", "g", 2), ("pause", "a", 1)])
def test_t822_the_cable_can_move_on_once_the_new_gateway_is_lost(tmp_path, verb, roof, head_ends):
    with running(DIAMOND, tmp_path, head_ends=head_ends) as city:
        cable(city, "d")
        city.wait(3.1)
        city.do(verb, relays=["d"])
        cable(city, roof)
        city.wait(4.5)
        assert city.layers(DIAMOND.relay_index["c"])
    assert not clauses(tmp_path)


@pytest.mark.parametrize(
    ("roofs", "trouble", "why"),
    [
        ("a", Action("kill", head_ends=(0,)), ""),
        ("g", Action("kill", head_ends=(0,)), "both head-ends"),
        ("a", Action("cut", cables=(Cable(0, None),)), "both head-ends"),
        ("a", Action("kill", relays=(1,)), "to a roof that runs"),
        ("ad", Action("hand_over"), "to a roof that runs"),
    ],
)
def test_t822_but_only_where_it_could_be_fed(roofs, trouble, why):
    def move(names):
        file = document(DIAMOND.with_gateways(map(DIAMOND.relay_index.get, names)))
        return resolve(world, Event(0, "apply", mesh=file))

    world = World(DIAMOND, head_ends=2)
    world.admit = lambda mesh: mesh
    for action in move("d"), Action("kill", relays=(DIAMOND.relay_index["d"],)), trouble:
        world.apply(action)
    refusal = move(roofs).refusal
    assert why in refusal[1] if why else not refusal


def test_w823_moves_in_quick_succession_are_each_in_time(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        for roof in "abcda":
            cable(city, roof)
            city.wait(0.9)
        city.wait(3)
        assert cabled(city) == "a"
    assert nobody_noticed(city, tmp_path)


def test_t900_a_cable_that_has_just_been_pulled_is_proved_again(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        cable(city, "d")
        city.wait(1.7)
        assert cabled(city) == "d"
        cable(city, "g")
        city.wait(0.7)
        assert cabled(city) == "gd"
        city.wait(2.5)
    assert nobody_noticed(city, tmp_path)


def test_w901_a_move_is_not_late_if_the_one_that_replaced_it_came_in_its_time(tmp_path):
    with running(DIAMOND, tmp_path, clean=False) as city:
        for roof in "abcda":
            cable(city, roof)
            city.wait(0.5)
        city.wait(3)
    assert not (city.report.longest_outage_s or city.report.breach_counts or clauses(tmp_path))
