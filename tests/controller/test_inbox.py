"""A controller between two desks."""

from benchmarks.room import admitted
from lanterncast.model.alteration import alteration
from lanterncast.model.standing_orders import StandingOrders
from tests.controller.control_room import ControlRoom
from tests.simulation.stories import sketch

MESH = sketch("gacd", "gbc")


def growing(serial, path):
    mesh = admitted(MESH, sketch("gacd", "gbc", path))
    return StandingOrders(serial, alteration=alteration(mesh, mesh))


def test_d107_one_that_grew_for_an_order_which_was_never_stored_can_lead_in_another_mesh():
    room = ControlRoom(MESH)
    room.light_up()
    heir = (room.controllers.leader + 1) % 3
    room.controllers[heir].obey(growing(1, "dmn"))
    room.controllers._keep(claim := StandingOrders().claimed(1))
    room.wait(100)
    assert room.newest.orders == claim
    room.do("kill", "leader")
    room.controllers._keep(orders := growing(claim.serial + 1, "ao"))
    room.wait(200)
    assert room.leaders() == [heir] and room.newest.orders == orders and len(room.newest.plan.rows) == 6
