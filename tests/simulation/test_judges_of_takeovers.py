"""W103: both judges allow the two exceptions to promise 4 for two head-ends, and no more than those."""

import json

import pytest

from lanterncast.tools.audit import run_audit
from tests.simulation.stories import running, sketch
from tests.simulation.test_known_breaches import open_bug, raise_if_late
from tests.simulation.test_maintenance import clauses, document
from tests.simulation.test_recabling import cable
from tests.simulation.watching import longest_break_s

TWO_GATES = sketch("gah", gateways="gh")
LATE = {"4 base-in-3-s", "4 starvation"}


def lose_with_no_majority(city, **who):
    city.do("kill", controllers=["all"], **who)
    city.wait(5)
    city.do("restart", controllers=["all"])
    city.wait(5)


def test_a_standby_may_wait_while_a_gateway_and_the_majority_are_lost(tmp_path):
    with running(TWO_GATES, tmp_path, head_ends=2) as city:
        lose_with_no_majority(city, head_end=True, relays=["h"])
    assert city.report.longest_outage_s > 3 and "the standby had to wait" in city.report.excused[0].why
    assert not clauses(tmp_path)


@pytest.mark.parametrize("spared", ["relays", "controllers", "head_ends"])
def test_it_takes_all_three_faults(tmp_path, spared):
    """The same darkness, in a record whose events lack one of them, or name the standby."""
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        lose_with_no_majority(city, head_end=True, relays=["h"])
    kill, *others = map(json.loads, (log := tmp_path / "events.jsonl").read_text().splitlines())
    kill[spared] = {"relays": [], "controllers": [0], "head_ends": [1]}[spared]
    others[0]["controllers"] = kill["controllers"]
    log.write_text("\n".join(map(json.dumps, [kill, *others])).ljust(log.stat().st_size) + "\n")
    assert {"outage", "starvation"} <= run_audit(tmp_path).breach_counts.keys()
    assert clauses(tmp_path) >= LATE


def test_a_gateway_that_was_removed_is_not_lost(tmp_path, monkeypatch):
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        city.do("apply", mesh=document(sketch("ga")))
        city.wait(5)
        assert city.world.down_relays()
        with monkeypatch.context() as stuck:
            stuck.setattr(city.head_ends[1], "tick", lambda *_: [])
            city.do("kill", controllers=["all"], head_end=True)
            city.wait(7)
    assert {"outage", "starvation"} <= city.report.breach_counts.keys() and clauses(tmp_path) >= LATE


@pytest.mark.parametrize("controllers", [["all"], []])
def test_nor_is_one_that_became_an_ordinary_roof(tmp_path, monkeypatch, controllers):
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        cable(city, "g")
        city.wait(7)
        with monkeypatch.context() as stuck:
            stuck.setattr(city.head_ends[1], "tick", lambda *_: [])
            city.do("kill", controllers=controllers, head_end=True)
            city.wait(7)
        city.wait(5)
    assert clauses(tmp_path) >= (LATE if controllers else {"takeover freeze"})
    assert not controllers or {"outage", "starvation"} <= city.report.breach_counts.keys()


def test_a_successor_that_has_been_on_the_air_is_no_standby(tmp_path, monkeypatch):
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        city.do("kill", head_end=True)
        city.wait(5)
        city.do("kill", relays=["h"], controllers=["all"])
        monkeypatch.setattr(city.head_ends[1], "tick", lambda *_: [])
        city.wait(7)
    assert {"outage", "starvation"} <= city.report.breach_counts.keys() and clauses(tmp_path) >= LATE


@pytest.mark.parametrize(("dead", "aired_s"), [([], 2), (["a"], 5)])
def test_w930_nor_is_one_that_aired_briefly_or_fed_only_gateways(tmp_path, monkeypatch, dead, aired_s):
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        city.do("kill", head_end=True, relays=dead)
        city.wait(aired_s)
        city.do("kill", relays=["h"], controllers=["all"])
        monkeypatch.setattr(city.head_ends[1], "tick", lambda *_: [])
        city.wait(7)
    assert {"outage", "starvation"} <= city.report.breach_counts.keys() and clauses(tmp_path) >= LATE


def test_w930_a_city_of_gateways_has_no_excuse_though_no_video_was_ever_on_the_air(tmp_path, monkeypatch):
    with running(sketch("gh", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        city.wait(3)
        city.do("kill", controllers=["all"])
        for head_end in city.head_ends[0], city.head_ends[1]:
            monkeypatch.setattr(head_end, "tick", lambda *_: [])
        city.wait(7)
    assert {"outage", "starvation"} <= city.report.breach_counts.keys() and clauses(tmp_path) >= LATE


@pytest.mark.parametrize("head_ends", [1, 2])
def test_w930_a_nodes_own_fault_excuses_no_wait(tmp_path, head_ends):
    with running(TWO_GATES, tmp_path, head_ends=head_ends) as city:
        city.do("kill", controllers=["all"], head_end=True, relays=["h"])
        if head_ends == 1:
            city.do("restart", head_end=True)
        city.wait(5)
        city.do("restart", controllers=["all"])
        city.wait(5)
    assert city.report.excused
    kill, *others = map(json.loads, (log := tmp_path / "events.jsonl").read_text().splitlines())
    for cause, verdict in ("outside", "kept"), ("crash", "broken"), ("stall", "broken"):
        log.write_text("\n".join(map(json.dumps, [kill | {"cause": cause}, *others])) + "\n")
        assert run_audit(tmp_path).verdicts[4] == verdict


@open_bug("F19", strict=True)
def test_f19_a_successor_carries_on_without_the_majority_and_a_gateway(tmp_path):
    with running(TWO_GATES, tmp_path, head_ends=2, clean=False) as city:
        city.do("kill", head_end=True)
        city.wait(5)
        lose_with_no_majority(city, relays=["h"])
    raise_if_late([*map(str, city.report.breaches)], longest_break_s(city.report), at_most_s=5 + 2)


@pytest.mark.parametrize(
    ("after_s", "stuck_s", "kept"), [(0.02, 2.7, True), (0.25, 2.7, False), (0.02, 3, False)]
)
def test_the_3_s_begin_again_if_the_successor_is_lost_at_once(tmp_path, monkeypatch, after_s, stuck_s, kept):
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        city.do("isolate", head_end=True)
        while not city.head_ends.active:
            city.step()
        city.do("rejoin", head_end=True)
        city.wait(after_s)
        city.do("kill", head_end=True)
        with monkeypatch.context() as stuck:
            stuck.setattr(city.head_ends[0], "tick", lambda *_: [])
            city.wait(stuck_s)
        city.wait(5)
    assert clauses(tmp_path) <= LATE
    assert any("began again" in excuse.why for excuse in city.report.excused) == kept
    assert ("starvation" in city.report.breach_counts) == ("4 starvation" in clauses(tmp_path)) == (not kept)
