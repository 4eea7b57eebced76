"""Roofs, links and gateways that `apply` adds while the show runs, and both judges' checks of them."""

import json
import shutil

import pyarrow.parquet as pq
import pytest

from lanterncast.emulator.air import air
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.model import districts
from lanterncast.model.actions import Action
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.installation import Installation
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.protocol.messages import wards
from lanterncast.tools.audit import examine
from tests.simulation.stories import running, sketch
from tests.simulation.test_maintenance import DIAMOND, clauses


def add(city, *paths, gateways="", without="", fits=True):
    """Applies the mesh in force with these paths of one-letter relays. Each new one has an access point."""
    file = json.loads(mesh_json(city.world.mesh))
    for name in sorted(set("".join(paths)) - {site["id"] for site in file["relays"]}):
        file["relays"].append({"id": name, "x": 5000 * ord(name), "y": 9000, "gateway": name in gateways})
        file["access_points"].append({"id": f"at-{name}", "relay": name, "asks": 3})
    file["links"] += [[path[k], path[k + 1]] for path in paths for k in range(len(path) - 1)]
    file["relays"] = [site for site in file["relays"] if site["id"] not in without]
    file["links"] = [ends for ends in file["links"] if not {*ends} & {*without}]
    file["access_points"] = [point for point in file["access_points"] if point["relay"] not in without]
    refusal = city.do("apply", mesh=file).refusal
    assert fits == (not refusal), refusal
    return refusal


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


@pytest.mark.parametrize(("path", "old"), [("anc", "b"), ("ha", "g")])
def test_a_roof_that_is_the_only_path_is_replaced_at_no_cost_to_those_behind_it(tmp_path, path, old):
    with running(sketch("gabcd"), tmp_path, delay_s=0.5) as city:
        add(city, path, gateways="h", without=old)
        city.wait(5)
        assert city.world.down_relays() == {city.mesh.relay_index[old]}
    assert darkened(city) <= set("nh") and not clauses(tmp_path)


MISHAPS = {
    "the leader dies": ("kill", {"controllers": ["leader"]}),
    "the head-end dies": ("kill", {"head_end": True}),
    "the parent dies": ("kill", {"relays": ["a"]}),
}


@pytest.mark.parametrize("after_s", [0, 0.12, 0.3])
@pytest.mark.parametrize("mishap", MISHAPS)
def test_a_new_roof_and_gateway_race_a_failure_and_another_change(tmp_path, mishap, after_s):
    with running(DIAMOND, tmp_path, head_ends=2) as city:
        add(city, "anb", "hd", gateways="h")
        city.wait(after_s)
        city.do(MISHAPS[mishap][0], **MISHAPS[mishap][1])
        add(city, "no")
        city.wait(4.1)
        assert layers(city, "nho") >= 1


def test_the_mesh_in_force_outlives_every_node_at_once(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        add(city, "dn", "nh", gateways="h")
        city.wait(2)
        city.controllers.keep(StandingOrders())  # As if the keepers had restarted too.
        for verb in ("kill", "restart"):
            city.do(verb, relays=["all"], controllers=["all"], head_end=True)
        city.do("kill", relays=["g"])
        city.wait(8)
        assert layers(city, "abcdnh") >= 3
    assert not clauses(tmp_path)


def test_an_added_roof_is_removed_and_comes_back_beside_one_that_was_added_meanwhile(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        for paths, without in ((["dn"], ""), (["do"], "n"), (["dno"], "")):
            add(city, *paths, without=without)
            city.wait(3)
        assert layers(city, "no") >= 1 and len(city.world.mesh.relays) == 7
    assert darkened(city) == set("no") and not clauses(tmp_path)


def test_a_roof_cannot_be_started_before_its_epoch_and_is_silent_if_it_is(tmp_path, monkeypatch):
    monkeypatch.setattr(air, "UNBUILT", air.UNBUILT * 0)  # Its links carry at once, as real ones would.
    with running(DIAMOND, tmp_path, clean=False) as city:
        add(city, "an")
        assert not city.do("restart", relays=["n"]).relays
        while not city.installer.births:
            city.step()
        city._carry_out(Action("restart", relays=(5,)))
        while not city.relay(5) or not city.relay(5).epoch:
            city.step()
        assert city.relay(5).epoch == 1
        city.wait(2)
    sent = pq.read_table(tmp_path / "sent", filters=[("relay", "=", 5)])
    assert min(sent["epoch"].to_pylist()) == 3 and city.report.verdicts[1] == "kept"


def test_a_link_that_would_make_installed_relays_collide_is_refused_whole(tmp_path):
    with running(mesh := sketch("gabcdefhi"), tmp_path) as city:
        turns = city.installation.turns.of_relay
        twin = mesh.relays[turns.index(turns[0], 1)].id
        _, why = add(city, "an", "g" + twin, fits=False)
        assert city.world.mesh is mesh and "'g'" in why and repr(twin) in why
    assert len(load_mesh(tmp_path / "mesh.json").relays) == len(mesh.relays) and not clauses(tmp_path)


def test_both_judges_catch_that_link_from_its_epoch_on_if_it_is_let_in(tmp_path, monkeypatch):
    monkeypatch.setattr(Installation, "admit", lambda _, mesh: mesh)
    monkeypatch.setattr(jobs, "broken_rules", lambda *_, **__: [])
    with running(mesh := sketch("gabcdefhi"), tmp_path, clean=False) as city:
        turns = city.installation.turns.of_relay
        add(city, "g" + mesh.relays[turns.index(turns[0], 1)].id)
        ordered_frame = city.frame
        city.wait(2)
    assert {"collision", "invalid-plan"} <= set(city.report.breach_counts)
    assert min(breach.frame for breach in city.report.breaches) > ordered_frame
    assert {"1 no-overlap", "1 valid-plan"} <= (
        found := clauses(tmp_path)
    ) and "report collisions" not in found


def test_both_judges_catch_a_roof_that_is_never_switched_on(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    monkeypatch.setattr(Installer, "works_due", lambda *_: [])
    with running(DIAMOND, tmp_path, clean=False) as city:
        add(city, "an")
        city.wait(8)
    assert set(city.report.breach_counts) == {"apply-not-in-force"} and darkened(city) == {"n"}
    assert "apply starts-its-roofs" in clauses(tmp_path)


def test_both_judges_catch_it_after_3_s_though_more_changes_follow(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    monkeypatch.setattr(Installer, "works_due", lambda *_: [])
    with running(DIAMOND, tmp_path, clean=False) as city:
        for path in ("an", "bo"):
            add(city, path)
            city.wait(1.8)
    assert city.report.breach_counts == {"apply-not-in-force": 1}
    assert "apply starts-its-roofs" in clauses(tmp_path)


def test_the_outside_judge_checks_the_figures_after_an_apply(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        add(city, "an")
        city.wait(2)
    report = json.loads((path := tmp_path / "report.json").read_text())
    path.write_text(json.dumps(report | {"dark_ap_s": 0}))
    assert clauses(tmp_path) == {"report dark_ap_s"}


def test_the_record_of_a_growing_city_is_the_same_on_any_number_of_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 2)
    monkeypatch.setattr(wards, "WARD_RELAYS", 3)

    def record(cores):
        with running(sketch("gabcdef"), folder := tmp_path / str(cores), cores=cores) as city:
            add(city, "cnd", "fh", gateways="h")
            city.wait(3)
            assert layers(city, "nh") >= 1
        return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    assert record(1) == record(3) and not clauses(tmp_path / "3")


def test_m4_an_apply_is_stored_or_refused_while_no_gateway_lives(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", relays=["g"])
        city.wait(1)
        city.do("apply", mesh=json.loads(mesh_json(sketch("gacd", "gbc", "dh", gateways="gh"))))
        city.wait(4)
    assert "apply in-force-in-3-s" not in clauses(tmp_path)
    assert "no gateway is running" in (tmp_path / "events.jsonl").read_text()


def test_m4_an_apply_can_bring_back_a_removed_gateway_while_no_other_lives(tmp_path):
    with running(mesh := sketch("gabh", gateways="gh"), tmp_path) as city:
        add(city, without="h")
        city.wait(2)
        city.do("kill", relays=["g"])
        city.wait(1)
        assert not city.do("apply", mesh=json.loads(mesh_json(mesh))).refusal
        city.wait(4)
        assert layers(city, "abh") >= 1


def test_m4_a_rescue_that_goes_on_ends_in_time_for_an_apply(tmp_path, monkeypatch):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(2)
        add(city, "dn")
        city.wait(1.5)
        assert city.rescuing
        add(city, "no")
        city.wait(3.5)
        assert layers(city, "no") >= 1
    assert not [clause for clause in clauses(tmp_path) if clause.startswith("apply")]


def test_a_drain_is_not_blamed_for_roofs_that_have_yet_to_start(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("drain", relays=["a"])
        add(city, "dn")
        city.wait(1)
        add(city, "no")
        city.wait(1)
    assert [drain.stranded_aps for drain in city.report.maintenance] == [0]


@pytest.mark.parametrize("start_s", [0.1, 0.11, 0.12])
def test_a_new_gateway_is_fed_every_layer_at_once(tmp_path, monkeypatch, start_s):
    monkeypatch.setattr("lanterncast.emulator.simulation.costs.RELAY_START_S", start_s)
    with running(DIAMOND, tmp_path) as city:
        add(city, "h", gateways="h")
        city.wait(1.5)
        assert layers(city, "h") == 4


def test_m4_an_apply_is_stored_or_refused_though_the_last_gateway_dies_with_the_leader(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        add(city, "dn")
        city.do("kill", relays=["g"], controllers=["leader"])
        city.wait(4)
    assert "apply in-force-in-3-s" not in clauses(tmp_path)


def test_x2_a_record_that_is_killed_just_after_an_apply_can_be_judged(tmp_path, monkeypatch):
    monkeypatch.setattr("lanterncast.system.durable.SAVE_S", 3600)
    with running(DIAMOND, tmp_path / "live") as city:
        city.wait(8)
        city.record._saver.save()
        city.record._air._saver.save()
        add(city, "dn")
        city.wait(0.5)
        city.record._texts._write()  # As in a run, whose lines do not wait for the next save.
        with city.record._saver._saving, city.record._air._saver._saving:  # A kill stops their threads too.
            shutil.copytree(tmp_path / "live", tmp_path / "killed")
    assert not examine(tmp_path / "killed").report.breaches
