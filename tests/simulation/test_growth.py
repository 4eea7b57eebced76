"""Roofs, links and gateways that `apply` adds while the show runs, and both judges' checks of them."""

import json

from lanterncast.controller.rescue import Rescue
from lanterncast.model.mesh import load_mesh, mesh_json
from tests.simulation.stories import running, sketch
from tests.simulation.test_maintenance import DIAMOND, clauses


def add(city, *paths, gateways="", without=""):
    """Applies the mesh in force with these paths of one-letter relays. Each new one has an access point."""
    file = json.loads(mesh_json(city.world.mesh))
    for name in sorted(set("".join(paths)) - {site["id"] for site in file["relays"]}):
        file["relays"].append({"id": name, "x": 5000 * ord(name), "y": 9000, "gateway": name in gateways})
        file["access_points"].append({"id": f"at-{name}", "relay": name, "asks": 3})
    file["links"] += [[path[k], path[k + 1]] for path in paths for k in range(len(path) - 1)]
    file["relays"] = [site for site in file["relays"] if site["id"] not in without]
    file["links"] = [ends for ends in file["links"] if not {*ends} & {*without}]
    file["access_points"] = [point for point in file["access_points"] if point["relay"] not in without]
    return city.do("apply", mesh=file)


def layers(city, names):
    return min(city.layers(city.world.mesh.relay_index[name]) for name in names)


def darkened(city):
    return {point.ap.removeprefix("at-") for point in city.report.dark}


def test_new_roofs_have_video_within_3_s_and_nobody_else_notices(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        add(city, "dmn", "an")
        city.wait(3)
        assert layers(city, "mn") >= 3
        add(city, "nop")
        city.wait(6)
        assert layers(city, "op") >= 3 and not city.rescues
        assert not city.commits[max(city.commits)].down_links
    assert darkened(city) == set("mnop") and not city.report.repairs
    assert [site.id for site in load_mesh(tmp_path / "mesh.json").relays] == list("gacdbmnop")
    assert not clauses(tmp_path)


def test_a_new_gateway_carries_the_show_when_the_first_is_removed(tmp_path):
    with running(DIAMOND, tmp_path, head_ends=2) as city:
        add(city, "hd", gateways="h")
        city.wait(4)
        add(city, without="g")
        city.wait(6)
        city.do("kill", head_ends=["all"])
        city.do("restart", head_ends=[1])
        city.wait(4)
        assert layers(city, "abcdh") >= 1
    assert not clauses(tmp_path)


def test_a_new_link_is_reported_in_a_place_of_its_own_and_mends_a_failure(tmp_path):
    with running(sketch("gab", "ac"), tmp_path) as city:
        add(city, "gc")
        city.wait(2)
        city.do("cut", links=[["g", "c"]])
        city.wait(2)
        assert city.controllers[city.controllers.leader].beliefs.links.down == {(0, 3)}
        city.do("mend", links=["all"])
        city.do("cut", links=[["g", "a"]])
        city.wait(6)
        assert layers(city, "abc") >= 3
    assert not clauses(tmp_path)


def test_the_rescue_reaches_a_roof_that_hangs_on_a_leaf_even_after_both_reboot(tmp_path, monkeypatch):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path) as city:
        assert not city.installation.site(DIAMOND.relay_index["d"]).rescue_slots
        add(city, "dn")
        city.wait(3)
        city.do("kill", relays=[*"cdn"], head_end=True)
        city.do("restart", relays=["all"], head_end=True)
        city.wait(5)
        assert city.rescuing and layers(city, "n") == 1


def test_an_island_that_a_new_link_joins_is_given_its_turns_through_the_air(tmp_path):
    with running(mesh := sketch("gab", "xyz"), tmp_path) as city:
        configs = [city.relay(relay).config for relay in range(len(mesh.relays))]
        add(city, "bx")
        city.wait(4)
        assert layers(city, "xyz") >= 1
        city.do("kill", relays=[*"bxyz"])
        city.do("restart", relays=["all"])
        city.wait(4)
        assert layers(city, "xyz") >= 1
        assert configs == [city.relay(relay).config for relay in range(len(mesh.relays))]
    assert not clauses(tmp_path)


def test_a_founder_reboots_whose_only_live_neighbour_was_added(tmp_path):
    with running(sketch("gabc"), tmp_path) as city:
        add(city, "anb")
        city.wait(3)
        city.do("cut", links=[["a", "b"]])
        city.wait(3)
        city.do("kill", relays=[*"bc"])
        city.do("restart", relays=["all"])
        city.wait(6)
        assert layers(city, "bc") >= 3 and not city.rescues
