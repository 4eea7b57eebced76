"""Which backhaul links are not usable, by the mesh file or by what their ends measure.

Backhaul has no weather and no slots to price, and its senders pace themselves (`relay.outlets`). So plans
need to know only which links to avoid. A sender that overruns a link backs off within a second, and the loss
that this causes passes before it is believed.
"""

from collections.abc import Set

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import USABLE_LOSS, Link, Mesh, Way, link_to
from lanterncast.model.score import is_thin, is_usable
from lanterncast.nodes.controller.losses import surely_differs
from lanterncast.nodes.relay.link_loss import LEAST_PACKETS
from lanterncast.protocol.messages.cable import PROMISE_S, LinkState
from lanterncast.protocol.messages.facts import LOSS_STEP

SURE_LOSS = USABLE_LOSS * LOSS_STEP**2
"""Neither rounding nor chance makes a usable link read so high for long."""


class PoorBackhaul:
    def __init__(self, mesh: Mesh) -> None:
        self.links: frozenset[Link] = frozenset()
        self._lossy_since: dict[Way, int | None] = {}
        """For each direction that has been measured, since when it has lost too much, or None."""
        self._believed: set[Way] = set()
        self._measured: dict[Way, LinkState] = {}
        self.take_mesh(mesh)

    def take_mesh(self, mesh: Mesh) -> None:
        self._mesh, self._is_stale = mesh, bool(mesh.backhaul)

    def measure(self, way: Way, state: LinkState | None, frame: int) -> None:
        """Takes the latest word on a speaker, as its listener names it, and that listener."""
        if state and state.loss < 1 and state.packets >= LEAST_PACKETS:
            self._measured[way] = state
            limit = USABLE_LOSS * LOSS_STEP if way in self._believed else SURE_LOSS
            self._lossy_since[way] = (self._lossy_since.get(way) or frame) if state.loss > limit else None
            self._is_stale = True

    def latest_rate(self, way: Way) -> float:
        """Returns the file's loss, or a measurement that chance cannot explain. It is for the operator."""
        speaker, listener = way[0] - ACROSS, way[1]
        filed, state = self._mesh.backhaul_at[listener][speaker].loss_from(speaker), self._measured.get(way)
        return state.loss if state and surely_differs(state, filed) else filed

    def review(self, frame: int, dark: Set[int]) -> bool:
        """Says whether `links` has changed. Loss is believed at once where it may have left a relay dark."""
        if not self._is_stale:
            return False
        mesh, stood_by = self._mesh, frame - self._mesh.radio.frames(PROMISE_S * 2 / 3)
        lossy = {way: since for way, since in self._lossy_since.items() if since is not None}
        self._believed &= lossy.keys()
        self._believed.update(way for way, since in lossy.items() if since <= stood_by or way[1] in dark)
        self._is_stale = len(self._believed) < len(lossy)
        filed = (
            each.name
            for each in mesh.backhaul
            if is_thin(mesh, each) or not (is_usable(mesh, each) or self._is_measured(*each.ends))
        )
        before = self.links
        self.links = frozenset(link_to(listener, speaker) for speaker, listener in self._believed).union(
            filed
        )
        return self.links != before

    def _is_measured(self, a: int, b: int) -> bool:
        """Whether both directions have been found to lose little."""
        return all(self._lossy_since.get(way, 0) is None for way in ((a + ACROSS, b), (b + ACROSS, a)))
