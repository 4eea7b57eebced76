"""A used state folder, and other options for the planner."""

from functools import partial

import pytest

from lanterncast.emulator.simulation import controllers
from lanterncast.nodes.controller.controller import Controller
from lanterncast.protocol.net.config import Settings
from lanterncast.tools.maps.generate import generate_city
from tests.controller.control_room import ControlRoom

MESH = generate_city(4)


@pytest.mark.parametrize(
    "other", [Settings(whole_layers=True), Settings(reserve=False), Settings(method="shortest-path")]
)
def test_w13_a_stored_plan_goes_on_only_under_the_options_that_it_was_made_with(other, monkeypatch):
    room, planned = ControlRoom(MESH), []
    for run, settings in enumerate([Settings(encoding="live"), other, other, Settings()]):
        monkeypatch.setattr(
            controllers, "Controller", partial(Controller, planned_with=settings.planned_with)
        )
        before, room = room, ControlRoom(MESH, stored=room.store.contents, run_id=f"run {run}")
        assert room.commits[0].plan.epoch == before.newest.plan.epoch + 2
        planned.append(any(job.kind == "first" for _, job in room.jobs))
    assert planned == [False, True, False, True]
