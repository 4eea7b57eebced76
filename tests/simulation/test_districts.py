"""A simulated city of four districts."""

import multiprocessing

import pytest

from lanterncast.model import districts
from lanterncast.model.errors import UserError
from lanterncast.tools.audit import run_audit
from lanterncast.tools.maps.generate import generate_city
from tests.outside.verdict import judge_folder
from tests.simulation.stories import unaudited


@pytest.fixture
def town(monkeypatch):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 6)
    return generate_city(24, gateways=2)


def test_the_record_is_the_same_on_any_number_of_cores_and_keeps_every_promise(town, tmp_path):
    def record(cores, helpers=0):
        with unaudited(town, folder := tmp_path / str(cores), cores=cores, helpers=helpers) as city:
            city.do("loss", rate=0.05)
            city.do("viewers", ap=town.access_points[0].id, counts=[0, 0, 0, 0, 2])
            city.do("kill", relays=["busiest", town.relays[town.gateways[1]].id])
            city.wait(1)
            city.do("restart", relays=["all"])
            city.wait(2)
        return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    assert record(1) == record(3) == record(5) == record(2, helpers=2)
    assert run_audit(tmp_path / "3").all_kept
    assert not list(judge_folder(tmp_path / "3")[0])
    assert not multiprocessing.active_children()


@pytest.mark.parametrize("victim", [min, max], ids=["helper", "group"])
def test_the_death_of_a_process_ends_the_simulation_and_says_so(town, tmp_path, victim):
    with pytest.raises(UserError, match="was killed"), unaudited(town, tmp_path, cores=2, helpers=1) as city:
        victim(multiprocessing.active_children(), key=lambda child: int(child.name.split("-")[-1])).kill()
        city.wait(1)
    city.close()
