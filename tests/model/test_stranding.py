"""W107: whom an order strands is judged against all that stands, and no failure excuses it."""

import pytest

from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install
from tests.faults.test_order_client import with_roof
from tests.simulation.test_maintenance import DIAMOND, document


def drain(roof):
    return {"do": "drain", "relays": (roof,)}


def kill(roofs, **others):
    return {"do": "kill", "relays": tuple(roofs), **others}


def apply(**changes):
    return {"do": "apply", "mesh": document(DIAMOND, **changes)}


REPLACE_C = {"do": "apply", "mesh": with_roof(document(DIAMOND, without="c"), "n", "a", "d")}
CASES = {
    "behind a drained roof": ([drain("a")], apply(without="b"), "at-c, at-d"),
    "behind a dead roof": ([kill("a")], apply(without="b"), "at-c, at-d"),
    "while the head-end is down": ([kill("", head_end=True)], drain("c"), "at-d"),
    "while it is down itself": ([kill("d")], drain("c"), "at-d"),
    "while it is cut off": ([kill("ab")], drain("c"), "at-d"),
    "while the gateway and the way round are down": ([kill("ga")], drain("b"), "at-c, at-d"),
    "by a roof that was just removed": ([apply(without="a")], drain("b"), "at-c, at-d"),
    "by a link that was just removed": ([apply(cut=["ac"])], drain("b"), "at-c, at-d"),
    "added behind a drained roof": ([drain("c")], apply(points=[("tent", "d")]), "tent"),
    "a drained roof that comes back": ([drain("a"), apply(without="a")], apply(without="b"), "at-c, at-d"),
    "another path": ([kill("d", head_end=True)], drain("a"), ""),
    "a path that is replaced": ([], REPLACE_C, ""),
    "a roof that comes back": ([apply(without="a"), kill("a")], apply(without="b"), ""),
    "stranded already": ([drain("c")], apply(without="a"), ""),
}


@pytest.mark.parametrize("case", CASES)
def test_w107_an_order_is_refused_with_the_names_of_those_that_it_would_strand(case):
    (earlier, order, stranded), world = CASES[case], World(DIAMOND)
    world.admit = install(DIAMOND).admit
    for fields in earlier:
        world.apply(resolve(world, Event(0, **fields)))
    refusal = resolve(world, Event(0, **order, may_strand=())).refusal
    assert (refusal[1].rpartition(": ")[2] if refusal else "") == stranded
