"""What a relay says about itself, and when: its links, its want of video and its access points' asks.

Nothing on the uplink is acknowledged, so news is repeated a few times and all state is sent again now
and then.
"""

from collections.abc import Sequence
from heapq import heappop, heappush

from lanterncast.model.mesh import Radio
from lanterncast.model.world import asks_of
from lanterncast.relay.neighbours import Neighbours
from lanterncast.relay.uplink import Uplink
from lanterncast.wire.cable import DARK_S, Quality
from lanterncast.wire.facts import ALERT, ask_summary, head, roster_pieces
from lanterncast.wire.notes import ALERTS, ALL_GOOD, ASKS, ROSTER

REPEAT_AFTER_FRAMES = {ALERTS: (12, 40, 120), ALL_GOOD: (60,), ROSTER: (30, 90), ASKS: (50,)}
REFRESH_FRAMES = 1000
MAX_REPEATS = 512


class Witness:
    def __init__(
        self, relay: int, asks: Sequence[int], layer_count: int, uplink: Uplink, radio: Radio
    ) -> None:
        self.asks = list(asks)
        self._relay = relay
        self._default_asks = tuple(asks)
        self._viewers = [0] * len(asks)
        self._layer_count = layer_count
        self._uplink = uplink
        self._asks_changed = False
        self._dark_frames = radio.frames(DARK_S)
        self._last_seq: int | None = None
        self._dark_at = (0, 0)
        """The frame and the stamp's horizon at which to say so, if no video has come by then."""
        self._repeats: list[tuple[int, int, bytes]] = []
        self._refresh_frame: int | None = None
        """None until the roster has been sent."""

    def set_viewers(self, access_point: int, counts: Sequence[int]) -> bool:
        """Says whether the access point's ask has changed."""
        ask = min(asks_of(counts, self._default_asks[access_point]), self._layer_count)
        changed = ask != self.asks[access_point]
        self.asks[access_point], self._viewers[access_point] = ask, sum(counts)
        self._asks_changed |= changed
        return changed

    def say_booted(self, frame: int) -> None:
        self._say(ALERTS, ALERT.pack(self._relay, Quality.GOOD), frame, repeat=False)

    def watch_video(self, frame: int, horizon: int, seq: int) -> None:
        """Call while in touch with a gateway.

        If the stamps have stopped too, there is no video to be had. Before the first `seq` the mesh may
        only be lighting up.
        """
        if seq == self._last_seq:
            if frame < self._dark_at[0] or horizon < self._dark_at[1] or not self.asks or seq < 0:
                return
            self._say(ALERTS, ALERT.pack(self._relay, Quality.POOR), frame, repeat=False)
        self._last_seq, self._dark_at = seq, (frame + self._dark_frames, horizon + self._dark_frames // 2)

    def lose_touch(self) -> None:
        self._refresh_frame = self._last_seq = None
        self._repeats.clear()

    def speak(self, frame: int, neighbours: Neighbours, degree: int) -> None:
        """Call while in touch with a gateway."""
        for other, quality in neighbours.changes.items():
            self._say(ALERTS, ALERT.pack(other, quality), frame)
        neighbours.changes.clear()
        if self._refresh_frame is None or frame >= self._refresh_frame:
            self._say_all(frame, neighbours, degree)
        if self._asks_changed:
            self._say_asks(frame, repeat=True)
        while self._repeats and self._repeats[0][0] <= frame:
            _, kind, fact = heappop(self._repeats)
            self._uplink.add(kind, fact, frame)

    def _say_all(self, frame: int, neighbours: Neighbours, degree: int) -> None:
        heard, first = neighbours.heard(), self._refresh_frame is None
        if sum(quality is Quality.GOOD for quality in heard.values()) >= degree:
            self._say(ALL_GOOD, b"", frame, repeat=first)
        elif neighbours.settled_frame is not None and frame >= neighbours.settled_frame:
            for piece in roster_pieces(heard):
                self._say(ROSTER, piece, frame, repeat=first)
        else:
            return
        self._say_asks(frame, repeat=first)
        spread = self._relay * 37 % REFRESH_FRAMES - REFRESH_FRAMES // 2 if first else 0
        self._refresh_frame = frame + REFRESH_FRAMES + spread

    def _say_asks(self, frame: int, *, repeat: bool) -> None:
        self._asks_changed = False
        if self.asks:
            self._say(
                ASKS, ask_summary(self.asks, sum(self._viewers), self._layer_count), frame, repeat=repeat
            )

    def _say(self, kind: int, content: bytes, frame: int, *, repeat: bool = True) -> None:
        fact = head(self._relay, frame) + content
        self._uplink.add(kind, fact, frame)
        if repeat and len(self._repeats) < MAX_REPEATS:
            for delay in REPEAT_AFTER_FRAMES[kind]:
                heappush(self._repeats, (frame + delay, kind, fact))
