"""Bugs that cost layers or mislead, and fail no audit."""

from dataclasses import replace

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import parent_of, sketch, unaudited
from tests.simulation.test_known_breaches import KnownBreachError, open_bug
from tests.simulation.watching import layers_at


def readings(city, seconds, read):
    for _ in range(10 * seconds):
        city.wait(0.1)
        yield read()


@open_bug("F11", strict=True)
def test_f11_with_no_majority_a_failure_spares_another_street(tmp_path):
    with unaudited(sketch("gabc", "gxb", "gpq", asks=4), tmp_path, reserve=False) as city:
        city.do("kill", controllers=[0, 1])
        city.do("kill", relays=[parent_of(city, "b")])
        city.wait(7)
        layers = layers_at(city, "q")
        assert layers and layers_at(city, "c")
    if layers < 4:
        raise KnownBreachError(f"a bystander has {layers} layers")


@open_bug("F101")
def test_f101_restarted_relays_play_all_the_layers_that_they_are_sent(tmp_path):
    mesh, restarted = generate_city(60, 3, "strip"), range(5, 60, 6)

    def any_is_short():
        return any(0 < city.layers(relay) < city.relay(relay).pictures.expected for relay in restarted)

    with unaudited(mesh, tmp_path) as city:
        city.do("loss", rate=0.05, burst_ms=100)
        city.wait(4)
        city.do("kill", relays=[mesh.relays[relay].id for relay in restarted])
        city.wait(2)
        city.do("restart", relays=["all"])
        short_s = sum(readings(city, 8, any_is_short)) / 10
        assert all(map(city.layers, restarted))
    if short_s > 1:
        raise KnownBreachError(f"some restarted relay was short for {short_s} s")


def test_l106_a_child_whose_link_turns_weak_costs_its_sibling_no_layer(tmp_path):
    mesh = sketch("gabc", "bd", "bef", asks=4, radio=Radio(slots=36))
    with unaudited(mesh, tmp_path) as city:
        city.wait(3)
        city.do("loss", rate=0.55, links=[["b", "e"]])
        layers = list(readings(city, 12, lambda: city.layers(mesh.relay_index["c"])))
    assert set(layers) == {4}


def test_l112_a_longer_burst_is_measured_as_more_loss(tmp_path):
    def measured(seconds):
        mesh = replace(sketch("ga", asks=5), layers=DEFAULT_LAYERS)
        with unaudited(mesh, tmp_path / str(seconds)) as city:
            city.wait(2)
            city.do("cut", links=[["g", "a"]])
            city.wait(seconds)
            city.do("mend", links=["all"])
            return max(readings(city, 1, lambda: city.relay(1)._neighbours.loss_of(0)))

    short, long = measured(0.1), measured(0.25)
    assert long > short > 0.02
