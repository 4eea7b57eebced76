"""The wait between two set-ups of a network whose nodes are restarted one by one.

Nodes of different set-ups refuse each other, so their quorums share nobody and their plans may collide.

Invariant: a set-up commits its first plan only once the one before it is off the air. Every quorum of that
one has a head-end in it, and all its air comes from its gateways. So each of those must have come back in the
new set-up, or have been taken out of it and stopped dialling. Their relays then fall silent by themselves.
"""

from collections.abc import Collection, Set

from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import CONTROLLER, GATEWAY, HEAD_END, Commit, HeadEndStatus, kind_of
from lanterncast.video.stream.picture import MOST_DELAY_S

FADING_S = MOST_DELAY_S + 1
"""A relay sends for at most the delay after its last word from a gateway."""


class Turnover:
    def __init__(
        self, run_id: str, head_ends: int, mesh: Mesh, former: Collection[str], has_moved: bool = False
    ) -> None:
        """`former` are the ids of the gateways of earlier set-ups.

        `has_moved`: most controllers have been replaced, so the old ones' store and callers may be elsewhere.
        """
        self.awaited: list[str] = []
        """Who has yet to be restarted or stopped, in words."""
        self._run_id, self._has_moved = run_id, has_moved
        self._head_ends = [f"{HEAD_END} {head_end_index}" for head_end_index in range(head_ends)]
        self._mesh, self._former = mesh, former
        self._clear_s: float | None = None

    def hear(self, status: HeadEndStatus) -> None:
        """A set-up that has been on the air has had all its gateways back, whatever the store says."""
        if status.has_aired:
            self._former = ()

    def holds(self, newest: Commit | None, reached: Set[str], strangers: Set[str], now_s: float) -> bool:
        """Whether a controller that has read this commit must not lead yet.

        It has `reached` some nodes of its own set-up, and `strangers` have dialled since the last call.
        """
        if newest and newest.run_id == self._run_id:
            return False
        # An empty store alone shows no change.
        needed = self._needed(newest) if newest or self._has_moved else {}
        self.awaited = sorted(words for name, words in needed.items() if name not in reached)
        self.awaited += sorted(f"the former {name}" for name in strangers if kind_of(name) != CONTROLLER)
        if self.awaited or (needed and self._clear_s is None):
            self._clear_s = now_s + FADING_S
        return self._clear_s is not None and now_s < self._clear_s

    def _needed(self, newest: Commit | None) -> dict[str, str]:
        """Returns each in words, by its cable's name.

        The gateways are those of the stored mesh. One that `apply` has added may never have been started, so
        it counts only where the city has no other.
        """
        mesh = newest.orders.mesh_in(self._mesh) if newest else self._mesh
        standing = set(mesh.gateways) - mesh.retired
        ids = {r: mesh.relays[r].id for r in standing.intersection(founding(mesh).gateways) or standing}
        veterans = {f"{GATEWAY} {r}": f"{GATEWAY} {name}" for r, name in ids.items() if name in self._former}
        return {name: name for name in self._head_ends} | veterans
