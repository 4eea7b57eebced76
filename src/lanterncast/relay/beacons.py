"""Beacons: the time, the route to a gateway and the newest stamp, once in every frame in which a relay sends.

Each of the three only ever comes from a gateway, and moves one hop a frame through the senders, or one hop a
turn where no stream flows.

Gateways start a *pulse* every few frames. A sender wakes in the frame after the pulse reaches it, and leaves
a standing order until the next, so news loses no speed although senders mostly sleep. A sender that wakes to
no new pulse stays awake, so a wave that must find a new way round a failure is not slowed either.

Turns can carry a pulse by a short cut, ahead of the wave. A sender that took it would then wait awake for the
wave to catch up, and so would all below it. So it takes one only when adrift, and as barely newer.
"""

import math

from lanterncast.mac.radio import BEACON, HEARD, MAX_STANDING_FRAMES
from lanterncast.model.mesh import Radio
from lanterncast.relay.clock import BOUND_STEPS, Clock
from lanterncast.relay.neighbours import PROMISED_FRAMES, Neighbours
from lanterncast.wire.cable import Quality, Stamp
from lanterncast.wire.leases import Leases

STREAMING = 0x80
"""In the lease byte: the sender will be heard in each of the next `PROMISED_FRAMES`."""
IN_WAVE = 0x40
"""In the lease byte: the beacon is from a stream slot, not a turn."""
MAX_LEASE_LEFT = 0x3F
PULSE_FRAMES = MAX_STANDING_FRAMES
DEPTHS = 32
"""The pulse field is the pulse's age times this, plus the sender's hops from a gateway modulo this."""
NO_PULSE = 0xFFFF // DEPTHS
SHORT_CUT_FRAMES = 100
"""How far a sender's pulse may fall behind the one that it takes from a turn."""
RESTFUL_STEPS = BOUND_STEPS * 2 // 3
"""With a larger clock bound a sender takes the time afresh in every frame."""
REPEAT_STEPS = 6
"""What each repeat of a beacon adds to its bound. An order stands only if the clock drifts no faster."""
FURTHEST = 0x7FFF
"""How many frames from the beacon's own a stamp's start and horizon can be."""
NEVER = -(1 << 40)


class Beacons:
    def __init__(self, radio: Radio, drift_ppm: float, *, gateway: bool, discipline: bool) -> None:
        self.clock = Clock(radio, drift_ppm, exact=gateway or not discipline)
        self.neighbours = Neighbours()
        self.leases: Leases | None = None
        """Made in the first frame whose number is sure, which stands for the frame of the boot."""
        self.upstream: int | None = None
        """The neighbour that last brought a newer pulse."""
        self.pulse_heard_frame = NEVER
        self._gateway = gateway
        self._pulse_frame = NEVER
        self._depth = 0
        self._leased = self._in_wave = False

    def hear(self, records: bytes, local_ns: int) -> int:
        """Takes the beacons of one inbox, and returns the frame that comes next."""
        clock, hear_neighbour = self.clock, self.neighbours.hear
        now = clock.frame_at(local_ns)
        aging, best_steps, best_time = clock.steps_per_frame, math.inf, None
        best_route = (self._pulse_frame, True, DEPTHS, 0, 0, False)
        horizon_heard = self.leases.stamp.horizon if self.leases else NEVER
        news = []
        for record in HEARD.iter_unpack(records):
            sender, beacons, _, _, _, _, repeat, low_bits, steps, pulse, left, _, _, horizon, _ = record
            made = now - ((now - low_bits + 0x8000) & 0xFFFF) + 0x8000
            frame, streaming = made + repeat, left >= STREAMING
            good = hear_neighbour(sender, beacons, frame, streaming)
            if (steps := steps + repeat * REPEAT_STEPS + (now - frame) * aging) < best_steps:
                best_steps, best_time = steps, (frame, record)
            age = pulse // DEPTHS
            if made - age >= best_route[0] and age < NO_PULSE:
                short_cut = self._in_wave and not left & IN_WAVE
                if (good and not short_cut) or self._adrift(frame):
                    nearness = (self._depth - pulse + DEPTHS // 2) % DEPTHS
                    best_route = max(best_route, (made - age, streaming, nearness, sender, pulse, short_cut))
            if made + horizon > horizon_heard or not self._leased:
                horizon_heard = max(horizon_heard, made + horizon)
                news.append((made, record))
        if best_time is not None:
            frame, (_, _, packets, arrival_ns, into_frame_ns, _, repeat, _, steps, *_) = best_time
            clock.hear(frame, into_frame_ns, arrival_ns, packets or 1, steps + repeat * REPEAT_STEPS)
            now = clock.frame_at(local_ns)
        if self._gateway:
            self._pulse_frame, self.pulse_heard_frame = now - now % PULSE_FRAMES, now
        elif best_route[0] > self._pulse_frame:
            pulse_frame, streaming, _, self.upstream, pulse, short_cut = best_route
            if short_cut:
                pulse_frame = max(self._pulse_frame + 1, pulse_frame - SHORT_CUT_FRAMES)
            self._pulse_frame = pulse_frame
            self.pulse_heard_frame, self._depth = now, (pulse + 1) % DEPTHS if streaming else self._depth
        if self.leases is None and (self._gateway or records):
            self.leases = Leases(now)
        if self.leases is not None:
            for made, (_, _, _, _, _, running, _, _, _, _, left, epoch, start, horizon, below) in news:
                if epoch:
                    previous = epoch - below if below else 0
                    self.leases.hear_stamp(Stamp(epoch, made + start, made + horizon, previous))
                if running > self.leases.epoch or not self._leased:
                    self.leases.hear_running(running, made, made + (left & MAX_LEASE_LEFT))
        return now

    def frames_to_pulse(self, frame: int, bound_steps: int) -> int:
        """For how many frames a sender's order may stand."""
        frames = (self._depth - frame - 1) % PULSE_FRAMES + 1
        on_time = frame + frames - self.pulse_heard_frame <= PULSE_FRAMES
        restful = bound_steps < RESTFUL_STEPS and self.clock.steps_per_frame <= REPEAT_STEPS
        return frames if on_time and restful and not self._gateway else 1

    def lease_left(self, frame: int) -> int:
        left = self.leases.frames_left(frame) if self.leases else 0
        self._leased = left > 0
        return left

    def next_hop(self, frame: int) -> int | None:
        """Where facts go, if a way to a gateway is known to work."""
        if self.upstream is None or self._adrift(frame):
            return None
        return None if self.neighbours.quality(self.upstream) is Quality.DOWN else self.upstream

    def beacon(self, frame: int, bound_steps: int, lease_left: int, stamp: Stamp, streaming: bool) -> bytes:
        left = min(lease_left, MAX_LEASE_LEFT)
        lasting_steps = bound_steps + (PROMISED_FRAMES + PULSE_FRAMES) * self.clock.steps_per_frame
        if streaming and left >= PROMISED_FRAMES + PULSE_FRAMES and lasting_steps < BOUND_STEPS:
            left |= STREAMING
        left |= IN_WAVE * streaming
        self._in_wave = streaming
        pulse = max(0, min(frame - self._pulse_frame, NO_PULSE)) * DEPTHS + self._depth
        start, horizon, below = stamp.start - frame, stamp.horizon - frame, stamp.epoch - stamp.previous
        if abs(horizon) > FURTHEST or start > FURTHEST:
            return BEACON.pack(frame & 0xFFFF, bound_steps, pulse, left, 0, 0, 0, 0)
        if start < -FURTHEST or not (stamp.previous and 0 < below <= 0xFF):
            start, below = max(start, -FURTHEST), 0
        return BEACON.pack(frame & 0xFFFF, bound_steps, pulse, left, stamp.epoch, start, horizon, below)

    def _adrift(self, frame: int) -> bool:
        """The upstream neighbour has brought no newer pulse when it should have."""
        return frame - self.pulse_heard_frame >= PULSE_FRAMES + self.neighbours.every_frames(self.upstream)
