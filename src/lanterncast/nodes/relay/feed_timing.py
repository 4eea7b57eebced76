"""When a gateway's next feed is due, so that it wakes just after that (`messages.cadence`).

It cannot tell when a feed came during a nap. So it wakes a little earlier each time that it finds one, and
later each time that it does not. It then looks again in every frame, but only for as long as a nap lasts.
"""

from lanterncast.protocol.messages.cable import Feed

LATER, EARLIER = 1 / 4, 1 / 64
"""In frames. About one feed in 17 is then not there yet."""
LATELY_FEEDS = 5


class FeedTiming:
    def __init__(self) -> None:
        self.every_frames = 1
        self._newest = self._late_until = 0
        self._lag, self._has_let_them_wait = 0.0, False

    def note(self, feed: Feed, frame: int) -> None:
        """Call in the wake that takes it, unless a later one has overtaken it."""
        lag, every = frame - feed.frame, feed.every_frames
        if every != self.every_frames:
            self._lag = lag + 0.5
        elif self._has_let_them_wait:
            self._lag = min(self._lag, lag + 1 - EARLIER)
        elif lag > int(self._lag):
            self._lag = max(self._lag + LATER, lag - every + 1)
        else:
            self._lag = min(self._lag - EARLIER, lag + 1 - EARLIER)
        self.every_frames, self._newest = max(1, every), feed.frame

    def nap_frames(self, frame: int, idle_frames: int = 0) -> int:
        """While feeds come in time, they may wait for as long as the gateway is idle."""
        every = self.every_frames
        late = frame - self._newest - every - int(self._lag)
        self._has_let_them_wait = idle_frames > every > late
        if self._has_let_them_wait:
            return idle_frames
        return 1 if 0 <= late < every else every - late % every

    def is_late(self, frame: int) -> bool:
        """Whether a feed has lately failed to come within a nap of its time. Its line may be filling."""
        if 0 <= frame - self._newest - 2 * self.every_frames - int(self._lag) < 2 * self.every_frames:
            self._late_until = frame + LATELY_FEEDS * self.every_frames
        return frame < self._late_until

    def pulse(self, frame: int, due: int) -> int:
        """For the stamp of an order that starts in `due`. All gateways give one feed's stamp the same.

        Or the last to wake would seem the nearest to everybody, and facts would go round in circles.
        """
        every = self.every_frames
        return due if every == 1 else self._newest + max(0, (frame - self._newest) // every - 1) * every
