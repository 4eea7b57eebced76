"""What the tests of slot tables share."""

from lanterncast.nodes.head_end.dispatch import Dispatch
from lanterncast.protocol.mac.radio import FLOOD_HEAD
from lanterncast.protocol.messages.cable import Report
from lanterncast.protocol.messages.tables import Table


def page_of(mesh, relay, ward=0, plan_key=None):
    return Table(mesh.radio, len(mesh.layers), ward, relay, mesh.neighbours[relay], plan_key)


def take(table, pieces):
    return [table.accept(piece[FLOOD_HEAD.size :]) for piece in pieces]


def asking(gateway=0, ward=0, held=0):
    return Report(gateway, 0, [], wants=((ward, held),))


def announced(mesh, wards, *plans, plan_key=None):
    """A head-end's table after these plans, of which the first gateway has asked for the first."""
    dispatch, gateway = Dispatch(mesh, wards, plan_key), mesh.gateways[0]
    for plan in plans:
        dispatch.take()
        dispatch.note(plan)
        dispatch.announce(0, 1, 20)
        if plan is plans[0]:
            dispatch.answer(0, gateway, wards[gateway], 0)
    return dispatch
