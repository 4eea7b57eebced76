"""A repair may take layers only near its failure. The city is two chains, each from its own gateway."""

import copy

import pytest

from tests.outside.districts import far_from_lone_failures
from tests.outside.record import Record, World
from tests.outside.ring import RING, befall, clauses_of, say_served
from tests.outside.schedule import Schedule
from tests.outside.trial import simulate

CLAUSE = "repair stays-in-its-district"
PLACES = {"west": 0, "w1": 100, "w2": 200, "w3": 300, "east": 9000, "e1": 9100}


@pytest.fixture(scope="module")
def towns(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside") / "towns"
    mesh = RING | {
        "relays": [{"id": name, "x": x, "y": 0, "gateway": len(name) > 2} for name, x in PLACES.items()],
        "links": [["west", "w1"], ["w1", "w2"], ["west", "w3"], ["east", "e1"]],
        "access_points": [{"id": f"at-{name}", "relay": name, "asks": 2} for name in PLACES],
    }
    simulate(folder, mesh, Schedule({"seconds": 13}, [{"at": 6, "do": "kill", "relays": ["w1"]}]))
    record = Record(folder / "record")
    assert clauses_of(record) == set()
    return record


def loses_a_layer(towns, name, *events):
    record = copy.deepcopy(towns)
    frame = record.events[0]["frame"] + 50 + record.delay
    say_served(record, record.index[name], (frame, 1), (frame + 100, 2))
    befall(record, *events)
    return CLAUSE in clauses_of(record)


def test_only_the_other_town_is_far(towns):
    ((_, far),) = far_from_lone_failures(towns, World(towns))
    assert [name for name, is_far in zip(towns.names, far, strict=True) if is_far] == ["east", "e1"]
    assert loses_a_layer(towns, "e1") and not loses_a_layer(towns, "w3")


def test_the_rule_is_for_one_failure_at_a_time(towns):
    assert not loses_a_layer(towns, "e1", {"frame": 500, "do": "cut", "links": [["west", "w3"]]})
