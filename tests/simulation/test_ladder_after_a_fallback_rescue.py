"""A head-end that has run a rescue on the gateways' word learns that the ladder is thin."""

from lanterncast.model.mesh import Radio
from tests.simulation.stories import running, sketch
from tests.simulation.test_known_costs import readings
from tests.simulation.test_maintenance import clauses


def test_w526_that_costs_a_gateways_viewers_no_picture(tmp_path):
    with running(sketch("gab", asks=4, radio=Radio(slots=13)), tmp_path, reserve=False) as city:
        assert city.plan.ladder == (1, 2, 2, 1)
        city.do("kill", controllers=["all"], head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
        city.do("restart", controllers=["all"])
        assert set(readings(city, 5, lambda: city.layers(0))) == {4}
    assert not clauses(tmp_path)
