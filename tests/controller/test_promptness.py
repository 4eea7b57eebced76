"""One repair does not hold up the next, even while the relays that it served have yet to report."""

import pytest
from msgspec.structs import replace

from lanterncast.nodes.controller.jobs import run_job
from tests.controller.control_room import GRID, ControlRoom
from tests.controller.facts import CLEAR, DOWN, about


def test_links_that_come_back_soon_after_a_failure_are_planned_for_together():
    room = ControlRoom()
    room.light_up()
    lost = [(other, 0) for other in GRID.neighbours[0]]
    room.facts += [about(GRID, a, b, room.frame, DOWN) for a, b in lost]
    room.wait(30)
    room.jobs.clear()
    for a, b in lost[:3]:
        room.facts.append(about(GRID, a, b, room.frame, CLEAR))
        room.wait(8)
    room.wait(15)
    assert [len(job.conditions.down_links) for _, job in room.jobs if job.kind == "repair"] == [len(lost) - 3]


@pytest.mark.parametrize("frames", [20, 220])
@pytest.mark.parametrize("head_end_starts_them", [True, False])
def test_a_long_lease_is_forgotten_once_no_head_end_can_be_stamping_it(head_end_starts_them, frames):
    room = ControlRoom(method="greedy-backbone")
    room.light_up()
    room.planner = lambda *asked: replace(run_job(*asked), lease_frames=500)
    room.cut_a_tree_link()
    room.wait(frames)
    assert room.newest.longest_lease_frames == 500
    room.planner, room.head_end_listens = run_job, head_end_starts_them
    for child in (10, 20):
        room.cut_a_tree_link(child)
        room.wait(frames)
    assert (room.newest.longest_lease_frames < 500) == head_end_starts_them
