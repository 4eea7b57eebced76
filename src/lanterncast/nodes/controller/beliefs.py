"""What a controller believes about the mesh, from the facts that the gateways pass on.

Invariant: of two facts on one subject the later wins, in whichever order and however often they come.
A gateway whose reports stop is silent, and one that has no video while another has is unfed. So is
a silent one that has reported by radio since it was last fed: it has lost only its uplink.
"""

from collections.abc import Set

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.nodes.controller.accounts import Accounts
from lanterncast.nodes.controller.capacities import FoundCapacities
from lanterncast.nodes.controller.late_stamps import LateStamps
from lanterncast.nodes.controller.line_lengths import LineLengths
from lanterncast.nodes.controller.line_proofs import LineProofs
from lanterncast.nodes.controller.links import Links
from lanterncast.protocol.messages.accounts import AccountFact
from lanterncast.protocol.messages.cable import (
    DARK_S,
    AskFact,
    CapacityFact,
    Light,
    LinksFact,
    Report,
)
from lanterncast.protocol.messages.cadence import feed_every_frames, report_every_frames
from lanterncast.protocol.messages.lag import QUEUED_FRAMES
from lanterncast.protocol.messages.leases import CABLE_FRAMES
from lanterncast.protocol.net.own_time import TOLERANCE_S

MISSED_REPORTS, GATEWAY_SILENCE_S = 3, 0.16
"""A gateway is silent only after both."""


class Beliefs:
    def __init__(self, mesh: Mesh) -> None:
        self.links, self.lines = Links(mesh), LineProofs(mesh.radio)
        self.capacities, self.accounts = FoundCapacities(mesh), Accounts()
        self._late_stamps, self._lengths = LateStamps(), LineLengths(mesh.radio)
        self._new_cables: dict[int, bool] = {}
        """The gateways whose cables have yet to be proven, and whether each has been late meanwhile."""
        self._asks = [point.asks for point in mesh.access_points]
        self._given_asks: tuple[int, ...] | None = None
        self.lights: dict[int, Light] = {}
        """The last word of each relay that is not lit."""
        self.word_at = [-1] * len(mesh.relays)
        """When each relay last said whether it has video."""
        self.delay_frames = 0
        """After which a picture is due at viewers, once a gateway has said."""
        self.newcomer_at = 0
        """When a relay was last heard for the first time, or said that it is blank."""
        self.cut_off_at = -1
        """When all gateways last stopped, if one has been heard since."""
        self.fed_since = self._fed_frame = 0
        """Since when some gateway has had video from the head-end without a break."""
        self._skew_frames, self._fed_here_frame = mesh.radio.frames(TOLERANCE_S), 0
        """How far two clocks may be apart, and when a gateway last had video by this controller's."""
        self._mesh = mesh
        self._follow_cadence()
        self._gateway_heard_at: dict[int, int] = {}
        self._reported_at: dict[int, int] = {}
        """The same, by each gateway's own clock."""
        self._last_heard_at = 0
        """The latest of those."""
        self._unfed = set[int]()
        self._fed_at, self._on_air_at = dict[int, int](), dict[int, int]()
        """When each gateway last had video, and the date of its newest fact that came through another."""
        self._useless: Set[int] = frozenset()
        """The gateways that are silent or unfed."""
        self._overdue_at = -(1 << 40)
        self._last_fed: int | None = None
        self._asked: dict[int, AskFact] = {}
        self._viewers = [1] * len(mesh.access_points)
        for gateway in mesh.gateways_ever:
            self._add_gateway(gateway)

    def _follow_cadence(self) -> None:
        frames, self._feed_frames = self._mesh.radio.frames, feed_every_frames(self._mesh)
        report_frames = report_every_frames(self._feed_frames)
        self._break_frames = max(frames(DARK_S / 2), 2 * report_frames + self._feed_frames - 1)
        self._silence_frames = max((MISSED_REPORTS + 1) * report_frames, frames(GATEWAY_SILENCE_S))

    def _add_gateway(self, gateway: int) -> None:
        self._fed_at[gateway] = self._on_air_at[gateway] = 0
        if self._gateway_heard_at:
            self._gateway_heard_at[gateway] = self._last_heard_at

    @property
    def mesh(self) -> Mesh:
        return self._mesh

    @property
    def new_cables(self) -> Set[int]:
        """The gateways that an `apply` has brought, until their cables are proven."""
        return self._new_cables.keys()

    @property
    def asks(self) -> tuple[int, ...]:
        """For each access point. The same object until one changes."""
        if self._given_asks is None:
            self._given_asks = tuple(self._asks)
        return self._given_asks

    def hear(self, frame: int, report: Report) -> None:
        if report.gateway not in self._heard_at(frame):
            return
        if frame - (last := self._last_heard_at) > self._silence_frames and report.awake_since > last:
            self.cut_off_at = last
        self._last_heard_at = max(last, frame)
        self._gateway_heard_at[report.gateway], self._fed_at[report.gateway] = frame, report.fed_frame
        if not self._flows(report.fed_frame, self._fed_frame):
            self.fed_since = report.fed_frame
        self._fed_frame = max(self._fed_frame, report.fed_frame)
        if report.fed_frame and report.frame > self._reported_at.get(report.gateway, 0):
            behind_frames = max(0, frame - report.frame)  # By its clock, or by a queue on the way up.
            self._fed_here_frame = max(self._fed_here_frame, report.fed_frame + behind_frames)
        self._reported_at[report.gateway] = report.frame
        if report.feed_lag is not None:
            self.lines.hear(report, self._lengths.hear(report, report.feed_lag))
        self.delay_frames = report.delay_frames or self.delay_frames
        self._hear_feeding(report)
        relays, last_frame = len(self.word_at), report.frame + self._skew_frames
        for fact in report.facts:
            if not (0 <= (origin := fact.origin) < relays and fact.frame <= last_frame):
                continue
            self.links.sign_of_life(origin, fact.frame)
            if origin in self._on_air_at and origin != report.gateway:
                self._on_air_at[origin] = max(self._on_air_at[origin], fact.frame)
            if isinstance(fact, LinksFact):
                if fact.first >= 0:
                    self.links.hear(fact)
                    self._hear_light(frame, fact)
            elif isinstance(fact, AskFact):
                if origin not in self._asked or fact.frame > self._asked[origin].frame:
                    self._hear_asks(fact)
            elif isinstance(fact, CapacityFact):
                self.capacities.hear(self._mesh, fact)
            elif isinstance(fact, AccountFact):
                self.accounts.hear(fact)

    def take_mesh(self, mesh: Mesh) -> None:
        """A later one of the same lineage. A new gateway's silence counts from now.

        A relay that becomes one is unfed until it says otherwise. One that ceases to be is still listened to.
        """
        self.links.take_mesh(mesh)
        self.word_at += [-1] * (len(mesh.relays) - len(self.word_at))
        for gateway in sorted(set(mesh.gateways_ever) - self._fed_at.keys()):
            self._add_gateway(gateway)
        had = set(self._mesh.gateways) - self._mesh.retired
        self._new_cables |= dict.fromkeys(set(mesh.gateways) - mesh.retired - had, False)
        for gateway in mesh.gateways:
            if gateway < len(self._mesh.relays) and not self._mesh.relays[gateway].gateway:
                self._unfed |= {gateway}
                self._on_air_at[gateway] = self._fed_at[gateway] + CABLE_FRAMES + 1
        self._mesh, self._asks, self._given_asks = mesh, [point.asks for point in mesh.access_points], None
        self._viewers = [1] * len(self.asks)
        self._follow_cadence()
        for fact in self._asked.values():
            self._hear_asks(fact)

    def cabled(self, frame: int) -> bool:
        """Whether any gateway is heard."""
        self._heard_at(frame)
        return frame - self._last_heard_at <= self._silence_frames

    def is_fed(self, frame: int) -> bool:
        """Whether there is video to be had."""
        return self._flows(frame, self._fed_here_frame)

    def _flows(self, frame: int, fed_frame: int) -> bool:
        """Whether video that last came in `fed_frame` has had no break by `frame`, on the same clock."""
        return frame - fed_frame <= self._break_frames

    @property
    def cable_frames(self) -> int:
        """What leases need for the slowest line, for slow backhaul, and for feeds that are apart."""
        return self._lengths.lease_frames(self._useless) + self._late_stamps.frames + self._feed_frames - 1

    def silent_gateways(self, frame: int) -> set[int]:
        """Returns those whose cables bring no reports."""
        heard_by = frame - self._silence_frames
        return {gateway for gateway, at in self._heard_at(frame).items() if at < heard_by}

    def has_spoken_by_air(self, gateway: int) -> bool:
        """Returns whether a fact of its own has come through another gateway since it was last fed."""
        return self._on_air_at[gateway] > self._fed_at[gateway] + CABLE_FRAMES

    def update(self, frame: int) -> None:
        """Brings `links` up to date."""
        silent = self.silent_gateways(frame)
        self._useless = silent | self._unfed
        starving = frame - self._overdue_at < self._mesh.radio.frames(2 * DARK_S)
        silent = {g for g in silent if not self.has_spoken_by_air(g)}
        silent, unfed = (some - self._mesh.uncabled for some in (silent, set(self._useless) - silent))
        self.links.judge(frame, silent, unfed, starving=starving, dark=self.lights.keys())
        self.capacities.review(self._mesh, frame)
        self._late_stamps.review(self._mesh, self.capacities.slower, self.links.reported, self.delay_frames)
        self.links.losses.forget_the_absent(frame, self.links.absent)

    def conditions(self, unheard: Set[int] = frozenset()) -> Conditions:
        """A relay that is presumed dead or `unheard` gets the base in case it lives. Nobody pays for more."""
        asks, at = self.asks, self._mesh.access_points_at
        if silent := {point for relay in (*self.links.presumed_dead, *unheard) for point in at[relay]}:
            lowered = list(asks)
            for point in silent:
                lowered[point] = 1
            asks = tuple(lowered)
        losses = self.links.losses
        return Conditions(
            asks,
            tuple(self._viewers),
            self.links.down,
            losses.rates,
            lesser_losses=losses.lesser_rates,
            capacities=self.capacities.found,
            delay_frames=self.delay_frames,
            slower_ms=tuple(self.capacities.slower.items()),
        )

    def _heard_at(self, frame: int) -> dict[int, int]:
        """A gateway's silence counts from when this controller began to listen."""
        if not self._gateway_heard_at:
            self._gateway_heard_at = dict.fromkeys(self._mesh.gateways_ever, frame)
            self._last_heard_at = frame
        return self._gateway_heard_at

    def _hear_feeding(self, report: Report) -> None:
        """The wait lets a standby head-end forward the video first."""
        another_is_fed = self._flows(report.frame, self._fed_frame) and self._last_fed != report.gateway
        waited = report.frame - max(report.fed_frame, report.awake_since, self.fed_since)
        if self._is_doubted(report):
            self._unfed |= {report.gateway}
        elif self._flows(report.frame, report.fed_frame):
            self._unfed.discard(report.gateway)
            self._last_fed = report.gateway
        elif another_is_fed and waited > self._break_frames + self._silence_frames:
            self._unfed |= {report.gateway}

    def _is_doubted(self, report: Report) -> bool:
        """A new cable on which feeds are late counts for nothing until it is proven, or is the only one."""
        if (gateway := report.gateway) not in self._new_cables:
            return False
        if self.lines.is_proven(report.frame, gateway):
            del self._new_cables[gateway]
            return False
        self._new_cables[gateway] |= report.feed_cap is not None or (report.feed_lag or 0) > QUEUED_FRAMES
        others = (at for other, at in self._fed_at.items() if other != gateway)
        return self._new_cables[gateway] and self._flows(report.frame, max(others, default=0))

    def _hear_light(self, frame: int, fact: LinksFact) -> None:
        relay, before = fact.origin, self.word_at[fact.origin]
        if fact.frame < before:
            return
        if before < 0 or (fact.light == Light.BLANK and fact.frame > before):
            self.newcomer_at = frame
        self.word_at[relay] = fact.frame
        if fact.strained:
            self.links.losses.strains.note(relay, fact.frame)
        if fact.light == Light.OVERDUE and self._is_served(relay):
            self._overdue_at = max(self._overdue_at, fact.frame)
        if fact.light:
            self.lights[relay] = Light(fact.light)
        else:
            self.lights.pop(relay, None)

    def _is_served(self, relay: int) -> bool:
        """Whether it has a link that plans rely on."""
        return not self._mesh.links_at({relay}) <= self.links.losses.unusable

    def _hear_asks(self, fact: AskFact) -> None:
        points = self._mesh.access_points_at[fact.origin]
        self._asked[fact.origin] = fact
        counts = fact.asks[: len(self._mesh.layers)]
        asks = [layers for layers in range(len(counts), 0, -1) for _ in range(min(counts[layers - 1], 255))]
        if not asks:
            return
        commonest = max(asks, key=lambda layers: counts[layers - 1])
        asks += [commonest] * (len(points) - len(asks))  # Counts are capped.
        # A relay's access points all get the same, so it does not matter which of them asks for what.
        for point, layers in zip(points, asks, strict=False):
            self._viewers[point] = -(-max(0, fact.viewers) // len(points))
            if layers != self._asks[point]:
                self._asks[point], self._given_asks = layers, None
