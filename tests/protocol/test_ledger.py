"""Which changes of layers count against a relay's budget."""

import dataclasses

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan, Row
from lanterncast.model.score import received_layers
from lanterncast.protocol.beliefs import Beliefs
from lanterncast.protocol.cable import Commit, LinkFact, Report
from lanterncast.protocol.ledger import Ledger
from lanterncast.protocol.stream import longest_bridge_hops
from tests.simulation.stories import sketch, two_ways_round

MESH = sketch("gabc", "gcd", "ac", asks=3)
SPARE = frozenset({(1, 3)})


def commit(epoch, down_links):
    """Relay d has three layers in odd epochs, and two in even ones."""
    row = ((0,), (1, 2), (3, 4))
    rows = (Row(None, row), Row(0), Row(3), Row(0, row[: 2 + epoch % 2]), Row(3))
    return Commit(Plan(epoch, 1, rows), MESH.fingerprint, 40, 40, down_links=down_links)


@pytest.mark.parametrize(("poor", "held_back"), [((3,), True), ((), False)])
def test_changes_beside_a_poor_links_coming_and_going_count_and_those_of_a_break_do_not(poor, held_back):
    beliefs = Beliefs(MESH)
    beliefs.hear(1, Report(0, 1, [LinkFact(1, 1, 3, 3, (), poor)]))
    ledger = Ledger(MESH, beliefs)
    for epoch in range(1, 6):
        ledger.enter(100 * epoch, commit(epoch, frozenset() if epoch % 2 else SPARE))
    ledger.enter(2000, commit(5, frozenset()))
    assert (ledger.steady_at(commit(6, frozenset()).plan, (4, 3, 2, 3, 2)) > 2000) == held_back


@pytest.mark.parametrize("too_long", [False, True])
def test_moving_a_layer_to_a_branch_that_is_too_long_to_bridge_counts_as_two_changes(too_long):
    mesh, slow, quick = two_ways_round(5, longest_bridge_hops(Radio()) + 1 + too_long)
    ledger = Ledger(mesh, Beliefs(mesh))
    for epoch, plan in enumerate([slow, quick] * 2 + [slow], 1):
        ledger.enter(100 * epoch, Commit(replace(plan, epoch=epoch), mesh.fingerprint, 40, 40))
    assert (ledger.steady_at(quick, received_layers(mesh, quick)) > 700) == too_long


def test_a_plan_that_moves_nothing_is_never_held_back_however_long_the_frames():
    mesh, plan, _ = two_ways_round(5, 7)
    mesh = dataclasses.replace(mesh, radio=Radio(frame_ms=40))
    ledger = Ledger(mesh, Beliefs(mesh))
    for epoch in range(1, 6):
        ledger.enter(10 * epoch, Commit(replace(plan, epoch=epoch), mesh.fingerprint, 40, 40))
    assert ledger.steady_at(plan, received_layers(mesh, plan)) == 0
