"""The true state of a run, as events have left it. No node sees it.

The launcher and the simulator use it to carry out a scenario, and `audit` to replay one.
"""

import copy
from collections.abc import Container, Iterable, Iterator, Sequence
from enum import Enum
from typing import NamedTuple, TypeVar

from msgspec import Struct, json

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh, Way, link, mesh_json
from lanterncast.model.plan import Plan, relays_below
from lanterncast.model.scenario import FIELDS, MAX_CONTROLLERS, Disk, Event, Verb, applied_mesh, unknown_names

USABLE_LOSS = 0.2
"""The most that a link may lose and still count toward reachability, in each direction."""
WEAK_LOSS = 0.6
"""The most that a link which is not usable may lose and still be weak, in each direction."""

T = TypeVar("T")


class State(Enum):
    LIVE = "live"
    PAUSED = "paused"
    DEAD = "dead"


class Why(Enum):
    """Why an access point is dark. All but the last make it unreachable."""

    HEAD_END_DOWN = "head-end down"
    GATEWAY_DOWN = "gateway down"
    RELAY_DOWN = "relay down"
    CUT_OFF = "cut off"
    LOSSY = "lossy"
    MAINTENANCE = "maintenance"
    """Its relay is drained and switched off, or every path to it leads through a drained one."""
    OUTAGE = "outage"


_TRANSITIONS: dict[Verb, tuple[tuple[State, ...], State]] = {
    "kill": ((State.LIVE, State.PAUSED), State.DEAD),
    "pause": ((State.LIVE,), State.PAUSED),
    "resume": ((State.PAUSED,), State.LIVE),
    "restart": ((State.DEAD,), State.LIVE),
}
"""The states that each verb acts on, and the state in which it leaves a node."""


class Cable(NamedTuple):
    head_end: int
    gateway: int | None
    """None for the cable between the head-ends, which counts as head-end 0's."""


class Action(Struct, frozen=True):
    """An event with its names resolved. It lists only the nodes and links whose state it changes."""

    do: Verb
    at: float = 0
    access_point: int = -1
    """A position in the mesh's `access_points`."""
    counts: tuple[int, ...] = ()
    """Viewers able to use 1, 2, ... layers; one number for each layer of the mesh."""
    relays: tuple[int, ...] = ()
    controllers: tuple[int, ...] = ()
    head_ends: tuple[int, ...] = ()
    disk: Disk = "kept"
    links: tuple[Link, ...] | None = ()
    """None only for `loss` on every link."""
    rate: float = 0
    burst_ms: float = 0
    misconfigured: bool = False
    cables: tuple[Cable, ...] = ()
    ways: tuple[Way, ...] = ()
    """For `loss` one way, the directions of `links` that it acts on."""
    drains: tuple[int, ...] = ()
    """The relays that are drained or undrained. Their processes are left alone, unlike those of `relays`."""
    ap: str = ""
    least_mbps: float = 0
    """Of a guarantee. The id is for after an `apply` has moved the positions."""
    mesh: Mesh | None = None
    """That an `apply` brings into force."""
    refusal: tuple[Event, str] | None = None
    """An event that is not carried out, and why. It is an `apply` of no mesh, which changes nothing."""

    @property
    def head_end(self) -> bool:
        return bool(self.head_ends)

    def named(self, mesh: Mesh) -> Event:
        """The same thing as a file has it."""
        if self.refusal:
            return self.refusal[0]
        if self.mesh:
            return Event(self.at, self.do, mesh=json.decode(mesh_json(self.mesh)))
        if self.do == "viewers":
            return Event(self.at, self.do, ap=mesh.access_points[self.access_point].id, counts=self.counts)
        if self.do == "guarantee":
            return Event(self.at, self.do, ap=self.ap, least_mbps=self.least_mbps)
        takes, sites = FIELDS[self.do], mesh.relays
        pairs = self.ways or self.links
        links = None if pairs is None else tuple((sites[a].id, sites[b].id) for a, b in pairs)
        return Event(
            self.at,
            self.do,
            relays=tuple(sites[relay].id for relay in self.relays + self.drains)
            if "relays" in takes
            else None,
            controllers=self.controllers if "controllers" in takes else None,
            head_end=self.head_end,
            disk=self.disk,
            links=links if "links" in takes else None,
            rate=self.rate if "rate" in takes else None,
            burst_ms=self.burst_ms,
            misconfigured=self.misconfigured,
            head_ends=self.head_ends or None,
            cables=tuple((a, 1 if b is None else sites[b].id) for a, b in self.cables) or None,
            one_way=bool(self.ways),
        )

    def in_words(self, mesh: Mesh, head_ends: int = 1) -> str:
        """Such as "kill r17, controller 2"."""
        if self.do == "hand_over":
            return "hand over to the standby head-end"
        if self.do == "guarantee":
            return f"guarantee {self.ap} {self.least_mbps:g} Mbps"
        if self.do == "apply":
            return (
                f"{self.refusal[0].do} refused: {self.refusal[1]}" if self.refusal else "apply another mesh"
            )
        sites = mesh.relays
        relays = [sites[relay].id for relay in self.relays + self.drains]
        links = (
            ["every link"]
            if self.links is None
            else [f"{sites[a].id} to {sites[b].id}" for a, b in self.ways or self.links]
        )
        names = [
            *(relays if len(relays) <= 3 else [f"{len(relays)} relays"]),
            *(links if len(links) <= 2 else [f"{len(links)} links"]),
            *(f"controller {controller}" for controller in self.controllers),
            *(f"head-end {seat}" if seat or head_ends > 1 else "the head-end" for seat in self.head_ends),
            *(
                f"the cable from head-end {seat} to {'head-end 1' if to is None else sites[to].id}"
                for seat, to in self.cables
            ),
        ]
        verb = f"loss of {self.rate * 100:g}% on" if self.do == "loss" else self.do
        return f"{'one-way ' * bool(self.ways)}{verb} {', '.join(names) or 'nothing'}"


def asks_of(counts: Sequence[int], default: int) -> int:
    """The most layers that any of these viewers can use, or `default` if there are none."""
    return max((layers for layers, count in enumerate(counts, start=1) if count), default=default)


class World:
    def __init__(
        self, mesh: Mesh, controllers: int = 3, usable_loss: float = USABLE_LOSS, head_ends: int = 1
    ) -> None:
        self.mesh = mesh
        self.usable_loss = usable_loss
        self.relays = [State.LIVE] * len(mesh.relays)
        self.controllers = [State.LIVE] * controllers
        self.head_ends = [State.LIVE] * head_ends
        self.isolated: set[int] = set()
        self.isolated_head_ends: set[int] = set()
        self.cut_cables: set[Cable] = set()
        self.misconfigured: set[int] = set()
        """Relays that run with a wrong site configuration. They count as down."""
        self.drained: set[int] = set()
        self.least_mbps = dict(mesh.least_mbps)
        """By access point, the guarantees in force."""
        self.cut: set[Link] = set()
        self.loss: dict[Link, float] = dict(mesh.link_loss)
        """The rate on each link that loses anything, in its worse direction."""
        self.bursts: dict[Link, float] = {}
        """The longer `burst_ms` of each of those that loses in bursts."""
        self.way_loss: dict[Way, float] = dict(mesh.way_loss)
        self.way_bursts: dict[Way, float] = {}
        """Both are the same for each direction."""
        self._too_lossy = {ends for ends, rate in mesh.link_loss if rate > usable_loss}
        self.blocked: frozenset[Link] = frozenset()
        """Links in the middle of bursts so long that they count as cut. Only a record can tell."""
        self.viewers: dict[int, tuple[int, ...]] = {}
        """The scripted counts at each access point that an event has named."""
        self.seats: dict[int, tuple[str | None, ...]] = {}
        """For each relay whose access points an `apply` has changed, as `seats_at` gives them."""
        self._reachable: frozenset[int] | None = None

    @property
    def head_end(self) -> State:
        """The state of the one that is best off."""
        return min(self.head_ends, key=list(State).index)

    def resolve(
        self, event: Event, plan: Plan | None = None, leader: int | None = None, active: int = 0
    ) -> Action:
        """What `event` would do now. Nobody is "busiest" without a plan, or "leader" without a leader.

        `active` is the head-end that was last known to be so.
        """
        for problem in unknown_names(event, self.mesh, MAX_CONTROLLERS):
            return Action("apply", event.at, refusal=(event, problem))
        if event.do == "apply":
            return self._resolve_mesh(event)
        if event.do == "hand_over":
            return Action(event.do, event.at)
        if event.do == "viewers":
            point = self.mesh.access_point_index[event.ap or ""]
            return Action(event.do, event.at, point, self._fit(event.counts or ()))
        if event.do == "guarantee":
            point = self.mesh.access_point_index[event.ap or ""]
            return Action(event.do, event.at, point, ap=event.ap or "", least_mbps=event.least_mbps or 0)
        relays = self._relays(event.relays or (), plan, self.drained if event.do == "drain" else ())
        if event.do in ("undrain", "restart"):
            relays = tuple(relay for relay in relays if relay not in self.mesh.retired)
        if event.do in ("drain", "undrain"):
            drains = tuple(relay for relay in relays if (relay in self.drained) == (event.do == "undrain"))
            return Action(event.do, event.at, drains=drains)
        controllers = self._controllers(event.controllers or (), leader)
        everywhere = ("all",) if event.one_way else ()
        ways = self._ways(everywhere if event.links is None else event.links, plan)
        links, head_ends = tuple(dict.fromkeys(link(*way) for way in ways)), self._head_ends(event, active)
        if event.do == "loss":
            return Action(
                event.do,
                event.at,
                links=None if event.links is None and not event.one_way else links,
                rate=event.rate or 0,
                burst_ms=event.burst_ms,
                ways=ways if event.one_way else (),
            )
        if event.do in ("cut", "mend"):
            changed = tuple(ends for ends in links if (ends in self.cut) == (event.do == "mend"))
            changed = tuple(ends for ends in changed if ends not in self.mesh.retired_links)
            named = self._cables(event.cables or ())
            cables = tuple(cable for cable in named if (cable in self.cut_cables) == (event.do == "mend"))
            return Action(event.do, event.at, links=changed, cables=cables)
        if event.do in ("isolate", "rejoin"):
            moved = tuple(c for c in controllers if (c in self.isolated) == (event.do == "rejoin"))
            seats = tuple(h for h in head_ends if (h in self.isolated_head_ends) == (event.do == "rejoin"))
            return Action(event.do, event.at, controllers=moved, head_ends=seats)
        before, _ = _TRANSITIONS[event.do]
        return Action(
            event.do,
            event.at,
            relays=tuple(relay for relay in relays if self.relays[relay] in before),
            controllers=tuple(c for c in controllers if self.controllers[c] in before),
            head_ends=tuple(seat for seat in head_ends if self.head_ends[seat] in before),
            disk=event.disk,
            misconfigured=event.misconfigured,
        )

    def apply(self, action: Action) -> None:
        links = self.mesh.links if action.links is None else action.links
        match action.do:
            case "viewers":
                self.viewers[action.access_point] = action.counts
                return
            case "hand_over":
                return
            case "apply":
                self._take_mesh(action.mesh or self.mesh)
            case "guarantee":
                self.least_mbps[action.access_point] = action.least_mbps
                self.least_mbps = {point: mbps for point, mbps in self.least_mbps.items() if mbps}
                return
            case "drain":
                self.drained.update(action.drains)
            case "undrain":
                self.drained.difference_update(action.drains)
            case "cut":
                self.cut.update(links)
                self.cut_cables.update(action.cables)
            case "mend":
                self.cut.difference_update(links)
                self.cut_cables.difference_update(action.cables)
            case "loss":
                ways = action.ways or [way for ends in links for way in (ends, ends[::-1])]
                self.loss = _set(self.way_loss, self.loss, ways, action.rate)
                self.bursts = _set(self.way_bursts, self.bursts, ways, action.rate and action.burst_ms)
                self._too_lossy.difference_update(links)
                self._too_lossy.update(ends for ends in links if self.loss.get(ends, 0) > self.usable_loss)
            case "isolate":
                self.isolated.update(action.controllers)
                self.isolated_head_ends.update(action.head_ends)
            case "rejoin":
                self.isolated.difference_update(action.controllers)
                self.isolated_head_ends.difference_update(action.head_ends)
            case verb:
                _, after = _TRANSITIONS[verb]
                for relay in action.relays:
                    self.relays[relay] = after
                    if action.misconfigured:
                        self.misconfigured.add(relay)
                    elif verb == "kill":
                        self.misconfigured.discard(relay)
                for controller in action.controllers:
                    self.controllers[controller] = after
                for seat in action.head_ends:
                    self.head_ends[seat] = after
        self._reachable = None

    def seats_at(self, relay: int) -> tuple[str | None, ...]:
        """The ids of a relay's access points, by their positions there. One that has left leaves a gap."""
        points = self.mesh.access_points
        return self.seats.get(relay) or tuple(points[point].id for point in self.mesh.access_points_at[relay])

    def seated_asks(self, relay: int) -> tuple[int, ...]:
        """What each of those asks for while it has no viewers, without the gaps."""
        points, index = self.mesh.access_points, self.mesh.access_point_index
        return tuple(points[index[name]].asks for name in self.seats_at(relay) if name is not None)

    def _resolve_mesh(self, event: Event) -> Action:
        try:
            mesh = altered(self.mesh, alteration(self.mesh, applied_mesh(event)))
        except UserError as error:
            return Action("apply", event.at, refusal=(event, str(error)))
        if not self.has_majority():
            return Action("apply", event.at, refusal=(event, "there is no controller majority to store it"))
        return Action("apply", event.at, mesh=mesh)

    def _take_mesh(self, mesh: Mesh) -> None:
        """Viewers follow their access point. So does a live guarantee, unless the file's has changed."""
        old, index = self.mesh.access_points, mesh.access_point_index
        for relay in {point.relay for point in set(old) ^ set(mesh.access_points)}:
            seats, here = (
                self.seats_at(relay),
                [mesh.access_points[p].id for p in mesh.access_points_at[relay]],
            )
            staying = (name if name in here else None for name in seats)
            self.seats[relay] = (*staying, *(name for name in here if name not in seats))
        moves = {before: index[point.id] for before, point in enumerate(old) if point.id in index}
        same = (
            pair
            for pair in moves.items()
            if old[pair[0]].least_mbps == mesh.access_points[pair[1]].least_mbps
        )
        least = dict(mesh.least_mbps) | {after: self.least_mbps.get(before, 0) for before, after in same}
        self.least_mbps = {point: mbps for point, mbps in least.items() if mbps}
        self.mesh, self.viewers = mesh, {moves[p]: counts for p, counts in self.viewers.items() if p in moves}

    def copy(self) -> "World":
        twin = copy.copy(self)
        vars(twin).update((k, v.copy()) for k, v in vars(self).items() if isinstance(v, list | set | dict))
        return twin

    def follow(self, later: "World") -> None:
        """Takes over the state of a `copy`. As with `apply`, only a change makes a new `reachable`."""
        later._reachable = self._reachable
        if vars(later) | {"viewers": None} != vars(self) | {"viewers": None}:
            later._reachable = None
        vars(self).update(vars(later))

    def block(self, links: Iterable[Link]) -> None:
        self.blocked, self._reachable = frozenset(links), None

    def asks(self, access_point: int) -> int:
        """What an access point asks for on behalf of its scripted viewers."""
        return asks_of(self.viewers.get(access_point, ()), self.mesh.access_points[access_point].asks)

    def down_relays(self) -> set[int]:
        return {
            relay for relay, state in enumerate(self.relays) if state is not State.LIVE
        } | self.misconfigured

    def unusable_links(self) -> set[Link]:
        return self._too_lossy.union(self.cut, self.blocked)

    def weak_links(self) -> set[Link]:
        return {ends for ends in self._too_lossy if self.loss[ends] <= WEAK_LOSS} - self.cut - self.blocked

    def weakly_reached(self) -> frozenset[int]:
        """The relays that would be reachable if weak links were usable, and are not."""
        if len(self.reachable()) + len(down := self.down_relays()) == len(self.relays):
            return frozenset()
        joined = self._joined(self.unusable_links() - self.weak_links(), down)
        return frozenset(joined) - self.reachable()

    def reachable(self) -> frozenset[int]:
        """The relays whose access points are reachable."""
        if self._reachable is None:
            self._reachable = frozenset(self._joined(self.unusable_links(), self.down_relays()))
        return self._reachable

    def working_head_ends(self) -> list[int]:
        """Those that are live and not isolated."""
        live = (seat for seat, state in enumerate(self.head_ends) if state is State.LIVE)
        return [seat for seat in live if seat not in self.isolated_head_ends]

    def unfed_gateways(self) -> set[int]:
        """Those with no cable left from a working head-end."""
        working, cut = self.working_head_ends(), self.cut_cables
        return {relay for relay in self.mesh.gateways if all(Cable(seat, relay) in cut for seat in working)}

    def cut_off_from(self, seat: int) -> frozenset[str]:
        """The nodes, or kinds of node, to which a head-end has no cable, by their names on the cables."""
        if seat in self.isolated_head_ends:
            return frozenset(("head-end", "controller", "gateway"))
        cut = (to for end, to in self.cut_cables if end == seat or to is None)
        return frozenset("head-end" if to is None else f"gateway {to}" for to in cut)

    def why_unreachable(self) -> dict[int, Why]:
        """The reason for each relay that is not reachable. Any other that is dark has a `Why.OUTAGE`."""
        everyone, reachable = range(len(self.relays)), self.reachable()
        if not self.working_head_ends():
            return dict.fromkeys(everyone, Why.HEAD_END_DOWN)
        mesh, down = self.mesh, self.down_relays()
        switched_off = dict.fromkeys(down & self.drained, Why.MAINTENANCE)
        if len(reachable) + len(down) == len(everyone) and down.isdisjoint(mesh.gateways):
            return dict.fromkeys(sorted(down), Why.RELAY_DOWN) | switched_off
        reasons = dict.fromkeys(everyone, Why.CUT_OFF)
        reasons |= dict.fromkeys(
            mesh.hops(self.cut, down.difference(mesh.gateways), drained=self.drained), Why.GATEWAY_DOWN
        )
        reasons |= dict.fromkeys(self._joined(self.cut, down), Why.LOSSY)
        reasons |= dict.fromkeys(down.difference(mesh.gateways), Why.RELAY_DOWN)
        if self.drained:
            but_for_drains = mesh.hops(self.unusable_links(), down - self.drained, self.unfed_gateways())
            reasons |= dict.fromkeys(but_for_drains, Why.MAINTENANCE) | switched_off
        return {relay: why for relay, why in reasons.items() if relay not in reachable}

    def working_controllers(self) -> set[int]:
        """Those that are live and can reach each other."""
        return {c for c, state in enumerate(self.controllers) if state is State.LIVE} - self.isolated

    def has_majority(self) -> bool:
        return 2 * len(self.working_controllers()) > len(self.controllers)

    def _joined(self, down_links: set[Link], down_relays: set[int]) -> Iterable[int]:
        return self.mesh.hops(down_links, down_relays, self.unfed_gateways(), self.drained)

    def _head_ends(self, event: Event, active: int) -> list[int]:
        """If the active one is already lost, the other is taken to have followed it."""
        seats = range(len(self.head_ends))
        working = self.working_head_ends()
        order = sorted(seats, key=lambda s: (s not in working, self.head_ends[s] is State.DEAD, s != active))
        meant = "active" if event.do in ("kill", "pause", "isolate") else "all"
        words: dict[int | str, list[int]] = {"active": order[:1], "standby": order[1:], "all": order}
        names = event.head_ends or (meant,) * event.head_end
        return sorted({s for name in names for s in (words[name] if name in words else [int(name)])})

    def _cables(self, names: Sequence[tuple[int, int | str] | str]) -> list[Cable]:
        if "all" in names:
            seats = range(len(self.head_ends))
            between = [Cable(0, None)] * (len(seats) > 1)
            return between + [Cable(seat, relay) for seat in seats for relay in self.mesh.gateways]
        index, pairs = self.mesh.relay_index, (ends for ends in names if not isinstance(ends, str))
        cables = (Cable(seat, index[to]) if isinstance(to, str) else Cable(0, None) for seat, to in pairs)
        return list(dict.fromkeys(cables))

    def _fit(self, counts: tuple[int, ...]) -> tuple[int, ...]:
        """Viewers able to use more layers than the stream has can use all of them."""
        top = len(self.mesh.layers)
        padded = counts + (0,) * top
        return (*padded[: top - 1], sum(padded[top - 1 :]))

    def _relays(
        self, names: Sequence[str], plan: Plan | None, passed_over: Container[int]
    ) -> tuple[int, ...]:
        index = self.mesh.relay_index
        found = [index[name] for name in names if name in index]
        words = [name for name in names if name not in index]
        if "all" in words:
            return tuple(range(len(self.relays)))
        busiest = (relay for relay in self._busiest(plan) if relay not in passed_over)
        return _with_next(found, busiest, words.count("busiest"))

    def _ways(self, names: Sequence[tuple[str, str] | str], plan: Plan | None) -> tuple[Way, ...]:
        """Links, each in the direction in which it is named. The busiest runs from the parent."""
        if "all" in names:
            return tuple(map(self.mesh.as_listed, self.mesh.links))
        index = self.mesh.relay_index
        found = [(index[ends[0]], index[ends[1]]) for ends in names if not isinstance(ends, str)]
        parents = ((relay, plan.rows[relay].parent) for relay in self._busiest(plan) if plan)
        feeds = ((parent, r) for r, parent in parents if parent is not None and (r, parent) not in found)
        return _with_next(found, feeds, names.count("busiest"))

    def _controllers(self, names: Sequence[int | str], leader: int | None) -> tuple[int, ...]:
        if "all" in names:
            return tuple(range(len(self.controllers)))
        found = [int(name) for name in names if name not in ("leader", "follower")]
        if "leader" in names and leader is not None:
            found.append(leader)
        followers = [c for c, state in enumerate(self.controllers) if state is State.LIVE and c != leader]
        followers.sort(key=lambda c: c in self.isolated)
        return _with_next(found, followers, names.count("follower"))

    def _busiest(self, plan: Plan | None) -> Iterator[int]:
        """Live relays other than gateways, from the most relays below to the fewest."""
        if plan is not None:
            below = relays_below(plan)
            for relay in sorted(range(len(below)), key=lambda relay: -below[relay]):
                if self.relays[relay] is State.LIVE and not self.mesh.relays[relay].gateway:
                    yield relay


def _set(
    each: dict[Way, float], worse: dict[Link, float], ways: Iterable[Way], value: float
) -> dict[Link, float]:
    """Changes `each` in place. Returns a new `worse`, since others keep the old one. Neither holds a 0."""
    worse = dict(worse)
    for a, b in ways:
        each[a, b] = value
        worse[link(a, b)] = max(value, each.get((b, a), 0))
        if not value:
            del each[a, b]
        if not worse[link(a, b)]:
            del worse[link(a, b)]
    return worse


def _with_next(found: list[T], candidates: Iterable[T], count: int) -> tuple[T, ...]:
    """`found` without repeats, then the first `count` candidates that are not among them."""
    chosen = dict.fromkeys(found)
    wanted = len(chosen) + count
    for candidate in candidates if count else ():
        chosen[candidate] = None
        if len(chosen) == wanted:
            break
    return tuple(chosen)
