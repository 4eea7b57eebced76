"""The people watching at one relay, and what each is sent.

Invariant: a viewer's stream can always be decoded, since its layers fall at any picture but rise only at a
keyframe. Nothing here waits for a viewer, and what is queued for one is bounded by the times below.
"""

import asyncio
import logging
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from lanterncast.model.mesh import Layer
from lanterncast.video import slices, webm
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.reassembly import WholePicture
from lanterncast.video.sizes import Size, layer_sizes

BASE_ONLY_AFTER_S = 0.5
SKIP_AFTER_S = 2.0
DROP_AFTER_S = 10.0
"""What happens to a viewer whose socket has not been able to take all that it was sent for so long."""
TRY_HIGHER_AFTER_S = 10.0
FRESH_S = 0.3
"""A newcomer who has missed a keyframe by no more than this starts from it, rather than from the next."""

TEXT, BINARY = 0x81, 0x82

log = logging.getLogger(__name__)


@dataclass(eq=False, slots=True)
class Viewer:
    transport: asyncio.WriteTransport
    access_point: int
    """Its position among this relay's."""
    wants: int
    websocket: bool
    ceiling: int
    """The most layers that its link is trusted with."""
    layers: int = 0
    """In the last picture that it was sent; 0 while it waits for a keyframe."""
    number: int = -1
    """The last picture that it was sent, or had to go without."""
    started: bool = False
    clear_at_s: float = 0.0
    """When its socket last had nothing queued."""
    stepped_at_s: float = 0.0

    def takes(self, picture: WholePicture) -> bool:
        """Each picture once, and early only if it is the next and no layer still to come would be of use."""
        if picture.number <= self.number or not picture.early:
            return picture.number > self.number
        is_next = picture.number == self.number + 1 if self.layers else picture.keyframe
        of_use = min(self.wants, self.ceiling + 1 if picture.keyframe else self.layers)
        return is_next and of_use <= len(picture.records)

    def layers_for(self, available: int, keyframe: bool, now_s: float) -> int:
        if not self.transport.get_write_buffer_size():
            self.clear_at_s = now_s
        elif (behind_s := now_s - self.clear_at_s) > BASE_ONLY_AFTER_S:
            if self.layers > 1:
                self.ceiling = self.layers - 1
            self.stepped_at_s = now_s
            available = min(self.layers, 1) if behind_s < SKIP_AFTER_S else 0
        if keyframe and self.ceiling < self.wants and now_s - self.stepped_at_s > TRY_HIGHER_AFTER_S:
            self.ceiling, self.stepped_at_s = self.ceiling + 1, now_s
        self.layers = min(available, self.wants, self.ceiling if keyframe else self.layers)
        return self.layers


class _Showing:
    """A picture on its way out. Each number of layers is put into a cluster once, however many take it."""

    __slots__ = ("_clusters", "_layers", "picture")

    def __init__(self, picture: WholePicture) -> None:
        self.picture = picture
        self._layers: list[bytes] = []
        self._clusters: dict[tuple[int, bool], bytes] = {}

    def cluster(self, layers: int, websocket: bool) -> bytes:
        if (data := self._clusters.get((layers, websocket))) is None:
            data = webm.cluster(self._playable(layers), self.picture.keyframe)
            data = message(BINARY, bytes([layers]) + data) if websocket else data
            self._clusters[layers, websocket] = data
        return data

    def header(self, size: Size, websocket: bool) -> bytes:
        data = webm.header(size, has_sound=bool(self._playable(1).sound))
        return message(BINARY, b"\0" + data) if websocket else data

    def _playable(self, layers: int) -> slices.Playable:
        self._layers += self.picture.layers(layers, skip=len(self._layers))
        return slices.playable(self._layers[:layers])


class Audience:
    def __init__(self, layers: Sequence[Layer], on_viewers: Callable[[int, Sequence[int]], None]) -> None:
        self.viewers: set[Viewer] = set()
        self._sizes = layer_sizes(layers)
        self._on_viewers = on_viewers
        self._counts: dict[int, list[int]] = {}
        self._fresh: list[WholePicture] = []
        """The last keyframe and the pictures since, until `FRESH_S` is up."""
        self._fresh_until_s = 0.0

    def join(self, viewer: Viewer, now_s: float) -> None:
        viewer.clear_at_s = now_s
        self.viewers.add(viewer)
        self._count(viewer, 1)
        if now_s <= self._fresh_until_s:
            self._send(viewer, list(map(_Showing, self._fresh)), now_s)

    def leave(self, viewer: Viewer) -> None:
        self.viewers.remove(viewer)
        self._count(viewer, -1)

    def change(self, viewer: Viewer, wants: int) -> None:
        self._counts[viewer.access_point][viewer.wants - 1] -= 1
        viewer.wants = wants
        self._count(viewer, 1)

    def show(self, pictures: Sequence[WholePicture], now_s: float) -> None:
        showings = list(map(_Showing, pictures))
        for picture in (picture for picture in pictures if not picture.early):
            if picture.keyframe:
                self._fresh, self._fresh_until_s = [picture], now_s + FRESH_S
            elif self._fresh and now_s <= self._fresh_until_s and len(self._fresh) < PICTURES_PER_S:
                self._fresh.append(picture)
            else:
                self._fresh = []
        for viewer in self.viewers:
            self._send(viewer, showings, now_s)

    def drop_stalled(self, now_s: float) -> None:
        for viewer in self.viewers:
            if not viewer.transport.get_write_buffer_size():
                viewer.clear_at_s = now_s
            elif now_s - viewer.clear_at_s > DROP_AFTER_S:
                viewer.transport.abort()

    def _send(self, viewer: Viewer, showings: Sequence[_Showing], now_s: float) -> None:
        """Pictures that come together go in one write."""
        parts = []
        for showing in showings:
            picture = showing.picture
            if not viewer.takes(picture):
                continue
            follows, viewer.number = picture.number == viewer.number + 1, picture.number
            available = len(picture.records) if follows or picture.keyframe else 0
            if layers := viewer.layers_for(available, picture.keyframe, now_s):
                try:
                    cluster = showing.cluster(layers, viewer.websocket)
                    if not viewer.started:
                        parts.append(showing.header(self._sizes[layers - 1], viewer.websocket))
                        viewer.started = True
                    parts.append(cluster)
                except ValueError:
                    log.debug("picture %d is malformed", picture.number)
                    viewer.layers = 0
        if parts and not viewer.transport.is_closing():
            viewer.transport.write(b"".join(parts))

    def _count(self, viewer: Viewer, change: int) -> None:
        counts = self._counts.setdefault(viewer.access_point, [0] * len(self._sizes))
        counts[viewer.wants - 1] += change
        self._on_viewers(viewer.access_point, tuple(counts))


def message(kind: int, body: bytes) -> bytes:
    """A WebSocket frame. Made here so that every viewer can be sent the same bytes."""
    if len(body) < 126:
        return struct.pack(">BB", kind, len(body)) + body
    if len(body) < 1 << 16:
        return struct.pack(">BBH", kind, 126, len(body)) + body
    return struct.pack(">BBQ", kind, 127, len(body)) + body
