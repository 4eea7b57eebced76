"""Links that carry packets in only one direction."""

import pytest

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
