"""What the files say before anything is cleaned, and the notes on all that the import decides."""

from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct

from lanterncast.maps.importing.headings import IGNORED, plain, usual_meaning
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import MAX_RELAYS

MAX_LINKS = 1_000_000
MAX_SITES = 4 * MAX_RELAYS
"""Before those that are offline or have no position are dropped."""
UNREADABLE = "Positions that are incomplete or not numbers"

Position = tuple[float, float]
"""East, then north."""
Kind = Literal["dropped", "changed", "assumed"]


class Roof(Struct):
    """A site, as a file describes it."""

    id: str
    where: str
    position: Position | None = None
    in_metres: bool = False
    gateway: bool = False
    online: bool = True
    access_points: int | None = None
    asks: int | None = None
    aliases: tuple[str, ...] = ()
    """Other names by which links may know it."""
    status: str = ""
    gateway_because: str = ""
    """Why it seems to be a gateway, although its file does not mark it as one."""


class Span(Struct):
    """A link, as a file describes it: by the names of its ends, or as a line drawn between them."""

    where: str
    ends: tuple[str, str] | None = None
    line: tuple[Position, ...] = ()
    wired: bool = False
    online: bool = True
    quality: float | None = None
    """The share of packets that get through."""
    both_ways: bool = False
    """Whether the quality covers the way back too."""
    measures: dict[str, str] = {}
    """What its file says of its quality, until the scale is known."""
    status: str = ""
    kind: str = ""


class Note(Struct):
    kind: Kind
    text: str
    items: list[str]
    """The sites or links that it is about, if it is not about them all."""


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
    headings: dict[str, None] = field(default_factory=dict)
    """Those met in the file that is being read, for messages."""
    roofs: list[Roof] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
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
                limit = f"{MAX_SITES:,} sites and {MAX_LINKS:,} links"
                raise UserError(f"{item.where}: past the limit of {limit}")

    def meaning(self, heading: str) -> tuple[str, int] | None:
        """The field that a heading names, and its rank. The user's word outranks every usual spelling."""
        if self.columns and (name := self.columns.get(plain(heading))):
            return None if name == IGNORED else (name, -1)
        return usual_meaning(heading)

    def headings_found(self) -> str:
        listed = ", ".join(repr(heading[:30]) for heading in list(self.headings)[:20]) or "none"
        return f"its headings are {listed}, and --column FIELD=HEADING says what one holds"
