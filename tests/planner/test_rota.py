import pytest
from msgspec import structs

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Radio, link
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.repair import repair
from lanterncast.planner.rota import MOST_AT_STAKE, mended_shift, next_shift
from lanterncast.planner.search import find_plan

TOWN = generate_city(150, seed=5)
ASKED = Conditions.of(TOWN)
FIRST = find_plan(TOWN)
HOMES = sorted({point.relay for point in TOWN.access_points})
FARTHEST = max(HOMES, key=TOWN.hops().get)


def shift(plan, claimants, conditions=ASKED):
    claims = [1.0 if relay in claimants else 0.001 for relay in range(len(TOWN.relays))]
    return next_shift(TOWN, plan, conditions, claims, seed=1, reserve=True)


def dead(relay, mesh=TOWN):
    return frozenset(link(relay, other) for other in mesh.neighbours[relay])


def test_the_strongest_claim_is_served_however_far_away_and_all_keep_the_floor():
    assert score(TOWN, FIRST).floor == received_layers(TOWN, FIRST)[FARTHEST] == 4
    plan = shift(FIRST, {FARTHEST})
    received = received_layers(TOWN, plan)
    assert received[FARTHEST] == 5
    assert min(received[relay] for relay in HOMES) == 4
    assert broken_rules(TOWN, plan) == []
    assert [row.turns for row in plan.rows] == [row.turns for row in FIRST.rows]
    assert plan == shift(FIRST, {FARTHEST})


def test_a_shift_keeps_its_standbys():
    plan = shift(FIRST, set(HOMES))
    assert plan is not FIRST
    senders = [relay for relay, row in enumerate(plan.rows) if row.slots]
    exposed = 0
    for sender in senders:
        heard = heard_layers(TOWN, plan, dead(sender))
        exposed += any(not heard[relay] for relay in TOWN.hops(dead(sender)))
    assert exposed <= 0.05 * len(senders)


def test_nothing_changes_when_the_claims_are_met_already():
    plan = shift(FIRST, set(HOMES))
    claims = [layers - 4 for layers in received_layers(TOWN, plan)]
    assert next_shift(TOWN, plan, ASKED, [max(0, claim) for claim in claims], seed=1, reserve=True) is plan


def test_a_shift_goes_round_a_dead_relay():
    gone = next(relay for relay in reversed(range(len(TOWN.relays))) if not FIRST.rows[relay].slots)
    plan = shift(FIRST, set(HOMES), structs.replace(ASKED, down_links=dead(gone)))
    received = received_layers(TOWN, plan, dead(gone))
    assert plan is not FIRST
    assert min(received[relay] for relay in HOMES if relay != gone) == 4


def test_an_overtaken_shift_is_mended_round_a_failure_unless_that_cuts_it_off_from_its_claim():
    draft, claims = shift(FIRST, {FARTHEST}), [float(relay == FARTHEST) + 1e-6 for relay in range(150)]
    leaf = next(r for r, row in enumerate(draft.rows) if not row.slots and not FIRST.rows[r].slots)
    mended = mended_shift(TOWN, FIRST, structs.replace(ASKED, down_links=dead(leaf)), claims, draft)
    assert received_layers(TOWN, mended, dead(leaf))[FARTHEST] == 5
    assert (
        mended_shift(TOWN, FIRST, structs.replace(ASKED, down_links=dead(FARTHEST)), claims, draft) is FIRST
    )


@pytest.fixture(scope="module")
def city():
    """Large enough for rings in its shifts."""
    mesh = generate_city(400, seed=1)
    return mesh, find_plan(mesh, steps=100)


def at_stake(mesh, plan, down=frozenset()):
    """The most relays that one more failure would take the floor from, though they still have a path."""
    senders = [relay for relay, row in enumerate(plan.rows) if len(row.slots) >= 4]
    failures = [down | dead(sender, mesh) for sender in senders if sender not in mesh.gateways]
    heard = ((links, heard_layers(mesh, plan, links)) for links in failures)
    return max(sum(layers[relay] < 4 for relay in mesh.hops(links)) for links, layers in heard)


def test_shift_after_shift_no_failure_takes_the_floor_from_a_large_branch(city):
    mesh, plan = city
    for seed in range(3):
        claims = [1.0 if layers == 4 else 0.01 for layers in received_layers(mesh, plan)]
        plan, before = next_shift(mesh, plan, Conditions.of(mesh), claims, seed=seed, reserve=True), plan
        assert plan is not before
        assert at_stake(mesh, plan) <= MOST_AT_STAKE


def test_in_a_tight_city_a_shift_reaches_most_outskirts_that_claim_it_alone():
    mesh = generate_city(500, seed=3, radio=Radio(slots=112))
    plan, hops = find_plan(mesh, steps=100), mesh.hops()
    homes = sorted({point.relay for point in mesh.access_points}, key=hops.get)
    reached = 0
    for far in homes[-100::10]:
        claims = [float(relay == far) + 1e-5 for relay in range(len(mesh.relays))]
        shifted = next_shift(mesh, plan, Conditions.of(mesh), claims, seed=far, reserve=True)
        reached += received_layers(mesh, shifted)[far] == 5
    assert reached >= 6


def test_an_overtaken_shift_is_given_up_if_the_failure_has_opened_its_ring(city):
    mesh, plan = city
    calm, claims = Conditions.of(mesh), [1.0] * len(mesh.relays)
    draft, kept = next_shift(mesh, plan, calm, claims, seed=0, reserve=True), []
    for relay, (old, new) in enumerate(zip(plan.rows, draft.rows, strict=True)):
        if len(new.slots) == 4 and not old.slots:
            failed = structs.replace(calm, down_links=dead(relay, mesh))
            running = repair(mesh, plan, failed)
            mended = mended_shift(mesh, running, failed, claims, draft)
            kept.append(mended is not running)
            assert at_stake(mesh, mended, failed.down_links) <= MOST_AT_STAKE
    assert any(kept) and not all(kept)
