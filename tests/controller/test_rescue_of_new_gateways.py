"""T723: what replaces a gateway or the only path must send in the rescue too."""

import json

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import sketch


def crowded(slots):
    world = World(mesh := sketch("gabcdefhijklmno", radio=Radio(slots=slots, interference_m=500_000)))
    world.admit = install(mesh).admit
    return world


def apply(world, file):
    world.apply(action := resolve(world, Event(0, "apply", mesh=file)))
    return action.refusal and action.refusal[1]


def replacing(world, name):
    return json.loads(mesh_json(world.mesh).decode().replace(f'"{name}"', '"new"'))


T782 = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="T782")


@pytest.mark.parametrize(("name", "slots"), [("g", 30), ("a", 30), pytest.param("a", 20, marks=T782)])
def test_t723_the_rescue_still_reaches_everybody_when_the_only_way_is_replaced(name, slots):
    world = crowded(slots)
    assert not apply(world, replacing(world, name))
    mesh, rows = world.mesh, install(world.mesh).rescue.rows
    reached = mesh.hops(down_relays=mesh.retired, drained={r for r, row in enumerate(rows) if not row.slots})
    assert mesh.relay_index["new"] in reached
    if {point.relay for point in mesh.access_points} - reached.keys():
        pytest.fail("it has no rescue slot, so those behind it are left out")


def test_t723_a_gateway_for_which_no_rescue_slot_is_left_cannot_become_the_only_one():
    world = crowded(30)
    for name in "uvwxyz":
        assert not apply(world, with_roof(json.loads(mesh_json(world.mesh)), name, "a", gateway=True))
        if not install(mesh := world.mesh).rescue.rows[-1].slots:
            break
    refusal = apply(world, json.loads(mesh_json(mesh.with_gateways(mesh.gateways[-1:]))))
    assert f"no rescue slot is free for {name}" in refusal and world.mesh is mesh
