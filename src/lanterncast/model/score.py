"""What a plan gives the access points, and which of two plans is fairer."""

from collections.abc import Container, Iterator

from msgspec import Struct

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Conditions, Plan, Row


class Score(Struct, frozen=True):
    short: tuple[int, ...]
    """For each layer, the reachable access points that ask for it and do not get it."""
    floor: int
    floor_mbps: float
    viewers_short: tuple[int, ...]
    """`short`, with each access point weighed by its viewers."""
    access_points: int
    """Those that are reachable."""
    mean_mbps: float
    senders: int
    base_wraps: int
    """Frames that a base packet waits on the worst path: hops whose slot comes before their parent's."""
    depth: int
    """Links from a gateway to the deepest relay of the tree."""

    @property
    def rank(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Smaller is better: lexicographic max-min, and between equally fair plans more viewers served."""
        return self.short, self.viewers_short


def score(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> Score:
    conditions = conditions or Conditions.of(mesh)
    top = len(mesh.layers)
    received = received_layers(mesh, plan, conditions.down_links)
    reachable = mesh.hops(conditions.down_links)
    mbps = [0.0, *(layer.mbps for layer in mesh.layers)]
    short, viewers_short, rates = [0] * top, [0] * top, []
    for point, asks, viewers in zip(mesh.access_points, conditions.asks, conditions.viewers, strict=True):
        if point.relay in reachable:
            rates.append(mbps[min(asks, received[point.relay])])
            for layer in range(received[point.relay], min(asks, top)):
                short[layer] += 1
                viewers_short[layer] += viewers
    floor = next((layer for layer, count in enumerate(short) if count), top)
    wraps, depth = [0] * len(plan.rows), [0] * len(plan.rows)
    for parent, child in tree_links(mesh, plan, conditions.down_links):
        wraps[child] = wraps[parent] + _wraps(plan.rows[parent], plan.rows[child])
        depth[child] = depth[parent] + 1
    return Score(
        short=tuple(short),
        floor=floor,
        floor_mbps=mbps[floor],
        viewers_short=tuple(viewers_short),
        access_points=len(rates),
        mean_mbps=round(sum(rates) / max(1, len(rates)), 3),
        senders=sum(bool(row.slots) for row in plan.rows),
        base_wraps=max(wraps),
        depth=max(depth),
    )


def tree_links(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> Iterator[tuple[int, int]]:
    """Each (parent, child) that leads back to a gateway over links that are up, parents first."""
    children: list[list[int]] = [[] for _ in plan.rows]
    for relay, row in enumerate(plan.rows):
        if row.parent in mesh.neighbours[relay] and not mesh.relays[relay].gateway:
            assert row.parent is not None
            children[row.parent].append(relay)
    reached = list(mesh.gateways)
    for parent in reached:
        for child in children[parent]:
            if link(parent, child) not in down_links:
                reached.append(child)
                yield parent, child


def received_layers(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> list[int]:
    """For each relay, the layers that reach it down the tree. A link that is down ends its branch."""
    received = [len(mesh.layers) if site.gateway else 0 for site in mesh.relays]
    for parent, child in tree_links(mesh, plan, down_links):
        received[child] = min(received[parent], len(plan.rows[parent].slots))
    return received


def heard_layers(mesh: Mesh, plan: Plan, down_links: Container[Link] = (), most: int = 0) -> list[int]:
    """For each relay, the layers that reach it from any neighbour, as in a running mesh before a repair."""
    top = most or len(mesh.layers)
    heard = [top if site.gateway else 0 for site in mesh.relays]
    for layers in range(top, 0, -1):
        reached = [relay for relay, count in enumerate(heard) if count >= layers]
        for sender in reached:
            if len(plan.rows[sender].slots) >= layers:
                for other in mesh.neighbours[sender]:
                    if not heard[other] and link(sender, other) not in down_links:
                        heard[other] = layers
                        reached.append(other)
    return heard


def stranded(mesh: Mesh, plan: Plan, down_links: Container[Link]) -> list[int]:
    """The relays with access points that links still join to a gateway, but that hear no layer."""
    heard = heard_layers(mesh, plan, down_links, most=1)
    return [relay for relay in mesh.hops(down_links) if not heard[relay] and mesh.access_points_at[relay]]


def control_share(mesh: Mesh, plan: Plan) -> float:
    """The largest share of a frame's slots that control turns take around any relay."""
    clash = mesh.interference
    masks = [sum(1 << slot for slot in {slot for _, slot in row.turns}) for row in plan.rows]
    most = 0
    for relay, around in enumerate(masks):
        for other in clash.indices[clash.indptr[relay] : clash.indptr[relay + 1]].tolist():
            around |= masks[other]
        most = max(most, around.bit_count())
    return most / mesh.radio.slots


def _wraps(parent: Row, child: Row) -> bool:
    above, below = (row.slots[0] if row.slots else () for row in (parent, child))
    return bool(above and below) and min(below) < min(above)
