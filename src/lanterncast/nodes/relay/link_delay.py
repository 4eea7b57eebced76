"""How long a backhaul link takes on the way out, and when that is news.

Radios beyond it need leases that outlast it. So a rise is news at once, and allows for a queue that is still
growing. A fall is news only once it has lasted, since each may cost a commit.
"""

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.inflow import look_frames

LEAST_CHANGE_FRAMES, LEAST_CHANGE_SHARE = 2, 0.15
"""It is news if it has moved by more than both."""
QUEUE_HEADROOM = 1.25
FALL_S = 20
MOST_MS = 0xFFFF


class LinkDelay:
    def __init__(self, config: RelayConfig) -> None:
        self._frame_ms, self._look_frames = config.radio.frame_ms, look_frames(config)
        self._fall_frames = config.radio.frames(FALL_S)
        self._said_frames = self._settled_frame = 0
        """The second is the last in which it was about that."""
        self._nearest_frames = 0
        """Of all that it has been since."""

    @property
    def ms(self) -> int:
        return min(round(self._said_frames * self._frame_ms), MOST_MS)

    def measure(self, frame: int, trip_frames: int, queue_in: int, queue_out: int) -> None:
        frames = max(0, trip_frames - queue_in - queue_out) // 2 + int(QUEUE_HEADROOM * queue_out)
        said, nearest = self._said_frames, self._nearest_frames
        is_near = abs(frames - said) <= max(LEAST_CHANGE_FRAMES, LEAST_CHANGE_SHARE * said)
        if is_near or (frames - said) * (nearest - said) < 0:
            self._settled_frame, self._nearest_frames = frame, said
            return
        if nearest == said:
            self._settled_frame, nearest = frame, frames
        elif frames < said and frame < self._settled_frame + self._fall_frames // 2:
            nearest = frames  # It may still be falling.
        self._nearest_frames = nearest = min(nearest, frames) if frames > said else max(nearest, frames)
        if frame >= self._settled_frame + (self._look_frames if frames > said else self._fall_frames):
            self._said_frames = self._nearest_frames = nearest * (nearest > LEAST_CHANGE_FRAMES)
