"""Telling the conductor what the leader believes each link to lose, for the operator's page."""

from collections.abc import Callable

from lanterncast.model.mesh import Losses, Radio, Way
from lanterncast.net.reporting import MAX_NOTE_BYTES, Believed, tell_conductor

EVERY_S = 0.5
LINKS_IN_A_NOTE = MAX_NOTE_BYTES // 32


class LossNews:
    def __init__(self, radio: Radio) -> None:
        self._every_frames, self._due_frame, self._term = radio.frames(EVERY_S), 0, 0
        self._told: dict[Way, float] = {}

    def tell(self, frame: int, term: int, losses: Callable[[], Losses]) -> None:
        """Call often, once the conductor has been told who leads in `term`."""
        if frame < self._due_frame:
            return
        afresh, self._term, self._due_frame = term != self._term, term, frame + self._every_frames
        before, self._told = {} if afresh else self._told, dict(losses())
        changes = tuple((dict.fromkeys(before, 0.0) | self._told).items() - before.items())
        for first in range(0, max(len(changes), afresh), LINKS_IN_A_NOTE):
            tell_conductor(Believed(changes[first : first + LINKS_IN_A_NOTE], afresh and not first))
