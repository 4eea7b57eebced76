"""F1021: a radio that hears nothing and goes on sending must cost the others no more than a dead one."""

from dataclasses import replace

import pytest

from tests.simulation.stories import parent_of, running, sketch


def lossy(mesh, loss=0.05):
    return replace(mesh, link_loss=tuple((ends, loss) for ends in sorted(mesh.links)))


def set_hearing(city, name, loss):
    others = (city.mesh.relays[other].id for other in city.mesh.neighbours[city.mesh.relay_index[name]])
    city.do("loss", rate=loss, links=[[other, name] for other in others], one_way=True)


@pytest.mark.parametrize("paths", [("gacx", "gbc"), ("gacx", "gbdefc"), ("gax", "gbx", "ab")], ids=str)
def test_those_below_a_deaf_relay_get_another_parent_and_keep_their_layers(paths, tmp_path):
    with running(lossy(sketch(*paths)), tmp_path) as city:
        child = paths[0][2]
        set_hearing(city, deaf := parent_of(city, child), 1)
        city.wait(2)
        assert parent_of(city, child) != deaf
        city.wait(3)
        assert city.layers(city.mesh.relay_index["x"]) >= 3 and not city.rescues
        set_hearing(city, deaf, 0.05)
        city.wait(6)
        assert city.layers(city.mesh.relay_index[deaf]) >= 3


@pytest.mark.parametrize("paths", [("gacx", "gbc"), ("gax", "gbx")], ids=str)
def test_with_no_controller_its_children_ask_another_sender_for_what_they_miss(paths, tmp_path):
    with running(lossy(sketch(*paths)), tmp_path) as city:
        deaf = parent_of(city, paths[0][2])
        city.do("kill", controllers=["all"])
        set_hearing(city, deaf, 1)
        city.wait(6)
    assert city.report.longest_starvation_s < 1 and not city.rescues


def test_a_district_that_hears_only_itself_is_routed_round(tmp_path):
    with running(lossy(sketch("gabcx", "gdefhc")), tmp_path) as city:
        assert parent_of(city, "c") == "b"
        city.do("loss", rate=1, links=[["g", "a"], ["c", "b"]], one_way=True)
        city.wait(2)
        assert parent_of(city, "c") == "h"
        city.wait(3)
