"""The reason that the leader stores with each epoch, as the record has it."""

import json

import msgspec
from msgspec.structs import replace

from lanterncast import api
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.reason import Change
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.reasons import Reasons
from lanterncast.protocol.messages.cable import Commit
from tests.simulation.stories import running, sketch

DIAMOND = sketch("gacd", "gbc")


def changes_in(folder):
    lines = [json.loads(line) for line in (folder / "commits.jsonl").read_text().splitlines()]
    assert all(("reason" in line) == bool(line["epoch"] % 2) for line in lines)
    return [change for line in lines for change in line.get("reason", ())]


def test_each_epoch_says_what_had_changed_and_a_new_leader_goes_on_saying_so(tmp_path):
    with running(DIAMOND, tmp_path, reserve=False) as city:
        for verb, fields in [
            ("drain", {"relays": ["a"]}),
            ("kill", {"controllers": ["leader"]}),
            ("guarantee", {"ap": "at-d", "least_mbps": 1.2}),
            ("guarantee", {"ap": "at-d", "least_mbps": 0}),
            ("undrain", {"relays": ["a"]}),
            ("cut", {"links": [["g", "b"]]}),
            ("mend", {"links": [["g", "b"]]}),
            ("loss", {"links": [["c", "d"]], "rate": 0.15}),
        ]:
            city.do(verb, **fields)
            city.wait(4)
        city.wait(4)
    told = [change for change in changes_in(tmp_path) if change["kind"] not in ("search", "lease")]
    loss = told[-1].pop("loss")
    assert 0.08 < loss <= 0.2
    assert told == [
        {"kind": "launch"},
        {"kind": "drain", "relays": ["a"]},
        {"kind": "guarantee", "aps": ["at-d"], "mbps": 1.2},
        {"kind": "leader"},
        {"kind": "guarantee", "aps": ["at-d"], "mbps": 0},
        {"kind": "undrain", "relays": ["a"]},
        {"kind": "failure", "links": [["g", "b"]]},
        {"kind": "recovery", "links": [["g", "b"]]},
        {"kind": "more loss", "links": [["c", "d"]]},
    ]


def test_a_commit_that_was_stored_without_a_reason_opens():
    stored = msgspec.to_builtins(Commit(Plan(3, 1, ()), "mesh", 5, 5))
    del stored["reason"]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=Commit).reason == ()


def test_a_roof_that_is_off_for_maintenance_is_named_only_if_nothing_else_has_changed():
    plan, orders, off = api.plan(DIAMOND, steps=1), StandingOrders(1, ("a",)), DIAMOND.links_at([1])
    commit = Commit(plan, DIAMOND.fingerprint, 5, 5, orders=orders)

    def first_change(down_links):
        conditions = replace(Conditions.of(DIAMOND), down_links=down_links, drained=frozenset([1]))
        done = PlanDone(PlanJob("repair", plan, conditions, 0, orders=orders), plan, 5, (3,) * 5, 6, False)
        return Reasons().of(DIAMOND, 3, done, commit, conditions.asks)[0]

    assert first_change(off) == Change("failure", relays=("a",))
    assert first_change(off | {(2, 3)}) == Change("failure", links=(("c", "d"),))
