"""Whether `sent` and `lost` are being saved. A recorder that is dead, or has yet to join, cannot say."""

from collections.abc import Callable

from lanterncast.emulator.air.air_messages import Began
from lanterncast.emulator.air.record_line import RECORDER_LAG_FRAMES
from lanterncast.model.mesh import Radio
from lanterncast.nodes.hosting.restarts import LONGEST_WAIT_S
from lanterncast.tools.web.operator.ailments import GRACE_S, STEADY_S

JOINING_S = 3 * LONGEST_WAIT_S
"""For a new one to be started and get its snapshot. The air does not wait for it, so no standstill tells."""
AWAY = "its recorder has stopped, or keeps stopping"


class RecorderWatch:
    def __init__(self, radio: Radio, replace: Callable[[], None]) -> None:
        self.trouble: str | None = None
        self._radio, self._replace = radio, replace
        self._steady_frame = self._replaced_frame = 0

    def hear(self, began: Began) -> None:
        frames, frame, recorded = self._radio.frames, began.frame, began.recorded
        if frame - recorded.frame > RECORDER_LAG_FRAMES + frames(GRACE_S):
            self._steady_frame = frame + frames(STEADY_S)  # or each short life would clear the alert
        if frame - max(recorded.frame, self._replaced_frame) > RECORDER_LAG_FRAMES + frames(JOINING_S):
            self._replaced_frame = frame
            self._replace()
        self.trouble = AWAY if frame < self._steady_frame else recorded.trouble
