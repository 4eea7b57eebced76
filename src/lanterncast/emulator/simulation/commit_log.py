"""Every commit of a simulation. A long show has thousands, so only the newest are held in memory."""

import pickle
from collections.abc import Iterator, Mapping

from lanterncast.protocol.messages.cable import Commit
from lanterncast.tools.audit.shelf import BlobShelf

COMMITS_HELD = 32


class CommitLog(Mapping[int, Commit]):
    """It maps each epoch to its commit, in the order in which they were first made."""

    def __init__(self) -> None:
        self._shelf, self._held = BlobShelf(), dict[int, Commit]()
        self._places: dict[int, tuple[int, int]] = {}
        """Where each is on the shelf, unless it is held."""

    def add(self, commit: Commit) -> None:
        self._held[commit.plan.epoch], self._places[commit.plan.epoch] = commit, (0, 0)
        if len(self._held) > COMMITS_HELD:
            oldest = next(iter(self._held))
            self._places[oldest] = self._shelf.add(pickle.dumps(self._held.pop(oldest)))

    def __getitem__(self, epoch: int) -> Commit:
        commit: Commit = self._held.get(epoch) or pickle.loads(self._shelf.get(self._places[epoch]))
        return commit

    def __iter__(self) -> Iterator[int]:
        return iter(self._places)

    def __len__(self) -> int:
        return len(self._places)
