"""Who could be reached from each frame on, and why the others could not.

An event other than a change of loss is followed by a search of the city, once for all those of its frame.
A change of loss costs only what it touches (`forest`).
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable

from lanterncast.model.mesh import WEAK_LOSS, Link
from lanterncast.model.world import Why, World
from lanterncast.tools.audit.forest import Forest, unless_drained
from lanterncast.tools.audit.spans import Steps
from lanterncast.tools.audit.weather import LinkLoss


class Reach:
    """It follows a world that its caller changes."""

    def __init__(self, world: World, fickle: Collection[Link]) -> None:
        """`fickle` has every link that a change of loss or a burst will ever make unusable."""
        self._world, self._fickle = world, fickle
        self.unusable = World(world.mesh).unusable_links()
        self._hopeless: set[Link] = set()
        """Those of them that are not even weak."""
        self._out: set[Link] = set()
        """Those that would be unusable with no loss."""
        self._touched: set[Link] | None = None
        """The links that have changed since `settle`, or None if anything may have."""
        self._down: set[int] = set()
        self._idle: set[int] = set()
        self._gateways: frozenset[int] = frozenset()
        self._usable_paths = self._weak_paths = self._undrained_paths = self._grow((), (), ())
        self._causes: dict[int, Why] | None = None
        self._ways_round: Collection[int] | None = None
        self._now: dict[int, tuple[Why, bool]] = {}
        self.reasons: dict[int, list[tuple[int, Why]]] = defaultdict(lambda: [(0, Why.OUTAGE)])
        """For each relay that was ever unreachable, why it would be dark from each frame on."""
        self.weakly: dict[int, Steps] = defaultdict(list)
        """Likewise, whether only weak links reached it."""

    def review(self) -> list[Link]:
        """Call after any change but of loss and bursts. Returns the links that became usable or unusable."""
        world, self._touched = self._world, None
        self._out = world.cut.union(world.unbuilt, world.thin_backhaul())
        now = world.unusable_links()
        flipped, self.unusable = list(now ^ self.unusable), now
        return flipped

    def weigh(self, links: Iterable[Link]) -> list[Link]:
        """Call after these have changed their loss, or been blocked or cleared. It returns the same."""
        world, flipped = self._world, []
        for ends in links:
            is_out = ends in self._out or ends in world.blocked
            rate = 2 if is_out else LinkLoss.of(world, ends).rate
            is_unusable = rate > world.usable_loss
            is_hopeless = is_unusable and rate > WEAK_LOSS
            if is_unusable != (ends in self.unusable):
                flipped.append(ends)
            elif is_hopeless == (ends in self._hopeless):
                continue
            (self.unusable.add if is_unusable else self.unusable.discard)(ends)
            (self._hopeless.add if is_hopeless else self._hopeless.discard)(ends)
            if self._touched is not None:
                self._touched.add(ends)
        return flipped

    def settle(self, frame: int) -> None:
        """Call after the last change of a frame."""
        changed: Iterable[int] = ()
        if self._touched is None:
            self._search()
            changed = range(len(self._world.relays))
        elif self._touched:
            forests = {self._usable_paths, self._weak_paths, self._undrained_paths}
            changed = set[int]().union(*(forest.update(self._touched) for forest in forests))
        self._touched = set()
        for relay in changed:
            is_reached = relay in self._usable_paths
            why, is_weak = (
                (Why.OUTAGE, False) if is_reached else (self._why(relay), relay in self._weak_paths)
            )
            was, was_weak = self._now.get(relay, (Why.OUTAGE, False))
            if why != was:
                self.reasons[relay].append((frame, why))
            if is_weak != was_weak:
                self.weakly[relay].append((frame, is_weak))
            self._now[relay] = why, is_weak

    def _search(self) -> None:
        world = self._world
        self._hopeless, self._causes, self._ways_round = self.unusable - world.weak_links(), None, None
        self._down, self._idle = down, idle = world.down_relays(), world.drained | world.unstarted
        self._gateways = world.gateways.union(world.mesh.gateways)
        self._usable_paths = self._grow(self.unusable, down, world.drained)
        has_weak = bool(self._fickle) or self._hopeless != self.unusable
        self._weak_paths = self._grow(self._hopeless, down, world.drained) if has_weak else self._usable_paths
        self._undrained_paths = self._grow(self.unusable, down - idle, ()) if idle else self._usable_paths

    def _grow(self, barred: Container[Link], down: Container[int], drained: Container[int]) -> Forest:
        world = self._world
        return Forest(
            world.mesh,
            self._gateways - world.unfed_gateways(),
            barred,
            down,
            unless_drained(drained),
            self._fickle,
        )

    def _why(self, relay: int) -> Why:
        """It is not reachable."""
        world = self._world
        if not world.working_head_ends():
            return Why.HEAD_END_DOWN
        if relay in self._down and relay in self._idle:
            return Why.MAINTENANCE
        if relay in self._undrained_paths:
            if self._ways_round is None:
                self._ways_round = world.with_a_way_round()
            return Why.CUT_OFF if relay in self._ways_round else Why.MAINTENANCE
        gateways = self._gateways - world.unplugged
        if relay in self._down and relay not in gateways:
            return Why.RELAY_DOWN
        if self._causes is None:  # No loss can change these.
            hops, cut, down, drained = world.mesh.hops, world.cut | world.unbuilt, self._down, world.drained
            uncut = hops(cut, down - gateways, world.unplugged, drained, gateways)
            fed = hops(cut, down, world.unfed_gateways(), drained, world.gateways)
            self._causes = dict.fromkeys(uncut, Why.GATEWAY_DOWN) | dict.fromkeys(fed, Why.LOSSY)
        return self._causes.get(relay, Why.CUT_OFF)
