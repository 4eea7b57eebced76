"""What a controller believes about the mesh, from the facts that the gateways pass on.

Invariant: of two facts on one subject the later wins, in whichever order and however often they come.
A gateway whose reports stop is dead.
"""

from lanterncast.controller.links import Links
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.wire.cable import DARK_S, AskFact, LinksFact, Report

GATEWAY_SILENCE_FRAMES = 16
"""Three missed reports, and never less than with frames of 10 ms."""


class Beliefs:
    def __init__(self, mesh: Mesh) -> None:
        self.links = Links(mesh)
        self.asks = tuple(point.asks for point in mesh.access_points)
        """For each access point. The same object until one changes."""
        self.dark_since: dict[int, int] = {}
        """The relays whose last word was that they have no video, and since when they have had none."""
        self.video_at: dict[int, int] = {}
        """The latest frame in which each relay is known to have had video, and to have judged its links."""
        self.cut_off_at = -1
        """When all gateways last fell silent, if one has been heard since."""
        self.fed_frame = 0
        """When a gateway last had video from the head-end."""
        self._mesh = mesh
        self._dark_frames = mesh.radio.frames(DARK_S)
        self._silence_frames = max(GATEWAY_SILENCE_FRAMES, mesh.radio.frames(GATEWAY_SILENCE_FRAMES / 100))
        self._gateway_heard_at: dict[int, int] = {}
        self._word_at = [-1] * len(mesh.relays)
        self._relit_at: dict[int, int] = {}
        self._asked_at = [-1] * len(mesh.relays)
        self._viewers = [1] * len(mesh.access_points)

    def hear(self, frame: int, report: Report) -> None:
        if report.gateway not in self._heard_at(frame):
            return
        if not self.cabled(frame):
            self.cut_off_at = max(self._gateway_heard_at.values())
        self._gateway_heard_at[report.gateway] = frame
        self.fed_frame = max(self.fed_frame, report.fed_frame)
        for fact in report.facts:
            if 0 <= fact.origin < len(self._word_at) and fact.frame <= report.frame:
                self.links.sign_of_life(fact.origin, fact.frame)
                if isinstance(fact, AskFact):
                    self._hear_asks(fact)
                elif fact.first >= 0:
                    self.links.hear(fact)
                    self._hear_video(fact)

    def cabled(self, frame: int) -> bool:
        """Whether any gateway is heard."""
        return frame - max(self._heard_at(frame).values()) <= self._silence_frames

    def update(self, frame: int) -> None:
        """Brings `links` up to date."""
        heard_at = self._heard_at(frame)
        self.links.judge(frame, {g for g, at in heard_at.items() if frame - at > self._silence_frames})

    def conditions(self) -> Conditions:
        return Conditions(self.asks, tuple(self._viewers), self.links.down, self.links.losses.rates)

    def _heard_at(self, frame: int) -> dict[int, int]:
        """A gateway's silence counts from when this controller began to listen."""
        self._gateway_heard_at = self._gateway_heard_at or dict.fromkeys(self._mesh.gateways, frame)
        return self._gateway_heard_at

    def _hear_video(self, fact: LinksFact) -> None:
        relay = fact.origin
        if fact.frame < self._word_at[relay]:
            return
        self._word_at[relay] = fact.frame
        if fact.dark:
            self.dark_since.setdefault(relay, fact.frame - self._dark_frames)
            return
        if self.dark_since.pop(relay, None) is not None:
            self._relit_at[relay] = fact.frame
        if None not in fact.links:
            self.video_at[relay] = max(fact.frame - self._dark_frames, self._relit_at.get(relay, 0))

    def _hear_asks(self, fact: AskFact) -> None:
        points = self._mesh.access_points_at[fact.origin]
        if fact.frame <= self._asked_at[fact.origin] or not points:
            return
        self._asked_at[fact.origin] = fact.frame
        counts = fact.asks[: len(self._mesh.layers)]
        asks = [layers for layers in range(len(counts), 0, -1) for _ in range(min(counts[layers - 1], 255))]
        if not asks:
            return
        commonest = max(asks, key=lambda layers: counts[layers - 1])
        asks += [commonest] * (len(points) - len(asks))  # Counts are capped.
        # A relay's access points all get the same, so it does not matter which of them asks for what.
        for point, layers in zip(points, asks, strict=False):
            self._viewers[point] = -(-max(0, fact.viewers) // len(points))
            if layers != self.asks[point]:
                self.asks = (*self.asks[:point], layers, *self.asks[point + 1 :])
