"""Between the two forms of the operator's orders: as the store holds them, and as a `World` shows them."""

from collections.abc import Iterator

from msgspec import structs

from lanterncast.model.alteration import alteration
from lanterncast.model.notices import Notice, in_force
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, World


def intent_of(world: World, stored: StandingOrders) -> StandingOrders:
    """The `stored` orders that a world does not show are kept, as are drains of roofs that its mesh lacks."""
    mesh = world.mesh
    elsewhere = (name for name in stored.drained if name not in mesh.relay_index)
    least = [(point, world.least_mbps.get(n, 0)) for n, point in enumerate(mesh.access_points)]
    least = [(at, mbps) for at, mbps in least if mbps != at.least_mbps or at.id in world.guaranteed]
    return structs.replace(
        stored.intent,
        fallback=None,
        notices=world.notices,
        drained=(*(mesh.relays[relay].id for relay in world.drained_by_order), *elsewhere),
        least_mbps=tuple((at.id, mbps) for at, mbps in least),
        alteration=alteration(mesh, mesh) if mesh.installed else None,
        withdrawn_mbps=tuple((at.id, at.least_mbps) for at, _ in least),
    ).intent


def steps_to(orders: StandingOrders, world: World, at: float = 0) -> Iterator[Action]:
    """What makes the world show these orders. It must take each before the next is drawn."""
    removed, goal = world.mesh.retired, orders.goal_in(world.mesh)
    if goal is not world.mesh:
        yield Action("apply", at, mesh=goal, is_works=True)
    drained = {goal.relay_index[name] for name in orders.drained if name in goal.relay_index}
    if drains := tuple(sorted(world.drained_by_order - drained - removed)):
        yield Action("undrain", at, drains=drains)
    world.drained_by_order &= drained
    if drains := tuple(sorted(drained - world.drained_by_order)):
        yield Action("drain", at, drains=drains)
    least, ordered = orders.least_mbps_in(goal), orders.guaranteed_in(goal)
    unknown = ordered - world.guaranteed
    for number, point in enumerate(goal.access_points):
        if least.get(number) != world.least_mbps.get(number) or point.id in unknown:
            yield Action("guarantee", at, number, ap=point.id, least_mbps=least.get(number, 0))
    world.guaranteed &= ordered
    if orders.notices != world.notices:
        for notice in in_force(orders.notices, world.clock()) or [Notice(())]:
            yield Action("notice", at, notice=notice, notices=orders.notices)
