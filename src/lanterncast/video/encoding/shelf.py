"""A replay's encoded groups on their way to the clip's cache, so that no picture waits for the disk."""

from concurrent.futures import Future, ThreadPoolExecutor

from lanterncast.model.plan import Ladder
from lanterncast.video.encoding.clip import Clip, Group, Rows
from lanterncast.video.encoding.layer import Coded

Made = list[list[Future[Coded]]]


class Shelf:
    def __init__(self, clip: Clip) -> None:
        self._clip, self._writer = clip, ThreadPoolExecutor(1, "shelf")
        self._unwritten: dict[tuple[Ladder, Group], Made] = {}

    def put(self, ladder: Ladder, group: Group, made: Made) -> Future[None]:
        self._unwritten[ladder, group] = made
        return self._writer.submit(self._write, ladder, group, made)

    def get(self, ladder: Ladder, group: Group) -> Rows:
        """Empty unless all of it has been encoded."""
        made = self._unwritten.get((ladder, group))
        if made and all(layer.done() for row in made for layer in row):
            return _rows(made)
        return self._clip.stored(ladder, group)

    def close(self) -> None:
        self._writer.shutdown()

    def _write(self, ladder: Ladder, group: Group, made: Made) -> None:
        self._clip.store(ladder, group, _rows(made))
        self._unwritten.pop((ladder, group), None)


def _rows(made: Made) -> Rows:
    return [[layer.result().data for layer in row] for row in made]
