"""All that the roofs have said of their viewers, as of one look of a page that has no emulator."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.accounts import HoldingFact, ServedFact, points_digest
from lanterncast.tools.web.operator.tallies import Tally


class Accounts(NamedTuple):
    tallies: Sequence[Tally]
    """By relay."""
    facts: Sequence[ServedFact | None]
    """Each relay's newest account. Its tally has the date by the page's frames."""
    boards: Mapping[int, int]
    unserved_points: frozenset[str] = frozenset()
    """The access points that their roofs do not serve yet, for want of a new site file."""
    doubtful_points: frozenset[str] = frozenset()
    """Those of which that is not known."""

    def board_at(self, relay: int) -> int | None:
        """Returns the serial of the notices that its viewers' server holds, modulo `BOARDS`, if known."""
        tally = self.tallies[relay]
        return self.boards.get(relay) if tally.is_known and not tally.is_missing else None


class Holdings:
    """What the roofs' viewer servers hold. A digest of names is read by the meshes that have been seen."""

    def __init__(self, mesh: Mesh) -> None:
        self.boards: dict[int, int] = {}
        self._said: dict[int, tuple[int, HoldingFact]] = {}
        self._seen = defaultdict[int, dict[int, frozenset[str]]](dict)
        self._lacking: dict[int, frozenset[str]] = {}
        self.take_mesh(mesh)

    def take_mesh(self, mesh: Mesh) -> None:
        self._names = [
            frozenset(mesh.access_points[point].id for point in points) for points in mesh.access_points_at
        ]
        for relay, names in enumerate(self._names):
            self._seen[relay][points_digest(names)] = names
            self._compare(relay)

    def hear(self, facts: Iterable[HoldingFact], ahead_frames: int, step_frames: int) -> None:
        """The page's frames are so many ahead of the facts', whose clocks may step by `step_frames`."""
        for fact in facts:
            said, last = self._said.get(fact.origin, (0, None))
            date = fact.frame + ahead_frames
            if not last or fact.frame > last.frame or (fact != last and date > said + step_frames):
                self._said[fact.origin], self.boards[fact.origin] = (date, fact), fact.board
                self._compare(fact.origin)

    def forget(self) -> None:
        self.boards, self._said, self._lacking = {}, {}, {}

    def points(self, due: Iterable[int]) -> tuple[frozenset[str], frozenset[str]]:
        """Returns the access points that are not served, and those that may not be.

        A roof that is `due` a new site file, and has not said what it serves, may lack any that were added.
        """
        unserved, doubtful = set[str](), set[str]()
        for relay in set(due) - self._said.keys():
            doubtful |= self._names[relay] - frozenset.intersection(*self._seen[relay].values())
        for relay, names in self._lacking.items():
            (unserved if self._said[relay][1].points in self._seen[relay] else doubtful).update(names)
        return frozenset(unserved), frozenset(doubtful)

    def _compare(self, relay: int) -> None:
        self._lacking.pop(relay, None)
        if relay in self._said and relay < len(self._names):
            served = self._seen[relay].get(self._said[relay][1].points, frozenset())
            if lacking := self._names[relay] - served:
                self._lacking[relay] = lacking
