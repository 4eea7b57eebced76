"""What a viewer is sent of the pictures that have just come.

Invariant: a viewer's stream can always be decoded, since its layers fall at any picture but rise only at a
keyframe. What it is sent depends only on its `Place`, so it is worked out once for all who share one.

Stamps are air time. But a player cannot slow down for a relay that plays sooner and eases back to the delay.
So its stamps say when each picture is due, and a packet of sound is repeated each time that they gain one.
"""

import logging
import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from lanterncast.model.mesh import Layer
from lanterncast.nodes.relay.viewers.news import MAX_WAITING_PICTURES
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.video.stream import slices, webm
from lanterncast.video.stream.sizes import picture_size

TEXT, BINARY, PONG = 0x81, 0x82, 0x8A
HEADER, SOUND, PADDING = b"\x00", b"\xfe", b"\xff"
"""What a binary message opens with, in place of a picture's number of layers."""
LONGEST_STRETCH_MS = 100
"""Stamps that gain more in one picture show a stall, which is left silent."""

log = logging.getLogger(__name__)


class Place(NamedTuple):
    """Where a viewer is in the stream."""

    websocket: bool
    layers: int = 0
    """In the last picture that it was sent; 0 while it waits for a keyframe."""
    number: int = -1
    """The last picture that it was sent, or had to go without."""
    cluster_ms: int | None = None
    """The stamp of its last keyframe's cluster; None until it has had the header."""
    has_sound: bool | None = None
    """As its header said. That holds even if a head-end with another source takes over."""
    is_player: bool = False
    closes_gaps: bool = False
    early_ms: int = 0
    """That of its last picture, in whole packets of sound. 0 unless it is a player."""
    behind_ms: int = 0
    """How far its stamps are behind air time."""
    end_ms: int = 0
    """The stamp at which its last picture's sound ends."""
    has_picture: bool = True
    """A page on a thin line takes the sound alone."""


class Muxer:
    """Makes WebM of pictures, once for all the relays that have received the very same bytes."""

    def __init__(self, layers: Sequence[Layer]) -> None:
        self.size, self.layer_count = picture_size(layers), len(layers)
        self.mux = lru_cache(MAX_WAITING_PICTURES * len(layers))(_mux)


def _mux(
    layers: tuple[bytes, ...], keyframe: bool, cluster_ms: int, has_sound: bool | None, repeats: int
) -> tuple[bytes, bool]:
    """The blocks, and whether they have sound. Raises ValueError for bytes that no encoder made."""
    picture = slices.playable(layers)
    picture = picture if has_sound is None else picture.with_sound(has_sound)
    return webm.blocks(picture, keyframe, cluster_ms, repeats), bool(picture.sound)


class Showing:
    """Pictures that come together, and go to each viewer in one write."""

    def __init__(self, pictures: Sequence[Picture], muxer: Muxer, now_s: float) -> None:
        self._pictures, self._muxer, self._note = pictures, muxer, webm.note(round(now_s * 1000))
        self._known: dict[tuple[Place, int], tuple[Place, bytes]] = {}

    def after(self, place: Place, most: int) -> tuple[Place, bytes]:
        """The next place of a viewer who may have `most` layers, and the bytes that take it there."""
        if (known := self._known.get((place, most))) is None:
            known = self._known[place, most] = self._advance(place, most)
        return known

    def _advance(self, place: Place, most: int) -> tuple[Place, bytes]:
        """Each picture goes once."""
        parts, note = list[bytes](), self._note * place.websocket
        for picture in self._pictures:
            if picture.number > place.number:
                if (step := picture.steps.get(key := (place, most, len(note)))) is None:
                    step = picture.steps[key] = _step(picture, self._muxer, *key)
                place, before, after = step
                parts += before, note * bool(after), after
        return place, b"".join(parts)


def _step(
    picture: Picture, muxer: Muxer, place: Place, most: int, note_bytes: int
) -> tuple[Place, bytes, bytes]:
    """The place after a picture, and what is sent before and after its note."""
    (
        websocket,
        layers,
        number,
        cluster_ms,
        has_sound,
        is_player,
        closes_gaps,
        was_early_ms,
        behind_ms,
        end_ms,
        has_picture,
    ) = place
    passed_over = place._replace(layers=0, number=picture.number), b"", b""
    if not has_picture:
        return (most and _sound_step(picture, muxer, place, note_bytes)) or passed_over
    most = most if picture.keyframe else min(most, layers * (picture.number == number + 1))
    if not (shown := tuple(picture.layers[:most])):
        return passed_over
    from_ms, until_ms = slices.sound_span_ms(shown[0])
    early_ms = is_player * (picture.early_ms - picture.early_ms % slices.SOUND_PACKET_MS)
    behind_ms += early_ms - was_early_ms
    gap_ms, is_first = from_ms - behind_ms - end_ms, cluster_ms is None
    stretch_ms = gap_ms if 0 < gap_ms == was_early_ms - early_ms <= LONGEST_STRETCH_MS else 0
    if (is_player and gap_ms < 0) or (closes_gaps and not is_first):
        behind_ms += gap_ms - stretch_ms
    if picture.keyframe or cluster_ms is None:
        cluster_ms = from_ms - behind_ms - stretch_ms
    try:
        repeats = stretch_ms // slices.SOUND_PACKET_MS
        data, has_sound = muxer.mux(shown, picture.keyframe, cluster_ms + behind_ms, has_sound, repeats)
    except ValueError:
        log.debug("picture %d is malformed", picture.number)
        return passed_over
    before = webm.header(muxer.size, has_sound) if is_first else b""
    if picture.keyframe:
        data = webm.cluster(cluster_ms) + data
    if websocket:
        before = message(BINARY, HEADER + before) if is_first else b""
        before += _opening(BINARY, 1 + note_bytes + len(data)) + bytes([len(shown)])
    stamps = is_player, closes_gaps, early_ms, behind_ms, until_ms - behind_ms
    return Place(websocket, len(shown), picture.number, cluster_ms, has_sound, *stamps), before, data


def _sound_step(
    picture: Picture, muxer: Muxer, place: Place, note_bytes: int
) -> tuple[Place, bytes, bytes] | None:
    """It needs no keyframe."""
    try:
        playable = slices.playable(picture.layers[:1])
    except ValueError:
        return None
    data, before = webm.sound_alone(playable), b""
    if place.cluster_ms is None:
        before = message(BINARY, HEADER + webm.header(muxer.size, bool(playable.sound)))
    before += _opening(BINARY, 1 + note_bytes + len(data)) + SOUND
    return place._replace(layers=1, number=picture.number, cluster_ms=0), before, data


def message(kind: int, body: bytes) -> bytes:
    """A WebSocket frame. Made here so that every viewer can be sent the same bytes."""
    return _opening(kind, len(body)) + body


def _opening(kind: int, size: int) -> bytes:
    if size < 126:
        return struct.pack(">BB", kind, size)
    if size < 1 << 16:
        return struct.pack(">BBH", kind, 126, size)
    return struct.pack(">BBQ", kind, 127, size)
