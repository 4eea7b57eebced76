"""When pictures are due at a relay's viewers: a *lag* after they left the encoder, which is the run's delay.

A relay that has been dark does not keep its viewers waiting while its buffer fills. It plays sooner, and
eases back. But a lag that is too short for its upper layers would cost them for many seconds, so it starts as
late as they need, if promise 4 leaves the time.

Invariant: the lag is never more than the delay, and while pictures are served it never shrinks.
"""

from lanterncast.model.mesh import Radio

EASING = 10
"""The lag grows by a frame in so many."""
LAUNCH_WAIT_S, BREAK_WAIT_S, BOOT_WAIT_S = 5.0, 1.0, 0.85
"""For so long after the launch, a break or a reboot, viewers wait for the whole lag."""
SPREAD_S, REPAIR_S = 0.15, 0.35
"""Upper layers may come so much later than they now do, and among lossy links by the second as well."""
LONGEST_DARK_S = 1.5
"""A relay never stays dark for longer than this for their sake. It is half of promise 4."""


class Playout:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.delay_frames = self.lag_frames = radio.frames(delay_s)
        self.delay_ms = round(self.delay_frames * radio.frame_ms)
        self._radio, self._since_frame, self._patient_until = radio, 0, 0
        self.is_lossy = False
        """Whether any of the relay's links has lost a packet of late."""
        self.upper_age = 0
        """How many frames after the encoder its upper layers are now whole."""
        self._dark_since = self._cut_off_until = 0
        self._has_started = False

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

    def note_cut_off(self, frame: int) -> None:
        """Until this frame it had no path or was not running, so its viewers were owed nothing."""
        if self._has_started:
            self._cut_off_until = frame

    def start(self, encoded_frame: int, earliest_frame: int, *, at_once: bool = False) -> None:
        """With a picture that is due no sooner than that, unless the delay is over."""
        due = earliest_frame if at_once else max(earliest_frame, self._patient_until)
        frames, self._has_started = self._radio.frames, True
        ample = max(earliest_frame, encoded_frame + self.upper_age + frames(SPREAD_S) * bool(self.upper_age))
        latest = max(self._dark_since, self._cut_off_until) + frames(LONGEST_DARK_S)
        due = max(due, min(ample + frames(REPAIR_S) * self.is_lossy, latest))
        self.lag_frames, self._since_frame = min(due - encoded_frame, self.delay_frames), encoded_frame

    def mark(self, encoded_frame: int) -> None:
        """Eases on from this picture, as the record's reader does from each row."""
        self.lag_frames, self._since_frame = self.due(encoded_frame) - encoded_frame, encoded_frame
