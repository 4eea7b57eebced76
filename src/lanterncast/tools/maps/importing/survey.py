"""What the files say before anything is cleaned, and the notes on all that the import decides."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from typing import Literal

from msgspec import Struct

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import MAX_RELAYS
from lanterncast.tools.maps.importing.headings import IGNORED, TOLD, Meaning, meaning_of, plain

MAX_LINKS = 1_000_000
MAX_SITES = 4 * MAX_RELAYS
"""Before those that are offline or have no position are dropped."""
UNREADABLE = "Positions that are incomplete or not numbers"

Position = tuple[float, float]
"""East, then north."""
Kind = Literal["found", "unread", "dropped", "changed", "assumed"]
Holds = Literal["sites", "links"]
Row = dict[str, object]
"""One record's values, by heading."""
Fields = dict[str, str]
"""The same as text, by the names in `FIELDS`. None is blank."""


class Roof(Struct):
    """A site, as a file describes it."""

    id: str
    where: str
    position: Position | None = None
    unit: Literal["degrees", "metres", "unstated"] = "degrees"
    """Of the position. Only x and y can leave it unstated."""
    gateway: bool = False
    online: bool = True
    access_points: int | None = None
    asks: int | None = None
    aliases: tuple[str, ...] = ()
    """Other names by which links may know it."""
    addresses: tuple[str, ...] = ()
    """Its own IP and MAC addresses, likewise."""
    status: str = ""
    gateway_because: str = ""
    """Why it seems to be a gateway, although its file does not mark it as one."""
    record: str = ""
    """All that its file says, if that gives it no id: nothing else tells it from another on its mast."""


class Span(Struct):
    """A link, as a file describes it: by the names of its ends, or as a line drawn between them."""

    where: str
    ends: tuple[str, str] | None = None
    line: tuple[Position, ...] = ()
    wired: bool = False
    online: bool = True
    quality: float | None = None
    """The share of packets that get from its first end to its second."""
    quality_back: float | None = None
    both_ways: bool = False
    """Whether its format lets one figure stand for both directions."""
    is_presumed: bool = False
    """Whether it counts as perfect only because its file measures other links and not this one."""
    measures: dict[str, str] = {}
    """What its file says of its quality, until the scale is known."""
    status: str = ""
    kind: str = ""
    title: str = ""
    """Its name and description, which may say what it is."""
    time: str = ""
    """Of the reading."""
    rates: dict[str, str] = {}
    """What its file says of its capacity and delay."""
    is_tq: bool = False
    """Whether its file calls its quality a TQ, as batman-adv does."""
    other_ends: tuple[tuple[str, str], ...] = ()
    """What else its record calls its ends, best first."""

    @property
    def is_measured(self) -> bool:
        return self.quality is not None or self.quality_back is not None


class Note(Struct):
    kind: Kind
    text: str
    items: list[str]
    """The sites or links that it is about, if it is not about them all."""


@dataclass(eq=False)
class Listing:
    """Records of one kind, from any format: a table's rows, a JSON list, or a map's points or lines."""

    file: str
    name: str = ""
    """Its path in a JSON document."""
    rows: list[Row] = field(default_factory=list)
    wheres: list[str] = field(default_factory=list)
    """The place to name in a message about each row."""
    holds: Holds | None = None
    """None until it is read."""
    read: dict[str, str] = field(default_factory=dict)
    """The field that was taken from each heading."""
    fields: list[Fields] = field(default_factory=list)

    def add(self, row: Row, where: str) -> None:
        self.rows.append(row)
        self.wheres.append(where)
        if len(self.rows) > MAX_SITES + MAX_LINKS:
            raise _past_the_limit(where)

    @cached_property
    def headings(self) -> dict[str, list[int]]:
        """Each with the rows that have it. An object keyed by ids makes thousands, of a few rows each."""
        found = defaultdict[str, list[int]](list)
        for number, row in enumerate(self.rows):
            for heading in row:
                found[heading].append(number)
        return dict(found)

    def values(self, heading: str) -> Iterator[object]:
        return (self.rows[number][heading] for number in self.headings[heading])

    def __str__(self) -> str:
        return f"{self.file}, under {self.name[:200]!r}" if self.name else self.file


def _past_the_limit(where: str) -> UserError:
    return UserError(f"{where}: past the limit of {MAX_SITES:,} sites and {MAX_LINKS:,} links")


def headings_found(headings: Iterable[str]) -> str:
    listed = ", ".join(repr(heading[:30]) for heading in islice(dict.fromkeys(headings), 20)) or "none"
    return f"its headings are {listed}, and --column FIELD=HEADING says what one holds"


@dataclass
class Survey:
    wired_types: frozenset[str] = frozenset()
    """Link types that the user says are not on the mesh's channel."""
    radio_types: frozenset[str] = frozenset()
    columns: dict[str, str] = field(default_factory=dict)
    """The field that the user says a heading holds, by the heading in its plain form."""
    statuses: dict[str, bool] = field(default_factory=dict)
    """Whether the user says that a status means in service, likewise."""
    keep_offline: bool = False
    records: dict[str, str] = field(default_factory=dict)
    """What the user says a JSON list holds, by its path in its plain form."""
    units: str = ""
    """What the user says that x and y are in, where a file does not."""
    by_range: bool = False
    """Whether the user has asked for sites to be linked by distance."""
    scale: str = ""
    """What the user says that a perfect link's quality or cost is."""
    unheeded: dict[str, str] = field(default_factory=dict)
    """For each of `columns` and `records` that no file has had yet, the complaint."""
    listings: list[Listing] = field(default_factory=list)
    roofs: list[Roof] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    routers: list[tuple[str, ...]] = field(default_factory=list)
    """The names that a routing daemon gives one router, the main one first."""
    uplinks: list[str] = field(default_factory=list)
    """The routers that announce a route to the internet."""
    notes: dict[str, Note] = field(default_factory=dict)

    def note(self, kind: Kind, text: str, *items: str) -> None:
        self.notes.setdefault(text, Note(kind, text, [])).items.extend(items)

    def add(self, *items: Roof | Span) -> None:
        for item in items:
            if isinstance(item, Roof):
                self.roofs.append(item)
            else:
                self.spans.append(item)
            if len(self.roofs) > MAX_SITES or len(self.spans) > MAX_LINKS:
                raise _past_the_limit(item.where)

    def meaning(self, heading: str) -> Meaning | None:
        if self.columns and (name := self.columns.get(plain(heading))):
            return None if name == IGNORED else Meaning(name, TOLD)
        return meaning_of(heading)

    def told_of(self, *paths: str) -> str | None:
        """What the user says that a JSON list holds. Its last key alone will do for its path."""
        for name in (plain(way) for path in paths for way in (path, path.rpartition(".")[2])):
            if name in self.records:
                self.unheeded.pop(name, None)
                return self.records[name]
        return None

    def fields_named(self, headings: Iterable[str], worst_rank: int) -> set[str]:
        return {found.field for found in map(self.meaning, headings) if found and found.rank < worst_rank}
