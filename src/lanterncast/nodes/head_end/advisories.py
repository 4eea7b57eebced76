"""What the head-end has every stamp say of the operator's orders (`messages.stamps`)."""

from collections.abc import Sequence

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import PROMISE_S, STEADY_S, Advisory, Commit


class Advisories:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._frames = mesh, mesh.radio.frames
        self._commits: Sequence[Commit] = ()
        self._drained: frozenset[int] = frozenset()
        self._troubled_until = self._ordered_until = 0

    def at(
        self, frame: int, commits: Sequence[Commit], *, rescuing: bool, has_notices: bool
    ) -> Advisory | None:
        """`commits` are those of the running epoch, and of each that is stamped to follow it."""
        if commits != self._commits:
            if self._commits:
                self._compare(frame, self._commits[-1], commits[-1])
            self._commits, self._drained = commits, frozenset().union(*(c.plan.drained for c in commits))
        if rescuing:
            self._troubled_until = frame + self._frames(PROMISE_S)
        is_troubled, is_ordered = frame < self._troubled_until, frame < self._ordered_until
        advisory = Advisory(self._drained, is_troubled, is_ordered, has_notices=has_notices)
        return None if advisory == Advisory() else advisory

    def _compare(self, frame: int, before: Commit, after: Commit) -> None:
        """What is switched off for maintenance has not failed."""
        if after.orders.contents != before.orders.contents:
            self._ordered_until = frame + self._frames(STEADY_S)
        elif lost := after.down_links - before.down_links:
            lost -= after.orders.mesh_in(self._mesh).retired_links
            if any(map(after.plan.drained.isdisjoint, lost)):
                self._troubled_until = frame + self._frames(PROMISE_S)
