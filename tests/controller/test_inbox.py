"""A controller between two senders."""

from benchmarks.room import admitted
from lanterncast.model.alteration import alteration
from lanterncast.model.standing_orders import Request, StandingOrders
from tests.controller.control_room import ControlRoom
from tests.simulation.stories import sketch

MESH = sketch("gacd", "gbc")


def growing(follows, path):
    mesh = admitted(MESH, sketch("gacd", "gbc", path))
    return Request(follows, 1, follows, StandingOrders(alteration=alteration(mesh, mesh), format=2))


def test_d107_one_that_grew_for_an_order_which_was_never_stored_can_lead_in_another_mesh():
    room = ControlRoom(MESH)
    room.light_up()
    first = room.controllers.leader
    room.controllers[first].hear_request(growing(0, "dmn"))
    room.wait(2)
    assert len(room.controllers[first].beliefs.mesh.relays) == 7
    room.do("isolate", first)
    room.controllers.send(barrier := Request(7, 1, 0))
    room.wait(200)
    assert room.newest.orders.receipt_for(barrier) and not room.newest.orders.alteration
    room.do("rejoin", first)
    room.wait(200)
    room.controllers.send(request := growing(room.newest.orders.serial, "ao"))
    while room.controllers.leader != first:
        room.do("kill", leader := room.controllers.leader)
        room.wait(100)
        room.do("restart", leader)
        room.wait(400)
    room.wait(100)
    assert room.leaders() == [first] and room.newest.orders.receipt_for(request)
    assert len(room.newest.plan.rows) == 6


def test_w2024_a_request_that_reaches_only_a_follower_is_answered():
    room = ControlRoom(MESH)
    room.light_up()
    leader = room.controllers.leader
    request = Request(7, 1, 0, StandingOrders(drained=("a",), format=2))
    room.controllers[(leader + 1) % 3].hear_request(request)
    room.wait(100)
    assert room.newest.orders.receipt_for(request) and room.leaders() == [leader]
