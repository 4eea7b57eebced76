"""Air time with no hub: it is counted from a moment that `setup` fixed.

A node reads the wall clock once, as it starts, and counts on by a clock that no one can step. That reading
may be wrong, so the node does nothing with it until the other end of a cable has named the same time.

After a step of all clocks, the others keep the old time. A head-end or controller that starts then takes that
too, from a gateway whose wall clock agrees with its own. A gateway with no radio takes it from a head-end.

Invariant: a process's frames only rise, and its first is past any that a gateway took from its predecessor.
Leases and tenures need no more than that, so a wrong clock costs only time.
"""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.cable import Claim, Feed, Inquiry, Message, Report
from lanterncast.protocol.net.ticks import MAX_BACKLOG_TICKS

TOLERANCE_S = 0.2
"""Between two clocks, with the delay of the line between them."""
DOUBT_S = 1
LONGEST_S = 2 * 365 * 86_400
"""Well within the 32 bits of a picture's number."""
STEP_NS = 50_000

log = logging.getLogger(__name__)


class StartAfresh(OSError):
    """A process ends with this for its keeper to start it again."""


def steady_ns() -> int:
    """It is never stepped, and goes on while the machine sleeps."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def wall_lead_ns() -> int:
    """Of the wall clock over the steady one, which only a step changes."""
    while True:
        before, wall, after = steady_ns(), time.time_ns(), steady_ns()
        if after - before < STEP_NS / 4:
            return wall - (before + after) // 2


def lifetime_s(radio: Radio) -> int:
    """Of a network, whose frame numbers must not wrap."""
    return min(LONGEST_S, (radio.frame_ns << 31) // 10**9)


class OwnTime:
    def __init__(self, radio: Radio, began_s: int, shift_ns: int | None = None) -> None:
        """With the `at(0)` of an earlier process as `shift_ns`, it counts on from that one's reading."""
        self._radio, self._began_s = radio, began_s
        self._lead_ns = wall_lead_ns() if shift_ns is None else shift_ns + began_s * 10**9
        self._tolerance_frames = max(2, radio.frames(TOLERANCE_S))
        self._first_frame, self.is_given_up = math.inf, False
        self._agreed_frame, self._warned = self.frame, False

    def at(self, steady_ns: int) -> int:
        return steady_ns + self._lead_ns - self._began_s * 10**9

    @property
    def frame(self) -> int:
        return self.at(steady_ns()) // self._radio.frame_ns

    @property
    def is_sure(self) -> bool:
        return self.frame >= self._first_frame

    @property
    def is_off(self) -> bool:
        """Whether the wall clock has been stepped since it was read."""
        return abs(wall_lead_ns() - self._lead_ns) > STEP_NS

    def frame_0_s(self, radio: Radio) -> float:
        return self._began_s

    @property
    def wall_ahead_frames(self) -> int:
        """By how much."""
        return round((wall_lead_ns() - self._lead_ns) / self._radio.frame_ns)

    def is_stepped_by(self, frames: int) -> bool:
        """Whether its wall clock has been stepped as far as another's, as nearly as clocks need agree."""
        return self.is_off and abs(self.wall_ahead_frames - frames) <= self._tolerance_frames

    def admits(self, message: Message, *, vouches: bool = False) -> bool:
        """Not if it is from the future. A gateway's report can confirm this clock, as can what `vouches`."""
        vouches |= isinstance(message, Report)
        if not isinstance(message, Report | Feed | Inquiry | Claim):
            return True
        if isinstance(message, Report) and message.wall_ahead:
            self.take_old_time(message.frame, message.wall_ahead)
        ahead_frames = message.frame - self.frame
        if vouches and abs(ahead_frames) <= self._tolerance_frames:
            self._agreed_frame = self.frame
            self._first_frame = min(self._first_frame, message.frame + self._tolerance_frames + 2)
        elif vouches and (ahead_frames > 0 or not self.is_sure) and self._is_doubted and not self._warned:
            self._warned = True
            apart_s = abs(ahead_frames) * self._radio.frame_ms / 1000
            log.warning("this clock and one at the other end of a cable are %.1f s apart", apart_s)
        return ahead_frames <= self._tolerance_frames

    def hear_stamp(self, pulse: int, horizon: int) -> None:
        """One that covers this frame shows that the others keep this time, even while no cable does."""
        if self.is_sure and pulse - 2 * self._tolerance_frames <= self.frame < horizon:
            self._agreed_frame = self.frame

    def check(self, *, needs_wall: bool = False) -> None:
        """Call in every frame. A step of the wall clock is followed once nobody confirms the old time."""
        if (needs_wall or self._is_doubted) and self.is_off:
            self.is_given_up = True
            raise StartAfresh("this machine's clock has been set")
        if self.is_sure and self.frame >= self._radio.frames(lifetime_s(self._radio)):
            raise UserError("this network has used up its frame numbers; run `setup` with a new folder")

    async def frames(self) -> AsyncIterator[int]:
        """Every frame in turn, except those missed while this process was stopped or far behind."""
        frame = 0
        while True:
            self.check()
            frame_ns = self._radio.frame_ns
            if not self.is_sure or frame > self.frame:
                await asyncio.sleep((frame_ns - self.at(steady_ns()) % frame_ns) / 1e9)
                continue
            if frame < self._first_frame or self.frame - frame >= MAX_BACKLOG_TICKS:
                frame = self.frame
            yield frame
            frame += 1
            await asyncio.sleep(0)

    def take_old_time(self, frame: int, wall_ahead_frames: int) -> bool:
        """Takes another node's frame and its step. Returns whether this one, not sure yet, now keeps that."""
        ahead_frames = frame - self.frame
        is_its_wall = abs(ahead_frames + wall_ahead_frames) <= self._tolerance_frames < abs(ahead_frames)
        if takes := is_its_wall and self._first_frame == math.inf:
            log.warning("the clocks have been stepped, so this node takes the time that the others keep")
            self._lead_ns -= wall_ahead_frames * self._radio.frame_ns
        return takes

    @property
    def _is_doubted(self) -> bool:
        return self.frame - self._agreed_frame > self._radio.frames(DOUBT_S)
