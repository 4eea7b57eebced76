"""The pictures that one process serves. Its relays have nearly all received the same, so they share them.

Invariant: two relays share a picture only if they handed over the very same bytes.
"""

from typing import Any

from msgspec import Struct

from lanterncast.model.plan import Ladder
from lanterncast.nodes.relay.viewers.news import MAX_WAITING_PICTURES, Label, News
from lanterncast.video.stream.records import without_prefixes
from lanterncast.video.stream.signatures import Base

MOST_KINDS = 16
"""Of one picture, which relays have with more or fewer layers."""


class Picture(Struct):
    """What the encoder made."""

    number: int
    keyframe: bool
    ladder: Ladder
    layers: list[bytes]
    early_ms: int = 0
    """How much sooner it is due than the delay would have it."""
    steps: dict[Any, Any] = {}
    """What `Showing` has made of it for viewers in each place."""


class SignedPicture(Struct):
    """As `WholePicture`, out of its packets."""

    label: Label
    layers: list[bytes]
    checked: Picture | None = None
    """Once it is known to be genuine."""

    @property
    def base(self) -> Base:
        return Base(self.label.number, self.label.frame, self.label.keyframe, self.layers[0])


class PictureCache:
    def __init__(self) -> None:
        self._numbers = [-1] * MAX_WAITING_PICTURES
        self._pictures: list[dict[Label, tuple[bytes, SignedPicture]]] = [{} for _ in self._numbers]
        self._layers: list[dict[int, tuple[tuple[int, bytes], bytes]]] = [{} for _ in self._numbers]

    def take(self, news: News, video: bytes, at: int) -> list[SignedPicture]:
        """Those that it labels, whose bytes begin there."""
        pictures = []
        for label in news.pictures:
            place = label.number % len(self._numbers)
            known = self._pictures[place].get(label)
            if not (known and video.startswith(known[0], at)):
                known = self._hang(place, label, video[at : at + sum(label.shape[2::3])], news.payload_bytes)
            pictures.append(known[1])
            at += len(known[0])
        return pictures

    def _hang(self, place: int, label: Label, lent: bytes, payload_bytes: int) -> tuple[bytes, SignedPicture]:
        kinds, seen, layers, at = self._pictures[place], self._layers[place], [], 0
        if self._numbers[place] != label.number or len(kinds) == MOST_KINDS:
            self._numbers[place] = label.number
            kinds.clear()
        for layer, (room, size) in enumerate(zip(label.shape[1::3], label.shape[2::3], strict=False)):
            source, at = (room, lent[at : at + size]), at + size
            if layer not in seen or seen[layer][0] != source:
                seen[layer] = source, without_prefixes(source[1], room, payload_bytes)
            layers.append(seen[layer][1])
        kinds[label] = lent, SignedPicture(label, layers)
        return kinds[label]
