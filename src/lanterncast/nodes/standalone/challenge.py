"""How a relay that has just booted tells a live neighbour from a recording.

It has no clock to go by, so it asks. Its *challenge* has a number drawn for this boot, and names the slot in
which it leaves. A neighbour answers only if it is sure of the time, and the challenge came in that slot.

A relay that knows those frame numbers to have been used asks in a later lap (`mac.keyring`). The neighbour
then enters that lap instead of answering, and so does all the city.

Invariant: until it is sure, a relay sends nothing but challenges, at most one in a cycle, and shows no video.
"""

from collections.abc import Mapping
from struct import Struct

from lanterncast.nodes.relay.clock import Clock
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.authentication import Authenticator
from lanterncast.protocol.mac.keyring import Keyring, Lap
from lanterncast.protocol.mac.layout import TAG_BYTES

CHALLENGE, ANSWER = b"\xff" * 8 + b"?", b"\xff" * 8 + b"!"
"""No header of a packet begins so."""
_ASKED = Struct("<IH8s")
"""The frame, the slot and the number."""
EAGER_TRIES, LATER_CYCLES = 16, 8
"""After so many it asks only in every few cycles, since an answer costs each neighbour a slot."""


class Challenges:
    def __init__(self, config: RelayConfig, keys: Mapping[int, bytes], clock: Clock, nonce: bytes) -> None:
        self.is_sure = config.has_true_time
        self._radio, self._cycle_frames = config.radio, config.site.cycle_frames
        self._keyring, self._clock, self._nonce = Keyring(keys), clock, nonce
        self._tries = self._next_frame = 0
        self._awaited = b""
        self._owed: set[bytes] = set()

    def packet_for(self, frame: int, slot: int, heard: Lap, wanted: Lap) -> bytes:
        """What is to take this slot of the relay's own, if anything. It has `heard` air of that lap."""
        if frame < self._next_frame or (self.is_sure and not self._owed):
            return b""
        if self.is_sure:
            count = min(len(self._owed), (self._radio.slot_bytes - len(ANSWER)) // TAG_BYTES)
            self._next_frame = frame + 2  # A sender with one slot must go on sending.
            return ANSWER + b"".join(self._owed.pop() for _ in range(count))
        self._tries += 1
        self._next_frame = frame + self._cycle_frames * (1 if self._tries < EAGER_TRIES else LATER_CYCLES)
        asked = CHALLENGE + _ASKED.pack(frame, slot, self._nonce)
        self._awaited = self._keyring.tag(heard, ANSWER + self._nonce) if heard >= wanted else b""
        return asked + self._keyring.tag(max(heard, wanted), asked)

    def takes(self, packet: bytes, arrival_ns: int, own: Authenticator) -> bool:
        """Whether it is a challenge or an answer, and so not for the radio."""
        if packet.startswith(ANSWER):
            if self._awaited and self._awaited in packet:
                self.is_sure, self._next_frame, self._awaited = True, 0, b""
            return True
        asked, tag = packet[:-TAG_BYTES], packet[-TAG_BYTES:]
        if not asked.startswith(CHALLENGE) or len(asked) != len(CHALLENGE) + _ASKED.size:
            return False
        frame, slot, nonce = _ASKED.unpack_from(asked, len(CHALLENGE))
        if not (lap := self._keyring.lap_of(frame, asked, tag)):
            return False
        start_ns, length_ns = self._clock.timing(frame)
        error_ns = arrival_ns - start_ns - slot * length_ns / self._radio.slots
        if self.is_sure and abs(error_ns) <= self._radio.guard_us * 1000:
            if lap == own.lap:
                self._owed.add(self._keyring.tag(lap, ANSWER + nonce))
            own.enter(lap)
        return True
