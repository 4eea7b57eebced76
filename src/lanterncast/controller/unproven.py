"""Where to give up repairing and fall back to the base layer (`planner.local.fallback`), and for how long.

A repair routes round the failures that have been reported, and a dark district reports slowly, so one repair
may only uncover the need for the next. A fallback needs no reports, and costs its district the upper layers.

The rule: a relay is *unproven* from when it is stranded, comes back within reach or says that it is dark,
until it reports video. If it is still without video when only the time for a fallback is left, the unproven
relays fall back, until they are all proven.

Invariant: this only chooses between valid plans, so a wrong guess costs time or quality and nothing else.
"""

from collections.abc import Set

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.recovery import PROMISE_S, patience_frames
from lanterncast.model.mesh import Mesh
from lanterncast.model.score import heard_layers, received_layers
from lanterncast.wire.cable import DARK_S, Commit

HOPELESS_S = 3 * PROMISE_S
"""A relay that nothing can serve must not keep its neighbours on the base layer."""


class Unproven:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._since: dict[int, int] = {}
        self._quiet_from: dict[int, int] = {}
        """One that lost video too briefly to say so owes no report: with no more bad news it is proven."""
        self._doubted_at: dict[int, int] = {}
        """Only video later than this is proof."""
        self._reachable: Set[int] = frozenset()
        self._owed: Set[int] = frozenset()
        """Those with access points that usable links reach."""
        self._stranded: Set[int] = frozenset()
        self._cut_off_by_loss: frozenset[int] = frozenset()
        self._seen: tuple[object, ...] = ()
        self._flowing_since = 0
        self.waiting: Set[int] = frozenset()
        """The unproven relays that have not been given up."""

    @property
    def anyone_stranded(self) -> bool:
        return not self._stranded.isdisjoint(self._owed)

    @property
    def anyone_unheard(self) -> bool:
        """Whether a relay that is within reach has yet to say anything, as when the mesh is lighting up."""
        return any(
            r not in self._beliefs.video_at and r not in self._beliefs.dark_since for r in self.waiting
        )

    def district(self, frame: int, newest: Commit, *, stamping: bool) -> frozenset[int]:
        """The relays that should be in a fallback now. `stamping`: the head-end is running some epoch."""
        beliefs = self._beliefs
        if not stamping or frame - beliefs.fed_frame > self._frames(DARK_S):
            self._flowing_since = frame
        self._survey(frame, newest)
        for relay in self._owed & beliefs.dark_since.keys():
            self._doubted_at[relay] = beliefs.dark_since[relay]
            self._doubt(relay, frame)
        for relay in self._stranded & self._owed:
            self._doubt(relay, frame)
        self._since = {r: since for r, since in self._since.items() if not self._proven(r, frame)}
        hopeless_before = frame - self._frames(HOPELESS_S)
        self.waiting = waiting = {relay for relay, since in self._since.items() if since > hopeless_before}
        due = frame - patience_frames(self._mesh.radio, newest.lease_frames)
        overdue = {relay for relay in waiting & self._owed if self._dark_from(relay, frame) <= due}
        district = newest.district | self._cut_off_by_loss
        if any(district.isdisjoint((relay, *self._mesh.neighbours[relay])) for relay in overdue):
            return district | self._with_dependants(frame, newest)
        return district if self._cut_off_by_loss or district & waiting else frozenset()

    def _survey(self, frame: int, newest: Commit) -> None:
        mesh, links = self._mesh, self._beliefs.links
        seen = (links.broken, links.losses.unusable, newest.plan.epoch)
        if seen == self._seen:
            return
        self._seen = (links.broken, set(links.losses.unusable), newest.plan.epoch)
        reachable = mesh.hops(links.broken).keys()
        usable = (
            mesh.hops(links.broken | links.losses.unusable).keys() if links.losses.unusable else reachable
        )
        heard = heard_layers(mesh, newest.plan, links.broken, most=1)
        stranded = {relay for relay in reachable if not heard[relay]}
        for relay in (self._reachable - reachable) | (stranded - self._stranded):
            self._doubted_at[relay] = frame
        for relay in (reachable - self._reachable) | (stranded - self._stranded):
            self._doubt(relay, frame)
        self._reachable, self._stranded = frozenset(reachable), stranded
        self._owed = {relay for relay in usable if mesh.access_points_at[relay]}
        # Such relays are served at nobody's cost, unless they are most of the city. Few reports leave it.
        self._cut_off_by_loss = frozenset(reachable - usable if 2 * len(usable) < len(reachable) else ())

    def _doubt(self, relay: int, frame: int) -> None:
        self._since.setdefault(relay, frame)
        self._quiet_from[relay] = frame

    def _proven(self, relay: int, frame: int) -> bool:
        quiet_frames = frame - self._quiet_from[relay]
        if relay not in self._reachable or quiet_frames > self._frames(PROMISE_S):
            return True
        return quiet_frames > 0 and self._beliefs.video_at.get(relay, -1) > self._doubted_at.get(relay, -1)

    def _dark_from(self, relay: int, frame: int) -> int:
        """The frame from which a relay that is evidently without video has been waiting for it."""
        if relay in self._stranded:
            return self._since[relay]
        said = self._beliefs.dark_since.get(relay)
        if said is None:
            return frame + 1
        return max(said, self._since[relay] - self._frames(DARK_S), self._flowing_since)

    def _with_dependants(self, frame: int, newest: Commit) -> frozenset[int]:
        """The unproven relays, with those that get their video through one that says it is dark."""
        mesh = self._mesh
        behind = mesh.links_at(self.waiting & self._beliefs.dark_since.keys())
        before, after = (received_layers(mesh, newest.plan, down) for down in ((), behind))
        for relay in self._reachable - self._since.keys():
            if before[relay] and not after[relay]:
                self._doubted_at[relay] = frame
                self._doubt(relay, frame)
        return frozenset(self._since)
