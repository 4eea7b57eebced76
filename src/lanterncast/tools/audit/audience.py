"""How many watched: scripted and real viewers together, over the counted span."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from lanterncast.tools.audit.spans import Span
from lanterncast.tools.audit.spool import Spool
from lanterncast.tools.audit.stretches import END, START, VIEWERS

_BLOCK_FRAMES = 1 << 12


class Crowd:
    """A number of viewers in each frame, summed over access points."""

    def __init__(self, counted: Span) -> None:
        self._start = counted[0]
        self._blocks = (counted[1] - counted[0]) // _BLOCK_FRAMES + 1
        self._changes = Spool[tuple[int, int]](self._blocks, 2)
        self.viewer_frames = 0

    def add(self, table: NDArray[np.int64]) -> None:
        """Takes a table of one access point's stretches, in order. They need not touch."""
        table = table[table[:, START] < table[:, END]]
        viewers = table[:, VIEWERS:].sum(axis=1)
        self.viewer_frames += int((table[:, END] - table[:, START]) @ viewers)
        frames, levels = table[:, START : END + 1].ravel(), np.stack([viewers, 0 * viewers], axis=1).ravel()
        lasts = np.append(frames[1:] != frames[:-1], True)[: len(frames)]
        steps = np.diff(levels[lasts], prepend=0)
        self._changes.add_table(
            np.stack([*np.divmod(frames[lasts] - self._start, _BLOCK_FRAMES), steps], axis=1)[steps != 0]
        )

    def peak(self) -> tuple[int, int]:
        """The most at once, and the first frame that had so many."""
        most, when = 0, self._start
        for frames, levels in self._levels():
            if levels.max() > most:
                most, when = int(levels.max()), int(frames[levels.argmax()])
        return most, when

    def peaks(self, edges: NDArray[np.int64]) -> NDArray[np.int64]:
        """The most at once from each of these frames to the next."""
        most, opening = np.zeros(len(edges), np.int64), np.zeros(len(edges), np.int64)
        for frames, levels in self._levels():
            np.maximum.at(most, np.searchsorted(edges, frames, "right") - 1, levels)
            newest = np.searchsorted(frames, edges, "right") - 1
            opening = np.where(newest < 0, opening, levels[newest])
        return np.maximum(most, opening)[:-1] * (np.diff(edges) > 0)

    def _levels(self) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
        """Block by block, the frames in which the number changed, and what it became."""
        level = 0
        for block, rows in enumerate(self._changes):
            if rows:
                changes = np.array(rows, np.int64)
                offsets, places = np.unique(changes[:, 0], return_inverse=True)
                levels = level + np.bincount(places, changes[:, 1]).astype(np.int64).cumsum()
                yield self._start + block * _BLOCK_FRAMES + offsets, levels
                level = int(levels[-1])
