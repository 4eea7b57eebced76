"""Each link's loss, as a rate that settles.

Invariant: a rate that is handed to the planner moves only when the evidence has left a band round it, and a
link counts as unusable only when chance and rounding cannot explain its loss: the promises cover the others.

When loss sets in everywhere, reports of it take seconds to come through it, and a plan made meanwhile would
crowd onto the links that have not spoken yet. The gateways' links are known at once. So when most of those
turn lossy together, every link is for a while presumed to lose all that a usable one may.
"""

import math
import statistics
from collections.abc import Iterable

from lanterncast.model.mesh import Link, Losses, Mesh
from lanterncast.model.world import USABLE_LOSS
from lanterncast.wire.cable import LinkState

BAND = 0.25
"""Of the rate, each way. Reports are rounded to steps of about as much."""
SURVEY_PACKETS = 50
"""The weight of what the mesh file says, until the link's ends have measured as many."""
WEATHER_LOSS, WEATHER_S = 0.1, 10.0
"""About the most that one base slot can make up for, and the time in which every link is reported afresh."""


class LinkLosses:
    def __init__(self, mesh: Mesh) -> None:
        self._surveyed = dict(mesh.link_loss)
        self._rates = dict(mesh.link_loss)
        self._sorted: Losses | None = mesh.link_loss
        self.unusable = {pair for pair, rate in mesh.link_loss if rate > USABLE_LOSS}
        self.weather = 0.0
        """What every link is presumed to lose at least."""
        self._links, self._gateway_links = mesh.links, mesh.links_at(mesh.gateways)
        self._weather_frames, self._weather_until = mesh.radio.frames(WEATHER_S), 0
        self._gateway_rise = 0.0

    @property
    def rates(self) -> Losses:
        """The same object for as long as they stay the same."""
        if self._sorted is None:
            rates = dict.fromkeys(self._links if self.weather else (), self.weather)
            rates |= {pair: rate for pair, rate in self._rates.items() if rate > self.weather}
            self._sorted = tuple(sorted(rates.items()))
        return self._sorted

    def review(self, frame: int) -> None:
        if self._gateway_rise < WEATHER_LOSS / 2:
            weather, self._weather_until = 0.0, 0
        elif self._weather_until:
            weather = self.weather * (frame < self._weather_until)
        elif weather := USABLE_LOSS * (self._gateway_rise >= WEATHER_LOSS):
            self._weather_until = frame + self._weather_frames
        if weather != self.weather:
            self.weather, self._sorted = weather, None

    def measure(self, pair: Link, ends: Iterable[LinkState]) -> bool:
        """Takes the latest from each end that hears the other. True if `unusable` has changed."""
        samples = [(end.loss, end.packets) for end in ends if end.packets > 0 and 0 <= end.loss < 1]
        measured = sum(packets for _, packets in samples)
        if not measured:
            return False
        samples.append((self._surveyed.get(pair, 0), max(0, SURVEY_PACKETS - measured)))
        total = max(measured, SURVEY_PACKETS)
        rate = sum(loss * packets for loss, packets in samples) / total
        was_unusable, believed = pair in self.unusable, self._rates.get(pair, 0)
        two_sigma = 2 * math.sqrt(USABLE_LOSS * (1 - USABLE_LOSS) / total)
        unusable = rate > USABLE_LOSS + max(two_sigma, USABLE_LOSS * BAND / 2)
        rate = math.ceil(100 * rate) / 100 if unusable else round(min(rate, USABLE_LOSS), 2)
        if unusable != was_unusable or abs(rate - believed) > BAND * believed:
            self._rates[pair], self._sorted = rate, None
            (self.unusable.add if unusable else self.unusable.discard)(pair)
            if pair in self._gateway_links:
                rises = (
                    self._rates.get(each, 0) - self._surveyed.get(each, 0) for each in self._gateway_links
                )
                self._gateway_rise = statistics.median(rises)
        return unusable != was_unusable
