"""Each direction of a link has its own loss, in the mesh file, in the world and in the air."""

import json
from dataclasses import replace

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.model.world import World
from tests.air.rig import line, order, play, receivers, video
from tests.audit.stage import city
from tests.model.test_world import do


def lossy(*link_loss):
    fields = json.loads(mesh_json(city())) | {"link_loss": link_loss}
    fields["links"][1].reverse()
    return parse_mesh(json.dumps(fields), recorded=True)


def test_a_fourth_item_is_the_way_back_and_survives_a_file():
    mesh = lossy(["r1", "r0", 0.1, 0.3], ["r1", "r2", 0.2], ["r2", "r3", 0.4, 0])
    assert mesh.way_loss == {(1, 0): 0.1, (0, 1): 0.3, (1, 2): 0.2, (2, 1): 0.2, (2, 3): 0.4}
    assert mesh.link_loss == (((0, 1), 0.3), ((1, 2), 0.2), ((2, 3), 0.4))
    assert parse_mesh(mesh_json(mesh).decode(), recorded=True).way_loss == mesh.way_loss
    assert replace(mesh, link_loss=()).way_loss == {}
    assert lossy(["r0", "r1", 0.1, 0.3]).digest != lossy(["r0", "r1", 0.3, 0.1]).digest


@pytest.mark.parametrize("row", [["r0", "r1"], ["r0", "r1", 0.1, 1.5], ["r0", "r1", 0.1, 0.1, 0.1]])
def test_a_bad_row_is_refused(row):
    with pytest.raises(UserError, match=r"link_loss|at most length 4"):
        lossy(row)


def test_a_link_is_usable_or_weak_by_its_worse_direction():
    world = World(lossy(["r0", "r1", 0.1, 0.6]))
    assert (world.weak_links(), world.weakly_reached()) == ({(0, 1)}, {1, 2, 3})
    do(world, "loss", rate=0.61, links=(("r2", "r1"),), one_way=True)
    assert (world.unusable_links(), world.weakly_reached()) == ({(0, 1), (1, 2)}, {1})
    do(world, "loss", rate=0, links=(("r0", "r1"), ("r1", "r2")), one_way=True)
    assert world.way_loss == {(1, 0): 0.6, (2, 1): 0.61}
    do(world, "loss", rate=0.2, links=(("r1", "r0"),), one_way=True)
    assert 1 in world.reachable() and not world.weak_links()
    do(world, "loss", rate=0)
    assert not (world.loss or world.way_loss)


def test_unnamed_links_lose_one_way_as_the_file_lists_them_and_the_busiest_from_its_parent():
    world = World(lossy())
    assert do(world, "loss", rate=0.1, one_way=True).ways == ((0, 1), (2, 1), (2, 3), (4, 5))
    assert do(world, "loss", rate=0.1, links=("busiest",) * 2, one_way=True).ways == ((0, 1), (1, 2))


def test_the_air_loses_only_in_the_direction_given():
    air = line()
    air.set_loss(1, [(0, 1)], ways=[(1, 0)])
    assert receivers(play(air, {0: order(air, [3], video(1, b"a"))})) == [1]
    assert receivers(play(air, {1: order(air, [3], video(2, b"b"))})) == [2]
    air.set_loss(1, [(1, 2)], ways=[(2, 1)])
    assert receivers(play(air, {1: order(air, [3], video(3, b"c"))})) == [2]
    assert receivers(play(air, {2: order(air, [3], video(4, b"d"))})) == [3]
