"""A place in a live feed, which two head-ends that get the same feed both understand.

Each holds some of it, up to a second, by the luck of its connection. Timestamps may begin anew for each
connection too. So a place is a checksum of a keyframe's bytes, and the ticks since that was played.
"""

import zlib
from collections.abc import Iterator
from typing import Any

import av

from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.stream.picture import PICTURES_PER_S

SUMS, AGES = 2**30, 2**32
"""A place is one number of 64 bits, to which ticks can be added."""
REMEMBERED = 4 * PICTURES_PER_S
"""Every picture may be a keyframe."""


class KeyframePlaces:
    """For one timeline: when it plays each keyframe. All times are in ticks."""

    def __init__(self) -> None:
        self._awaited: list[tuple[int, int]] = []
        """The stamp in milliseconds and the checksum of each that was last read."""
        self._played: list[tuple[int, int]] = []
        """The tick and the checksum. It is replaced and never changed, since another thread reads it."""

    def noting(self, read: Iterator["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
        for packet in read:
            if packet.is_keyframe and packet.pts is not None and not is_sound(packet):
                stamp_ms = round(1000 * float(packet.pts * packet.time_base))
                self._awaited = [*self._awaited[-REMEMBERED:], (stamp_ms, zlib.crc32(bytes(packet)) % SUMS)]
            yield packet

    def see_picture(self, stamp_s: float, played_s: float) -> None:
        if (checksum := dict(self._awaited).get(round(1000 * stamp_s))) is not None:
            self._played = [*self._played[-REMEMBERED:], (round(played_s * PICTURES_PER_S), checksum)]

    def place(self, now: int) -> int | None:
        if not self._played:
            return None
        tick, checksum = next((each for each in reversed(self._played) if each[0] <= now), self._played[0])
        return checksum * AGES + now - tick

    def ticks_to(self, place: int, now: int) -> int | None:
        """Returns None if it has not had that keyframe. Of several that are alike, it takes the nearest."""
        checksum, age = divmod(place + AGES // 2, AGES)
        ways = (tick + age - AGES // 2 - now for tick, each in self._played if each == checksum)
        return min(ways, key=abs, default=None)
