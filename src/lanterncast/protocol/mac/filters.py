"""What keeps a radio from passing the same stamp or note on for ever, or sending without a lease."""

import numpy as np

from lanterncast.protocol.mac.fields import FLOOD_HEAD, Octets, record_at
from lanterncast.protocol.mac.radio import FLOOD_POSITIONS, FLOODS, LONGEST_SPAN, MAX_ORDER_FRAMES, SPAN_SHIFT
from lanterncast.system.native import native_unsigned


@native_unsigned
def take_stamp(radio: np.void, stamp: int, rest: int) -> bool:
    """Keeps the greater of the two, and says whether that is the new one."""
    if stamp < radio["stamp"] or (stamp == radio["stamp"] and rest <= radio["stamp_rest"]):
        return False
    radio["stamp"], radio["stamp_rest"], radio["stamp_unsent"] = stamp, rest, True
    return True


@native_unsigned
def renews(stamp: int, rest: int, lapsed: int) -> bool:
    """Whether a stamp is greater, has the same high bits, and covers any frame."""
    return stamp > lapsed and stamp >> 32 == lapsed >> 32 and rest >> SPAN_SHIFT & LONGEST_SPAN > 0


@native_unsigned
def keeps_outlet_open(stamp: int, age_frames: int, lapsed: int) -> bool:
    """Whether a stamp that came so long ago has the same high bits, and is recent."""
    return stamp >> 32 == lapsed >> 32 and age_frames <= MAX_ORDER_FRAMES


@native_unsigned
def is_new_flood(radio: np.void, data: Octets, at: int) -> bool:
    """Only the last few serial numbers flood, and each of their positions once, so every flood ends."""
    head, serials = record_at(data, at, FLOOD_HEAD), radio["flood_serials"]
    flood = head["serial"] % FLOODS
    flooded = radio["flooded"][flood]
    if head["serial"] > serials[flood]:
        serials[flood] = head["serial"]
        flooded.fill(0)
    if head["serial"] < serials[flood] or head["position"] >= FLOOD_POSITIONS:
        return False
    place, bit = head["position"] >> 3, 1 << (head["position"] & 7)
    new = not flooded[place] & bit
    flooded[place] |= bit
    return new
