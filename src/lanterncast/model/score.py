"""What a plan gives the access points, and which of two plans is fairer."""

from collections import Counter
from collections.abc import Container, Iterable, Iterator

from msgspec import Struct, structs

from lanterncast.model.backhaul import USABLE_BASES, Backhaul, backhaul_link
from lanterncast.model.left_out import leaves_out
from lanterncast.model.mesh import USABLE_LOSS, Link, Mesh, link
from lanterncast.model.plan import FORWARD_SLOTS, Conditions, Ladder, Plan, ladder_of, whole_layers
from lanterncast.model.row import Row

Shortfall = tuple[tuple[float, int], ...]
"""Each rate below the top, negated, with how many have it, lowest rate first. Smaller is fairer."""


class Score(Struct, frozen=True):
    short: tuple[int, ...]
    """For each layer, the reachable access points that ask for it and lack it, or a lower one, whole."""
    floor: int
    floor_mbps: float
    """The lowest rate. An access point that gets all that it asks, whole, counts as having the top rate."""
    viewers_short: tuple[int, ...]
    """`short`, with each access point weighed by its viewers."""
    access_points: int
    """Those that are reachable."""
    mean_mbps: float
    senders: int
    base_wraps: int
    """Frames that a base packet waits on the worst path: hops whose slot is too early to forward it."""
    depth: int
    """Links from a gateway to the deepest relay of the tree."""
    ladder: Ladder
    missing: tuple[int, ...]
    """For each layer, the reachable access points that ask for it and do not get it even thinned."""
    rank: tuple[Shortfall, Shortfall]
    """Smaller is better: lexicographic max-min of the access points' rates, and then of the viewers'."""


def unusable_links(conditions: Conditions) -> frozenset[Link]:
    return conditions.down_links | {pair for pair, loss in conditions.losses if loss > USABLE_LOSS}


def backhaul_under(mesh: Mesh, conditions: Conditions) -> tuple[Backhaul, ...]:
    """The mesh's backhaul links, with the losses that they have now."""
    now = dict(conditions.losses) if mesh.backhaul else {}
    return tuple(
        structs.replace(each, loss=now[each.name], loss_back=now[each.name]) if each.name in now else each
        for each in mesh.backhaul
    )


def is_thin(mesh: Mesh, backhaul: Backhaul) -> bool:
    """Whether it carries too little to be usable."""
    return backhaul.mbps < USABLE_BASES * mesh.layers[0].mbps


def is_usable(mesh: Mesh, backhaul: Backhaul) -> bool:
    return backhaul.worse_loss <= USABLE_LOSS and not is_thin(mesh, backhaul)


def all_unusable(mesh: Mesh, conditions: Conditions) -> frozenset[Link]:
    """The `unusable_links`, with the backhaul that is too thin or too lossy by the mesh file."""
    poor = [each.name for each in backhaul_under(mesh, conditions) if not is_usable(mesh, each)]
    return unusable_links(conditions).union(poor) if poor else unusable_links(conditions)


def reachable(mesh: Mesh, conditions: Conditions) -> dict[int, int]:
    """The relays that usable links join to a live gateway, with their hops."""
    return mesh.hops(all_unusable(mesh, conditions), conditions.dead_relays, drained=conditions.drained)


def served_layers(mesh: Mesh, plan: Plan, conditions: Conditions) -> list[int]:
    """For each relay, the layers that it can count on: none unless it is reachable.

    A link that is not usable carries the base layer at most.
    """
    clear = faint = received_layers(mesh, plan, conditions.down_links)
    if (unusable := all_unusable(mesh, conditions)) != conditions.down_links:
        clear = received_layers(mesh, plan, unusable)
    joined = reachable(mesh, conditions)
    return [(clear[relay] or min(1, faint[relay])) * (relay in joined) for relay in range(len(clear))]


def rate_table(mesh: Mesh, ladder: Ladder) -> list[list[float]]:
    """By layers asked for and layers received: the rate of an access point."""
    mbps, whole = mesh.rates_mbps(ladder), whole_layers(mesh, ladder)
    counts = range(len(mbps))
    return [
        [mesh.layers[-1].mbps if asks <= min(got, whole) else mbps[min(asks, got)] for got in counts]
        for asks in counts
    ]


def shortfall(mesh: Mesh, counted: Iterable[tuple[float, int]]) -> Shortfall:
    """From rates, each with a number who have it."""
    counts: Counter[float] = Counter()
    for rate, count in counted:
        counts[rate] += count
    return tuple((-rate, n) for rate, n in sorted(counts.items()) if n and rate < mesh.layers[-1].mbps)


def score(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> Score:
    """With no reachable access point, nothing is served, so the floor and the rates are 0."""
    conditions = conditions or Conditions.of(mesh)
    top, ladder = len(mesh.layers), ladder_of(mesh, plan)
    received, joined = served_layers(mesh, plan, conditions), reachable(mesh, conditions)
    points: Counter[tuple[int, int]] = Counter()
    viewers: Counter[tuple[int, int]] = Counter()
    for point, asks, watching in zip(mesh.access_points, conditions.asks, conditions.viewers, strict=True):
        if point.relay in joined:
            served = min(asks, top), min(asks, received[point.relay])
            points[served] += 1
            viewers[served] += watching
    mbps, rates, whole = mesh.rates_mbps(ladder), rate_table(mesh, ladder), whole_layers(mesh, ladder)

    def lacking(counts: Counter[tuple[int, int]], most: int) -> tuple[int, ...]:
        return tuple(
            sum(n for (asks, got), n in counts.items() if min(got, most) <= layer < asks)
            for layer in range(top)
        )

    def rated(counts: Counter[tuple[int, int]]) -> Shortfall:
        return shortfall(mesh, ((rates[asks][got], n) for (asks, got), n in counts.items()))

    short = lacking(points, whole)
    wraps, depth = [0] * len(plan.rows), [0] * len(plan.rows)
    for parent, child in tree_links(mesh, plan, conditions.down_links):
        wraps[child] = wraps[parent] + _wraps(plan.rows[parent], plan.rows[child])
        depth[child] = depth[parent] + 1
    return Score(
        short=short,
        floor=next((layer for layer, count in enumerate(short) if count), top * bool(points)),
        floor_mbps=min((rates[asks][got] for asks, got in points), default=0.0),
        viewers_short=lacking(viewers, whole),
        access_points=points.total(),
        mean_mbps=round(sum(mbps[got] * n for (_, got), n in points.items()) / max(1, points.total()), 3),
        senders=sum(bool(row.slots) for row in plan.rows),
        base_wraps=max(wraps),
        depth=max(depth),
        ladder=ladder,
        missing=lacking(points, top),
        rank=(rated(points), rated(viewers)),
    )


def guaranteed_mbps(mesh: Mesh, conditions: Conditions) -> dict[int, float]:
    """By access point, what it is owed while reachable: its `least_mbps`, or all that it asks."""
    whole = mesh.rates_mbps(mesh.whole_ladder) if conditions.least_mbps else []
    asked = (
        (point, mbps, min(conditions.asks[point], len(mesh.layers))) for point, mbps in conditions.least_mbps
    )
    return {point: min(mbps, whole[layers]) for point, mbps, layers in asked}


def guaranteed_layers(mesh: Mesh, plan: Plan, least_mbps: dict[int, float]) -> dict[int, int]:
    """By relay, the fewest that meet its access points' guarantees in this plan's ladder, or else all."""
    rates, layers = mesh.rates_mbps(ladder_of(mesh, plan))[:-1], dict[int, int]()
    for point, mbps in least_mbps.items():
        relay = mesh.access_points[point].relay
        layers[relay] = max(layers.get(relay, 0), sum(rate < mbps for rate in rates))
    return layers


def unmet_guarantees(mesh: Mesh, plan: Plan, conditions: Conditions) -> dict[int, float]:
    """The reachable access points that get less than they are guaranteed, each with the Mbps that it gets."""
    if not (owed := guaranteed_mbps(mesh, conditions)):
        return {}
    received, joined = served_layers(mesh, plan, conditions), reachable(mesh, conditions)
    mbps, homes = mesh.rates_mbps(ladder_of(mesh, plan)), {p: mesh.access_points[p].relay for p in owed}
    gets = {
        p: mbps[min(conditions.asks[p], received[relay])] for p, relay in homes.items() if relay in joined
    }
    return {point: got for point, got in gets.items() if got < owed[point]}


def guarantee_rank(mesh: Mesh, plan: Plan, conditions: Conditions) -> tuple[Shortfall, ...]:
    """Smaller is better, and empty if all are met. It comes before `Score.rank`.

    Whole layers count first. So no guarantee is given up to bring part of a layer to one that stays unmet.
    """
    rates = list(unmet_guarantees(mesh, plan, conditions).values())
    if not rates:
        return ()
    whole = mesh.rates_mbps(mesh.whole_ladder)
    in_layers = [max(each for each in whole if each <= mbps) for mbps in rates]
    return tuple(shortfall(mesh, ((mbps, 1) for mbps in each)) for each in (in_layers, rates))


def mean_rate_mbps(mesh: Mesh, scored: Score) -> float:
    """On the scale of `floor_mbps`, and so never below it. `mean_mbps` is what is really sent."""
    top = mesh.layers[-1].mbps
    lacking = sum((top + negated) * count for negated, count in scored.rank[0])
    return (
        max(scored.floor_mbps, round(top - lacking / scored.access_points, 3))
        if scored.access_points
        else 0.0
    )


def score_figures(mesh: Mesh, scored: Score) -> dict[str, object]:
    """As commands print them, where the mean beside the lowest rate must be on the same scale."""
    means = {"mean_mbps": mean_rate_mbps(mesh, scored), "mean_sent_mbps": scored.mean_mbps}
    return structs.asdict(scored) | means


def left_out_words(mesh: Mesh, scored: Score) -> str:
    """What must be said in the same sentence as its lowest rate or its floor."""
    return leaves_out(len(mesh.access_points) - scored.access_points, len(mesh.access_points))


def tree_links(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> Iterator[tuple[int, int]]:
    """Each (parent, child) that leads back to a gateway over links that are up, parents first."""
    children: list[list[int]] = [[] for _ in plan.rows]
    for relay, row in enumerate(plan.rows):
        if (parent := row.parent) is not None and not mesh.relays[relay].gateway:
            on_air = parent in mesh.neighbours[relay] and link(parent, relay) not in down_links
            if on_air or (
                parent in mesh.backhaul_at.get(relay, ()) and backhaul_link(parent, relay) not in down_links
            ):
                children[parent].append(relay)
    reached = list(mesh.gateways)
    for parent in reached:
        for child in children[parent]:
            reached.append(child)
            yield parent, child


def layers_passed(mesh: Mesh, plan: Plan, parent: int, child: int, down_links: Container[Link] = ()) -> int:
    """Between two relays that some link which is up joins: in slots or on backhaul, whichever brings more."""
    row = plan.rows[parent]
    if parent not in mesh.backhaul_at.get(child, ()):
        return len(row.slots)
    on_air = parent in mesh.neighbours[child] and link(parent, child) not in down_links
    return max(
        len(row.slots) * on_air, row.layers_to(child) * (backhaul_link(parent, child) not in down_links)
    )


def is_across(mesh: Mesh, plan: Plan, parent: int, child: int) -> bool:
    """Whether a child is fed by backhaul. Where the air brings as much, it is taken to be fed by that."""
    row = plan.rows[parent]
    return parent not in mesh.neighbours[child] or row.layers_to(child) > len(row.slots)


def feeding_link(mesh: Mesh, plan: Plan, parent: int, child: int) -> Link:
    """Returns the name of the link, of either kind, by which a child is fed."""
    return (backhaul_link if mesh.backhaul and is_across(mesh, plan, parent, child) else link)(parent, child)


def received_layers(mesh: Mesh, plan: Plan, down_links: Container[Link] = ()) -> list[int]:
    """For each relay, the layers that reach it down the tree. A link that is down ends its branch."""
    received = [len(mesh.layers) if site.gateway else 0 for site in mesh.relays]
    for parent, child in tree_links(mesh, plan, down_links):
        passed = layers_passed(mesh, plan, parent, child, down_links)
        received[child] = min(received[parent], passed)
    return received


def heard_layers(
    mesh: Mesh,
    plan: Plan,
    down_links: Container[Link] = (),
    most: int = 0,
    unfed: Container[int] = (),
) -> list[int]:
    """For each relay, the layers that reach it from any neighbour, as in a running mesh before a repair."""
    top = most or len(mesh.layers)
    heard = [top if site.gateway and relay not in unfed else 0 for relay, site in enumerate(mesh.relays)]
    for layers in range(top, 0, -1):
        reached = [relay for relay, count in enumerate(heard) if count >= layers]
        for sender in reached:
            if len(plan.rows[sender].slots) >= layers:
                for other in mesh.neighbours[sender]:
                    if not heard[other] and link(sender, other) not in down_links:
                        heard[other] = layers
                        reached.append(other)
            for other, sent in plan.rows[sender].backhaul:
                if sent >= layers and not heard[other] and backhaul_link(sender, other) not in down_links:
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
    return bool(above and below) and min(below) < min(above) + FORWARD_SLOTS
