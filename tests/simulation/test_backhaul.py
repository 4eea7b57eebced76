"""Video, mending, plans and reports across backhaul links. Every story ends with an audit."""

import json
from dataclasses import replace

import pyarrow.parquet as pq
import pytest
from msgspec import structs

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model import districts
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.planner.backhaul.planning import refitted
from lanterncast.planner.best_plan import best_plan
from tests.simulation.stories import parent_of, running, sketch


def wired(*paths, **backhaul):
    """A `sketch` with backhaul, such as `ga=100` or `ab={"mbps": 3, "loss": 0.1}`."""
    mesh = sketch(*paths, asks=4)
    links = (
        Backhaul(tuple(map(mesh.relay_index.get, ends)), **(how if isinstance(how, dict) else {"mbps": how}))
        for ends, how in backhaul.items()
    )
    return replace(mesh, backhaul=tuple(links))


def layers(city, names):
    return [city.layers(city.world.mesh.relay_index[name]) for name in names]


def carried(record, relay, to):
    rows = pq.read_table(record / "backhaul").to_pandas()
    return rows[(rows.relay == relay) & (rows.to == to)]


def test_a_mesh_that_is_all_backhaul_gets_every_layer_and_bridges_a_cut(tmp_path):
    lossy = {"mbps": 20, "loss": 0.2, "loss_back": 0.2, "delay_ms": 25}
    with running(wired(*"gabc", ga=lossy, ab=100, bc=100, gc=100), tmp_path, drift_ppm=1000) as city:
        assert layers(city, "gabc") == [4] * 4
        city.do("cut", backhaul=[["g", "c"]])
        city.wait(6)
        assert (layers(city, "gabc"), parent_of(city, "c")) == ([4] * 4, "b")
    assert (city.report.longest_outage_s, city.rescues) == (0, [])
    assert not pq.read_table(tmp_path / "sent").num_rows


def test_a_hub_passes_the_stream_from_the_air_to_a_dish_with_no_slots_for_that(tmp_path):
    with running(wired("ga", "bc", ab=100), tmp_path) as city:
        assert layers(city, "abc") == [4] * 3 and len(city.plan.rows[1].slots) <= 1
    assert carried(tmp_path, 2, 1).seq.isna().all()


@pytest.mark.parametrize(("first", "second"), [("links", "backhaul"), ("backhaul", "links")])
def test_the_two_links_between_two_roofs_fail_apart(first, second, tmp_path):
    with running(wired("gab", ga=100), tmp_path) as city:
        city.do("cut", **{first: [["g", "a"]]})
        city.wait(5)
        assert layers(city, "ab") == [4, 4]
        city.do("cut", **{second: [["g", "a"]]})
        city.wait(3)
        assert layers(city, "ab") == [0, 0]


def test_the_base_layer_crosses_a_spare_dish_with_no_controller(tmp_path):
    with running(wired("gab", "cd", bc=100, gd=1), tmp_path) as city:
        city.do("kill", relays=["a"], controllers=["all"])
        city.wait(5)
        assert min(layers(city, "bcd")) == 1


def test_a_gateway_that_loses_its_cable_is_fed_across_backhaul(tmp_path):
    mesh = wired("g", "hab", gh=100)
    with running(mesh.with_gateways([0, 1]), tmp_path) as city:
        city.do("cut", cables=[[0, "h"]])
        city.wait(6)
        assert layers(city, "hab") == [4] * 3


def test_plans_go_round_a_link_that_turns_lossy_and_come_back(tmp_path):
    with running(wired(*"gab", ga=100, ab=100, gb=100), tmp_path) as city:
        for rate, parent in ((0.35, "b"), (0, "g")):
            city.do("loss", backhaul=[["g", "a"]], rate=rate)
            city.do("cut" if not rate else "mend", backhaul=[["g", "b"]])
            city.wait(5)
            assert parent_of(city, "a") == parent


@pytest.mark.parametrize(("mbps", "loss", "fitting"), [(0.8, 0.2, 1), (2.5, 0, 3)])
def test_a_link_that_is_thinner_than_its_file_costs_upper_layers_until_it_is_wide_again(
    mbps, loss, fitting, tmp_path
):
    with running(wired("g", "ab", ga={"mbps": 100, "loss": loss}), tmp_path) as city:
        city.do("throttle", backhaul=[["g", "a"]], mbps=mbps)
        city.wait(4)
        since, seen = city.frame, set()
        for _ in range(20):
            city.wait(0.5)
            seen.update(layers(city, "ab"))
        until = city.frame
        city.do("throttle", backhaul=["all"])
        city.wait(12)
        assert (seen, layers(city, "ab")) == ({fitting}, [4, 4])
    assert (city.report.longest_outage_s, len(city.commits)) == (0, 1)
    sent = carried(tmp_path, 0, 1)
    assert sent[sent.frame.between(since, until)].bytes.sum() * 8e-7 < 1.2 * mbps


def test_plans_go_round_a_link_that_is_thinner_than_its_file_and_come_back_once_it_is_wide(tmp_path):
    with running(wired(*"gabc", ga=100, gb=2.5, ab=100, ac=100), tmp_path) as city:
        assert (layers(city, "abc"), parent_of(city, "a")) == ([4] * 3, "g")
        city.do("throttle", backhaul=[["g", "a"]], mbps=0.9)
        city.wait(8)
        assert (layers(city, "abc"), parent_of(city, "a")) == ([3] * 3, "b")
        city.do("throttle", backhaul=["all"])
        city.wait(14)
        assert (layers(city, "abc"), parent_of(city, "a")) == ([4] * 3, "g")
    commits = map(json.loads, (tmp_path / "commits.jsonl").read_text().splitlines())
    kinds = {change["kind"] for commit in commits for change in commit.get("reason", ())}
    assert city.report.longest_outage_s == 0 and {"less capacity", "more capacity"} <= kinds


def test_the_air_takes_over_from_a_dish_that_is_thinner_than_its_file(tmp_path):
    with running(wired("gab", "c", gb=100, bc=100), tmp_path) as city:
        city.do("throttle", backhaul=[["g", "b"]], mbps=0.9)
        city.wait(9)
        assert (layers(city, "bc"), parent_of(city, "b")) == ([4, 4], "a")


@pytest.mark.long
def test_what_a_sender_has_found_does_not_outlast_its_restart_but_outlasts_a_leader(tmp_path):
    with running(wired(*"gabc", gc=100, ca=100, gb=2.5, ab=100), tmp_path) as city:
        city.do("throttle", backhaul=[["c", "a"]], mbps=0.9)
        city.wait(6)
        city.do("restart", controllers=["leader"])
        city.wait(6)
        assert (layers(city, "ab"), parent_of(city, "a")) == ([3, 3], "b")
        city.do("throttle", backhaul=["all"])
        city.do("restart", relays=["c"])
        city.wait(36)
        assert (layers(city, "ab"), parent_of(city, "a")) == ([4, 4], "c")


def test_apply_adds_changes_and_removes_backhaul(tmp_path):
    mesh = sketch("gab", asks=4)
    file = json.loads(mesh_json(mesh))
    file["relays"].append({"id": "w", "x": 0, "y": 9000})
    file["access_points"].append({"id": "at-w", "relay": "w", "asks": 4})
    spur, dish = {"ends": ["b", "w"], "mbps": 100}, {"ends": ["g", "b"], "mbps": 100}
    with running(mesh, tmp_path) as city:
        for changes, gets in (
            ({"backhaul": [spur, dish]}, 4),
            ({"backhaul": [spur, dish], "links": [["g", "a"]]}, 4),
            ({"backhaul": [spur | {"mbps": 0.8, "delay_ms": 40, "loss": 0.1}, dish]}, 1),
            ({"backhaul": [spur]}, 4),
        ):
            assert not city.do("apply", mesh=file | changes).refusal
            city.wait(7)
            assert layers(city, "bw") == [4, gets]
        assert parent_of(city, "b") == "a"
        assert "base layer" in city.do("apply", mesh=file | {"backhaul": [spur | {"mbps": 0.1}]}).refusal[1]


def test_backhaul_between_districts_gives_the_same_record_on_any_number_of_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 3)
    mesh = wired(
        "ga", "bc", "d", "e", ab={"mbps": 9, "loss": 0.1}, cd={"mbps": 100, "delay_ms": 30}, de=100, ge=1
    )
    for cores in (1, 2):
        with running(mesh, tmp_path / str(cores), cores=cores) as city:
            city.do("cut", backhaul=[["a", "b"]])
            city.wait(2)
        city.close()
    assert districts.district_count(mesh) == 2
    assert pq.read_table(tmp_path / "1/backhaul").equals(pq.read_table(tmp_path / "2/backhaul"))


@pytest.mark.long
@pytest.mark.parametrize(
    ("seed", "also"),
    [(104, "growth"), (117, "growth"), (135, "growth"), (217, "maintenance"), (300, "lossy")],
)
def test_the_swarm_keeps_the_promises(seed, also):
    assert run_seed(seed, 30, backhaul=True, **{also: True}).problems == ()


def test_1263_a_relay_whose_drain_has_ended_stays_silent_in_a_plan_that_still_marks_it():
    mesh = wired(*"gab", ga=100, ab=100, gb=100)
    drained = best_plan(mesh, structs.replace(Conditions.of(mesh), drained=frozenset({1})), steps=1)
    assert drained.drained == {1}
    assert not broken_rules(mesh, refitted(mesh, drained, Conditions.of(mesh), whole_layers=False))


def test_f2046_a_slow_dead_end_does_not_keep_the_town_dark_after_a_head_ends_restart(tmp_path):
    with running(wired("gabcde", "i", gi={"mbps": 20, "delay_ms": 1500}), tmp_path, clean=False) as city:
        city.do("kill", head_end=True)
        city.wait(4)
        city.do("restart", head_end=True)
        city.wait(2.8)
        assert min(layers(city, "gabcde")) >= 1
        city.wait(3)
    assert [city.report.verdicts[promise] for promise in (1, 2, 3)] == ["kept"] * 3


def test_a_relay_that_was_drained_while_it_was_cut_off_passes_nothing_on_as_it_returns(tmp_path):
    lossy = {"mbps": 100, "loss": 0.2}
    with running(wired(*"gabc", ga=lossy, ab=100, gc=100, cb=100), tmp_path) as city:
        city.do("cut", backhaul=[["g", "a"], ["a", "b"]])
        city.wait(1)
        city.do("drain", relays=["a"])
        city.wait(4)
        since = city.frame
        city.do("mend", backhaul=["all"])
        city.wait(3)
    sent = carried(tmp_path, 1, 2)
    assert sent[sent.frame >= since].seq.isna().all() and (sent.frame >= since).any()
