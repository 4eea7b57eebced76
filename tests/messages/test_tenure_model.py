"""Every history of two head-ends and their arbiters, on the production code, within bounds.

It shows what `test_rescue_model` takes for granted: no frame has two active head-ends, tenures follow one
another in time, and what a successor inherits covers every epoch that was stamped before it.

Each head-end has a clock of its own, which may lag or skip, as after a pause. Each claim reaches any set of
arbiters, and their grants come back or are lost, which covers partitions one way and both. A grant that
is late is as good as one that is early, since it only counts from the next frame. A few *faults* are allowed
besides: any node restarts, an old claim turns up again, or the active head-end resigns.
"""

import copy
import os
from collections import deque
from functools import cache
from itertools import combinations
from typing import NamedTuple

import pytest

from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.protocol.messages.cable import Claim, Legacy
from lanterncast.protocol.messages.tenure import Arbiter, Arbiters
from tests.messages.test_switch_model import BreachError

TERM = 2
DEEPER = int(os.environ.get("LANTERNCAST_MODEL_FRAMES", "5")) - 5
ONE_GATEWAY = Arbiters(frozenset({"gateway 0"}), frozenset({"controller 0", "controller 1"}), TERM)
LONG_TERM = ONE_GATEWAY._replace(term_frames=3)
TWO_GATEWAYS = Arbiters(frozenset({"gateway 0", "gateway 1"}), frozenset({"controller 0"}), TERM)


class Frozen:
    """An object of the product's, which compares by what it holds."""

    def __init__(self, thing):
        self.thing, self._key = thing, _key(thing)
        self._hash = hash(self._key)

    def __eq__(self, other):
        return self._key == other._key

    def __hash__(self):
        return self._hash

    def thaw(self):
        thing = copy.copy(self.thing)
        if isinstance(thing, Tenure):
            thing.arbiter, thing._grants, thing._said = copy.copy(thing.arbiter), dict(thing._grants), None
        return thing


def _key(thing):
    if isinstance(thing, Arbiter):
        return tuple(vars(thing).values())
    grants = frozenset(thing._grants.items())
    times = thing._stood_frame * (thing.standing is Standing.CANDIDATE), thing._rest_until
    return (
        thing.standing,
        thing.nonce,
        _key(thing.arbiter),
        grants,
        thing._outranked,
        times,
        thing._added,
        thing.removals,
        thing.have_both_forgotten,
        thing.vouched,
        thing._mark,
        thing._marked_frame,
    )


class Head(NamedTuple):
    tenure: Frozen
    frame: int
    wanted: int = 0
    """The epoch that it has asked to stamp."""


class Held(NamedTuple):
    first: int
    last: int
    nonce: int
    inherited: int
    stamped: int = 0


class World(NamedTuple):
    heads: tuple[Head, Head]
    arbiters: tuple[Frozen, ...]
    steps: int
    faults: int
    tenures: tuple[Held, ...] = ()
    committed: int = 0
    claims: frozenset[Claim] = frozenset()

    def with_head(self, head_end_index, head):
        return self._replace(heads=(head, self.heads[1]) if head_end_index == 0 else (self.heads[0], head))


@cache
def answer(frozen, claim, frame):
    thing = frozen.thaw()
    grant = thing.hear_claim(claim, frame) if isinstance(thing, Tenure) else thing.answer(claim, frame)
    return Frozen(thing), grant


@cache
def granted(frozen, grants):
    tenure = frozen.thaw()
    for grant in grants:
        tenure.hear_grant(grant)
    return Frozen(tenure)


def delivered(world, claim, places):
    """Place -1 is the other head-end."""
    arbiters, grants, other = list(world.arbiters), [], world.heads[1 - claim.head_end_index]
    for place in places:
        if place < 0:
            tenure, grant = answer(other.tenure, claim, other.frame)
            world = world.with_head(1 - claim.head_end_index, other._replace(tenure=tenure))
        else:
            arbiters[place], grant = answer(arbiters[place], claim, max(head.frame for head in world.heads))
        grants.append(grant)
    world, own = world._replace(arbiters=tuple(arbiters)), world.heads[claim.head_end_index]
    yield world
    yield world.with_head(claim.head_end_index, own._replace(tenure=granted(own.tenure, tuple(grants))))


def ticked(world, head_end_index, frame, *, resigns=False):
    """An active head-end always wants the next epoch, and stamps it as soon as it may."""
    head = world.heads[head_end_index]
    tenure, wanted = head.tenure.thaw(), head.wanted
    was_active = tenure.standing is Standing.ACTIVE
    tenure.begin(frame, may_stand=True)
    if resigns:
        tenure.resign(frame)
    legacy = None
    if tenure.standing is Standing.ACTIVE:
        if not was_active:  # With nothing to inherit, it asks the store.
            wanted = tenure.inherited.epoch if tenure.inherited else world.committed + 1
        held = next(
            (t for t in world.tenures if t.nonce == tenure.nonce), Held(frame, 0, tenure.nonce, wanted)
        )
        if wanted <= tenure.approved_epoch:
            held, wanted = held._replace(stamped=wanted), wanted + 1
        tenures = sorted([held._replace(last=frame), *(t for t in world.tenures if t.nonce != held.nonce)])
        for earlier, later in combinations(tenures, 2):
            if earlier.last >= later.first:
                raise BreachError("two head-ends were active at once")
            if earlier.stamped > later.inherited:
                raise BreachError("a successor did not learn of an epoch that was stamped")
        world = world._replace(tenures=tuple(tenures), committed=max(world.committed, wanted))
        legacy = Legacy(wanted)
    claim = tenure.claim(frame, legacy)
    return world.with_head(head_end_index, Head(Frozen(tenure), frame, wanted * bool(legacy))), claim


def moves(world, arbiters):
    apart = len(arbiters.gateways) > 1 and not DEEPER  # The head-ends' own cable is cut, to save time.
    places = range(0 if apart else -1, len(world.arbiters))
    everywhere = [some for count in range(len(places) + 1) for some in combinations(places, count)]
    now = max(head.frame for head in world.heads)
    for head_end_index, head in enumerate(world.heads if world.steps else ()):
        active = head.tenure.thing.standing is Standing.ACTIVE
        for frame in {head.frame + 1, max(now, head.frame + 1), now + arbiters.term_frames}:
            for resigns in (False, True)[: 1 + (active and world.faults > 0)]:
                spent = world._replace(steps=world.steps - 1, faults=world.faults - resigns)
                after, claim = ticked(spent, head_end_index, frame, resigns=resigns)
                after = after._replace(claims=after.claims | {claim} if after.faults else frozenset())
                for some in everywhere:
                    yield from delivered(after, claim, some)
    if world.faults and world.steps:
        spent = world._replace(
            faults=world.faults - 1, claims=world.claims if world.faults > 1 else frozenset()
        )
        for head_end_index in (0, 1):
            nonce = 1000 * world.faults + 100 * head_end_index
            yield spent.with_head(
                head_end_index, Head(Frozen(Tenure(arbiters, head_end_index, nonce, now)), now)
            )
        for place, old in enumerate(world.arbiters):
            new = Frozen(Arbiter(old.thing.name, arbiters.term_frames, now))
            yield spent._replace(arbiters=(*world.arbiters[:place], new, *world.arbiters[place + 1 :]))
        for claim in world.claims:
            for place in places:
                yield from delivered(spent, claim, (place,))


def launched(arbiters, names, steps, faults):
    """Head-end 0 is active, and everybody knows."""
    heads = tuple(
        Head(Frozen(Tenure(arbiters, head_end_index, 100 * head_end_index, 0)), 0)
        for head_end_index in (0, 1)
    )
    world = World(
        heads, tuple(Frozen(Arbiter(name, arbiters.term_frames, 0)) for name in names), steps, faults
    )
    for frame in range(2):
        world, claim = ticked(world, 0, frame)
        *_, world = delivered(world, claim, range(-1, len(names)))
    return world


def explore(arbiters, steps, faults):
    """Returns the nonces that were active. Controllers that are too few for a majority are left out."""
    answer.cache_clear()
    granted.cache_clear()
    names = sorted(arbiters.gateways | (arbiters.controllers if len(arbiters.gateways) > 1 else set()))
    seen = {start := launched(arbiters, names, steps, faults)}
    queue = deque([start])
    while queue:
        for after in moves(queue.popleft(), arbiters):
            if after.steps and after not in seen:
                seen.add(after)
                queue.append(after)
    print(f"{len(seen)} worlds")
    return {held.nonce for world in seen for held in world.tenures}


def test_with_one_gateway_tenures_never_overlap_and_each_inherits_every_epoch():
    assert explore(ONE_GATEWAY, 4 + DEEPER, faults=1) >= {1, 2, 101, 1001, 1101}


def test_the_same_holds_when_a_grant_outlasts_a_lost_claim():
    assert explore(LONG_TERM, 5 + DEEPER, faults=0) >= {1, 101}


def test_the_same_holds_when_gateways_and_controllers_take_different_sides():
    assert explore(TWO_GATEWAYS, 4, faults=DEEPER) >= {1, 101}


def test_the_model_catches_an_arbiter_that_does_not_wait_when_it_starts(monkeypatch):
    start = Arbiter.__init__
    monkeypatch.setattr(Arbiter, "__init__", lambda self, name, term, frame: start(self, name, term, -term))
    with pytest.raises(BreachError):
        explore(ONE_GATEWAY, 4, faults=1)


@pytest.mark.parametrize("enough", ["gateway 1", "controller 0"])
def test_the_model_catches_quorums_that_need_not_meet(monkeypatch, enough):
    is_quorum = Arbiters.is_quorum

    def lax(arbiters, names, head_end_index):
        return is_quorum(arbiters, names, head_end_index) or names >= {enough, f"head-end {head_end_index}"}

    monkeypatch.setattr(Arbiters, "is_quorum", lax)
    with pytest.raises(BreachError):
        explore(TWO_GATEWAYS, 4, faults=0)


def test_the_model_catches_a_successor_that_trusts_too_few_memories(monkeypatch):
    def any_memory(tenure):
        memories = (grant.legacy for grant in tenure._grants.values() if grant.legacy)
        return max(memories, key=lambda legacy: legacy.epoch, default=None)

    monkeypatch.setattr(Tenure, "_legacy", any_memory)
    with pytest.raises(BreachError, match="did not learn"):
        explore(ONE_GATEWAY, 4, faults=1)


def test_the_model_catches_an_epoch_that_is_stamped_before_a_quorum_knows(monkeypatch):
    monkeypatch.setattr(Tenure, "approved_epoch", 99)
    with pytest.raises(BreachError, match="did not learn"):
        explore(LONG_TERM, 4, faults=0)
