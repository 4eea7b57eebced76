"""Which doubtful links are needed depends on where the gateways are."""

from lanterncast.nodes.controller.links import Links
from tests.simulation.stories import sketch


def test_f783_a_doubtful_link_is_used_once_a_cable_is_gone_that_made_it_needless():
    links = Links(mesh := sketch("gab", gateways="gb"))
    links.inherit([(1, 2)])
    links.judge(0, set())
    assert links.down == {(1, 2)}
    links.take_mesh(mesh.with_gateways([0]))
    links.judge(1, set())
    assert not links.down
