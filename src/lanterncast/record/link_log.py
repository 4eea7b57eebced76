"""A number for each link, as it was at any time. A change costs the same however many links there are."""

from array import array
from bisect import bisect_right

import numpy as np
from numpy.typing import NDArray

UNSET = 2**31 - 1
LEAST_CHANGES = 256
"""Between two whole copies. A large city has as many as it has links."""

Values = NDArray[np.int32]


class LinkLog:
    """Links are numbered from 0. A *version* is the number of changes that had been made by some time."""

    def __init__(self, links: int) -> None:
        self.now = [UNSET] * links
        self._links, self._values, self._forgotten = array("i"), array("i"), 0
        self._copies = [(0, np.array(self.now, np.int32))]

    @property
    def version(self) -> int:
        return self._forgotten + len(self._links)

    def grow(self, links: int) -> None:
        self.now += [UNSET] * (links - len(self.now))

    def set(self, link: int, value: int) -> None:
        self.now[link] = value
        self._links.append(link)
        self._values.append(value)
        if self.version >= self._copies[-1][0] + max(len(self.now), LEAST_CHANGES):
            self._copies.append((self.version, np.array(self.now, np.int32)))

    def between(self, first: int, last: int) -> Values:
        """Returns the first value that each link had in these versions, or `UNSET`."""
        version, copy = self._copies[self._copy_before(first)]
        values = np.full(len(self.now), UNSET, np.int32)
        values[: len(copy)] = copy
        links, later = self._changes(version, first)
        values[links] = later
        links, later = (column[::-1] for column in self._changes(first, last))
        is_new = (values[links] == UNSET) & (later != UNSET)
        values[links[is_new]] = later[is_new]
        return values

    def forget(self, version: int) -> None:
        """No earlier one will be asked for."""
        del self._copies[: self._copy_before(version)]
        count = self._copies[0][0] - self._forgotten
        del self._links[:count], self._values[:count]
        self._forgotten += count

    def _copy_before(self, version: int) -> int:
        return bisect_right(self._copies, version, key=lambda copy: copy[0]) - 1

    def _changes(self, first: int, last: int) -> tuple[Values, Values]:
        part = slice(first - self._forgotten, last - self._forgotten)
        return np.array(self._links[part], np.int32), np.array(self._values[part], np.int32)
