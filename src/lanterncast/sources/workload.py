"""A live feed that takes longer to decode than to play. Its backlog waits unread, where nothing sees it."""

import time
from collections.abc import Callable

from lanterncast.sources.choosing import is_sound
from lanterncast.sources.inlets import Packets, seconds
from lanterncast.sources.timeline import HELD_S, MAX_BEHIND_S

DEAREST_PICTURE_S = 0.25
"""One that takes longer has met a pause of the machine."""
SHORTEST_PICTURE_S = 1 / 240


def within_means(read: Packets, on_drop: Callable[[], None]) -> Packets:
    """When the work on its pictures has fallen behind, they are left out until a keyframe makes up for it.
    The work is what the caller does between two packets."""
    owed_s, last_s, drops = 0.0, None, False
    for packet in read:
        if is_sound(packet) or packet.dts is None:
            yield packet
            continue
        stamp_s = seconds(packet, packet.dts)
        owed_s -= max(0 if last_s is None else stamp_s - last_s, SHORTEST_PICTURE_S)
        last_s = stamp_s
        drops = owed_s > (MAX_BEHIND_S if packet.is_keyframe or not drops else -HELD_S)
        if drops:
            on_drop()
        else:
            began_s = time.monotonic()
            yield packet
            owed_s = max(owed_s, 0) + min(time.monotonic() - began_s, DEAREST_PICTURE_S)
