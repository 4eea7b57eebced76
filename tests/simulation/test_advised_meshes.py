"""F100: `apply` takes the changes that `advise` proposes."""

import dataclasses
import json

import pytest

from lanterncast.model.mesh_file import mesh_json
from lanterncast.planner.room import NoRoom
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths
from lanterncast.tools.advice.shortlist import for_paths
from tests.simulation.stories import running, sketch
from tests.simulation.test_growth import layers
from tests.simulation.test_maintenance import clauses

LINE = sketch("gab")


def test_f100_a_link_is_mended_and_then_surveyed_again(tmp_path):
    with running(dataclasses.replace(LINE, link_loss=(((1, 2), 0.9),)), tmp_path) as city:
        assert not city.do("apply", mesh=json.loads(mesh_json(LINE))).refusal
        city.wait(15)
        assert layers(city, "b") >= 3
        city.do("apply", mesh=(file := json.loads(mesh_json(LINE.with_way_loss({(1, 0): 0.05})))))
        city.wait(4)
        assert city.world.way_loss == {(1, 0): 0.05}
        assert json.loads(mesh_json(city.commits[max(city.commits)].orders.mesh_in(city.mesh))) == file
    assert not clauses(tmp_path)


def test_f100_an_installed_relay_becomes_a_gateway(tmp_path):
    with running(LINE, tmp_path) as city:
        assert not city.do("apply", mesh=json.loads(mesh_json(sketch("gab", gateways="gb")))).refusal


def test_f100_of_links_that_do_one_job_advise_offers_one_for_which_there_is_room(monkeypatch):
    def crowded(before, rows, mesh):
        if mesh.links[-1] == shortest.relays:
            raise NoRoom(mesh, "they share a turn", shortest.relays)

    market = Market(mesh := sketch("gab", "xy"), {"link": 1}, 50_000)
    [shortest] = for_paths(market, Paths.of(mesh), 1)
    monkeypatch.setattr("lanterncast.planner.room._check_new_interferers", crowded)
    [other] = for_paths(market, paths := Paths.of(mesh), 1)
    assert other != shortest and paths.after([other]).reach.worth == paths.after([shortest]).reach.worth


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="F100")
def test_f100_a_link_joins_two_relays_that_share_a_turn(tmp_path):
    with running(mesh := sketch(line := "gabcdefh"), tmp_path) as city:
        other = line[(turns := city.installation.turns.of_relay).index(turns[0], 1)]
        refusal = city.do("apply", mesh=json.loads(mesh_json(sketch(line, f"g{other}")))).refusal
        assert not refusal or (f"'{other}'" in refusal[1] and "'g'" in refusal[1] and city.world.mesh is mesh)
    if refusal:
        pytest.fail("no installed turn can move")
