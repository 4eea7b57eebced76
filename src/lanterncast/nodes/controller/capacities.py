"""What backhaul links really carry and how long they take, as their senders find it (`relay.outlets`).

No plan is made for a link that has no way round it, since its sender already does all that can be done.

Invariant: a finding stands only while its sender repeats it. One that restarts has forgotten it, and would
never probe the link again.
"""

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.model.plan import Capacities
from lanterncast.nodes.relay.reports import REFRESH_S
from lanterncast.protocol.messages.cable import CapacityFact
from lanterncast.protocol.messages.facts import NO_LAYER

STANDS_S = 3 * REFRESH_S


class FoundCapacities:
    def __init__(self, mesh: Mesh) -> None:
        self.found: Capacities = ()
        """As of the last `review`. A link counts as its thinner direction, as it does in the mesh file."""
        self.too_thin: frozenset[Link] = frozenset()
        """Those that cannot carry even the base layer, one way or both. They are no way round anything.

        Plans still send it to them, as to a link of one layer, so that their senders can see them recover.
        """
        self.slower: dict[Way, int] = {}
        """The `delay_ms` of the ways that are slower than the mesh file says. A new object at each change."""
        self._stand_frames = mesh.radio.frames(STANDS_S)
        self._latest: dict[Way, CapacityFact] = {}
        self._review_at: int | None = None
        self._mesh, self._has_way_round = mesh, dict[Link, bool]()

    def hear(self, mesh: Mesh, fact: CapacityFact) -> None:
        way = fact.origin, fact.far
        is_sound = 0 <= fact.layers < len(mesh.layers) or fact.layers == NO_LAYER
        is_sound &= fact.far in mesh.backhaul_at.get(fact.origin, ())
        if is_sound and (way not in self._latest or fact.frame > self._latest[way].frame):
            self._latest[way], self._review_at = fact, 0

    def review(self, mesh: Mesh, frame: int) -> None:
        if mesh is not self._mesh:
            self._mesh, self._has_way_round, self._review_at = mesh, {}, 0
        if self._review_at is None or frame < self._review_at:
            return
        since, layers = frame - self._stand_frames, dict[Link, int]()
        standing = [fact for fact in self._latest.values() if fact.frame > since]
        slower = {(fact.origin, fact.far): fact.delay_ms for fact in standing if _is_slower(mesh, fact)}
        self.slower = self.slower if slower == self.slower else slower
        for fact in (fact for fact in standing if fact.layers):
            name, fitting = backhaul_link(fact.origin, fact.far), fact.layers * (fact.layers != NO_LAYER)
            layers[name] = min(fitting, layers.get(name, fitting))
        self.too_thin = frozenset(name for name, fitting in layers.items() if not fitting)
        for name in layers.keys() - self._has_way_round.keys():
            self._has_way_round[name] = mesh.hops(mesh.retired_links | {name}).keys() >= set(name)
        self.found = tuple(
            (name, max(1, n)) for name, n in sorted(layers.items()) if self._has_way_round[name]
        )
        self._review_at = min((fact.frame + self._stand_frames for fact in standing), default=None)


def _is_slower(mesh: Mesh, fact: CapacityFact) -> bool:
    link, frame_ms = mesh.backhaul_at.get(fact.origin, {}).get(fact.far), mesh.radio.frame_ms
    return link is not None and fact.delay_ms > (link.delay_frames(frame_ms) + 1) * frame_ms
