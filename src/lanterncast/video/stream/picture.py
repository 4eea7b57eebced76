"""An encoded picture, and when pictures are due."""

from typing import NamedTuple

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.record.shows import Shows
from lanterncast.video.stream.picture_rate import PICTURES_PER_S as PICTURES_PER_S

DELAY_S, LEAST_DELAY_S, MOST_DELAY_S = 2.5, 0.5, 10.0
"""Unless a run says otherwise, viewers are handed a picture the first of these after it left the encoder."""
GAP_S = 0.25
"""A longer gap between two pictures is a break, which only a keyframe ends."""
TARGET_SHARE = 0.84
"""The share of each layer's budget that the encoder aims for. The rest is for bursts and repair."""


class EncodedPicture(NamedTuple):
    number: int
    """One more than the picture before. It jumps ahead when the head-end restarts, and never repeats."""
    frame: int
    """When it left the encoder."""
    keyframe: bool
    layers: list[bytes]
    """From the base up. The mesh does not look inside."""
    ladder: Ladder | None = None
    """The slots that each layer was encoded for; None if all are whole."""
    shows: Shows = Shows.NEW
    has_board: bool = False
    """Its base's first side record has the notices."""
    tick: int | None = None
    """Of the source, if the encoder may take longer than a frame over it."""


def budget_bytes_per_s(radio: Radio, layer: Layer) -> float:
    return layer.slots * radio.payload_bytes * 1000 / radio.frame_ms


def tick_at(radio: Radio, frame: int) -> int:
    """Air time in picture intervals."""
    return frame * radio.frame_ns * PICTURES_PER_S // 1_000_000_000
