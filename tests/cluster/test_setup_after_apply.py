"""`setup` replaces what was applied (W891), and leaves added roofs' viewers their addresses (W118)."""

import json

import pytest

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.lineage import file_for_setup
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install
from lanterncast.tools.web.front.entrance import Ways
from tests.cluster.test_setup_again import setup  # noqa: F401


def applied(ladder, *editions):
    world, file = World(load_mesh(ladder)), json.loads(ladder.read_text())
    world.admit = install(world.mesh).admit
    for hosts in editions:
        roofs = [{"id": f"by-{host}", "x": 900, "y": 100} for host in hosts]
        links = [[f"by-{host}", host] for host in hosts]
        new = file | {"relays": file["relays"] + roofs, "links": file["links"] + links}
        world.apply(resolve(world, Event(0, "apply", mesh=new)))
    return world.mesh


def addresses(cluster, mesh):
    ways = Ways.planned(cluster, mesh).addresses
    return {site.id: ways[relay] for relay, site in enumerate(mesh.relays) if relay not in mesh.retired}


def test_w118_with_the_mesh_in_force(setup, ladder):  # noqa: F811
    before = addresses(setup(), mesh := applied(ladder, ["a2", "b2"]))
    ladder.write_bytes(mesh_json(mesh))
    assert addresses(setup("abcde"), load_mesh(ladder)) == before and len(before) == 8


def test_w118_with_the_same_mesh_and_more_roles(setup, ladder):  # noqa: F811
    before = addresses(setup(), mesh := applied(ladder, ["a2", "b2"]))
    for controllers in "abc", "abcde", "abc":
        assert addresses(setup(controllers, "pq", "--head-end", "x", "y"), mesh) == before


@pytest.mark.parametrize("controllers", ["abc", "abcde"])
def test_w118_though_an_added_roof_was_removed_again(setup, ladder, controllers):  # noqa: F811
    before = addresses(setup(), mesh := applied(ladder, ["a2", "b2"], ["b2"]))
    ladder.write_bytes(file_for_setup(mesh))
    for _ in range(2):
        assert addresses(setup(controllers), load_mesh(ladder)) == before


def test_w118_though_the_neighbour_that_gave_it_its_machine_is_gone(setup, ladder):  # noqa: F811
    cluster, mesh = setup(), applied(ladder, ["b2"])
    file = json.loads(file_for_setup(mesh))
    other = next(name for name, at in cluster.relays.items() if at.group != cluster.relays["b2"].group)
    file["links"] = [ends for ends in file["links"] if "b2" not in ends] + [["by-b2", other]]
    file["relays"] = [site for site in file["relays"] if site["id"] != "b2"]
    ladder.write_text(json.dumps(file | {"access_points": []}))
    assert addresses(setup(), load_mesh(ladder)).items() < addresses(cluster, mesh).items()


def test_w891_a_file_that_is_edited_back_to_the_installed_mesh_replaces_what_was_applied(ladder):
    installed = load_mesh(ladder)
    points = json.loads(ladder.read_text())["access_points"]

    def edited(mesh, access_points):
        return parse_mesh(json.dumps(json.loads(file_for_setup(mesh)) | {"access_points": access_points}))

    for _ in range(3):
        stored = alteration(installed, edited(installed, points[1:]))
        restarted = altered(parse_mesh(mesh_json(installed).decode()), stored)
        assert len(restarted.access_points) == len(points) - 1
        installed = edited(restarted, points)
        assert len(altered(installed, stored).access_points) == len(points)
