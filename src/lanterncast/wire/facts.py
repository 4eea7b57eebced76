"""Link reports and asks as they travel on the air.

A fact is state, not an event: it opens with its origin and frame, and a later fact on the same subject
replaces it wherever the two meet. All but rosters fit beside the beacon and a full video payload.
"""

import math
from collections.abc import Sequence
from struct import Struct, iter_unpack, pack

from lanterncast.wire.cable import AllGoodFact, AskFact, BootFact, DarkFact, Fact, LinkFact, Quality
from lanterncast.wire.notes import ALERTS, ALL_GOOD, ASKS, ROSTER, nearest

HEAD = Struct("<HH")
"""Origin, and the low bits of the frame."""
ALERT = Struct("<HB")
"""A neighbour and the link's quality. A relay names itself as good on booting, and as poor while dark."""
RANGE = Struct("<HH")
ROSTER_PIECE = 7
POOR_BIT = 0x8000
LAST_RELAY = 0x7FFF
MAX_ASKING = 15
VIEWER_STEPS_PER_DOUBLING = 8


def head(origin: int, frame: int) -> bytes:
    return HEAD.pack(origin, frame & 0xFFFF)


def frame_of(fact: bytes, near: int) -> int:
    return nearest(fact[2] | fact[3] << 8, near)


def roster_pieces(heard: dict[int, Quality]) -> list[bytes]:
    """Each covers a range of relays and lists those heard in it, so that any piece is of use alone."""
    relays, pieces, low = sorted(heard), [], 0
    for start in range(0, max(1, len(relays)), ROSTER_PIECE):
        piece = relays[start : start + ROSTER_PIECE]
        high = piece[-1] if start + ROSTER_PIECE < len(relays) else LAST_RELAY
        marked = [relay | POOR_BIT * (heard[relay] is Quality.POOR) for relay in piece]
        pieces.append(RANGE.pack(low, high) + pack(f"<{len(piece)}H", *marked))
        low = high + 1
    return pieces


def ask_summary(asks: Sequence[int], viewers: int, layer_count: int) -> bytes:
    """The viewers on a log scale, then four bits a layer: how many access points ask for it."""
    counts = sum(min(MAX_ASKING, asks.count(layer + 1)) << 4 * layer for layer in range(layer_count))
    scaled = min(255, round(math.log2(1 + viewers) * VIEWER_STEPS_PER_DOUBLING))
    return bytes([scaled]) + counts.to_bytes((layer_count + 1) // 2, "little")


def split_facts(kind: int, body: bytes, layer_count: int) -> list[bytes]:
    if kind == ROSTER:
        return [body] if len(body) >= HEAD.size + RANGE.size and len(body) % 2 == 0 else []
    size = HEAD.size + {ALERTS: ALERT.size, ALL_GOOD: 0, ASKS: 1 + (layer_count + 1) // 2}[kind]
    return [body[at : at + size] for at in range(0, len(body) - size + 1, size)]


def subject(kind: int, fact: bytes) -> bytes:
    """The origin, and the neighbour or the start of the range that the fact is about."""
    return fact[:2] + fact[4:6] if kind in (ALERTS, ROSTER) else fact[:2]


def is_grave(alert: bytes) -> bool:
    """Whether it tells of a dead link or a dark relay."""
    other, quality = ALERT.unpack_from(alert, HEAD.size)
    return bool(quality == (Quality.POOR if other == HEAD.unpack_from(alert)[0] else Quality.DOWN))


def read_fact(kind: int, fact: bytes, now: int, layer_count: int) -> Fact:
    origin, frame, rest = HEAD.unpack_from(fact)[0], frame_of(fact, now), fact[HEAD.size :]
    if kind == ALL_GOOD:
        return AllGoodFact(origin, frame)
    if kind == ASKS:
        counts = int.from_bytes(rest[1:], "little")
        asks = tuple(counts >> 4 * layer & MAX_ASKING for layer in range(layer_count))
        return AskFact(origin, frame, asks, round(2 ** (rest[0] / VIEWER_STEPS_PER_DOUBLING)) - 1)
    if kind == ALERTS:
        other, quality = ALERT.unpack(rest)
        if other == origin:
            return (BootFact if quality == Quality.GOOD else DarkFact)(origin, frame)
        good, poor = ((other,) * (quality == level) for level in (Quality.GOOD, Quality.POOR))
        return LinkFact(origin, frame, other, other, good, poor)
    low, high = RANGE.unpack_from(rest)
    marked = [relay for (relay,) in iter_unpack("<H", rest[RANGE.size :])]
    good = tuple(relay for relay in marked if not relay & POOR_BIT)
    return LinkFact(origin, frame, low, high, good, tuple(r ^ POOR_BIT for r in marked if r & POOR_BIT))
