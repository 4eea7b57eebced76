"""The pieces of the slot table that a relay has lately heard, as they came.

Only the head-end can sign a chunk, so these are all that a relay has to give a neighbour that lacks rows.
"""

from lanterncast.protocol.mac.radio import FLOOD_HEAD
from lanterncast.protocol.messages.tables import HEAD

KEPT_BYTES = 16 << 10
"""A few pages. Rows that take more than this to prove come sooner from the head-end."""
UNFLOODED = FLOOD_HEAD.pack(0, 0, 0)

Name = tuple[int, int, int, int, int]
"""A chunk's epoch, base, first key and end, and how many parts it has."""


class Pieces:
    def __init__(self, low: int, high: int) -> None:
        """Those outside these keys are kept only while their epoch is the newest."""
        self.epoch = 0
        """The newest."""
        self._low, self._high, self._size = low, high, 0
        self._chunks: dict[Name, dict[int, bytes]] = {}
        """Oldest first, and each by part."""
        self._ranks: dict[Name, int] = {}
        """The lowest is forgotten first: the oldest epoch's, and of those, one outside the keys."""

    def keep(self, piece: bytes) -> bool:
        """Says whether it is a new piece of the newest epoch's flood."""
        epoch, base, low, high, part, parts, _ = HEAD.unpack_from(piece, FLOOD_HEAD.size)
        if epoch > self.epoch:
            self.epoch = epoch
            for outside in [name for name, rank in self._ranks.items() if not rank % 2]:
                self._forget(outside)
        if (name := (epoch, base, low, high, parts)) not in self._chunks:
            self._chunks[name], self._ranks[name] = {}, 2 * epoch + _touches(name, self._low, self._high)
        have = self._chunks[name]
        flooded, before = not piece.startswith(UNFLOODED), have.get(part, b"")
        if piece == before or (before and not flooded):
            return False
        have[part] = piece
        self._size += len(piece) - len(before)
        while self._size > KEPT_BYTES:
            self._forget(min(self._ranks, key=self._ranks.__getitem__))
        return flooded and bool(epoch == self.epoch)

    def newest(self, low: int, high: int) -> list[Name]:
        return [name for name in self._chunks if name[0] == self.epoch and _touches(name, low, high)]

    def chain(self, held: int, low: int, high: int, least_epoch: int) -> list[Name]:
        """Few chunks that bring these keys on from epoch `held`, or none if they fall short of the least."""
        whole = [name for name, have in self._chunks.items() if name[0] > held and len(have) == name[4]]
        chain, todo = set[Name](), [(held, low, high)]
        while todo:
            reached, first, end = todo.pop()
            steps = [name for name in whole if name[1] <= reached < name[0] and name[2] <= first < name[3]]
            if steps:
                chain.add(step := max(steps, key=lambda name: (name[0], name[1], name[3])))
                todo.append((step[0], first, min(end, step[3])))
                todo += [(reached, step[3], end)] * (step[3] < end)
            elif reached < least_epoch:
                return []
            elif later := [name[2] for name in whole if first < name[2] < end and name[0] > reached]:
                todo.append((reached, min(later), end))
        return sorted(chain)

    def of(self, names: list[Name]) -> list[bytes]:
        """Only the newest epoch's are still to be flooded."""
        return [
            piece if name[0] == self.epoch else UNFLOODED + piece[FLOOD_HEAD.size :]
            for name in names
            for piece in self._chunks[name].values()
        ]

    def _forget(self, name: Name) -> None:
        del self._ranks[name]
        self._size -= sum(map(len, self._chunks.pop(name).values()))


def _touches(name: Name, low: int, high: int) -> bool:
    return max(low, name[2]) < min(high, name[3])
