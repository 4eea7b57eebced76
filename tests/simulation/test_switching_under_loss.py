"""Two unrelated plans take turns, so that nearly every row and path changes while links lose packets."""

from benchmarks.lossy_switches import relays_that_fall, two_plans
from lanterncast.tools.maps.generate import generate_city


def test_a_whole_new_table_costs_no_access_point_a_picture(tmp_path):
    mesh = generate_city(300, seed=73, shape="river")
    assert [*relays_that_fall(mesh, two_plans(mesh), (1, 2, 2, 1, 1), tmp_path, 1, rate=0.14)] == [set()]
