"""What backhaul links really carry, by what their senders have found (`relay.outlets`).

No plan is made for a link that has no way round it, since its sender already does all that can be done.

Invariant: a finding stands only while its sender repeats it. One that restarts has forgotten it, and would
never probe the link again.
"""

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.model.plan import Capacities
from lanterncast.nodes.relay.reports import REFRESH_S
from lanterncast.protocol.messages.cable import CapacityFact

STANDS_S = 3 * REFRESH_S


class FoundCapacities:
    def __init__(self, mesh: Mesh) -> None:
        self.found: Capacities = ()
        """As of the last `review`. A link counts as its thinner direction, as it does in the mesh file."""
        self._stand_frames = mesh.radio.frames(STANDS_S)
        self._latest: dict[Way, CapacityFact] = {}
        self._review_at: int | None = None
        self._mesh, self._has_way_round = mesh, dict[Link, bool]()

    def hear(self, mesh: Mesh, fact: CapacityFact) -> None:
        way = fact.origin, fact.far
        is_sound = fact.far in mesh.backhaul_at.get(fact.origin, ()) and 0 <= fact.layers < len(mesh.layers)
        if is_sound and (way not in self._latest or fact.frame > self._latest[way].frame):
            self._latest[way], self._review_at = fact, 0

    def review(self, mesh: Mesh, frame: int) -> None:
        if self._review_at is None or frame < self._review_at:
            return
        if mesh is not self._mesh:
            self._mesh, self._has_way_round = mesh, {}
        since, layers = frame - self._stand_frames, dict[Link, int]()
        standing = [fact for fact in self._latest.values() if fact.layers and fact.frame > since]
        for fact in standing:
            name = backhaul_link(fact.origin, fact.far)
            layers[name] = min(fact.layers, layers.get(name, fact.layers))
        for name in layers.keys() - self._has_way_round.keys():
            self._has_way_round[name] = mesh.hops(mesh.retired_links | {name}).keys() >= set(name)
        self.found = tuple(each for each in sorted(layers.items()) if self._has_way_round[each[0]])
        self._review_at = min((fact.frame + self._stand_frames for fact in standing), default=None)
