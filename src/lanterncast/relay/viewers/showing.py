"""What a viewer is sent of the pictures that have just come.

Invariant: a viewer's stream can always be decoded, since its layers fall at any picture but rise only at a
keyframe. What it is sent depends only on its `Place`, so it is worked out once for all who share one.
"""

import logging
import struct
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from lanterncast.model.mesh import Layer
from lanterncast.relay.viewers.line import MAX_WAITING_PICTURES, Picture
from lanterncast.stream import slices, webm
from lanterncast.stream.sizes import picture_size

TEXT, BINARY, PONG = 0x81, 0x82, 0x8A
HEADER, PADDING = b"\x00", b"\xff"
"""What a binary message opens with, in place of a picture's number of layers."""

log = logging.getLogger(__name__)


class Place(NamedTuple):
    """Where a viewer is in the stream."""

    websocket: bool
    layers: int = 0
    """In the last picture that it was sent; 0 while it waits for a keyframe."""
    number: int = -1
    """The last picture that it was sent, or had to go without."""
    cluster_ms: int | None = None
    """When its last keyframe's cluster began; None until it has had the header."""
    has_sound: bool | None = None
    """As its header said. That holds even if a head-end with another source takes over."""
    closes_gaps: bool = False
    skipped_ms: int = 0
    """How far its stamps are behind air time: by every gap if it closes them, and else by what its relay
    has skipped in order to play sooner, which a player would sit through. The page needs neither."""
    end_ms: int = 0
    """The air time at which its last picture's sound ends."""
    lag_ms: int = 0


class Muxed(NamedTuple):
    blocks: bytes
    cluster_ms: int
    has_sound: bool
    end_ms: int


class Muxer:
    """Makes WebM of pictures, once for all the relays that have received the very same bytes."""

    def __init__(self, layers: Sequence[Layer]) -> None:
        self.size, self.layer_count = picture_size(layers), len(layers)
        self.mux = lru_cache(MAX_WAITING_PICTURES * len(layers))(_mux)
        self._seen: list[dict[int, bytes]] = [{} for _ in range(MAX_WAITING_PICTURES)]

    def share(self, pictures: Sequence[Picture]) -> None:
        """Makes equal layers one object, which is quick to look up."""
        for picture in pictures:
            seen = self._seen[picture.number % len(self._seen)]
            for at, layer in enumerate(picture.layers):
                if seen.get(at) == layer:
                    picture.layers[at] = seen[at]
                else:
                    seen[at] = layer


def _mux(layers: tuple[bytes, ...], keyframe: bool, cluster_ms: int | None, has_sound: bool | None) -> Muxed:
    """Raises ValueError for bytes that no encoder made."""
    picture = slices.playable(layers)
    picture = picture if has_sound is None else picture.with_sound(has_sound)
    cluster_ms = picture.sound_time_ms if cluster_ms is None else cluster_ms
    end_ms = slices.first_sound_packet(picture.tick + 1) * slices.SOUND_PACKET_MS
    return Muxed(webm.blocks(picture, keyframe, cluster_ms), cluster_ms, bool(picture.sound), end_ms)


class Showing:
    """Pictures that come together, and go to each viewer in one write."""

    def __init__(self, pictures: Sequence[Picture], muxer: Muxer, now_s: float) -> None:
        self._pictures, self._muxer = pictures, muxer
        self._sent_ms = round(now_s * 1000)
        self._known: dict[tuple[Place, int], tuple[Place, bytes]] = {}

    def after(self, place: Place, most: int) -> tuple[Place, bytes]:
        """The next place of a viewer who may have `most` layers, and the bytes that take it there."""
        if (known := self._known.get((place, most))) is None:
            known = self._known[place, most] = self._advance(place, most)
        return known

    def _advance(self, place: Place, most: int) -> tuple[Place, bytes]:
        """Each picture goes once."""
        websocket, layers, number, cluster_ms, has_sound, closes_gaps, skipped_ms, end_ms, lag_ms = place
        parts = list[bytes]()
        for picture in self._pictures:
            keyframe, follows = picture.keyframe, picture.number == number + 1
            useful = most if keyframe else min(most, layers * follows)
            if picture.number <= number:
                continue
            shown = tuple(picture.layers[:useful])
            layers, number = len(shown), picture.number
            if not shown:
                continue
            try:
                muxed = self._muxer.mux(shown, keyframe, None if keyframe else cluster_ms, has_sound)
            except ValueError:
                log.debug("picture %d is malformed", number)
                layers = 0
                continue
            if cluster_ms is None:
                header = webm.header(self._muxer.size, muxed.has_sound)
                parts.append(message(BINARY, HEADER + header) if websocket else header)
            elif keyframe and not websocket:
                gap_ms = muxed.cluster_ms - end_ms
                skipped_ms += max(gap_ms if closes_gaps else min(gap_ms, lag_ms - picture.lag_ms), 0)
            (data, cluster_ms, has_sound, end_ms), lag_ms = muxed, picture.lag_ms
            if keyframe:
                data = webm.cluster(cluster_ms - skipped_ms) + data
            parts.append(message(BINARY, bytes([layers]) + self._note + data) if websocket else data)
        stamps = closes_gaps, skipped_ms, end_ms, lag_ms
        return Place(websocket, layers, number, cluster_ms, has_sound, *stamps), b"".join(parts)

    @cached_property
    def _note(self) -> bytes:
        return webm.note(self._sent_ms)


def message(kind: int, body: bytes) -> bytes:
    """A WebSocket frame. Made here so that every viewer can be sent the same bytes."""
    if len(body) < 126:
        return struct.pack(">BB", kind, len(body)) + body
    if len(body) < 1 << 16:
        return struct.pack(">BBH", kind, 126, len(body)) + body
    return struct.pack(">BBQ", kind, 127, len(body)) + body
