"""The true state of a run, as events have left it. No node sees it.

The launcher and the simulator use it to carry out a scenario, and `audit` to replay one.
"""

import copy
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from enum import Enum

from lanterncast.model.actions import TRANSITIONS, Action, Cable, State
from lanterncast.model.backhaul import USABLE_BASES, Backhaul, backhaul_link
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import USABLE_LOSS, WEAK_LOSS, Link, Mesh, Way, link
from lanterncast.model.notices import Notices

__all__ = ["Action", "Cable", "State", "Why", "World", "asks_of"]


class Why(Enum):
    """Why an access point is dark. All but the last make it unreachable."""

    HEAD_END_DOWN = "head-end down"
    GATEWAY_DOWN = "gateway down"
    RELAY_DOWN = "relay down"
    CUT_OFF = "cut off"
    LOSSY = "lossy"
    MAINTENANCE = "maintenance"
    """Its relay is drained and off, or new and not yet on, or every path to it leads through such a one."""
    OUTAGE = "outage"


def asks_of(counts: Sequence[int], default: int) -> int:
    """The most layers that any of these viewers can use, or `default` if there are none."""
    return max((layers for layers, count in enumerate(counts, start=1) if count), default=default)


def repositioned(point_ids: Sequence[str | None], here: Collection[str]) -> tuple[str | None, ...]:
    """Those who stay keep their positions, those who have left leave gaps, and newcomers come last."""
    staying = set(here).intersection(point_ids)
    return (
        *(name if name in staying else None for name in point_ids),
        *(n for n in here if n not in staying),
    )


def _admit_none(mesh: Mesh) -> Mesh:
    raise UserError("a running cluster cannot add relays or links. That takes `setup` and a restart")


class World:
    def __init__(
        self, mesh: Mesh, controllers: int = 3, usable_loss: float = USABLE_LOSS, head_ends: int = 1
    ) -> None:
        self.mesh = mesh
        self.admit: Callable[[Mesh], Mesh] = _admit_none
        """Finds room for a mesh's last revision, or raises UserError."""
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
        self.drained_by_order: set[int] = set()
        """The others are drained only for as long as they are removed."""
        self.unstarted: set[int] = set()
        """Added relays that have yet to be given a site configuration. They count as dead."""
        self.least_mbps = dict(mesh.least_mbps)
        """By access point, the guarantees in force."""
        self.guaranteed: set[str] = set()
        """The ids of those that were ordered. Only a mesh file with a new, higher rate replaces one."""
        self.notices: Notices = ()
        self.clock: Callable[[], float] = time.time
        """Notices end by it."""
        self.cut: set[Link] = set()
        """Like every set of links here, it has both kinds (`model.backhaul`)."""
        self._taken_down: set[Link] = set()
        self.unbuilt: frozenset[Link] = frozenset()
        """Added links whose epoch has yet to begin. Only a record can tell."""
        self.unplugged: frozenset[int] = frozenset()
        """Likewise, the gateways that are none in the epoch on the air."""
        self._cabled: frozenset[int] = frozenset()
        self._loss: dict[Link, float] = dict(mesh.link_loss)
        self._bursts: dict[Link, float] = {}
        self._given: dict[str, dict[Link, float]] = {}
        """Copies of those, which others keep. A squall's thousand changes then cost only one."""
        self.way_loss: dict[Way, float] = dict(mesh.way_loss)
        self.way_bursts: dict[Way, float] = {}
        """As `loss` and `bursts`, for each direction of a link on the air."""
        self.backhaul_loss: dict[Way, float] = {}
        self.backhaul_bursts: dict[Way, float] = {}
        self.throttled: dict[Link, float] = {}
        """The Mbps that each throttled backhaul link really carries."""
        self._too_lossy = {ends for ends, rate in mesh.link_loss if rate > usable_loss}
        self.blocked: frozenset[Link] = frozenset()
        """Links in the middle of bursts so long that they count as cut. Only a record can tell."""
        self.viewers: dict[int, tuple[int, ...]] = {}
        """The scripted counts at each access point that an event has named."""
        self.point_ids: dict[int, tuple[str | None, ...]] = {}
        """For each relay whose access points an `apply` has changed, as `point_ids_at` gives them."""
        self._reachable: frozenset[int] | None = None
        self.changed_at = 0.0
        """The `at` of the last action that may have changed who is reachable."""
        self._take_backhaul(mesh.backhaul)

    @property
    def gateways(self) -> frozenset[int]:
        """Those in force: the mesh's, and any that it has lost but whose cables are still in."""
        return frozenset(self.mesh.gateways) - self.mesh.retired | self._cabled

    def keep_cabled(self, relays: frozenset[int]) -> None:
        """These are gateways until the next call, whatever mesh is applied."""
        before, self._cabled = self.gateways, relays
        if self.gateways != before:
            self._reachable = None

    @property
    def loss(self) -> dict[Link, float]:
        """The rate on each link that loses anything, in its worse direction. Each change makes a new one."""
        return self._give("loss", self._loss)

    @property
    def bursts(self) -> dict[Link, float]:
        """Likewise, the longer `burst_ms` of each of those that loses in bursts."""
        return self._give("bursts", self._bursts)

    def _give(self, name: str, own: dict[Link, float]) -> dict[Link, float]:
        if name not in self._given:
            self._given[name] = own.copy()
        return self._given[name]

    @property
    def head_end(self) -> State:
        """The state of the one that is best off."""
        return min(self.head_ends, key=list(State).index)

    def apply(self, action: Action) -> None:
        links = self.mesh.links if action.links is None else action.links
        match action.do:
            case "viewers":
                self.viewers[action.access_point] = action.counts
                return
            case "hand_over":
                return
            case "notice":
                self.notices = action.notices
                return
            case "apply":
                self._take_mesh(action.mesh or self.mesh)
            case "guarantee":
                self.least_mbps[action.access_point] = action.least_mbps
                self.least_mbps = {point: mbps for point, mbps in self.least_mbps.items() if mbps}
                (self.guaranteed.add if action.least_mbps else self.guaranteed.discard)(action.ap)
                return
            case "drain":
                self.drained.update(action.drains)
                self.drained_by_order.update(() if action.is_works else action.drains)
            case "undrain":
                self.drained.difference_update(action.drains)
                self.drained_by_order.difference_update(action.drains)
            case "cut":
                self.cut.update(links)
                self.cut_cables.update(action.cables)
            case "mend":
                self.cut.difference_update(links)
                self._taken_down.difference_update(links)
                self.cut_cables.difference_update(action.cables)
            case "loss":
                ways, across = (links, ()) if action.links is None else action.ends_by_kind()
                if not action.is_one_way:
                    ways, across = (
                        [w for ends in some for w in (ends, ends[::-1])] for some in (ways, across)
                    )
                burst_ms, self._given = action.rate and action.burst_ms, {}
                _set(self.way_loss, self._loss, ways, action.rate, link)
                _set(self.way_bursts, self._bursts, ways, burst_ms, link)
                _set(self.backhaul_loss, self._loss, across, action.rate, backhaul_link)
                _set(self.backhaul_bursts, self._bursts, across, burst_ms, backhaul_link)
                self._too_lossy.difference_update(links)
                self._too_lossy.update(ends for ends in links if self._loss.get(ends, 0) > self.usable_loss)
            case "throttle":
                self.throttled = {name: mbps for name, mbps in self.throttled.items() if name not in links}
                self.throttled |= dict.fromkeys(links, action.mbps) if action.mbps else {}
            case "isolate":
                self.isolated.update(action.controllers)
                self.isolated_head_ends.update(action.head_ends)
            case "rejoin":
                self.isolated.difference_update(action.controllers)
                self.isolated_head_ends.difference_update(action.head_ends)
            case verb:
                _, after = TRANSITIONS[verb]
                self.unstarted.difference_update(action.relays)
                for relay in action.relays:
                    self.relays[relay] = after
                    if action.misconfigured:
                        self.misconfigured.add(relay)
                    elif verb == "kill":
                        self.misconfigured.discard(relay)
                for controller in action.controllers:
                    self.controllers[controller] = after
                for head_end_index in action.head_ends:
                    self.head_ends[head_end_index] = after
        self._reachable, self.changed_at = None, action.at

    def point_ids_at(self, relay: int) -> tuple[str | None, ...]:
        """The ids of a relay's access points, by their positions there. One that has left leaves a gap."""
        points = self.mesh.access_points
        return self.point_ids.get(relay) or tuple(
            points[point].id for point in self.mesh.access_points_at[relay]
        )

    def asks_by_position(self, relay: int) -> tuple[int, ...]:
        """What each of those asks for while it has no viewers, without the gaps."""
        points, index = self.mesh.access_points, self.mesh.access_point_index
        return tuple(points[index[name]].asks for name in self.point_ids_at(relay) if name is not None)

    def _take_mesh(self, mesh: Mesh) -> None:
        """New roofs are off. Viewers follow their access point, as does a guarantee that was ordered."""
        self.unstarted.update(range(len(self.relays), len(mesh.relays)))
        self._taken_down |= self.cut & self.mesh.retired_links
        self.relays += [State.DEAD] * (len(mesh.relays) - len(self.relays))
        for revision in mesh.revisions[len(self.mesh.revisions) :]:
            for way, rate in revision.losses:
                self.apply(Action("loss", links=(link(*way),), rate=rate, ways=(way,)))
            self._take_backhaul(revision.backhaul)
        old, index = self.mesh.access_points, mesh.access_point_index
        for relay in {point.relay for point in set(old) ^ set(mesh.access_points)}:
            point_ids, here = (
                self.point_ids_at(relay) if relay < len(self.mesh.relays) else (),
                [mesh.access_points[p].id for p in mesh.access_points_at[relay]],
            )
            self.point_ids[relay] = repositioned(point_ids, here)
        moves = {before: index[point.id] for before, point in enumerate(old) if point.id in index}
        self.guaranteed.intersection_update(index)
        least = dict(mesh.least_mbps)
        for before, after in moves.items():
            was, filed, standing = old[before], least.get(after, 0), self.least_mbps.get(before, 0)
            if filed == was.least_mbps or (was.id in self.guaranteed and filed <= standing):
                least[after] = standing
            else:
                self.guaranteed.discard(was.id)
        self.least_mbps = {point: mbps for point, mbps in least.items() if mbps}
        self.mesh, self.viewers = mesh, {moves[p]: counts for p, counts in self.viewers.items() if p in moves}

    def _take_backhaul(self, links: Iterable[Backhaul]) -> None:
        """Gives these links the losses of their file."""
        for each in links:
            for way in (each.ends, each.ends[::-1]):
                self.apply(
                    Action("loss", links=(each.name,), rate=each.loss_from(way[0]), backhaul_ways=(way,))
                )

    def copy(self) -> "World":
        twin = copy.copy(self)
        vars(twin).update((k, v.copy()) for k, v in vars(self).items() if isinstance(v, list | set | dict))
        return twin

    def follow(self, later: "World") -> None:
        """Takes over the state of a `copy`. As with `apply`, only a change makes a new `reachable`."""
        later._reachable = self._reachable
        if vars(later) | (ignored := {"viewers": None, "_given": None}) != vars(self) | ignored:
            later._reachable = None
        vars(self).update(vars(later))

    def block(self, links: Iterable[Link]) -> None:
        self.blocked, self._reachable = frozenset(links), None

    def build_all_but(self, links: frozenset[Link], gateways: frozenset[int] = frozenset()) -> None:
        self.unbuilt, self.unplugged, self._reachable = links, gateways, None

    def asks(self, access_point: int) -> int:
        """What an access point asks for on behalf of its scripted viewers."""
        return asks_of(self.viewers.get(access_point, ()), self.mesh.access_points[access_point].asks)

    def can_restart(self, relay: int) -> bool:
        return self.relays[relay] is State.DEAD and relay not in self.unstarted | self.mesh.retired

    def down_relays(self) -> set[int]:
        return {
            relay for relay, state in enumerate(self.relays) if state is not State.LIVE
        } | self.misconfigured

    def removed_links(self) -> frozenset[Link]:
        """One that an `apply` puts back is still among them until it is mended."""
        return self.mesh.retired_links | self._taken_down

    def unusable_links(self) -> set[Link]:
        return self._too_lossy.union(self.cut, self.blocked, self.unbuilt, self.thin_backhaul())

    def thin_backhaul(self) -> list[Link]:
        """The backhaul links that carry too little to be usable. They are not weak either."""
        least, real = USABLE_BASES * self.mesh.layers[0].mbps, self.throttled
        return [
            each.name for each in self.mesh.backhaul if min(each.mbps, real.get(each.name, least)) < least
        ]

    def weak_links(self) -> set[Link]:
        weak = {ends for ends in self._too_lossy if self._loss[ends] <= WEAK_LOSS}
        return weak.difference(self.cut, self.blocked, self.unbuilt, self.thin_backhaul())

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
        live = (head_end_index for head_end_index, state in enumerate(self.head_ends) if state is State.LIVE)
        return [head_end_index for head_end_index in live if head_end_index not in self.isolated_head_ends]

    def unfed_gateways(self) -> set[int]:
        """Those with no cable left from a working head-end."""
        working, cut = self.working_head_ends(), self.cut_cables
        gateways = self.gateways.union(self.mesh.gateways)
        unfed = {
            relay
            for relay in gateways
            if all(Cable(head_end_index, relay) in cut for head_end_index in working)
        }
        return unfed | self.unplugged

    def cut_off_from(self, head_end_index: int) -> frozenset[str]:
        """The nodes, or kinds of node, to which a head-end has no cable, by their names on the cables."""
        if head_end_index in self.isolated_head_ends:
            return frozenset(("head-end", "controller", "gateway"))
        cut = (to for end, to in self.cut_cables if end == head_end_index or to is None)
        return frozenset("head-end" if to is None else f"gateway {to}" for to in cut)

    def why_unreachable(self) -> dict[int, Why]:
        """The reason for each relay that is not reachable. Any other that is dark has a `Why.OUTAGE`."""
        everyone, reachable = range(len(self.relays)), self.reachable()
        if not self.working_head_ends():
            return dict.fromkeys(everyone, Why.HEAD_END_DOWN)
        mesh, down, cut = self.mesh, self.down_relays(), self.cut | self.unbuilt
        gateways = self.gateways.union(mesh.gateways) - self.unplugged
        switched_off = dict.fromkeys(down & (idle := self.drained | self.unstarted), Why.MAINTENANCE)
        if len(reachable) + len(down) == len(everyone) and down.isdisjoint(gateways):
            return dict.fromkeys(sorted(down), Why.RELAY_DOWN) | switched_off
        reasons = dict.fromkeys(everyone, Why.CUT_OFF)
        reasons |= dict.fromkeys(
            mesh.hops(cut, down - gateways, self.unplugged, self.drained, gateways), Why.GATEWAY_DOWN
        )
        reasons |= dict.fromkeys(self._joined(cut, down), Why.LOSSY)
        reasons |= dict.fromkeys(down - gateways, Why.RELAY_DOWN)
        if idle:
            but_for_drains = mesh.hops(
                self.unusable_links(), down - idle, self.unfed_gateways(), (), gateways
            )
            reasons |= dict.fromkeys(but_for_drains, Why.MAINTENANCE)
            reasons |= dict.fromkeys(but_for_drains.keys() & self.with_a_way_round(), Why.CUT_OFF)
            reasons |= switched_off
        return {relay: why for relay, why in reasons.items() if relay not in reachable}

    def with_a_way_round(self) -> Collection[int]:
        """Those whom the drains would leave a path if nothing had failed. No drain is to blame for them."""
        mesh, off = self.mesh, self.down_relays() & (self.drained | self.unstarted)
        never_usable = World(mesh).unusable_links().union(mesh.retired_links, self.unbuilt)
        return mesh.hops(never_usable, off | mesh.retired, self.unplugged, self.drained, self.gateways)

    def working_controllers(self) -> set[int]:
        """Those that are live and can reach each other."""
        return {c for c, state in enumerate(self.controllers) if state is State.LIVE} - self.isolated

    def has_majority(self) -> bool:
        return 2 * len(self.working_controllers()) > len(self.controllers)

    def _joined(self, down_links: set[Link], down_relays: set[int]) -> Iterable[int]:
        return self.mesh.hops(down_links, down_relays, self.unfed_gateways(), self.drained, self.gateways)


def _set(
    each: dict[Way, float],
    worse: dict[Link, float],
    ways: Iterable[Way],
    value: float,
    name: Callable[[int, int], Link],
) -> None:
    """Neither holds a 0."""
    for a, b in ways:
        each[a, b] = value
        worse[name(a, b)] = max(value, each.get((b, a), 0))
        if not value:
            del each[a, b]
        if not worse[name(a, b)]:
            del worse[name(a, b)]
