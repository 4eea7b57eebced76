"""A mast needs slots for repairs in the rescue too, since most of its roofs have no other link."""

import pytest
from msgspec.structs import replace

from lanterncast import api
from lanterncast.model.mesh import Radio
from tests.simulation.stories import running, sketch

PAIRS = [chr(0x200 + number) + chr(0x300 + number) for number in range(16)]


def mast_city(radio=None):
    """The roofs with two links each get a rescue slot. An equal share leaves only one for the mast."""
    roofs = [chr(0x100 + number) for number in range(20)]
    paths = "gm", *(f"m{roof}" for roof in roofs), "gnxy", *(f"m{pair}m" for pair in PAIRS)
    mesh = sketch(*paths, asks=2, radio=radio or Radio(slots=44))
    return mesh.with_way_loss({(1, mesh.relay_index[roof]): 0.18 for roof in roofs})


@pytest.mark.parametrize("seed", [1, 2])
def test_f1036_a_jammers_rescue_starves_no_roof_of_a_mast(seed, tmp_path):
    jammed = [["m", pair[0]] for pair in PAIRS]
    with running(mast_city(), tmp_path, clean=False, seed=seed) as city:
        city.do("loss", rate=0.55, links=[*jammed[:4], ["x", "y"]], one_way=True)
        for way in jammed[4:]:
            city.wait(0.25)
            city.do("loss", rate=0.55, links=[way], one_way=True)
        city.wait(5)
    assert not city.report.breaches


def test_f1036_nor_does_one_that_lasts_for_want_of_a_majority(tmp_path):
    with running(mast_city(), tmp_path, clean=False) as city:
        city.do("kill", controllers=[0, 1], head_end=True)
        city.do("restart", head_end=True)
        city.wait(12)
        assert city.rescuing
    assert not city.report.breaches and not city.report.excused


@pytest.mark.long
def test_f1204_a_mast_that_hears_again_soon_lights_its_roofs():
    mesh, night = api.generate_night("rough", seed=2031)
    events = tuple(event for event in night.events if event.at < 30)
    assert not api.simulate(mesh, replace(night, seconds=30, events=events)).breaches
