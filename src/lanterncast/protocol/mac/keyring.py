"""The network's keys, and the tags that they make.

A tag is AES-CMAC, which needs no nonce. Frame numbers follow the wall clock, so they come round again if that
is set back. The network then begins another *lap* of them, under a key derived from the installed one.

Invariant: a tag is right in one lap only. It also says which, so a radio that was away needs no telling.
"""

import hmac
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers.algorithms import AES256
from cryptography.hazmat.primitives.cmac import CMAC

from lanterncast.protocol.mac.layout import TAG_BYTES

LAST_LAP = 255


class Lap(NamedTuple):
    key_frame: int
    """The first frame of an installed key."""
    number: int = 0

    def next(self) -> "Lap":
        return self._replace(number=min(self.number + 1, LAST_LAP))


FIRST_LAP = Lap(0)


@lru_cache(maxsize=8)
def _keyed(key: bytes) -> CMAC:
    return CMAC(AES256(key))


def mac_of(key: bytes, words: bytes) -> bytes:
    cmac = _keyed(key).copy()
    cmac.update(words)
    return cmac.finalize()[:TAG_BYTES]


def key_frame(keys: Mapping[int, bytes], frame: int) -> int:
    """The first frame of the key that is in force in this one."""
    return max((first for first in keys if first <= frame), default=min(keys))


class Keyring:
    def __init__(self, keys: Mapping[int, bytes], known: Lap = FIRST_LAP) -> None:
        """`keys` are by their first frames."""
        self._keys, self._known, self._newest = keys, {known}, Lap(max(keys))

    def first_lap(self, frame: int) -> Lap:
        return self._newest if frame >= self._newest.key_frame else Lap(key_frame(self._keys, frame))

    def tag(self, lap: Lap, words: bytes) -> bytes:
        """Its last byte differs from that of the first lap's tag by the lap's number."""
        tag = mac_of(key := self._keys[lap.key_frame], words)
        if not lap.number:
            return tag
        own_key = hmac.digest(key, b"lanterncast lap %d" % lap.number, "sha256")
        return mac_of(own_key, words)[:-1] + bytes([tag[-1] ^ lap.number])

    def lap_of(self, frame: int, words: bytes, tag: bytes) -> Lap | None:
        """None if the tag is wrong. Any last byte names some lap, so it takes two tags to show a new one."""
        lap = self.first_lap(frame)
        if hmac.compare_digest(tag, first := self.tag(lap, words)):
            return lap
        lap = lap._replace(number=tag[-1] ^ first[-1])
        if hmac.compare_digest(tag, self.tag(lap, words)):
            if lap in self._known:
                return lap
            self._known.add(lap)
        return None
