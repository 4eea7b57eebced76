"""What the leader does with an improvement if a link fails while that is being planned."""

import pytest
from msgspec.structs import replace

from lanterncast.nodes.controller.jobs import vet
from tests.controller.control_room import GRID, ControlRoom
from tests.controller.facts import DOWN, about


@pytest.mark.parametrize("leans_on_it", [False, True])
def test_f1240_an_improvement_outlives_the_failure_of_a_link_unless_it_leans_on_that(leans_on_it):
    room = ControlRoom()
    room.light_up()
    room.wait(1500)
    rows = room.newest.plan.rows
    spare = (
        (a, b) for a, b in GRID.links if not (rows[a].slots or rows[b].slots or {a, b} & {*GRID.gateways})
    )
    (a, b), lease_frames, found = next(spare), room.newest.lease_frames + 1, []

    def planner(mesh, job, options):
        done = vet(mesh, job, job.plan)
        if job.kind != "improve" or found:
            return done
        found.append(job)
        room.facts.append(about(GRID, a, b, room.frame, DOWN))
        row = replace(rows[a], parent=b) if leans_on_it else rows[a]
        plan = replace(job.plan, rows=(*rows[:a], row, *rows[a + 1 :]))
        return replace(done, plan=plan, lease_frames=lease_frames, work={"windows": 50})

    room.planner, before = planner, len(room.commits)
    room.wait(1200)
    assert found
    assert [commit.lease_frames for commit in room.commits[before:]][:1] == [lease_frames] * (not leans_on_it)
