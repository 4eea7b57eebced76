"""A mast's slots for repairs go first to the roofs that can use them."""

from lanterncast.model.mesh import Radio
from tests.simulation.stories import running, sketch

ROOFS = [chr(0x100 + roof) for roof in range(30)]


def test_f1426_roofs_that_long_bursts_jam_seldom_cost_the_others_two_layers(tmp_path):
    mesh, layers = sketch(*(f"g{roof}" for roof in ROOFS), asks=4, radio=Radio(slots=14)), []
    with running(mesh, tmp_path) as city:
        city.do("loss", rate=0.04)
        city.wait(3)
        city.do("loss", rate=0.45, burst_ms=300, one_way=True, links=[["g", roof] for roof in ROOFS[15:]])
        for _ in range(100):
            city.wait(0.1)
            layers += [city.layers(mesh.relay_index[roof]) for roof in ROOFS[:15]]
    assert sum(count < 3 for count in layers) < 0.02 * len(layers)
