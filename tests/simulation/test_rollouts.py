"""The leader's trials of orders, and how an `apply` comes into force or is taken back."""

import json
from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.model.standing_orders import Phase
from lanterncast.protocol.messages.cable import DRAINING, Feed
from lanterncast.tools.audit import run_audit
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import running
from tests.simulation.test_maintenance import DIAMOND, clauses, document
from tests.simulation.test_recabling import cable, cabled

ROW = ["hall", *(f"r{n}" for n in range(14))]


def row_and_mast(slots, mast="mast"):
    """A mast sees 14 roofs, which also form a row. With 24 slots the row alone cannot serve them all."""
    places = {roof: (60 * n, 0) for n, roof in enumerate(ROW)} | ({mast: (400, 200)} if mast else {})
    return {
        "name": "row",
        "radio": {"slots": slots},
        "layers": [{"mbps": 0.8, "slots": 2}, {"mbps": 1.2, "slots": 1}],
        "relays": [{"id": r, "x": x, "y": y, "gateway": r == "hall"} for r, (x, y) in places.items()],
        "links": [*map(list, pairwise(ROW)), *([mast, roof] for roof in ROW if mast)],
        "access_points": [{"id": f"at-{roof}", "relay": roof, "asks": 2} for roof in ROW],
    }


def events(folder):
    return [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]


def was_taken_back(city, folder, *, is_cause_on_record=True):
    """With nobody the worse for it, by either judge. W2784: both name one that has no cause on record."""
    assert city.order_client.is_stored and not city.report.longest_outage_s
    named = [each.clause for each in city.report.not_judged], clauses(folder)
    assert named == (
        ([], set()) if is_cause_on_record else (["apply-not-in-force"], {"apply taken-back-for-a-cause"})
    )
    ordered, *_, refusal = (event for event in events(folder) if event["do"] == "apply")
    return refusal.get("taken_back") == ordered["frame"] and refusal["frame"] <= ordered["frame"] + 300


@pytest.mark.parametrize("slots", [24, 60])
@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_w890_an_order_whose_way_round_does_not_fit_is_refused_and_names_whom_it_darkens(
    tmp_path, slots, verb
):
    order = {"relays": ["mast"]} if verb == "drain" else {"mesh": row_and_mast(slots, mast=None)}
    with running(parse_mesh(json.dumps(row_and_mast(slots))), tmp_path) as city:
        refusal = city.do(verb, **order, may_strand=[]).refusal
        city.wait(4)
        assert bool(city.plan.drained) == (slots == 60) and not city.dark()
    assert not city.report.dark_ap_s
    if slots == 24:
        assert refusal[1].endswith("at-r13") and ["refused" in event for event in events(tmp_path)] == [True]
    else:
        assert not refusal


def test_w890_the_operator_may_accept_those_who_were_named(tmp_path):
    with running(parse_mesh(json.dumps(row_and_mast(24))), tmp_path, clean=False) as city:
        named = city.do("drain", relays=["mast"], may_strand=[]).refusal[1].rpartition(": ")[2].split(", ")
        assert city.do("drain", relays=["mast"], may_strand=named[1:]).refusal[1].endswith(f": {named[0]}")
        assert not city.do("drain", relays=["mast"], may_strand=named).refusal
        city.wait(3.5)
        assert [f"at-{city.mesh.relays[relay].id}" for relay in city.dark()] == named


def test_w890_a_trial_outlives_the_leader_that_began_it(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", controllers=["leader"])
        assert city.do("drain", relays=["a"], may_strand=[]).drains
        city.wait(1)
        assert city.plan.drained == {1}


def keep_off(monkeypatch):
    """As if the machine of every new roof were away."""
    due = Installer.works_due
    monkeypatch.setattr(Installer, "works_due", lambda *now: [a for a in due(*now) if a.do != "restart"])


@pytest.mark.parametrize("without", ["", "c"], ids=["added", "replacing"])
def test_w724_an_apply_whose_new_roof_cannot_start_is_taken_back(tmp_path, monkeypatch, without):
    keep_off(monkeypatch)
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=with_roof(document(DIAMOND, without=without), "n", "a", "d"))
        city.wait(7)
    assert was_taken_back(city, tmp_path) and city.world.down_relays() == city.world.mesh.retired == {5}


@pytest.mark.parametrize(
    ("verb", "fields"),
    [
        ("drain", {"relays": ["b"]}),
        ("kill", {"relays": ["b"]}),
        ("cut", {"links": [["b", "c"]]}),
        ("loss", {"links": [["b", "c"]], "rate": 0.9}),
        ("loss", {"links": [["b", "c"]], "rate": 0.5}),
    ],
)
@pytest.mark.parametrize("starts", [False, True])
def test_w600_a_way_that_does_not_work_is_no_second_path(tmp_path, monkeypatch, verb, fields, starts):
    if not starts:
        keep_off(monkeypatch)
    with running(DIAMOND, tmp_path) as city:
        city.do(verb, **fields)
        city.wait(6)
        city.do("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "g", "c"))
        city.wait(4)
    assert any(1 in commit.plan.drained for commit in city.commits.values()) == starts


def test_w542_the_old_path_also_waits_for_a_roof_that_is_put_back(tmp_path, monkeypatch):
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("apply", mesh=document(DIAMOND, without="b"))
        city.wait(4)
        keep_off(monkeypatch)
        city.do("apply", mesh=document(DIAMOND, without="a"))
        city.wait(6)
    assert (
        not any(1 in commit.plan.drained for commit in city.commits.values())
        and not city.report.breach_counts
    )


@pytest.fixture
def bad_line(monkeypatch):
    """To every gateway but the first. The list says how it treats a feed, where None is lost."""
    treat, deliver = [lambda feed: None], Simulation._to_gateway

    def to_gateway(city, index, message):
        if message := treat[0](message) if index and isinstance(message, Feed) else message:
            deliver(city, index, message)

    monkeypatch.setattr(Simulation, "_to_gateway", to_gateway)
    return treat


@pytest.mark.parametrize("line", ["T820: not connected", "W1000: too thin"])
@pytest.mark.parametrize("is_added", [False, True])
def test_w1000_the_only_cable_stays_unless_the_next_carries_video(tmp_path, bad_line, line, is_added):
    if "thin" in line:
        bad_line[0] = lambda feed: replace(feed, packets=[], chunks=(), cap=DRAINING)
    file = document(DIAMOND.with_gateways([] if is_added else [DIAMOND.relay_index["d"]]))
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("apply", mesh=with_roof(file, "n", "d", gateway=True) if is_added else file)
        city.wait(7)
        assert city.world.gateways == {0} and not city.dark()
    assert {point.ap for point in city.report.dark} == set()
    assert was_taken_back(city, tmp_path, is_cause_on_record=False)


def test_w1000_nor_is_it_removed_once_a_thin_one_has_been_added(tmp_path, bad_line):
    bad_line[0] = lambda feed: replace(feed, packets=[], chunks=(), cap=DRAINING)
    with running(DIAMOND, tmp_path, clean=False) as city:
        cable(city, "gd")
        city.wait(4)
        file = json.loads(mesh_json(DIAMOND.with_gateways([DIAMOND.relay_index["d"]])))
        assert "dark" in city.do("apply", mesh=file, may_strand=[]).refusal[1]
        assert "dark" in city.do("drain", relays=["g"], may_strand=[]).refusal[1]
        city.wait(3)
    assert not city.report.dark


@pytest.mark.parametrize("who", [{"relays": ["g"]}, {"head_end": True}])
def test_t824_a_short_pause_does_not_cost_the_only_working_cable(tmp_path, bad_line, who):
    with running(DIAMOND, tmp_path, clean=False) as city:
        cable(city, "d")
        city.wait(0.8)
        city.do("pause", **who)
        city.wait(1.5)
        city.do("resume", **who)
        city.wait(7)
        assert cabled(city) == "g" and not city.dark()
    assert all(0 in commit.orders.mesh_in(DIAMOND).gateways for commit in city.commits.values())


@pytest.mark.parametrize("after_s", [0, 0.02, 0.08, 0.1, 0.11, 0.12])
def test_w780_an_apply_is_stored_or_refused_though_the_head_end_and_a_controller_die_just_after(
    tmp_path, after_s
):
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=document(DIAMOND, points=[("new", "d")]))
        city.wait(after_s)
        city.do("kill", head_end=True, controllers=[2])
        city.wait(4)
        city.do("restart", head_end=True, controllers=[2])
        city.wait(6)
    is_refused, stored = any("refused" in event for event in events(tmp_path)), city.order_client.stored
    assert ("new" in stored.mesh_in(DIAMOND).access_point_index) != is_refused and stored.phase is Phase.DONE
    assert (is_refused or after_s) and not (city.report.not_judged or clauses(tmp_path))


def test_w780_the_leader_takes_back_an_apply_that_its_sender_never_confirms(tmp_path):
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("guarantee", ap="at-a", least_mbps=1)
        city.do("apply", mesh=document(DIAMOND, without="a"))
        city.order_client._send = lambda _: None
        city.wait(1)
        assert city.order_client.stored.phase is Phase.UNCONFIRMED and city.plan.drained == {1}
        city.wait(5)
    stored = city.order_client.stored
    assert (stored.phase, stored.alteration, stored.least_mbps) == (Phase.DONE, None, (("at-a", 1),))


@pytest.mark.parametrize("gap_s", [0.3, 0.7, 1, 1.3])
def test_w823_moves_in_quick_succession_are_neither_late_nor_refused(tmp_path, gap_s):
    with running(DIAMOND, tmp_path) as city:
        for roof in "abcdabcd":
            cable(city, roof)
            city.wait(gap_s)
        city.wait(3)
        assert cabled(city) == "d"
    assert not (
        city.report.longest_outage_s or clauses(tmp_path) or any("refused" in e for e in events(tmp_path))
    )


def test_both_judges_catch_a_refusal_that_comes_late(tmp_path, monkeypatch):
    keep_off(monkeypatch)
    monkeypatch.setattr("lanterncast.emulator.faults.order_client.DUE_S", 3.1)
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("apply", mesh=with_roof(document(DIAMOND, without="c"), "n", "a", "d"))
        city.wait(7)
    assert any("taken_back" in event for event in events(tmp_path))
    assert "apply-not-in-force" in run_audit(tmp_path).breach_counts and "apply in-force-in-3-s" in clauses(
        tmp_path
    )


def test_a_gateway_that_was_removed_before_it_ever_ran_is_not_started_while_it_counts_as_drained(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        for file in (grown := with_roof(document(DIAMOND), "n", "d", gateway=True)), document(DIAMOND):
            city.do("apply", mesh=file)
        city.wait(3)
        city.do("apply", mesh=grown)
        city.wait(3)
    started, undrained = (
        [e["frame"] for e in events(tmp_path) if e["do"] == v] for v in ("restart", "undrain")
    )
    assert started == undrained != []


def test_w1151_a_cable_that_has_become_thin_can_be_left(tmp_path, bad_line):
    bad_line[0] = lambda feed: feed
    with running(DIAMOND, tmp_path, clean=False) as city:
        cable(city, "c")
        city.wait(4)
        bad_line[0] = lambda feed: replace(feed, cap=DRAINING)
        city.wait(2)
        assert not city.do("apply", mesh=document(DIAMOND), may_strand=[]).refusal
        city.wait(4)
        assert cabled(city) == "g" and not city.dark()


@pytest.mark.parametrize(("head_ends", "brings_stamps"), [(1, True), (1, False), (2, False)])
def test_w1000_a_cable_too_thin_for_any_video_can_be_left_at_once(
    tmp_path, bad_line, head_ends, brings_stamps
):
    def starve(feed):
        stamps.append(feed.stamp)
        return replace(feed, packets=[], chunks=(), cap=DRAINING, stamp=stamps[-brings_stamps])

    bad_line[0], stamps = lambda feed: feed, []
    with running(DIAMOND, tmp_path, clean=False, head_ends=head_ends) as city:
        cable(city, "c")
        city.wait(4)
        bad_line[0] = starve
        city.wait(4)
        assert not city.do("apply", mesh=document(DIAMOND), may_strand=[]).refusal
        city.wait(3 + city._options.delay_s)
        assert cabled(city) == "g" and not city.dark()
    assert not any("refused" in event for event in events(tmp_path))
    assert {city.report.verdicts[promise] for promise in (1, 2, 3)} == {"kept"}


def test_f1160_a_cut_off_sender_whose_only_slot_goes_to_a_new_roof_is_left_sending_nothing():
    assert not run_seed(39, 20, growth=True).problems


def test_w1161_no_roof_is_removed_for_an_apply_that_may_yet_be_taken_back_for_a_new_one(
    tmp_path, monkeypatch
):
    keep_off(monkeypatch)
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "d"))
        city.wait(7)
    assert was_taken_back(city, tmp_path) and not any(
        1 in commit.plan.drained for commit in city.commits.values()
    )
