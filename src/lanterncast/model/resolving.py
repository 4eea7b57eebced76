"""From an event to the action that it stands for now: who "busiest", "leader" or "all" are."""

from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import starmap
from typing import TypeVar

from lanterncast.model.actions import TRANSITIONS, Action, Cable, State
from lanterncast.model.alteration import (
    alteration,
    altered,
    check_new_ids,
    check_rescue,
    differences,
    edition,
)
from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, Way, link
from lanterncast.model.notices import Notice, texts_of, with_notice
from lanterncast.model.plan import Plan, relays_below
from lanterncast.model.scenario import MAX_CONTROLLERS, Event, applied_mesh, unknown_names
from lanterncast.model.score import is_across
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import World

NO_MAJORITY = "there is no controller majority to store it"
NO_WITNESS = "nothing is stored while the head-end and a controller are both down"
NO_PATH = "this would leave"
"""So begins the refusal of an order that would strand somebody."""

T = TypeVar("T")


def resolve(
    world: World, event: Event, plan: Plan | None = None, leader: int | None = None, active: int = 0
) -> Action:
    """What `event` would do now. Nobody is "busiest" without a plan, or "leader" without a leader.

    `active` is the head-end that was last known to be so.
    """
    for problem in unknown_names(event, world.mesh, MAX_CONTROLLERS):
        return Action("apply", event.at, refusal=(event, problem))
    if event.do == "apply":
        return _resolve_mesh(world, event)
    if event.do == "notice":
        return _resolve_notice(world, event)
    if event.do == "hand_over":
        return Action(event.do, event.at)
    if event.do == "viewers":
        point = world.mesh.access_point_index[event.ap or ""]
        return Action(event.do, event.at, point, _fit(world, event.counts or ()))
    if event.do == "guarantee":
        point = world.mesh.access_point_index[event.ap or ""]
        return Action(event.do, event.at, point, ap=event.ap or "", least_mbps=event.least_mbps or 0)
    relays = _relays(world, event.relays or (), plan, world.drained if event.do == "drain" else ())
    if event.do == "restart":
        relays = tuple(filter(world.can_restart, relays))
    if event.do in ("drain", "undrain"):
        relays = tuple(r for r in relays if event.do == "undrain" or r not in world.mesh.retired)
        drains = tuple(r for r in relays if (r in world.drained_by_order) == (event.do == "undrain"))
        return _unless_it_strands(world, event, Action(event.do, event.at, drains=drains))
    is_everywhere = event.links is None and event.backhaul is None
    ways = _ways(world, ("all",) if is_everywhere and event.one_way else event.links or (), plan)
    across = _backhaul_ways(world, event.backhaul or (), plan)
    links = tuple(dict.fromkeys([*starmap(link, ways), *starmap(backhaul_link, across)]))
    if event.do == "throttle":
        return Action(event.do, event.at, links=links, mbps=event.mbps)
    if event.do == "loss":
        return Action(
            event.do,
            event.at,
            links=None if is_everywhere and not event.one_way else links,
            rate=event.rate or 0,
            burst_ms=event.burst_ms,
            ways=ways if event.one_way else (),
            backhaul_ways=across if event.one_way else (),
        )
    if event.do in ("cut", "mend"):
        changed = tuple(ends for ends in links if (ends in world.cut) == (event.do == "mend"))
        changed = tuple(ends for ends in changed if ends not in world.mesh.retired_links)
        named = _cables(world, event.cables or ())
        cables = tuple(cable for cable in named if (cable in world.cut_cables) == (event.do == "mend"))
        return Action(event.do, event.at, links=changed, cables=cables)
    controllers = _controllers(world, event.controllers or (), leader)
    head_ends = _head_ends(world, event, active)
    if event.do in ("isolate", "rejoin"):
        moved = tuple(c for c in controllers if (c in world.isolated) == (event.do == "rejoin"))
        head_end_indices = tuple(
            h for h in head_ends if (h in world.isolated_head_ends) == (event.do == "rejoin")
        )
        return Action(event.do, event.at, controllers=moved, head_ends=head_end_indices)
    before, _ = TRANSITIONS[event.do]
    return Action(
        event.do,
        event.at,
        relays=tuple(relay for relay in relays if world.relays[relay] in before),
        controllers=tuple(c for c in controllers if world.controllers[c] in before),
        head_ends=tuple(
            head_end_index for head_end_index in head_ends if world.head_ends[head_end_index] in before
        ),
        disk=event.disk,
        misconfigured=event.misconfigured,
    )


def why_nothing_is_stored(world: World, without_disks: Iterable[int] = ()) -> str | None:
    """These controllers run, but can write nothing."""
    able, controllers = (
        len(world.working_controllers().difference(without_disks)),
        len(world.controllers),
    )
    if 2 * able <= controllers:
        return NO_MAJORITY
    return NO_WITNESS if able < controllers and not world.working_head_ends() else None


def _resolve_notice(world: World, event: Event) -> Action:
    now_s, seconds, aps = world.clock(), event.seconds or 0, event.aps and tuple(sorted(set(event.aps)))
    notice = Notice(texts_of(event.text or {}), aps, seconds, now_s + seconds)
    try:
        notices = with_notice(world.notices, notice, now_s, world.mesh)
    except UserError as error:
        return Action("apply", event.at, refusal=(event, str(error)))
    return Action(event.do, event.at, notice=notice, notices=notices)


def would_change(event: Event, applied: Mesh) -> bool:
    """Whether that `apply` asks for another mesh than this."""
    return bool(differences(applied, altered(applied, alteration(applied, applied_mesh(event)))))


def check_compared(event: Event, applied: Mesh) -> None:
    """Raises UserError if an `apply` would undo another that its giver has not seen."""
    if event.compared_with is None or event.compared_with == edition(applied):
        return
    if would_change(event, applied):
        raise UserError(
            "another `apply` has changed the mesh since this one was compared with it, so nothing was "
            "changed; start again from the mesh that `GET /mesh` gives"
        )


def _resolve_mesh(world: World, event: Event) -> Action:
    try:
        check_compared(event, world.mesh)
        mesh = altered(world.mesh, alteration(world.mesh, applied_mesh(event)))
        check_new_ids(world.mesh, mesh)
        mesh = mesh if mesh.revisions == world.mesh.revisions else world.admit(mesh)
        check_rescue(world.mesh, mesh)
    except UserError as error:
        return Action("apply", event.at, refusal=(event, str(error)))
    if why := why_nothing_is_stored(world) or _why_it_cannot_air(world, mesh):
        return Action("apply", event.at, refusal=(event, why))
    return _unless_it_strands(world, event, Action("apply", event.at, mesh=mesh))


def _why_it_cannot_air(world: World, mesh: Mesh) -> str | None:
    """With no gateway to air its epoch, a new one may start only as the old ones stop (`messages.tenure`)."""
    down, gateways = world.down_relays(), set(mesh.gateways) - mesh.retired
    all_dead = all(world.relays[relay] is State.DEAD for relay in world.gateways)
    back = gateways.intersection(world.mesh.gateways, world.mesh.retired) - world.unstarted
    if world.gateways - down or (all_dead and back):
        return None
    why = "no gateway is running to put it on the air"
    if gateways <= down or gateways & world.gateways:
        return f"{why}; first move the cable from every gateway to a roof that runs"
    working = len(world.working_head_ends())
    are_apart = working > 1 and Cable(0, None) in world.cut_cables
    has_no_quorum = 0 < working < len(world.head_ends) and gateways <= down.union(world.mesh.gateways_ever)
    return f"{why}, so both head-ends must run and reach each other" if are_apart or has_no_quorum else None


def _unless_it_strands(world: World, event: Event, order: Action) -> Action:
    if event.may_strand is None:
        return order
    now, mesh, allowed = Hindrances.of(world), world.mesh, set(event.may_strand)
    stranded = (
        now.stranded_by_apply(mesh, order.mesh) if order.mesh else now.stranded_by_drain(mesh, order.drains)
    )
    if others := [name for name in stranded if name not in allowed]:
        why = f"{NO_PATH} {len(others):,} of the access points with no path, so nothing was changed"
        return Action("apply", event.at, refusal=(event, f"{why}: {', '.join(others)}"))
    return order


def _head_ends(world: World, event: Event, active: int) -> list[int]:
    """If the active one is already lost, the other is taken to have followed it."""
    head_end_indices = range(len(world.head_ends))
    working = world.working_head_ends()
    order = sorted(
        head_end_indices, key=lambda s: (s not in working, world.head_ends[s] is State.DEAD, s != active)
    )
    meant = "active" if event.do in ("kill", "pause", "isolate") else "all"
    words: dict[int | str, list[int]] = {"active": order[:1], "standby": order[1:], "all": order}
    names = event.head_ends or (meant,) * event.head_end
    return sorted({s for name in names for s in (words[name] if name in words else [int(name)])})


def _cables(world: World, names: Sequence[tuple[int, int | str] | str]) -> list[Cable]:
    if "all" in names:
        head_end_indices = range(len(world.head_ends))
        between = [Cable(0, None)] * (len(head_end_indices) > 1)
        cut = (to for _, to in world.cut_cables if to is not None)
        gateways = sorted(world.gateways.union(world.mesh.gateways, cut))
        return between + [
            Cable(head_end_index, relay) for head_end_index in head_end_indices for relay in gateways
        ]
    index, pairs = world.mesh.relay_index, (ends for ends in names if not isinstance(ends, str))
    cables = (
        Cable(head_end_index, index[to]) if isinstance(to, str) else Cable(0, None)
        for head_end_index, to in pairs
    )
    return list(dict.fromkeys(cables))


def _fit(world: World, counts: tuple[int, ...]) -> tuple[int, ...]:
    """Viewers able to use more layers than the stream has can use all of them."""
    top = len(world.mesh.layers)
    padded = counts + (0,) * top
    return (*padded[: top - 1], sum(padded[top - 1 :]))


def _relays(
    world: World, names: Sequence[str], plan: Plan | None, passed_over: Container[int]
) -> tuple[int, ...]:
    index = world.mesh.relay_index
    found = [index[name] for name in names if name in index]
    words = [name for name in names if name not in index]
    if "all" in words:
        return tuple(range(len(world.relays)))
    busiest = (relay for relay in _busiest(world, plan) if relay not in passed_over)
    return _with_next(found, busiest, words.count("busiest"))


def _ways(world: World, names: Sequence[tuple[str, str] | str], plan: Plan | None) -> tuple[Way, ...]:
    """Links, each in the direction in which it is named. The busiest runs from the parent."""
    if "all" in names:
        return tuple(map(world.mesh.as_listed, world.mesh.links))
    return _named_ways(world, names, plan, across=False)


def _backhaul_ways(
    world: World, names: Sequence[tuple[str, str] | str], plan: Plan | None
) -> tuple[Way, ...]:
    if "all" in names:
        return tuple(each.ends for each in world.mesh.backhaul)
    return _named_ways(world, names, plan, across=True)


def _named_ways(
    world: World, names: Sequence[tuple[str, str] | str], plan: Plan | None, *, across: bool
) -> tuple[Way, ...]:
    mesh, index = world.mesh, world.mesh.relay_index
    found = [(index[ends[0]], index[ends[1]]) for ends in names if not isinstance(ends, str)]
    feeds = (
        (parent, relay)
        for relay in _busiest(world, plan)
        if plan and (parent := plan.rows[relay].parent) is not None and (relay, parent) not in found
        if is_across(mesh, plan, parent, relay) == across
    )
    return _with_next(found, feeds, names.count("busiest"))


def _controllers(world: World, names: Sequence[int | str], leader: int | None) -> tuple[int, ...]:
    if "all" in names:
        return tuple(range(len(world.controllers)))
    found = [int(name) for name in names if name not in ("leader", "follower")]
    if "leader" in names and leader is not None:
        found.append(leader)
    followers = [c for c, state in enumerate(world.controllers) if state is State.LIVE and c != leader]
    followers.sort(key=lambda c: c in world.isolated)
    return _with_next(found, followers, names.count("follower"))


def _busiest(world: World, plan: Plan | None) -> Iterator[int]:
    """Live relays other than gateways, from the most relays below to the fewest."""
    if plan is not None:
        below = relays_below(plan)
        for relay in sorted(range(len(below)), key=lambda relay: -below[relay]):
            if world.relays[relay] is State.LIVE and not world.mesh.relays[relay].gateway:
                yield relay


def _with_next(found: list[T], candidates: Iterable[T], count: int) -> tuple[T, ...]:
    """`found` without repeats, then the first `count` candidates that are not among them."""
    chosen = dict.fromkeys(found)
    wanted = len(chosen) + count
    for candidate in candidates if count else ():
        chosen[candidate] = None
        if len(chosen) == wanted:
            break
    return tuple(chosen)
