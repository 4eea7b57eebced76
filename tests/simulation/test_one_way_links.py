"""Links that carry packets in only one direction."""

import pytest

from lanterncast.model.mesh import Radio
from tests.simulation.stories import parent_of, running, sketch


@pytest.mark.parametrize("way_round", ["gba", "gbchija"])
def test_t400_reports_go_round_a_neighbour_that_no_longer_hears_them(way_round, tmp_path):
    with running(sketch("ga", way_round, "adf", "aef", "axf"), tmp_path) as city:
        city.do("loss", rate=1, links=[["a", "g"]], one_way=True)
        for _ in range(2):
            city.wait(3)
            city.do("kill", relays=[dead := parent_of(city, "f")])
            city.wait(3)
            assert parent_of(city, "f") != dead
        city.wait(4)


def test_t401_a_listener_does_not_go_on_asking_a_neighbour_that_cannot_hear_it(tmp_path):
    mesh = sketch("gba", "ga").with_way_loss({(1, 2): 0.19, (2, 1): 0.19, (0, 2): 0.05, (2, 0): 0.99})
    with running(mesh, tmp_path) as city:
        city.wait(40)
    assert city.report.longest_outage_s == 0


@pytest.mark.parametrize("loss", [0.8, 0.88])
def test_f1406_a_weak_link_that_turns_hopeless_gives_way_to_one_that_only_seems_worse(loss, tmp_path):
    """Relay a speaks only in its turns, of which there are few, so its link's recovery is slow to show."""
    roofs = (f"g{chr(0x100 + number)}" for number in range(60))
    mesh = sketch("gab", "gb", *roofs, asks=4, radio=Radio(slots=28))
    mesh = mesh.with_way_loss({(0, 2): 0.3, (2, 0): 0.3, (1, 0): 0.55})
    with running(mesh, tmp_path, seed=2, reserve=False) as city:
        city.wait(2)
        assert parent_of(city, "b") == "g"
        city.do("loss", rate=0, links=[["a", "g"]], one_way=True)
        city.do("loss", rate=loss, links=[["g", "b"]])
        city.wait(14)
        assert parent_of(city, "b") == "a"
