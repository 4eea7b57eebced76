"""The relays that may have died with their neighbours, as in a power cut, though nobody has lost them.

Only the rim of a dead district can be reported. Its inside looks sound, and lossy links, whose silence proves
nothing, keep it within reach. So while several neighbours are dead, a relay is *missing* if it has been
silent since a relay above it in the tree died, or since it lost its last usable path. One that its neighbours
still hear is not, since a relay that is soon fed by another may have nothing to say.

Invariant: any later sign of life clears a relay, and every relay that lives keeps reporting.
"""

from collections.abc import Mapping, Set

from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.links import WITNESSES
from lanterncast.nodes.relay.neighbours import NEWS_S

DEAD_NEIGHBOURS = 4
"""So many that each have a dead neighbour are no coincidence."""
REVIEW_S = 0.1


class Missing:
    def __init__(self, beliefs: Beliefs) -> None:
        self.since: dict[int, int] = {}
        """For each, the frame from which a sign of life would clear it."""
        self.found_at: int | None = None
        """When some were last new on usable paths, where a plan could lean on them."""
        self.orphans: set[int] = set()
        """Those that the plan feeds from the dead. Whoever else they seem to hear may be dead too."""
        self._beliefs, self._frames = beliefs, beliefs.mesh.radio.frames
        self._usable: Set[int] = frozenset(range(len(beliefs.word_at)))
        self._on_paths = set[int]()
        self._cleared_at = 0

    def on_paths(self) -> set[int]:
        """Returns those that usable links reach."""
        has_lived = self._beliefs.links.has_lived
        return {
            relay for relay, at in self.since.items() if relay in self._usable and not has_lived(relay, at)
        }

    def clear_the_heard(self, frame: int) -> None:
        """Call in every frame."""
        if self.since and frame >= self._cleared_at + self._frames(REVIEW_S):
            self.since = {relay: at for relay, at in self.since.items() if not self._is_heard(relay, at)}
            self._cleared_at = frame

    def review(self, frame: int, plan: Plan, usable: Set[int]) -> None:
        """Call when the newest plan or the links have changed. `usable` are those that usable links reach."""
        before, self._usable, self.orphans = self._usable, usable, set()
        mesh, dead = self._beliefs.mesh, self._beliefs.links.deaths()
        together = [relay for relay in dead if not dead.keys().isdisjoint(mesh.joined_to[relay])]
        if len(together) >= DEAD_NEIGHBOURS:
            if usable is not before:
                self.since = dict.fromkeys(set(before) - usable, frame) | self.since
            for relay in sorted({*together, *dead.keys() & mesh.gateways}):
                self._add_those_below(relay, self._death_frame(relay, dead), plan)
                self.orphans.update(r for r in mesh.joined_to[relay] if plan.rows[r].parent == relay)
        earlier, self._on_paths = self._on_paths, self.on_paths()
        if not self._on_paths <= earlier.union(dead):
            self.found_at = frame

    def _death_frame(self, relay: int, dead: Mapping[int, int]) -> int:
        """A neighbour that was missed just before it died with it."""
        dates = (dead.get(near, dead[relay]) for near in (relay, *self._beliefs.mesh.joined_to[relay]))
        return min(at for at in dates if at >= dead[relay] - self._frames(NEWS_S))

    def _add_those_below(self, dead: int, since: int, plan: Plan) -> None:
        """One that has spoken would have named those that it lost, so the search ends there."""
        neighbours, word_at, feeders = self._beliefs.mesh.joined_to, self._beliefs.word_at, [dead]
        for feeder in feeders:
            feeders += (r for r in neighbours[feeder] if plan.rows[r].parent == feeder and word_at[r] < since)
        self.since |= {r: since for r in feeders[1:] if r not in self.since and not self._is_heard(r, since)}

    def _is_heard(self, relay: int, since: int) -> bool:
        links = self._beliefs.links
        return links.has_lived(relay, since) or links.count_hearers(relay, since) >= WITNESSES
