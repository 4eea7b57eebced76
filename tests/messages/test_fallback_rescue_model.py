"""F15: histories in which a restarted head-end goes by the gateways' vouchers, on the production code.

It is `test_rescue_model` with two gateways added, and only the stamps that one of them takes count. In each
frame a feed reaches both, the far one, or neither. The far one's may also stay on its line, and come at any
later time. That gateway may restart, and either may miss an inquiry.

Every short history is tried, and then long ones at random, since a lease is forgotten only after many frames.
"""

import copy
import math
import os
import random
from itertools import product
from typing import NamedTuple

import pytest
from msgspec import structs

from lanterncast.nodes.controller.watch import State
from lanterncast.nodes.head_end import fallback_rescue
from lanterncast.nodes.head_end.fallback_rescue import FallbackRescue
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.protocol.messages.cable import Alarm, Commit, Committed, Feed, HeadEndStatus
from lanterncast.protocol.messages.leases import Lessor
from lanterncast.protocol.messages.vouching import Recollection
from tests.messages.test_rescue_model import LONG, MESH, SHORT, check_stamp, leader, nothing_waits  # noqa: F401
from tests.messages.test_switch_model import BreachError

FRAMES, MOST_COMMITS = int(os.environ.get("LANTERNCAST_MODEL_FRAMES", "5")), 2
WALKS, WALK_FRAMES = 1500, 25
NEAR, FAR = 0, 1


class World(NamedTuple):
    head_end: HeadEnd
    commits: tuple[Commit, ...]
    gateways: tuple[Recollection, Recollection]
    status: HeadEndStatus | None = None
    on_the_line: Feed | None = None
    truth: frozenset[tuple[int, int]] = frozenset()

    def identity(self):
        head_end, gap, late = self.head_end, self.head_end.fallback_rescue, self.on_the_line
        held = head_end._waiting, head_end._announced, head_end._last_announced, head_end._wanted_epoch
        times = head_end._first_frame, head_end._alarm_frame, head_end._rescue, head_end._settled_epoch
        lessors = (
            lessor and tuple(vars(lessor).values()) for lessor in (head_end._lessor, gap and gap.lessor)
        )
        known = (tuple(vars(gateway).values()) for gateway in self.gateways)
        rest = self.commits, self.status, self.truth, late and (late.stamp, late.frame)
        return (*held, *times, *lessors, *known, *rest, gap and frozenset(gap._vouchers.values()))


@pytest.fixture(autouse=True)
def no_wait_for_a_leader(monkeypatch):
    monkeypatch.setattr(fallback_rescue, "WAIT_S", 0)
    monkeypatch.setattr(fallback_rescue, "STATUS_EVERY_FRAMES", 1)


def started(frame):
    """Its nonce is its first frame."""
    head_end = HeadEnd(MESH, frame + 1, frame)
    if head_end.fallback_rescue:
        head_end.fallback_rescue._gateways = 2
    return head_end


def copied(head_end):
    twin = copy.copy(head_end)
    twin._lessor, twin._starts, twin._keyframe_requests = copy.copy(twin._lessor), list(twin._starts), []
    if gap := copy.copy(twin.fallback_rescue):
        twin.fallback_rescue, gap.lessor = gap, copy.copy(gap.lessor)
    return twin


def fed(world, feed, hearers):
    gateways, truth = [copy.copy(gateway) for gateway in world.gateways], world.truth
    if sum(gateways[number].admits(feed) for number in hearers):
        truth = check_stamp(feed.stamp, truth, world.commits)
    return world._replace(gateways=tuple(gateways), truth=truth)


def committing(world, frame, commit, most):
    yield world
    for lease, state in (
        product((SHORT, 3 * LONG), (State.SERVING, State.RETURNING)) if len(world.commits) < most else ()
    ):
        yield world._replace(commits=(*world.commits, commit(world.commits[-1], world.status, lease, state)))


def mishaps(world, frame, *_):
    yield world
    yield world._replace(head_end=started(frame))
    yield world._replace(gateways=(world.gateways[NEAR], Recollection("far")), on_the_line=None)
    if world.on_the_line:
        yield fed(world, world.on_the_line, [FAR])._replace(on_the_line=None)


def inquiring(world, frame, *_):
    """The answers come at once. One that comes later only starts the fallback rescue later."""
    yield world
    for hearers in ([NEAR], [NEAR, FAR]) if world.head_end.fallback_rescue else ():
        head_end, gateways = copied(world.head_end), [copy.copy(gateway) for gateway in world.gateways]
        if inquiry := head_end.fallback_rescue.inquiry(frame):
            for voucher in filter(None, [gateways[number].answer(inquiry) for number in hearers]):
                head_end.hear(voucher)
            yield world._replace(head_end=head_end, gateways=tuple(gateways))


def ticking(world, frame, *_):
    heard = [each for each in world.commits if each.plan.epoch > world.head_end.epoch]
    for news, alarm in product([None, *(heard if world.head_end.epoch else heard[-1:])], (False, True)):
        yield from ticked(world, frame, news, alarm)


def ticked(world, frame, news, alarm):
    head_end = copied(world.head_end)
    for message in [Committed(news, head_end._nonce)] * bool(news) + [Alarm(frame)] * alarm:
        head_end.hear(message)
    head_end.aired_epoch = max((epoch for at, epoch in world.truth if at <= frame), default=0)
    feed, status = head_end.tick(frame), head_end.take_status()
    world = world._replace(
        head_end=head_end, status=HeadEndStatus(0, 0, 0, status.running_epoch, status.rescue)
    )
    if feed:
        yield fed(world, feed, [NEAR, FAR])
        yield fed(world, feed, [FAR])
        yield world._replace(on_the_line=feed)
    yield world


STEPS = (committing, mishaps, inquiring, ticking)


def launched(commit, lease):
    first = commit(None, None, lease, State.SERVING)
    return next(
        ticked(World(started(0), (first,), (Recollection("near"), Recollection("far"))), 0, first, False)
    )


def has_stopped_a_gap(world):
    return bool(world.head_end.fallback_rescue and world.head_end.fallback_rescue.lessor)


def explore():
    commit = leader()
    worlds = [launched(commit, SHORT)]
    for frame, step in product(range(1, FRAMES), STEPS):
        following = (after for world in worlds for after in step(world, frame, commit, MOST_COMMITS))
        worlds = list({after.identity(): after for after in following}.values())
    print(f"{len(worlds)} worlds after {FRAMES} frames")
    return {world.head_end.fallback_rescue.lessor.stamp.epoch for world in worlds if has_stopped_a_gap(world)}


def walk():
    """Each walk has its own odds of a step's first choice, so that some have long spells of one kind."""
    commit, chance, gaps = leader(), random.Random(1), 0
    for _ in range(WALKS):
        world = launched(commit, chance.choice((SHORT, 3 * LONG)))
        calm = {step: chance.choice((0.2, 0.6, 0.9)) for step in STEPS}
        for frame, step in product(range(1, WALK_FRAMES), STEPS):
            following = step(world, frame, commit, WALK_FRAMES)
            world = next(following) if chance.random() < calm[step] else chance.choice(list(following))
            gaps += has_stopped_a_gap(world)
    return gaps


def test_every_stamp_that_a_gateway_takes_is_true_of_one_rising_function_of_committed_epochs():
    assert explore() == {2, 4}


def test_that_holds_in_long_histories_too():
    assert walk()


def without_a_fence(patch):
    answer = Recollection.answer
    patch.setattr(Recollection, "answer", lambda self, asked: answer(self, structs.replace(asked, frame=0)))


def with_one_gateway_enough(patch):
    hear = FallbackRescue.hear

    def for_both(gap, voucher):
        for name in ("near", "far"):
            hear(gap, structs.replace(voucher, gateway=name))

    patch.setattr(FallbackRescue, "hear", for_both)


def with_a_gateway_that_forgot(patch):
    begin = Recollection.__init__

    def as_if_fed(gateway, name):
        begin(gateway, name)
        gateway._voucher = structs.replace(gateway._voucher, epoch=1, fallback_rescue_frames=SHORT)

    patch.setattr(Recollection, "__init__", as_if_fed)


def without_waiting_for_the_horizon(patch):
    patch.setattr(fallback_rescue, "Lessor", lambda epoch, frame, lease, _: Lessor(epoch, frame, lease, 0))


def with_a_longer_lease(patch):
    patch.setattr(
        fallback_rescue, "Lessor", lambda epoch, frame, _, wait: Lessor(epoch, frame, 3 * LONG, wait)
    )


def that_the_first_commit_ignores(patch):
    stamp = HeadEnd._stamp

    def afresh(head_end, *what):
        head_end.fallback_rescue = None
        stamp(head_end, *what)

    patch.setattr(HeadEnd, "_stamp", afresh)


@pytest.mark.parametrize(
    "plant",
    [
        without_a_fence,
        with_one_gateway_enough,
        with_a_gateway_that_forgot,
        without_waiting_for_the_horizon,
        with_a_longer_lease,
        that_the_first_commit_ignores,
    ],
)
def test_the_model_catches_a_stopgap(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(BreachError, match="rising"):
        walk(), explore()


def after_a_short_lease_that_no_gateway_took():
    """Too long a history for the walks to find. The fallback rescue has the first, long lease."""
    commit = leader()
    world = launched(commit, 3 * LONG)
    short = commit(world.commits[-1], world.status, SHORT, State.SERVING)
    world = world._replace(commits=(*world.commits, short))
    for frame in range(1, 40):
        *_, world = ticked(world, frame, short, False)
    newest = commit(short, world.status, SHORT, State.SERVING)
    *_, world = inquiring(world._replace(commits=(*world.commits, newest), head_end=started(40)), 41)
    world = next(ticked(world, 41, None, False))
    assert world.head_end.fallback_rescue.lessor.stamp.horizon == 41 + 3 * LONG
    world = world._replace(head_end=started(42))
    for frame in range(42, 70):
        world = next(ticked(world, frame, newest, False))


def test_f15_commits_allow_for_a_stopgaps_lease_until_a_gateway_runs_a_newer_epoch(monkeypatch):
    after_a_short_lease_that_no_gateway_took()
    monkeypatch.setattr(HeadEnd, "aired_epoch", property(lambda _: math.inf, lambda *_: None), raising=False)
    with pytest.raises(BreachError, match="rising"):
        after_a_short_lease_that_no_gateway_took()
