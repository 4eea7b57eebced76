"""What is wrong with a line between a head-end and a gateway, as the record's `lines.jsonl` keeps it."""

from typing import Literal, NamedTuple

LineState = Literal["thin", "far", "too far"]

LINE_WORDS: dict[LineState, str] = {
    "thin": "it does not carry the whole feed",
    "far": "the feed comes late over it",
    "too far": "the gateway's grants come too late for that head-end to be active",
}


class LineChange(NamedTuple):
    frame: int
    gateway: int
    state: LineState | None
    """None once nothing is wrong with it."""
    lag_frames: int = 0
    """Of its feeds, or the round trip of one that is too far."""
