"""Gateways that are alive, but get no video by cable. Each is planned for as an ordinary relay.

Such a gateway's cable counts as a link that is down, from the gateway to itself. So it is noticed, repaired,
remembered and mended like any other. The planner never sees it: it gets a mesh in which that gateway is none.

Invariant: a committed plan gives no gateway a parent. Relays ignore the tree, so it needs none to be fed.
"""

from collections.abc import Container, Set
from functools import lru_cache

from msgspec import structs

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.model.score import layers_passed, received_layers


def cable(gateway: int) -> Link:
    return gateway, gateway


def radio_links(links: Set[Link]) -> frozenset[Link]:
    return frozenset(pair for pair in links if pair != cable(pair[0]))


def unfed_gateways(mesh: Mesh, down: Container[Link]) -> frozenset[int]:
    return frozenset(gateway for gateway in mesh.gateways if cable(gateway) in down)


def video_hops(
    mesh: Mesh, down: Container[Link], down_relays: Container[int] = (), drained: Container[int] = ()
) -> dict[int, int]:
    """As `Mesh.hops`, from the gateways that have video."""
    return mesh.hops(down, down_relays, unfed_gateways(mesh, down), drained)


@lru_cache(maxsize=4)
def as_fed(mesh: Mesh, unfed: frozenset[int]) -> Mesh:
    """The mesh to plan for. A gateway that no radio link could feed stays one, for when it is mended."""
    return mesh.with_gateways(set(mesh.gateways) - unfed.intersection(mesh.hops(unfed=unfed)))


def with_parents(fed: Mesh, mesh: Mesh, plan: Plan, down: Container[Link]) -> Plan:
    """The plan as one for `fed`. A gateway's branch that no neighbour can feed is left with no slots."""
    return _adopted(
        fed, plan, [gateway for gateway in mesh.gateways if not fed.relays[gateway].gateway], down
    )


def rerooted(mesh: Mesh, plan: Plan, down: Container[Link]) -> Plan:
    """Itself, unless it was made when other relays were the gateways."""
    if any(plan.rows[gateway].parent is not None for gateway in mesh.gateways):
        plan = without_parents(mesh, plan)
    orphans = [relay for relay in sorted(mesh.uncabled) if plan.rows[relay].parent is None]
    return _adopted(mesh, plan, orphans, down) if orphans else plan


def _adopted(fed: Mesh, plan: Plan, orphans: list[int], down: Container[Link]) -> Plan:
    while offers := _offers(fed, plan, orphans, down):
        *_, orphan, parent = max(offers)
        orphans.remove(orphan)
        plan = _with_rows(plan, {orphan: structs.replace(plan.rows[orphan], parent=parent)})
    starved = zip(plan.rows, received_layers(fed, plan), strict=True)
    cut_off = {r: Row(None, (), row.turns) for r, (row, layers) in enumerate(starved) if not layers}
    return _with_rows(plan, cut_off)


def without_parents(mesh: Mesh, plan: Plan) -> Plan:
    return _with_rows(plan, {g: structs.replace(plan.rows[g], parent=None) for g in mesh.gateways})


def _offers(
    fed: Mesh, plan: Plan, orphans: list[int], down: Container[Link]
) -> list[tuple[int, int, int, int]]:
    """Whether the link is up, the layers on offer, the orphan and a neighbour that sends all that it does."""
    received = received_layers(fed, plan)
    return [
        (pair not in down, layers, orphan, near)
        for orphan in orphans
        for near, pair in fed.links_from[orphan]
        if (layers := min(received[near], layers_passed(fed, plan, near, orphan)))
        >= max(1, plan.rows[orphan].most_layers)
    ]


def _with_rows(plan: Plan, rows: dict[int, Row]) -> Plan:
    return structs.replace(plan, rows=tuple(rows.get(relay, row) for relay, row in enumerate(plan.rows)))
