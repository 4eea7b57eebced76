"""How often gateways are fed, and how often they report.

Each message costs a head-end or a controller about the same, whatever it holds. So where gateways are many,
one feed holds several frames, from format 2 on. A gateway then naps between feeds, as a sender in trouble
does, and leases are longer by as much (journal/many-gateways.md).
"""

from lanterncast.model.mesh import Mesh, Radio
from lanterncast.protocol.messages.cable import REPORT_EVERY_FRAMES
from lanterncast.protocol.messages.leases import SENDER_ORDER_FRAMES

FEEDS_A_FRAME = 16
"""A head-end sends no more, until feeds are as far apart as they may be."""
FEEDS_A_REPORT = 3
"""While its feeds are in time, and it has no alert."""


def feed_every_frames(mesh: Mesh) -> int:
    return feed_frames_among(len(mesh.gateways), mesh.radio)


def feed_frames_among(gateways: int, radio: Radio) -> int:
    """Long frames take no more time from one feed to the next than the standard ones do."""
    most = SENDER_ORDER_FRAMES * min(1, Radio().frame_ms / radio.frame_ms)
    return max(1, min(-(-gateways // FEEDS_A_FRAME), int(most)))


def has_slow_cables(feed_frames: int, radio: Radio) -> bool:
    """Whether controllers bear a gateway's silence for long enough that its cables may beat seldom."""
    return feed_frames > 1 and feed_frames * radio.frame_ms >= SENDER_ORDER_FRAMES * Radio().frame_ms


def report_every_frames(feed_frames: int) -> int:
    """For a gateway that is fed every `feed_frames`. A report may be later by a frame less than those."""
    return max(REPORT_EVERY_FRAMES, FEEDS_A_REPORT * feed_frames)
