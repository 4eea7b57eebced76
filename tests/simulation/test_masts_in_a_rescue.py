"""A mast needs slots for repairs in the rescue too, since most of its roofs have no other link."""

import pytest

from lanterncast.model.mesh import Radio
from tests.simulation.stories import running, sketch
from tests.simulation.test_known_breaches import open_bug, raise_if_late


@open_bug("F1036")
@pytest.mark.parametrize("seed", [1, 2])
def test_f1036_a_jammers_rescue_starves_no_roof_of_a_mast(seed, tmp_path):
    """The roofs with two links each get a rescue slot, which leaves only one for the mast."""
    roofs = [chr(0x100 + number) for number in range(20)]
    pairs = [chr(0x200 + number) + chr(0x300 + number) for number in range(16)]
    paths = "gm", *(f"m{roof}" for roof in roofs), "gnxy", *(f"m{pair}m" for pair in pairs)
    mesh = sketch(*paths, asks=2, radio=Radio(slots=44))
    mesh = mesh.with_way_loss({(1, mesh.relay_index[roof]): 0.18 for roof in roofs})
    jammed = [["m", pair[0]] for pair in pairs]
    with running(mesh, tmp_path, clean=False, seed=seed) as city:
        city.do("loss", rate=0.55, links=[*jammed[:4], ["x", "y"]], one_way=True)
        for way in jammed[4:]:
            city.wait(0.25)
            city.do("loss", rate=0.55, links=[way], one_way=True)
        city.wait(5)
    raise_if_late(list(map(str, city.report.breaches)), city.report.longest_starvation_s, at_most_s=5)
