"""Which rescues the checker allows. The city is a gateway, two trunks, and 25 leaves that hear both."""

import copy

import numpy as np
import pytest

from tests.outside.record import Record, World
from tests.outside.rescue import check_rescue
from tests.outside.ring import RING
from tests.outside.schedule import Schedule
from tests.outside.trial import simulate

LEAVES = [f"leaf{number}" for number in range(25)]
NAMES = ["gate", "trunk", "spare", *LEAVES]
CAUSE, LIFTED, ONCE = "rescue has-a-cause", "rescue is-lifted", "rescue once-for-one-relay"


@pytest.fixture(scope="module")
def fan(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside") / "fan"
    mesh = RING | {
        "relays": [{"id": name, "x": 0, "y": 0, "gateway": name == "gate"} for name in NAMES],
        "links": [[trunk, other] for trunk in ("trunk", "spare") for other in ("gate", *LEAVES)],
        "access_points": [{"id": "at-leaf0", "relay": "leaf0", "asks": 2}],
    }
    simulate(folder, mesh, Schedule({"seconds": 20}))
    return Record(folder / "record")


def clauses(fan, rescues, faults=(), dark=(), former_gateways=()):
    """`rescues` are spans of frames, and `dark` has names with a span."""
    record = copy.deepcopy(fan)
    for relay in map(record.index.get, former_gateways):
        record.is_gateway[relay, :50] = record.gateway[relay] = True
    record.events = [{"frame": frame, "do": verb, **fields} for frame, verb, fields in faults]
    record.sent["epoch"][:] = 1
    parents = {"gate": None, "trunk": "gate", "spare": "gate"}
    for epoch in range(1, 2 * len(rescues) + 2):
        slots = [[0], [1, 2]][: 1 + epoch % 2]
        rows = {n: {"parent": parents.get(n, "trunk"), "slots": slots * (n in parents)} for n in NAMES}
        record.plans[epoch] = {"relays": rows}
    for frame in np.ravel(rescues):
        record.sent["epoch"][record.sent["frame"] >= frame] += 1
    world = World(record)
    unlit = ~world.live
    for names, start, end in dark:
        unlit[[record.index[name] for name in names], start:end] = True
    return {breach.clause for breach in check_rescue(record, world, unlit, ~unlit)}


def killed(*relays, **others):
    return [(480, "kill", {"relays": list(relays), **others})]


RAIN = [(480, "loss", {"rate": 0.1})]
NO_MAJORITY = [(100, "kill", {"controllers": [0, 1]})]
OLD_STORM = [(100, "loss", {"rate": 0.3})]


def storm_until(frame):
    trunks = [["gate", "trunk"], ["gate", "spare"]]
    return [(100, "loss", {"rate": 0.3, "links": trunks}), (frame, "loss", {"rate": 0, "links": trunks[:1]})]


@pytest.mark.parametrize(
    ("faults", "dark", "allowed"),
    [
        pytest.param([], [], False, id="nothing"),
        pytest.param(killed("trunk"), [(LEAVES, 480, 550)], False, id="a single failure"),
        pytest.param(killed(*LEAVES), [], False, id="relays that nobody depends on"),
        pytest.param(killed("trunk", "leaf0"), [], True, id="several, with many below them"),
        pytest.param(killed("spare", *LEAVES[:18]), [], False, id="19 relays"),
        pytest.param(killed("spare", *LEAVES[:19]), [], True, id="20 relays"),
        pytest.param(RAIN, [(LEAVES[:19], 480, 500)], False, id="rain that darkens 19"),
        pytest.param(RAIN, [(LEAVES[:20], 480, 500)], True, id="rain that darkens 20"),
        pytest.param([(190, "kill", {"relays": ["trunk", "leaf0"]})], [], False, id="an old disaster"),
        pytest.param(OLD_STORM, [], False, id="a standing storm that darkens nobody"),
        pytest.param(OLD_STORM, [(["leaf0"], 480, 500)], True, id="a standing storm that does"),
        pytest.param(storm_until(497), [(["leaf0"], 450, 470)], True, id="L101: it ends within the lease"),
        pytest.param(storm_until(470), [(["leaf0"], 450, 470)], False, id="it ended before that"),
        pytest.param([], [(LEAVES[:3], 401, 500)], False, id="a tenth dark for 0.99 s"),
        pytest.param([], [(LEAVES[:3], 400, 500)], True, id="a tenth dark for 1 s"),
        pytest.param([], [(LEAVES[:2], 200, 500)], False, id="under a tenth, while a leader can plan"),
        pytest.param(NO_MAJORITY, [(["leaf0"], 401, 500)], False, id="no leader, and dark for 0.99 s"),
        pytest.param(NO_MAJORITY, [(["leaf0"], 400, 500)], True, id="no leader, and dark for 1 s"),
        pytest.param([(480, "restart", {"head_end": True})], [], True, id="a new head-end"),
    ],
)
def test_a_rescue_needs_a_grave_cause(fan, faults, dark, allowed):
    assert (CAUSE not in clauses(fan, [(500, 600)], faults, dark)) == allowed


@pytest.mark.parametrize(
    ("end", "faults", "dark", "allowed"),
    [
        (681, killed("trunk"), [], True),
        (682, killed("trunk"), [], False),
        (900, killed("trunk"), [(["leaf0"], 480, 700)], True),
        (901, killed("trunk"), [(["leaf0"], 480, 700)], False),
        (1682, killed("trunk"), [(["leaf0"], 480, 1700)], False),
        (1900, killed("trunk", controllers=[0]), [], False),
        (1900, killed("trunk", controllers=[0, 1]), [], True),
        (1900, [(480, "loss", {"rate": 0.2})], [], False),
        (1900, [(480, "loss", {"rate": 0.3})], [], True),
        (1900, [(480, "loss", {"rate": 0.3}), (600, "loss", {"rate": 0})], [], False),
    ],
)
def test_it_ends_2_s_after_the_trouble(fan, end, faults, dark, allowed):
    assert (LIFTED not in clauses(fan, [(500, end)], faults, dark)) == allowed


@pytest.mark.parametrize(("end", "allowed"), [(350, True), (351, False)])
def test_one_at_launch_ends_2_s_after_the_city_is_lit(fan, end, allowed):
    assert (LIFTED not in clauses(fan, [(100, end)], dark=[(["leaf0"], 0, 150)])) == allowed


@pytest.mark.parametrize(("second", "allowed"), [("leaf0", False), ("leaf1", True)])
def test_one_relay_cannot_keep_calling_it(fan, second, allowed):
    faults = [(frame, "loss", {"rate": 0.2, "links": [["trunk", "leaf0"]]}) for frame in (390, 1390)]
    dark = [(["leaf0"], 400, 550), ([second], 1400, 1550)]
    assert clauses(fan, [(500, 600), (1500, 1600)], faults, dark) == ({CAUSE} if allowed else {CAUSE, ONCE})


def test_w932_a_former_gateway_does_not_hide_a_storm(fan):
    storm = storm_until(1990)
    assert not clauses(fan, [(500, 1900)], storm, [(["leaf0"], 480, 500)], former_gateways=["leaf1"])


def test_w932_nor_do_former_gateways_excuse_a_rescue_that_stays(fan):
    assert LIFTED in clauses(fan, [(500, 1900)], killed("trunk"), former_gateways=NAMES[2:])
