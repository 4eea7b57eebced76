"""What a viewer is sent of the pictures that have just come.

Invariant: a viewer's stream can always be decoded, since its layers fall at any picture but rise only at a
keyframe. What it is sent depends only on its `Place`, so it is worked out once for all who share one.
"""

import logging
import struct
from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.video import slices, webm
from lanterncast.video.reassembly import WholePicture
from lanterncast.video.sizes import Size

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

    def takes(self, picture: WholePicture, most: int) -> bool:
        """Each picture once, and early only if it is the next and no layer still to come would be of use."""
        if picture.number <= self.number or not picture.early:
            return picture.number > self.number
        is_next = picture.number == self.number + 1 if self.layers else picture.keyframe
        return is_next and (most if picture.keyframe else min(most, self.layers)) <= len(picture.records)


class Showing:
    """Pictures that come together, and go to each viewer in one write."""

    def __init__(self, pictures: Sequence[WholePicture], size: Size, now_s: float) -> None:
        self._pictures, self._size = pictures, size
        self._sent_ms = round(now_s * 1000)
        self._joined: list[list[bytes]] = [[] for _ in pictures]
        self._known: dict[tuple[Place, int], tuple[Place, bytes]] = {}

    def after(self, place: Place, most: int) -> tuple[Place, bytes]:
        """The next place of a viewer who may have `most` layers, and the bytes that take it there."""
        if (known := self._known.get((place, most))) is None:
            known = self._known[place, most] = self._advance(place, most)
        return known

    def _advance(self, place: Place, most: int) -> tuple[Place, bytes]:
        parts: list[bytes] = []
        for picture, joined in zip(self._pictures, self._joined, strict=True):
            if not place.takes(picture, most):
                continue
            decodable = most if picture.keyframe else place.layers * (picture.number == place.number + 1)
            layers = min(most, decodable, len(picture.records))
            place = Place(place.websocket, layers, picture.number, place.cluster_ms)
            if layers:
                joined += picture.layers(layers, skip=len(joined))
                try:
                    place = self._add(parts, place, slices.playable(joined[:layers]), picture.keyframe)
                except ValueError:
                    log.debug("picture %d is malformed", picture.number)
                    place = place._replace(layers=0)
        return place, b"".join(parts)

    def _add(self, parts: list[bytes], place: Place, picture: slices.Playable, keyframe: bool) -> Place:
        cluster_ms = picture.sound_time_ms if keyframe or place.cluster_ms is None else place.cluster_ms
        data = (webm.cluster(cluster_ms) if keyframe else b"") + webm.blocks(picture, keyframe, cluster_ms)
        if place.cluster_ms is None:
            header = webm.header(self._size, has_sound=bool(picture.sound))
            parts.append(message(BINARY, HEADER + header) if place.websocket else header)
        if place.websocket:
            data = message(BINARY, bytes([place.layers]) + webm.note(self._sent_ms) + data)
        parts.append(data)
        return Place(place.websocket, place.layers, place.number, cluster_ms)


def message(kind: int, body: bytes) -> bytes:
    """A WebSocket frame. Made here so that every viewer can be sent the same bytes."""
    if len(body) < 126:
        return struct.pack(">BB", kind, len(body)) + body
    if len(body) < 1 << 16:
        return struct.pack(">BBH", kind, 126, len(body)) + body
    return struct.pack(">BBQ", kind, 127, len(body)) + body
