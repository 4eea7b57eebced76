"""Passing on only the video that the head-end signed (`video.stream.signatures`).

A relay sends the bases of its next pictures along with those that are due. So a picture's signature is
nearly always here when the picture comes, and checking it adds no delay.

Invariant: every layer that leaves here is the head-end's, for that picture's number and frame.
"""

import logging
from collections.abc import Sequence

from lanterncast.nodes.relay.viewers.news import MAX_WAITING_PICTURES
from lanterncast.nodes.relay.viewers.picture_cache import Picture, SignedPicture
from lanterncast.protocol.messages.signing import is_genuine
from lanterncast.video.stream.picture import MOST_DELAY_S, PICTURES_PER_S
from lanterncast.video.stream.signatures import (
    GROUP_PICTURES,
    Base,
    genuine,
    has_signature,
    plain_layers,
)

REMEMBERED_PICTURES = round(MOST_DELAY_S * PICTURES_PER_S) + MAX_WAITING_PICTURES
"""The relays of one process may play a whole delay apart."""
FORGED_PICTURES = 2 * GROUP_PICTURES
"""More in a row cannot be put down to a break, which leaves part of a group at each of its ends."""

log = logging.getLogger(__name__)


class Proofs:
    """What one process has checked. Its relays nearly all bring the same, so that is checked only once."""

    def __init__(self, key: bytes | None) -> None:
        """`key` is public. A site file from before plans were signed has none, and any signature passes."""
        self._key = key
        self._bases: list[Base | None] = [None] * REMEMBERED_PICTURES

    def learn(self, pictures: Sequence[SignedPicture]) -> None:
        bases = [picture.base for picture in pictures]
        for base in genuine(bases, lambda words, signature: is_genuine(words, signature, self._key)):
            self._bases[base.number % REMEMBERED_PICTURES] = base

    def checked(self, picture: SignedPicture) -> Picture | None:
        """Returns it without any forged layers, if its base is known to be genuine."""
        label = picture.label
        if picture.checked is None and picture.base == self._bases[label.number % REMEMBERED_PICTURES]:
            layers = plain_layers(picture.base, picture.layers[1:])
            ladder = label.shape[::3][: len(layers)]
            picture.checked = Picture(label.number, label.keyframe, ladder, layers, label.early_ms)
        return picture.checked


class Checker:
    """For the pictures of one relay."""

    def __init__(self, proofs: Proofs) -> None:
        self._proofs = proofs
        self._held: list[SignedPicture] = []
        """Those whose signature has yet to come."""
        self._refused = 0
        """In a row."""

    @property
    def is_refusing(self) -> bool:
        """Whether the relay's video is not the head-end's, so that its viewers get none."""
        return self._refused > FORGED_PICTURES

    def take(self, due: Sequence[SignedPicture], ahead: Sequence[SignedPicture] = ()) -> list[Picture]:
        """Returns the genuine ones, which may include some that were due before."""
        waiting, proofs, passed = [*self._held, *due], self._proofs, []
        if not all(map(proofs.checked, waiting)):
            proofs.learn([*waiting, *ahead])
        self._held = []
        for at, picture in enumerate(waiting):
            if checked := proofs.checked(picture):
                passed.append(checked)
                self._held, self._refused = [], 0
            elif len(waiting) - at < GROUP_PICTURES and not any(
                has_signature(later.base.data) for later in waiting[at:]
            ):
                self._held.append(picture)
            else:
                self._refused += 1
                if self._refused == FORGED_PICTURES + 1:
                    log.warning("a relay has video that the head-end did not sign, so its viewers get none")
        return passed
