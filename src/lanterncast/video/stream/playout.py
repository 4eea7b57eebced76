"""When pictures are due at a relay's viewers: a *lag* after they left the encoder, which is the run's delay.

A relay that has been dark does not keep its viewers waiting while its buffer fills. It plays sooner, and
eases back.

Invariant: the lag is never more than the delay, and while pictures are served it never shrinks.
"""

from lanterncast.model.mesh import Radio

EASING = 10
"""The lag grows by a frame in so many."""
LAUNCH_WAIT_S, BREAK_WAIT_S, BOOT_WAIT_S = 5.0, 1.0, 0.85
"""For so long after the launch, a break or a reboot, viewers wait for the whole lag."""
REPAIR_S, LONGEST_DARK_S = 0.35, 1.5
"""Among lossy links a relay starts later by the first, or its layers would flicker for seconds. It never
stays dark for longer than the second for that, which is half of promise 4."""


class Playout:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.delay_frames = self.lag_frames = radio.frames(delay_s)
        self.delay_ms = round(self.delay_frames * radio.frame_ms)
        self._radio, self._since_frame, self._patient_until = radio, 0, 0
        self.is_lossy = False
        """Whether any of the relay's links has lost a packet of late."""
        self._dark_since = 0

    def due(self, encoded_frame: int) -> int:
        eased = self.lag_frames + (encoded_frame - self._since_frame) // EASING
        return encoded_frame + min(eased, self.delay_frames)

    def launch(self) -> None:
        """The relay has booted with the whole city, so nobody is waiting yet."""
        self._patient_until = self._radio.frames(LAUNCH_WAIT_S)

    def reboot(self, frame: int) -> None:
        self._dark_since = frame
        self._patient_until = frame + self._radio.frames(BOOT_WAIT_S)

    def stop(self, frame: int) -> None:
        self._dark_since = frame
        self._patient_until, self.lag_frames = frame + self._radio.frames(BREAK_WAIT_S), self.delay_frames

    def start(self, encoded_frame: int, earliest_frame: int, *, at_once: bool = False) -> None:
        """With a picture that is due no sooner than that, unless the delay is over."""
        due = earliest_frame if at_once else max(earliest_frame, self._patient_until)
        if self.is_lossy:
            frames = self._radio.frames
            due = max(due, min(earliest_frame + frames(REPAIR_S), self._dark_since + frames(LONGEST_DARK_S)))
        self.lag_frames, self._since_frame = min(due - encoded_frame, self.delay_frames), encoded_frame

    def mark(self, encoded_frame: int) -> None:
        """Eases on from this picture, as the record's reader does from each row."""
        self.lag_frames, self._since_frame = self.due(encoded_frame) - encoded_frame, encoded_frame
