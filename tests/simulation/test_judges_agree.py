"""Where the outside checker once disputed the audit's report."""

from types import SimpleNamespace

import numpy as np

from lanterncast.emulator.simulation.swarm import run_seed
from tests.outside.figures import _slowest_picture
from tests.simulation.stories import running
from tests.simulation.test_maintenance import DIAMOND, clauses, document


def test_w284_both_judges_find_the_same_figures(tmp_path):
    assert not run_seed(7, keep_in=tmp_path, maintenance=True, lossy=True).problems
    assert not clauses(tmp_path)


def test_w284_a_raise_may_be_met_after_its_access_point_has_moved(tmp_path):
    with running(DIAMOND, tmp_path, reserve=False) as city:
        city.do("kill", relays=["c"])
        city.do("restart", relays=["c"])
        city.do("viewers", ap="at-c", counts=[0, 0, 0, 1])
        city.wait(0.1)
        city.do("apply", mesh=document(DIAMOND, points=[("at-c", "g")]))
        city.wait(4)
    assert (city.report.raises, city.report.asks_unmet_share) == (1, 0) and not clauses(tmp_path)


def test_w284_a_picture_is_as_slow_as_it_was_in_the_life_that_served_it():
    early, again = np.array([[105]]), np.array([[318]])
    record = SimpleNamespace(top=1, delay=250, first=0, last=399)
    hearing = SimpleNamespace(made=np.array([100]), ready=[early], lives=[[(0, early), (300, again)]])
    service = SimpleNamespace(due=[np.array([350])], claimed=[np.ones(400)])
    assert _slowest_picture(record, hearing, service) == 218


def test_l101_the_outside_checker_finds_a_cause_for_a_downpours_rescue(tmp_path):
    assert not run_seed(134, keep_in=tmp_path, growth=True).problems
    assert not clauses(tmp_path)
