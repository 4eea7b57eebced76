"""Every history of head-ends and controllers that disagree about the rescue, on the production code.

`test_switch_model` shows that relays are safe under any loss if all stamps are true of one rising function
from frames to epochs. This shows that they are, and that only committed epochs are stamped.

In each frame a leader may commit with a short or a long lease, from any status that any head-end has ever
sent, and whether or not it takes the rescue to be over. The head-end may hear any commit, and an alarm from
any controller or its own alarm. Or it is paused, or replaced by one that takes the newest commit as soon or
late as it likes. Wherever a history stops, the controllers may be lost for good, and alarms must be enough.

With a standby, the head-end may also have to wait for the arbiters' approval. Its successor may inherit any
legacy that `test_tenure_model` allows, which is any that covers every epoch stamped, and hear any commit.
"""

import copy
import math
import os
from dataclasses import replace
from itertools import product
from types import SimpleNamespace
from typing import NamedTuple

import pytest
from msgspec import structs

from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.policy import Policy
from lanterncast.nodes.controller.watch import State
from lanterncast.nodes.head_end import head_end as head_end_module
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.protocol.messages.cable import Alarm, Commit, Committed, HeadEndStatus, Legacy, is_rescue
from tests.messages.test_switch_model import BreachError
from tests.simulation.stories import sketch

FRAMES = int(os.environ.get("LANTERNCAST_MODEL_FRAMES", "5")) + 1
SHORT, RESCUE, LONG = 1, 3, 4
MOST_COMMITS, NONCE = 3, 7
MESH = sketch("g")


class World(NamedTuple):
    head_end: HeadEnd
    commits: tuple[Commit, ...]
    statuses: frozenset[HeadEndStatus] = frozenset()
    truth: frozenset[tuple[int, int]] = frozenset()
    """Each frame, with an epoch that some stamp has claimed for it."""
    legacies: frozenset[Legacy] | None = None
    """None without a standby."""

    def identity(self):
        head_end, lessor = self.head_end, self.head_end._lessor
        held = head_end._waiting, head_end._announced, head_end._last_announced
        times = head_end._first_frame, head_end._alarm_frame, head_end._rescue, head_end._settled_epoch
        asked = head_end._wanted_epoch, head_end._inherited and not lessor and head_end._inherited
        waits = head_end._clear_frame, head_end._inherited and head_end._switch_frame
        return (*self[1:], *held, *times, *asked, *waits, lessor and tuple(vars(lessor).values()))


@pytest.fixture(autouse=True)
def nothing_waits(monkeypatch):
    """So that whole histories fit in a few frames."""
    for name, value in (("SHORTEST_EPOCH_FRAMES", 1), ("IDLE_S", 0), ("STATUS_EVERY_FRAMES", 1)):
        monkeypatch.setattr(head_end_module, name, value)
    video = SimpleNamespace(take=lambda *when, paced, hasty: [], can_shrink=lambda *how: True)
    table = SimpleNamespace(note=lambda *epoch: None, announce=lambda *when: 1, take=tuple)
    monkeypatch.setattr(head_end_module, "Packetizer", lambda *radio: video)
    monkeypatch.setattr(head_end_module, "Dispatch", lambda *mesh: table)


def leader():
    installation = replace(install(MESH), rescue_lease_frames=RESCUE)
    policy = Policy(installation, "run", Beliefs(MESH))

    def commit(newest, status, lease, state):
        policy.watch.state = state
        return policy._commit(Commit(installation.rescue, MESH.fingerprint, lease, 0), newest, status)

    return commit


def moves(world, frame, commit):
    """Each world that can follow in this frame."""
    choices = product([None, *world.statuses], (SHORT, LONG), (State.SERVING, State.RETURNING))
    most = MOST_COMMITS - (world.legacies is not None and FRAMES <= 6)
    newer = {commit(world.commits[-1], *choice) for choice in choices if len(world.commits) < most}
    for commits in [world.commits, *((*world.commits, each) for each in newer)]:
        yield world._replace(commits=commits)
        successors = (HeadEnd(MESH, NONCE, frame, legacy) for legacy in (None, *(world.legacies or ())))
        approvals = (math.inf,) if world.legacies is None else (math.inf, 0)
        for head_end in (world.head_end, *successors):
            heard = [each for each in commits if each.plan.epoch > head_end.epoch]
            heard = heard if head_end.epoch or head_end._inherited else heard[-1:]
            for choice in product([None, *heard], (False, True), approvals):
                yield ticked(world._replace(head_end=head_end, commits=commits), frame, *choice)


def check_stamp(stamp, truth, commits):
    """Returns `truth` with what the stamp claims."""
    if stamp.epoch > commits[-1].plan.epoch + 1:
        raise BreachError("an epoch was stamped before its commit")
    known = min((at for at, epoch in truth if epoch == stamp.previous), default=stamp.start)
    truth |= {(at, stamp.previous) for at in range(known, stamp.start)}
    truth |= {(at, stamp.epoch) for at in range(stamp.start, stamp.horizon)}
    frames, epochs = zip(*sorted(truth), strict=True) if truth else ((), ())
    if len(set(frames)) < len(frames) or list(epochs) != sorted(epochs):
        raise BreachError("the stamps are not true of one rising function")
    return truth


def ticked(world, frame, news, alarm, approved=math.inf):
    head_end = copy.copy(world.head_end)
    head_end._lessor, head_end._starts = copy.copy(head_end._lessor), list(head_end._starts)
    head_end.fallback_rescue = None  # `test_fallback_rescue_model` has the gateways that it needs.
    head_end._keyframe_requests, head_end.approved_epoch, head_end._frame = [], approved, frame
    for message in [Committed(news, NONCE)] * bool(news) + [Alarm(frame)] * alarm:
        head_end.hear(message)
    feed, status, truth = head_end.tick(frame), head_end.take_status(), world.truth
    if stamp := feed and feed.stamp:
        truth = check_stamp(stamp, truth, world.commits)
    # A leader uses only these two fields, and of the first only whether it has reached the newest commit.
    running = status.running_epoch * (status.running_epoch >= world.commits[-1].plan.epoch)
    said = HeadEndStatus(NONCE, 0, 0, running, status.rescue)
    if (legacies := world.legacies) is not None:
        stamped = max((0, *(epoch for _, epoch in truth), stamp.epoch if stamp else 0))
        legacies = frozenset(each for each in (*legacies, head_end.legacy) if each and each.epoch >= stamped)
    return World(head_end, world.commits, world.statuses | {said}, truth, legacies)


def check_alarms_suffice(world, frame):
    """With no word from a controller, a head-end that stamps at all soon stamps a rescue, and safely."""
    if world.head_end._lessor:
        for later in range(frame + 1, frame + 2 + LONG):
            world = ticked(world, later, None, alarm=True)
        if not is_rescue(world.head_end._lessor.stamp.epoch):
            raise BreachError("alarms alone start no rescue")


def explore(commit, *, standby=False):
    """Returns every epoch that was stamped in some history."""
    first = commit(None, None, SHORT, State.SERVING)
    launch = World(HeadEnd(MESH, NONCE, 0), (first,), legacies=frozenset() if standby else None)
    worlds, stamped, frames = [ticked(launch, 0, first, alarm=False)], set(), FRAMES - standby
    for frame in range(1, frames):
        found = {after.identity(): after for world in worlds for after in moves(world, frame, commit)}
        worlds = list(found.values())
        stamped |= {epoch for world in worlds for _, epoch in world.truth}
    for world in worlds:
        check_alarms_suffice(world, frames - 1)
    print(f"{len(worlds)} worlds after {frames} frames")
    return stamped


def test_all_stamps_are_true_of_one_rising_function_of_committed_epochs():
    assert explore(leader()) == {1, 2, 3, 4, 5, 6}


@pytest.mark.parametrize("standby", [False, True])
def test_f281_that_holds_when_a_slow_line_puts_each_switch_as_late_as_it_can(standby, monkeypatch):
    monkeypatch.setattr(HeadEnd, "lags", property(lambda _: (0, 99), lambda *_: None), raising=False)
    assert explore(leader(), standby=standby) >= {1, 2, 3, 4}


def test_f281_a_late_rescue_keeps_within_the_lease_that_the_next_commit_remembers():
    """Too long a history for the search. Epoch 3 still has epoch 1's lease as its longest, but 5 has not."""
    commit = leader()
    first = commit(None, None, 3 * LONG, State.SERVING)
    second = commit(first, None, SHORT, State.SERVING)
    world = ticked(World(HeadEnd(MESH, NONCE, 0), (first, second)), 0, first, alarm=False)
    for frame in range(1, 40):
        world = ticked(world, frame, second, alarm=False)
    third = commit(second, world.head_end.status, SHORT, State.SERVING)
    world.head_end.lags = (0, 99)
    world = ticked(world._replace(commits=(first, second, third)), 40, None, alarm=True)
    world = world._replace(head_end=HeadEnd(MESH, NONCE, 41))
    for frame in range(41, 60):
        world = ticked(world, frame, third, alarm=False)
    assert {epoch for _, epoch in world.truth} >= {3, 4, 6}


def test_the_model_catches_a_restarted_head_end_that_does_not_start_in_the_rescue(monkeypatch):
    stamp = HeadEnd._stamp

    def ordinary_first(head_end, epoch, commit, frame):
        stamp(head_end, epoch if head_end._lessor else commit.plan.epoch, commit, frame)

    monkeypatch.setattr(HeadEnd, "_stamp", ordinary_first)
    with pytest.raises(BreachError, match="rising"):
        explore(leader())


def test_the_model_catches_a_commit_that_forgets_the_lease_of_the_rescue_before_it():
    commit = leader()

    def forgetful(newest, *choice):
        made = commit(newest, *choice)
        return structs.replace(
            made, longest_lease_frames=max(made.lease_frames, newest.lease_frames if newest else 0)
        )

    with pytest.raises(BreachError, match="rising"):
        explore(forgetful)


def test_f15_the_model_catches_a_head_end_that_ignores_alarms_after_its_first_rescue(monkeypatch):
    alarmed = HeadEnd._is_alarmed
    monkeypatch.setattr(HeadEnd, "_is_alarmed", lambda self, *when: alarmed(self, *when) and not self._rescue)
    with pytest.raises(BreachError, match="alarms alone"):
        explore(leader())


def test_that_still_holds_when_a_standby_carries_on_from_a_legacy():
    assert explore(leader(), standby=True) >= {1, 2, 3, 4}


def test_the_model_catches_a_successor_that_switches_within_its_predecessors_lease(monkeypatch):
    monkeypatch.setattr(HeadEnd, "_wait_out_predecessors", lambda *anything: None)
    with pytest.raises(BreachError, match="rising"):
        explore(leader(), standby=True)


def test_the_model_catches_a_successor_that_renews_a_stamp_while_a_switch_was_under_way(monkeypatch):
    monkeypatch.setattr(Legacy, "is_running", property(lambda legacy: legacy.stamp is not None))
    with pytest.raises(BreachError, match="rising"):
        explore(leader(), standby=True)
