"""The tag that ends every packet, and the refusal of packets that have been heard before.

The tag covers the whole frame and epoch, so a packet says when it was sent, and needs no counter.

Invariant: a radio takes each packet at most once: on the air in the order of their slots, and on backhaul in
any order within a sliding window, as in IPsec. All that it has sent or taken since its boot fit one run of
time, under one installed key, from `not_before_frame` on or in a later lap (`keyring`). A true packet that is
too new for that leaves it *spent*. It and its relay then boot again, and so forget a recording, or whatever
was said under a key that has been replaced.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from struct import pack
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.keyring import Keyring, Lap
from lanterncast.protocol.mac.radio import FASTEST_DRIFT

SKEW_S = 3
"""A radio that has the true time takes no packet from backhaul whose frame is further than this from it."""

Timely = Callable[[int, int, int], bool]
"""Given a true packet's sender, nominal time and arrival: whether the clock was read promptly enough."""
Witness = Callable[[int, int, Lap], None]
"""Given the nominal time, arrival and lap of each packet with a right tag, even one that is then refused."""


class BadPacketError(ValueError):
    """Its text is the reason under which the packet is counted."""


class Heading(NamedTuple):
    """Who sent a packet, and when."""

    sender: int
    frame: int
    slot: int
    epoch: int


def tagged_words(packet: Heading, data: bytes, to: int | None = None) -> bytes:
    """`data` is the packet, encoded. On backhaul it is `to` one relay, and is good on no other link."""
    medium = b"lanterncast air 1" if to is None else b"lanterncast backhaul 1" + pack("<H", to)
    return medium + pack("<QQ", packet.frame, packet.epoch) + data


class ReplayWindow:
    """Which of one sender's latest packets have been taken. Any that is older counts as taken."""

    def __init__(self, frames: int) -> None:
        self._places = [(-1, 0)] * frames
        """A ring of frames, each with a bit for each of its slots."""
        self._newest_frame = 0

    def has(self, frame: int, slot: int) -> bool:
        held, slots = self._places[frame % len(self._places)]
        return frame <= self._newest_frame - len(self._places) or (held == frame and slots >> slot & 1 > 0)

    def add(self, frame: int, slot: int) -> None:
        held, slots = self._places[place := frame % len(self._places)]
        self._places[place] = frame, slots * (held == frame) | 1 << slot
        self._newest_frame = max(self._newest_frame, frame)


class Authenticator:
    def __init__(
        self, radio: Radio, keys: Mapping[int, bytes], not_before_frame: int, lap: Lap, *, exact: bool
    ) -> None:
        """`keys` are by their first frames. `exact`: the local clock has the true time."""
        self._keyring = Keyring(keys, lap)
        self.not_before_frame = self._first_frame = max(not_before_frame, min(keys))
        self.lap = max(lap, self._keyring.first_lap(not_before_frame))
        """Both are for its next boot."""
        self.is_spent = self._has_begun = False
        self.is_live = exact
        """What it has taken is known to be no recording, so it can go on into a later lap."""
        self._frame_ns, self._slots, self._exact = radio.frame_ns, radio.slots, exact
        self._last_slots: dict[int, tuple[int, int]] = {}
        """By sender on the air."""
        self._windows = defaultdict[int, ReplayWindow](lambda: ReplayWindow(max(1, radio.frames(SKEW_S))))
        self._newest = (0, 0) if exact else None
        """A packet's nominal time, and its arrival by the local clock."""

    def tagged(self, packet: Heading, data: bytes, to: int | None = None) -> bytes:
        """Nothing, once it is spent, or in a frame that this lap had reached before its boot."""
        self._reach(packet.frame)
        if self.is_spent or packet.frame < self._first_frame:
            return b""
        return data + self._keyring.tag(self.lap, tagged_words(packet, data, to))

    def enter(self, lap: Lap) -> None:
        """If it is a later one."""
        if lap > self.lap:
            self.is_spent |= self._has_begun and not (self.is_live and lap.key_frame == self.lap.key_frame)
            self.lap, self.not_before_frame, self._first_frame = lap, lap.key_frame, lap.key_frame

    def pass_over(self, frame: int) -> None:
        """Makes it take and send nothing from before that frame of its lap."""
        self._first_frame = max(self._first_frame, frame)

    def admit(
        self,
        packet: Heading,
        data: bytes,
        tag: bytes,
        arrival_ns: int,
        is_timely: Timely | None,
        witness: Witness | None = None,
    ) -> None:
        """Raises `BadPacketError`."""
        frame_ns, slot = self._frame_ns, (packet.frame, packet.slot)
        if not (lap := self._keyring.lap_of(packet.frame, tagged_words(packet, data), tag)):
            raise BadPacketError("wrong tag")
        nominal_ns = packet.frame * frame_ns + packet.slot * frame_ns // self._slots
        if lap.key_frame == self.lap.key_frame:  # Whatever its time, or rival gateways could not compare.
            self.enter(lap)
        if witness:
            witness(nominal_ns, arrival_ns, lap)
        then_ns, then_local_ns = self._newest or (nominal_ns, arrival_ns)
        late_ns = arrival_ns - then_local_ns - (nominal_ns - then_ns)
        drift_ns = 0 if self._exact else 2 * FASTEST_DRIFT * abs(arrival_ns - then_local_ns)
        is_old = lap < self.lap or slot <= self._last_slots.get(packet.sender, (self._first_frame, -1))
        if is_old or late_ns > drift_ns + frame_ns / self._slots:
            raise BadPacketError("replayed")
        if (is_early := -late_ns > drift_ns + frame_ns) and self._exact:
            raise BadPacketError("early")
        self.is_spent |= is_early
        self.enter(lap)
        self._reach(packet.frame)
        if self.is_spent:
            raise BadPacketError("early")
        self._last_slots[packet.sender] = slot
        if is_timely and not is_timely(packet.sender, nominal_ns, arrival_ns):
            raise BadPacketError("untimely")
        if late_ns <= drift_ns and not self._exact:
            self._newest = nominal_ns, arrival_ns

    def admit_across(self, packet: Heading, data: bytes, tag: bytes, to: int, arrival_ns: int) -> None:
        """The same for a packet from backhaul, whose time of arrival proves little."""
        if not (lap := self._keyring.lap_of(packet.frame, tagged_words(packet, data, to), tag)):
            raise BadPacketError("wrong tag")
        self.enter(lap)
        window = self._windows[packet.sender]
        late_s = (arrival_ns - packet.frame * self._frame_ns) / 1e9 * self._exact
        is_old = lap < self.lap or packet.frame < self._first_frame or late_s > SKEW_S
        if is_old or window.has(packet.frame, packet.slot):
            raise BadPacketError("replayed")
        if -late_s > SKEW_S:
            raise BadPacketError("early")
        self._reach(packet.frame)
        if self.is_spent:
            raise BadPacketError("early")
        window.add(packet.frame, packet.slot)

    def _reach(self, frame: int) -> None:
        self.enter(self._keyring.first_lap(frame))
        self._has_begun, self.not_before_frame = True, max(self.not_before_frame, frame + 1)
