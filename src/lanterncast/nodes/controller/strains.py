"""Which relays have lately said that they are *strained*: video is piling up at their own hop.

Invariant: the word lapses by its own date, so no relay has to take it back, and a late copy revives nothing.
"""

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.reports import STRAIN_EVERY_S


class Strains:
    def __init__(self, radio: Radio) -> None:
        self.has_news = False
        """Since they were last looked `at`."""
        self._every_frames = radio.frames(STRAIN_EVERY_S)
        self._lapsed_frame = -1
        self._spells: dict[int, tuple[int, int]] = {}
        """For each relay, the dates of its first and its latest word."""

    def note(self, relay: int, frame: int) -> None:
        first, latest = self._spells.get(relay, (frame, -1))
        if frame > max(latest, self._lapsed_frame):
            self._spells[relay], self.has_news = (first, frame), True

    def at(self, frame: int) -> dict[int, bool]:
        """For each relay that is strained, whether that has lasted until it was due to say so again."""
        since = self._lapsed_frame = frame - 2 * self._every_frames
        self.has_news = False
        self._spells = {relay: spell for relay, spell in self._spells.items() if spell[1] > since}
        return {relay: last - first >= self._every_frames for relay, (first, last) in self._spells.items()}
