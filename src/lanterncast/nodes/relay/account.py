"""A real roof's running totals of what its viewers have had, and when it gives an account of them.

Invariant: all the time since the totals were last kept counts as dark. So a relay that was off counts that
too, and one that has lost its totals counts more than can have passed, by which the page can tell.
"""

from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.radio import FACT
from lanterncast.protocol.messages.accounts import (
    BOARDS,
    BURSTS_PAGE,
    DARK_STEP_S,
    DARK_STEPS,
    HOLDING,
    HOLDING_PAGE,
    LATE,
    LAYER_STEP_S,
    LAYER_STEPS,
    NO_FEEDER,
    SERVED,
    SERVED_PAGE,
    account_every_s,
    pack_bursts,
    points_digest,
)
from lanterncast.protocol.messages.cable import Light
from lanterncast.protocol.messages.facts import head
from lanterncast.protocol.messages.notes import FINDING

NEWS_SHARE = 0.1
"""News waits for up to this share of the relay's period, which spreads out a whole city's."""
SETTLING_S = 1
"""So long after the delay, a relay can tell what a new plan has done to it."""
HOLDING_PERIODS = 3
STALL_S = 0.3
"""A relay that plays sooner than the delay stalls for less when a picture is late. Only its totals tell of
that, since the page would list it as dark until the next survey."""


class Totals(NamedTuple):
    frame: int = 0
    """Up to which they count."""
    dark_frames: int = 0
    layer_frames: int = 0


class Account:
    def __init__(self, config: RelayConfig, point_ids: Sequence[str], kept: Totals) -> None:
        radio, self._relay = config.radio, config.index
        self.due_frame = 0
        self._totals, self._frame_s = kept, radio.frame_ms / 1000
        self._points, self._needs_server = points_digest(point_ids), bool(point_ids)
        self._layers = self._board = self._repeats = 0
        self._has_server, self._was_off = not point_ids, True
        self._every_frames = radio.frames(account_every_s(config.index))
        self._news_frames = config.index * 37 % (int(NEWS_SHARE * self._every_frames) + 1)
        self._delay_frames = radio.frames(config.delay_s)
        self._settling_frames = radio.frames(config.delay_s + SETTLING_S)
        self._served_due = self._holding_due = self._settled_frame = 0
        self._stall_frames, self._quiet_until = radio.frames(STALL_S), 0
        self._senders: list[int] = []

    def totals(self, frame: int) -> Totals:
        """A change may be dated ahead, and they then count up to that."""
        since, dark_frames, layer_frames = self._totals
        frames, layers = max(0, frame - since), self._layers * self._has_server
        return Totals(since + frames, dark_frames + frames * (not layers), layer_frames + frames * layers)

    def note_served(self, frame: int, layers: int) -> None:
        """Takes each change in the layers that the relay has pictures in, with when it is due."""
        self._close(frame)
        self._was_off = self._was_off and (layers > 0 or not self._layers)
        self._layers, self._quiet_until = layers, 0 if layers else frame + self._stall_frames

    def note_server(self, frame: int, works: bool, board: int) -> None:
        """`board` is the serial of the notices that the viewers' server holds."""
        if self._needs_server and works != self._has_server:
            self._close(frame)
            self._has_server = works
        if board != self._board:
            self._board, self._holding_due = board, min(self._holding_due, frame + self._news_frames)
            self.due_frame = min(self.due_frame, self._holding_due)

    def note_senders(self, frame: int, senders: list[int], *, is_ordered: bool) -> None:
        """Takes the neighbours that send video. If an order has changed them, its outcome is awaited."""
        if is_ordered and senders != self._senders:
            self._settled_frame = frame + self._settling_frames
            self._say_by(self._settled_frame)
        self._senders = senders

    def take(
        self, frame: int, feeder: int, base_age: int, bursty: Sequence[tuple[int, float]] = ()
    ) -> list[tuple[int, int, bytes]]:
        """Returns the route, kind and body of each fact that is due.

        `feeder` is a place among its neighbours, or -1. `base_age` is in frames, or -1 while it is dark.
        `bursty` is as in a `BurstsFact`, with the links that are most overstated first.
        """
        due: list[tuple[int, int, bytes]] = []
        if frame < self._quiet_until <= frame + self._settling_frames:
            self._served_due = max(self._served_due, self._quiet_until)
        if frame >= self._served_due:
            due.append(self._fact(frame, SERVED_PAGE, self._served(frame, feeder, base_age)))
            if body := pack_bursts(bursty):
                due.append(self._fact(frame, BURSTS_PAGE, body))
            self._served_due = frame + self._every_frames - self._news_frames
            if frame < self._settled_frame:
                self._served_due = min(self._served_due, self._settled_frame)
        if frame >= self._holding_due:
            body = HOLDING.pack(board=self._board % BOARDS, points=self._points)
            due.append(self._fact(frame, HOLDING_PAGE, body))
            self._holding_due = frame + HOLDING_PERIODS * (self._every_frames - self._news_frames)
        self.due_frame = min(self._served_due, self._holding_due)
        return due

    def _close(self, frame: int) -> None:
        """Brings the totals up to a change. They are lost if the clocks have been set back."""
        if frame < self._totals.frame - self._settling_frames:
            self._totals = Totals()
        self._totals = self.totals(frame)
        self._say_by(frame + self._news_frames)

    def _say_by(self, frame: int) -> None:
        self._served_due = min(self._served_due, frame)
        self.due_frame = min(self.due_frame, frame)

    def _served(self, frame: int, feeder: int, base_age: int) -> bytes:
        totals = self.totals(frame)
        return SERVED.pack(
            layers=self._layers,
            dark=round(totals.dark_frames * self._frame_s / DARK_STEP_S) % DARK_STEPS,
            layer_time=round(totals.layer_frames * self._frame_s / LAYER_STEP_S) % LAYER_STEPS,
            feeder=feeder if 0 <= feeder < NO_FEEDER else NO_FEEDER,
            lag=LATE if base_age < 0 else min(LATE, LATE * base_age // self._delay_frames),
            has_server=self._has_server,
            was_off=self._was_off,
        )

    def _fact(self, frame: int, page: int, body: bytes) -> tuple[int, int, bytes]:
        self._repeats += 1
        return FACT, FINDING, head(self._relay, frame, page, Light.LIT, self._repeats) + body
