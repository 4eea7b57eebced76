"""Who leads, and what is committed, after a cut among the controllers or the loss of most of their disks."""

import pytest

from lanterncast.nodes.controller.effects import Head, ReadStore, StoreRead, StoreSwapped, SwapStore
from lanterncast.nodes.controller.leadership import Leadership
from lanterncast.protocol.messages.cable import HeadEndStatus, Heartbeat, Report
from tests.controller.control_room import GRID, ControlRoom


@pytest.mark.parametrize(("leader_is_back", "stands"), [(True, False), (False, True)])
def test_a_follower_that_is_cut_off_from_the_other_controllers_asks_for_no_swap(leader_is_back, stands):
    """F13. Its own member answers every read, and a swap would go through once the cut is mended."""
    follower, swaps = Leadership(1, 3, "run", GRID.radio), []
    for frame in range(500):
        follower.reaches_majority = not 109 <= frame < 400
        if frame < 100 or (leader_is_back and frame >= 415):
            follower.hear(frame, Heartbeat(controller=0, term=1, epoch=0))
        for effect in follower.tick(frame, cabled=True):
            if isinstance(effect, ReadStore):
                effects = follower.answer(frame, StoreRead(7, Head("run", 1, 0, 0), None), cabled=True)
                swaps += [frame for effect in effects if isinstance(effect, SwapStore)]
    assert [400 < frame < 440 for frame in swaps] == [True] * stands


def test_t742_a_follower_does_not_stand_while_it_waits_for_the_same_write_as_the_leader():
    follower, swaps = Leadership(1, 3, "run", GRID.radio), []
    for frame in range(500):
        follower.has_slow_disk = 125 <= frame < 400
        if frame < 145:
            follower.hear(frame, Heartbeat(controller=0, term=1, epoch=0))
        if follower.tick(frame, cabled=True):
            swaps += [frame] * len(
                follower.answer(frame, StoreRead(7, Head("run", 1, 0, 0), None), cabled=True)
            )
    assert [400 < frame < 440 for frame in swaps] == [True]


@pytest.mark.parametrize(("held_until", "last_beat"), [(0, 45), (40, 84)])
def test_t1461_a_swap_is_overdue_only_by_its_time_with_the_store(held_until, last_beat):
    leader = Leadership(0, 3, "run", GRID.radio)
    leader.answer(0, StoreRead(0, None, None), cabled=True)
    leader.answer(0, StoreSwapped(1), cabled=True)
    leader.swap()
    beats = []
    for frame in range(200):
        leader.store_idle_at = min(frame, held_until)
        beats += [frame] * len(leader.tick(frame, cabled=True))
    assert beats[-1] == last_beat


@pytest.mark.parametrize(("relays", "silent_frames"), [(900, 15), (4000, 30)])
def test_t1461_a_large_citys_follower_bears_a_longer_silence(relays, silent_frames):
    follower = Leadership(1, 3, "run", GRID.radio, relays)
    for frame in range(500):
        if frame <= 100:
            follower.hear(frame, Heartbeat(controller=0, term=1, epoch=0))
        if follower.tick(frame, cabled=True) and follower.answer(
            frame, StoreRead(7, Head("run", 1, 0, 0), None), cabled=True
        ):
            break
    assert frame == 100 + silent_frames


@pytest.mark.parametrize("third_disk", ["kept", "empty"])
def test_after_most_disks_are_lost_repairs_go_on_above_every_epoch_that_there_has_been(third_disk, caplog):
    """T6."""
    room = ControlRoom()
    room.light_up()
    room.do("kill", 0)
    room.wait(100)
    room.cut_a_tree_link()
    room.wait(100)
    room.do("kill", 1, 2)
    lost = len(room.commits)
    room.do("restart", 0, 1, 2)
    for head_end_index, disk in enumerate([third_disk, "empty", "empty"]):
        room.store.swap_disk(head_end_index, disk)
    room.wait(300)
    child, parent = room.cut_a_tree_link(first=5)
    room.wait(100)
    epochs = [commit.plan.epoch for commit in room.commits]
    assert epochs[lost:] and epochs == sorted(set(epochs))
    assert room.head_end.epoch == epochs[-1] and room.newest.plan.rows[child].parent != parent
    assert "have lost commits" in caplog.text


@pytest.mark.parametrize(("ahead", "leaps"), [(1, False), (2, True), (20, True)])
def test_a_head_end_that_has_only_inherited_an_epoch_shows_the_loss_too(ahead, leaps):
    """D24. One epoch ahead is only the rescue of the newest commit."""
    room = ControlRoom()
    room.light_up()
    inherited = room.newest.plan.epoch + ahead
    room.head_end = HeadEndStatus(nonce=2, epoch=0, start=0, inherited=inherited)
    room.wait(30)
    assert (room.newest.plan.epoch > inherited + 500) == leaps


@pytest.mark.parametrize(("ahead", "leaps"), [(1, False), (20, True)])
def test_so_does_the_epoch_that_a_gateway_runs(ahead, leaps):
    """D24."""
    room = ControlRoom()
    room.light_up()
    running = room.newest.plan.epoch + ahead
    room.controllers.broadcast(Report(GRID.gateways[0], room.frame, [], room.frame, epoch=running))
    room.wait(30)
    assert (room.newest.plan.epoch > running + 500) == leaps
