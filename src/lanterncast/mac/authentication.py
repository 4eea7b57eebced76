"""The tag that ends every packet, and the refusal of packets that have been heard before.

The tag is AES-CMAC under the network's key. That needs no nonce, which a radio could not keep from repeating.
It covers the whole frame and epoch, so a packet says when it was sent, and needs no counter.

Invariant: a radio takes each sender's packets only in the order of their slots, and each once. All that it
has taken since its boot fit one run of time, from `not_before_frame` on, under one key. A true packet that
is too new for that leaves it *spent*. It and its relay then boot again, and so forget a recording, or
whatever was said under a key that has been replaced.
"""

import hmac
from collections.abc import Callable, Mapping
from struct import pack

from cryptography.hazmat.primitives.ciphers.algorithms import AES256
from cryptography.hazmat.primitives.cmac import CMAC

from lanterncast.mac.codec import BadPacketError, Packet
from lanterncast.mac.layout import TAG_BYTES
from lanterncast.mac.radio import FASTEST_DRIFT
from lanterncast.model.mesh import Radio

Timely = Callable[[int, int, int], bool]
"""Given a true packet's sender, nominal time and arrival: whether the clock was read promptly enough."""
Witness = Callable[[int, int], None]
"""Given the nominal time and the arrival of each packet with a right tag, even one that is then refused."""


def mac_of(key: bytes, words: bytes) -> bytes:
    cmac = CMAC(AES256(key))
    cmac.update(words)
    return cmac.finalize()[:TAG_BYTES]


def tag_of(key: bytes, packet: Packet, data: bytes) -> bytes:
    """`data` is the packet, encoded."""
    return mac_of(key, b"lanterncast air 1" + pack("<QQ", packet.frame, packet.epoch) + data)


def key_frame(keys: Mapping[int, bytes], frame: int) -> int:
    """The first frame of the key that is in force in this one."""
    return max((first for first in keys if first <= frame), default=min(keys))


def key_at(keys: Mapping[int, bytes], frame: int) -> bytes:
    return keys[key_frame(keys, frame)]


class Authenticator:
    def __init__(
        self, radio: Radio, keys: Mapping[int, bytes], not_before_frame: int, *, exact: bool
    ) -> None:
        """`keys` are by their first frames. `exact`: the local clock has the true time."""
        self.not_before_frame = self._first_frame = max(not_before_frame, min(keys))
        """For its next boot."""
        self.is_spent = False
        self._radio, self._keys, self._exact, self._key = radio, keys, exact, b""
        self._last_slots: dict[int, tuple[int, int]] = {}
        """By sender."""
        self._newest = (0, 0) if exact else None
        """A packet's nominal time, and its arrival by the local clock."""

    def tagged(self, packet: Packet, data: bytes) -> bytes:
        """Nothing, once it is spent."""
        self._reach(packet.frame)
        return b"" if self.is_spent else data + tag_of(self._key, packet, data)

    def admit(
        self,
        packet: Packet,
        data: bytes,
        tag: bytes,
        arrival_ns: int,
        is_timely: Timely | None,
        witness: Witness | None = None,
    ) -> None:
        """Raises `BadPacketError`."""
        radio, slot = self._radio, (packet.frame, packet.slot)
        if not hmac.compare_digest(tag, tag_of(key_at(self._keys, packet.frame), packet, data)):
            raise BadPacketError("wrong tag")
        nominal_ns = packet.frame * radio.frame_ns + packet.slot * radio.frame_ns // radio.slots
        if witness:
            witness(nominal_ns, arrival_ns)
        then_ns, then_local_ns = self._newest or (nominal_ns, arrival_ns)
        late_ns = arrival_ns - then_local_ns - (nominal_ns - then_ns)
        drift_ns = 0 if self._exact else 2 * FASTEST_DRIFT * abs(arrival_ns - then_local_ns)
        is_old = slot <= self._last_slots.get(packet.sender, (self._first_frame, -1))
        if is_old or late_ns > drift_ns + radio.frame_ns / radio.slots:
            raise BadPacketError("replayed")
        if (is_early := -late_ns > drift_ns + radio.frame_ns) and self._exact:
            raise BadPacketError("early")
        self.is_spent |= is_early
        self._reach(packet.frame)
        if self.is_spent:
            raise BadPacketError("early")
        self._last_slots[packet.sender] = slot
        if is_timely and not is_timely(packet.sender, nominal_ns, arrival_ns):
            raise BadPacketError("untimely")
        if late_ns <= drift_ns and not self._exact:
            self._newest = nominal_ns, arrival_ns

    def _reach(self, frame: int) -> None:
        self._key = self._key or key_at(self._keys, frame)
        self.is_spent |= self._key != key_at(self._keys, frame)
        self.not_before_frame = max(self.not_before_frame, frame + 1)
