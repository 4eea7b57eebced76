"""W2036: the judges ask why a packet was lost, why a roof went off, and why a roof is dark."""

import json
from dataclasses import replace

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.tools.audit import run_audit
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import parent_of, running
from tests.simulation.test_judges_of_cables import forge
from tests.simulation.test_maintenance import DIAMOND, clauses, document
from tests.simulation.test_rollouts import events, keep_off

WIRED = replace(DIAMOND, links=DIAMOND.links[:-1], backhaul=(Backhaul(DIAMOND.links[-1], 20),))
LAST_LINK = [DIAMOND.relays[end].id for end in DIAMOND.links[-1]]


@pytest.mark.parametrize("kind", ["links", "backhaul"])
@pytest.mark.parametrize("doctored", ["deleted", "one way only", "begun late"])
def test_a_loss_that_no_event_explains_is_a_breach(tmp_path, kind, doctored):
    with running(DIAMOND if kind == "links" else WIRED, tmp_path) as city:
        city.do("loss", rate=0.1, **{kind: [LAST_LINK]})
        city.wait(4)
    assert city.report.ok and not clauses(tmp_path)
    [loss] = events(tmp_path)
    change = {"one_way": True} if doctored == "one way only" else {"frame": loss["frame"] + 300}
    if doctored == "one way only":
        change[kind] = [LAST_LINK[::-1]]
    forge(tmp_path, *[loss | change] * (doctored != "deleted"))
    assert set(run_audit(tmp_path).breach_counts) == {"loss-without-cause"}
    assert "1 nothing-lost-without-loss" in clauses(tmp_path)


@pytest.mark.parametrize("kind", ["links", "backhaul"])
@pytest.mark.parametrize("burst_ms", [0, 30])
def test_w2550_a_rate_explains_no_more_losses_than_it_could_draw(tmp_path, kind, burst_ms):
    """The forged record has a light loss throughout, and nothing for the 2 s in which the link was dead."""
    with running(DIAMOND if kind == "links" else WIRED, tmp_path) as city:
        for rate, seconds in ((0.1, 3), (1, 2), (0.1, 3)):
            city.do("loss", rate=rate, burst_ms=burst_ms, **{kind: [LAST_LINK]})
            city.wait(seconds)
    assert city.report.ok
    light, dead, _ = events(tmp_path)
    forge(tmp_path, light)
    breaches = [each for each in run_audit(tmp_path).breaches if each.clause == "loss-without-cause"]
    assert breaches and all(dead["frame"] <= each.frame < dead["frame"] + 250 for each in breaches)


def test_a_roof_that_is_switched_off_for_an_apply_that_is_then_refused_is_a_breach(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=document(DIAMOND, without="a"))
        city.wait(2.8)
        city.do("apply", mesh=document(DIAMOND))
        city.wait(6)
    assert city.report.ok and not clauses(tmp_path)
    lines = events(tmp_path)
    order, undoing = (line for line in lines if line["do"] == "apply")
    lines.insert(
        lines.index(undoing) + 1,
        order | {"frame": undoing["frame"], "refused": "too slow", "taken_back": order["frame"]},
    )
    forge(tmp_path, *lines)
    [breach] = run_audit(tmp_path).breaches
    assert (breach.clause, breach.relay) == ("order-cost-the-base", "a") and "switched off" in breach.what
    assert "apply refused-stops-no-roof" in clauses(tmp_path)


def test_but_one_that_fails_meanwhile_is_not(tmp_path, monkeypatch):
    keep_off(monkeypatch)
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=with_roof(document(DIAMOND, without="a"), "n", "d"))
        city.wait(1)
        city.do("kill", relays=["a"])
        city.wait(6)
    assert "taken_back" in json.dumps(events(tmp_path)) and city.report.ok and not clauses(tmp_path)


@pytest.mark.parametrize("drain_first", [True, False])
def test_w1155_darkness_is_no_maintenance_if_the_way_round_a_drain_has_failed(tmp_path, drain_first):
    with running(DIAMOND, tmp_path) as city:
        roof = parent_of(city, "c")
        steps = [("drain", {"relays": [roof]}), ("cut", {"links": [["b" if roof == "a" else "a", "c"]]})]
        for verb, fields in steps if drain_first else steps[::-1]:
            city.do(verb, **fields)
            city.wait(5)
    assert set(city.report.dark_ap_s_by_reason) == {"cut off"}
    assert city.report.maintenance[0].stranded_aps == (0 if drain_first else 2)
