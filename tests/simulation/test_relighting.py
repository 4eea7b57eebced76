"""Failures that once left relays dark, or on the base layer, for far longer than they need."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.mesh import DEFAULT_LAYERS
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark, layers_at, longest_break_s


def lossy(mesh, loss):
    return replace(mesh, link_loss=tuple((pair, loss) for pair in mesh.links))


@pytest.mark.parametrize("seed", [1, 2])
def test_f1_a_death_is_repaired_though_its_links_lost_packets_from_the_first(seed, tmp_path):
    with running(lossy(sketch("gacd", "gbec"), 0.1), tmp_path, seed=seed, reserve=False) as city:
        city.wait(1)
        city.do("kill", relays=["a"])
        city.wait(0.3)
        dead = city.mesh.relay_index["a"]
        assert not any(dead in city.relay(r)._neighbours.heard() for r in city.mesh.neighbours[dead])
        city.wait(2.5)
        assert layers_at(city, "d") == 3


def street(length, first=0x100):
    return "".join(chr(first + place) for place in range(length))


def test_f3_a_street_whose_relays_died_one_by_one_relights_all_at_once(tmp_path):
    """All interfere and the frame is full, so the dead relays' slots have gone to the other street."""
    dying = street(26)
    mesh = sketch("g" + dying, "g" + street(14, 0x200), asks=5)
    sites = tuple(structs.replace(site, x=25 * place) for place, site in enumerate(mesh.relays))
    with running(replace(mesh, relays=sites, layers=DEFAULT_LAYERS), tmp_path) as city:
        for relay in reversed(dying):
            city.do("kill", relays=[relay])
            city.wait(0.4)
        city.wait(1)
        city.do("restart", relays=["all"])
        city.wait(3)
        assert dark(city) == []


def test_f4_a_row_of_lossy_links_relights_after_each_restart(tmp_path):
    row = sketch("g" + street(12), asks=2)
    with running(lossy(replace(row, layers=row.layers[:2]), 0.18), tmp_path) as city:
        for _ in range(2):
            city.do("kill", relays=[street(1)])
            city.wait(1)
            city.do("restart", relays=["all"])
            city.wait(3.5)
    assert 0 < longest_break_s(city.report) < 3
