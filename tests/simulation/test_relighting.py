"""Failures that once left relays dark, or on the base layer, for far longer than they need."""

from dataclasses import replace

import pytest

from tests.simulation.stories import layers_at, running, sketch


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
