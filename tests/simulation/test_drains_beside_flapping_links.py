"""A link that has just flapped is avoided only while another way exists, and a drained relay is none."""

from tests.simulation.stories import running, sketch
from tests.simulation.test_maintenance import document

RING = sketch("gabc", "gdc", asks=2)


def test_k1722_a_drain_is_not_refused_for_a_link_that_is_back(tmp_path):
    with running(RING, tmp_path) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(1.2)
        city.do("mend", links=[["g", "a"]])
        city.wait(4)
        city.do("drain", relays=["d"], may_strand=[])
        city.wait(5)
        assert city.plan.drained == {RING.relay_index["d"]}
        assert all(map(city.layers, range(len(RING.relays))))


def test_w2447_nor_is_an_apply_that_brings_such_a_link_back(tmp_path):
    with running(RING, tmp_path) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(1.2)
        city.do("mend", links=[["g", "a"]])
        city.wait(2)
        for cut in ("ag", "dg"):
            city.do("apply", mesh=document(RING, cut=[cut]))
            city.wait(5)
        assert city.world.mesh.retired_links == {(0, RING.relay_index["d"])}
        assert all(map(city.layers, range(len(RING.relays))))
