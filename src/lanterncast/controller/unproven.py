"""Where to give up repairing and fall back to the base layer (`planner.local.fallback`), and for how long.

A repair routes round the failures that have been reported, and a dark district reports slowly, so one repair
may only uncover the need for the next. A fallback needs no reports, and costs its district the upper layers.

The rule: a relay is *unproven* from when it is stranded, comes back within reach or says that it is dark,
until it reports video. If it is still without video when only the time for a fallback is left, the unproven
relays fall back, until they are all proven. A repair is not given that time where it would be blind: when
nothing that is known explains a relay's darkness, or several failures strand it while many are unproven.
Nor is it when a city reboots that is so deep, or has such detours, that failures would be found too late.

Invariant: this only chooses between valid plans, so a wrong guess costs time or quality and nothing else.
"""

from collections.abc import Iterable, Set

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.links import NEWS_S
from lanterncast.controller.recovery import PROMISE_S, detour_hops, patience_frames, reboot_needs_fallback
from lanterncast.model.mesh import Mesh
from lanterncast.model.score import heard_layers, received_layers
from lanterncast.wire.cable import DARK_S, Commit

BLIND_RELAYS = 20
HOPELESS_S = 3 * PROMISE_S
"""A relay that nothing can serve must not keep its neighbours on the base layer."""


class Unproven:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self.waiting: Set[int] = frozenset()
        """The unproven relays that have not been given up."""
        self.launching = False
        """Set with the first plan. Nobody has had video yet, so nobody is waiting to have it back."""
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._detour = detour_hops(mesh)
        self._too_deep = (0, False)
        """An epoch, and whether a reboot in it calls for a fallback."""
        self._since: dict[int, int] = {}
        self._doubted_at: dict[int, int] = {}
        """Only video later than this is proof."""
        self._news_at = 0
        """When a relay was last in trouble or proven. One that lost video too briefly to say so owes no
        report, so when the news has stopped those with nothing against them are proven too."""
        self._flowing_since = self._looked_at = 0
        """Darkness counts only while the head-end is seen to be sending video."""
        self._cut_off_at = beliefs.cut_off_at
        self._surveyed: tuple[object, ...] = ()
        self._reachable: Set[int] = frozenset()
        self._owed: Set[int] = frozenset()
        """Those with access points that usable links reach."""
        self._stranded: Set[int] = frozenset()
        self._behind_loss: frozenset[int] = frozenset()

    @property
    def anyone_stranded(self) -> bool:
        return not self._stranded.isdisjoint(self._owed)

    @property
    def anyone_dark(self) -> bool:
        return any(relay in self._owed for relay in self.waiting & self._beliefs.dark_since.keys())

    @property
    def anyone_unheard(self) -> bool:
        """Whether a relay that is within reach has yet to say anything, as when the mesh is lighting up."""
        return any(
            r not in self._beliefs.video_at and r not in self._beliefs.dark_since for r in self.waiting
        )

    def district(self, frame: int, newest: Commit, *, stamping: bool) -> frozenset[int]:
        """The relays that should be in a fallback now. `stamping`: the head-end is running some epoch."""
        beliefs = self._beliefs
        if not stamping or frame - min(beliefs.fed_frame, self._looked_at) > self._frames(DARK_S / 2):
            self._flowing_since = frame
        if beliefs.cut_off_at > self._cut_off_at:  # Everybody has been out of reach meanwhile.
            self._cut_off_at = beliefs.cut_off_at
            self._doubted_at |= dict.fromkeys(range(len(self._mesh.relays)), beliefs.cut_off_at)
            self._reachable, self._surveyed, self._since = frozenset(), (), {}
        self._looked_at = frame
        self._survey(frame, newest)
        dark = self._owed & beliefs.dark_since.keys()
        self._doubted_at |= {relay: beliefs.dark_since[relay] for relay in dark}
        troubled = dark | (self._owed & self._stranded)
        unexplained = dark - self._since.keys()
        self._doubt(troubled, frame)
        self._prove(frame, newest, troubled)
        due = frame - patience_frames(self._mesh.radio, newest.lease_frames)
        overdue = {relay for relay in troubled & self.waiting if self._dark_from(relay) <= due}
        blind = self._stranded and len(self.waiting) >= BLIND_RELAYS and beliefs.links.several_failed(frame)
        if blind:
            overdue |= self._stranded & troubled & self.waiting
        if self._flowing_since <= due - self._frames(DARK_S):
            overdue |= unexplained
        district = newest.district | self._behind_loss
        if any(district.isdisjoint((relay, *self._mesh.neighbours[relay])) for relay in overdue):
            self._doubt_dependants(dark & self.waiting, frame, newest)
            district = district.union(self._since)
            return self._widened(district) if blind else district
        if self._is_rebooting() and not district and self._is_too_deep(newest):
            return self._widened(frozenset(self._since))
        return district if self._behind_loss or district & self.waiting else frozenset()

    def _widened(self, district: frozenset[int]) -> frozenset[int]:
        """Failures outside most of the city may be unreported too. An epoch for them would come mid-wave."""
        count = len(self._mesh.relays)
        return frozenset(range(count)) if 2 * len(district) > count else district

    def _is_rebooting(self) -> bool:
        """Whether most of the city is within reach but has yet to speak, other than at the launch."""
        silent = self.waiting - self._beliefs.dark_since.keys()
        most = 2 * len(silent) > len(self._mesh.relays)
        self.launching &= most
        return most and not self.launching

    def _is_too_deep(self, newest: Commit) -> bool:
        plan = newest.plan
        if self._too_deep[0] != plan.epoch:
            self._too_deep = (
                plan.epoch,
                reboot_needs_fallback(self._mesh, plan, newest.lease_frames, self._detour),
            )
        return self._too_deep[1]

    def _survey(self, frame: int, newest: Commit) -> None:
        mesh, links = self._mesh, self._beliefs.links
        broken, unusable = links.broken, links.losses.unusable
        if (broken, links.down, unusable, newest.plan.epoch) == self._surveyed:
            return
        self._surveyed = (broken, links.down, set(unusable), newest.plan.epoch)
        reachable = mesh.hops(broken).keys()
        usable = mesh.hops(broken | unusable).keys() if unusable else reachable
        heard = heard_layers(mesh, newest.plan, links.down, most=1)
        stranded = {relay for relay in reachable if not heard[relay]}
        self._doubted_at |= dict.fromkeys((self._reachable - reachable) | (stranded - self._stranded), frame)
        self._doubt((reachable - self._reachable) | (stranded - self._stranded), frame)
        self._reachable, self._stranded = frozenset(reachable), stranded
        self._owed = {relay for relay in usable if mesh.access_points_at[relay]}
        # Such relays are served at nobody's cost, unless they are most of the city. Few reports leave it.
        self._behind_loss = frozenset(reachable - usable if 2 * len(usable) < len(reachable) else ())

    def _doubt(self, relays: Iterable[int], frame: int) -> None:
        for relay in relays:
            if relay not in self._since:
                self._since[relay] = self._news_at = frame

    def _prove(self, frame: int, newest: Commit, troubled: Set[int]) -> None:
        if troubled & self.waiting:
            self._news_at = frame
        hopeless_before = frame - self._frames(HOPELESS_S)
        quiet_from = max(self._news_at, self._flowing_since) + newest.lease_frames + self._frames(NEWS_S)
        for relay in self._since.keys() - troubled:
            if self._beliefs.video_at.get(relay, -1) > self._doubted_at.get(relay, -1):
                self._news_at = frame
            elif relay in self._reachable and frame < quiet_from and self._since[relay] > hopeless_before:
                continue
            del self._since[relay]
        self.waiting = {relay for relay, since in self._since.items() if since > hopeless_before}

    def _dark_from(self, relay: int) -> int:
        """The frame from which a relay that is stranded, or says it is dark, has been waiting for video."""
        if relay in self._stranded:
            return self._since[relay]
        noticed = self._since[relay] - self._frames(DARK_S)
        return max(self._beliefs.dark_since[relay], noticed, self._flowing_since)

    def _doubt_dependants(self, dark: Set[int], frame: int, newest: Commit) -> None:
        """Those that get their video through a dark relay may be unable to say that they are dark too."""
        mesh = self._mesh
        before, after = (received_layers(mesh, newest.plan, down) for down in ((), mesh.links_at(dark)))
        dependants = [r for r in self._reachable - self._since.keys() if before[r] and not after[r]]
        self._doubted_at |= dict.fromkeys(dependants, frame)
        self._doubt(dependants, frame)
