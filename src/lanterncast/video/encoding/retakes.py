"""Encodes a replay's groups again, off the clock, if they were stored with repeated pictures.

Nothing waits for a retake, so it never repeats a picture itself, and no group needs a second one. It has one
picture in hand at a time, and so takes little of the CPU.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from lanterncast.model.plan import Ladder
from lanterncast.video.encoding.clip import Clip, Group, Rows
from lanterncast.video.encoding.encoder import Encoder
from lanterncast.video.encoding.shelf import Made, Shelf
from lanterncast.video.stream import slices


class Retakes:
    def __init__(self, clip: Clip, shelf: Shelf, open_encoder: Callable[[], Encoder]) -> None:
        self._clip, self._shelf, self._open_encoder = clip, shelf, open_encoder
        self._opener = ThreadPoolExecutor(1, "retakes")
        self._encoder: Future[Encoder] | None = None
        """Opening it with the studio would double the time until a restarted head-end's first picture."""
        self._ladder: Ladder = ()
        self._groups: list[Group] = []
        """This ladder's groups that have repeats. The first is being encoded."""
        self._made: Made = []

    def check(self, ladder: Ladder, group: Group, rows: Rows) -> None:
        """Takes each group that is about to be replayed."""
        if ladder != self._ladder:
            self._ladder, self._groups, self._made = ladder, [], []
        if group not in self._groups and any(layers[0] == slices.pack_repeat(1) for layers in rows):
            self._groups.append(group)

    def step(self) -> None:
        """Call whenever there is CPU to spare. It returns at once."""
        if self._made and not all(layer.done() for layer in self._made[-1]):
            return
        if self._made and len(self._made) == self._groups[0].ticks:
            self._shelf.put(self._ladder, self._groups.pop(0), self._made)
            self._made = []
        if self._groups and self._encoder is None:
            self._encoder = self._opener.submit(self._open_encoder)
        if self._groups and self._encoder and self._encoder.done():
            job = self._clip.job(self._ladder, self._groups[0], len(self._made))
            self._made.append(self._encoder.result().encode(job))

    def close(self) -> None:
        self._opener.shutdown()
        if self._encoder:
            self._encoder.result().close()
