"""Pictures whose packets went on the air, and whose rows may have been lost with their head-end.

A head-end sends rows to the air's machine and packets to the gateways. If it loses the first line for good,
its last packets are on record without their rows. The record then cannot tell them from packets that a
gateway made up, so they are neither a breach nor shown to be none. That holds only for the numbers that
directly follow a head-end's last picture, and only where it was lost from outside or the air ended.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.tools.audit.delivery import Frames
from lanterncast.tools.audit.events import Events
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.findings import Findings
from lanterncast.tools.audit.pictures import SEQ_BITS, Footage
from lanterncast.tools.audit.spans import FOREVER, Span, union
from lanterncast.tools.audit.tables import Ints

NOTICE_S = 6.0
"""A head-end that has been silent for so long is on record as lost."""


class Tail(NamedTuple):
    picture_frame: int
    """Of the last picture on record."""
    lost_frame: int
    newest_keys: tuple[int, ...]


class Unrecorded:
    def __init__(self, extent: Extent, events: Events, footage: Footage) -> None:
        self._footage, self._late = footage, footage.late_frames
        self._slots = np.array(events.mesh.whole_ladder)
        self._gateways, self._relays = list(events.mesh.gateways), len(events.mesh.relays)
        notice, end = events.mesh.radio.frames(NOTICE_S), extent.sent_end
        losses = [(frame - notice, frame) for frame in events.head_ends_lost()]
        losses += [(start - notice, end) for start, _ in extent.lacking("events.jsonl")]
        if extent.info.mode == "run":
            touched = (frame + 1 for frame, action in events.besides_loss.values() if action.head_ends)
            losses.append((max([end - notice, *touched]), end))
        self.tails = [
            Tail(frame, lost, tuple(footage.newest_keys(frame + 1).tolist()))
            for since, lost in losses
            for frame in self._last_pictures(since, lost + self._late)
        ]
        self.last_had: dict[int, Ints] = {}
        """By the `picture_frame` of each tail whose packets aired: when each relay last heard a base packet
        of it. A gateway has all that aired."""
        self.keys: dict[int, Ints] = {}
        """Of those packets."""

    def may_hold(self, key: Ints, frame: Ints, findings: Findings) -> NDArray[np.bool_]:
        """Whether each packet, sent in that frame, can be of such a picture. Any that can casts doubt."""
        found, layer = np.zeros(len(key), np.bool_), (key >> SEQ_BITS) - 1
        for last, lost_frame, newest_keys in self.tails if len(key) else ():
            ahead, frames = key - np.array(newest_keys)[layer], frame - last + self._late
            fits = (frames > 0) & (frame <= lost_frame + 2 * self._late)  # Queued, then sent again.
            fits &= (ahead > 0) & (ahead <= frames * self._slots[layer])
            fits[fits] = ~self._footage.existed(key[fits], np.full(fits.sum(), FOREVER))
            if fits.any():
                self.keys[last] = np.union1d(self.keys.get(last, key[:0]), key[fits])
                had = self.last_had.setdefault(last, np.full(self._relays, last))
                had[self._gateways] = had[self._gateways].clip(frame[fits].max())
                findings.doubt([3, 4], f"a lost head-end's pictures after frame {last} are not on record")
            found |= fits
        return found

    def note_hearers(self, keys: Ints, heard: Frames) -> None:
        """`heard` has, for each of `keys` and each relay, when it was first heard."""
        for last, its_keys in self.keys.items():
            own = heard[np.isin(keys, its_keys) & (keys >> SEQ_BITS == 1)]
            self.note_had(last, own.max(axis=0, where=own < FOREVER, initial=0))

    def note_had(self, picture_frame: int, frames: Ints) -> None:
        had = self.last_had.setdefault(picture_frame, np.full(self._relays, picture_frame))
        had[: len(frames)] = np.maximum(had[: len(frames)], frames)

    def may_support(self, relay: int, unsupported: list[Span], layers: int, notice_frames: int) -> list[Span]:
        """Of a relay's claims that the record does not support, those that begin where its rows end.

        They hold only while it went on hearing. A picture's upper layers get their rows later than its base.
        """
        lead = self._late * (layers > 1)
        return union(
            (start, min(end, int(had[relay]) + notice_frames))
            for last, had in self.last_had.items()
            for start, end in unsupported
            if -lead <= start - last <= notice_frames
        )

    def may_feed(self, relay: int) -> list[Span]:
        """When a relay heard base packets of such pictures."""
        return [(last, int(had[relay])) for last, had in self.last_had.items()]

    def _last_pictures(self, start: int, end: int) -> Iterator[int]:
        """The frames of those in this span that the next does not directly follow."""
        pictures = self._footage.none.then(*self._footage.parts(start, end + self._late))
        last = ~np.append(pictures.unbroken, False)[1:] & (pictures.frame < end)
        yield from pictures.frame[last].tolist()
