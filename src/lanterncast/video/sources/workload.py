"""A live feed that takes longer to decode than to play. Its backlog waits unread, where nothing sees it."""

import time
from collections.abc import Callable

from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.sources.inlets import Packets, seconds
from lanterncast.video.sources.timeline import HELD_S, MAX_BEHIND_S

DEAREST_PICTURE_S = 0.25
"""One that takes longer has met a pause of the machine."""
SHORTEST_PICTURE_S = 1 / 240
IDLE_S = 0.02
"""A picture that is waited for so long had none queued before it."""


def within_means(read: Packets, on_drop: Callable[[], None], has_stamps: bool = True) -> Packets:
    """When the work on its pictures has fallen behind, they are left out until a keyframe makes up for it.
    The work is what the caller does between two packets. FFmpeg makes up stamps for a feed that has none."""
    owed_s, last_s, drops, free_s = 0.0, None, False, time.monotonic()
    for packet in read:
        if is_sound(packet) or packet.dts is None:
            yield packet
            continue
        stamp_s = seconds(packet, packet.dts)
        owed_s -= max(0 if last_s is None else stamp_s - last_s, SHORTEST_PICTURE_S)
        last_s = stamp_s
        if not has_stamps and time.monotonic() - free_s > IDLE_S:
            owed_s -= DEAREST_PICTURE_S
        drops = owed_s > (MAX_BEHIND_S if packet.is_keyframe or not drops else -HELD_S)
        if drops:
            on_drop()
        else:
            began_s = time.monotonic()
            yield packet
            owed_s = max(owed_s, 0) + min(time.monotonic() - began_s, DEAREST_PICTURE_S)
        free_s = time.monotonic()
