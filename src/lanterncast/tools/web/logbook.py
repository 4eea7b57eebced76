"""The logbook of a network on real roofs: what its page has seen, in one file for each night.

A night runs from noon to noon, in the local time of the page's machine. Each line stands alone, so a line
that is lost or torn costs only its own few seconds, and the report says that those were not seen.
"""

from datetime import datetime, timedelta
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

NIGHTS_FOLDER, SUFFIX = "nights", ".jsonl"
KEPT_NIGHTS = 60

UnixTime = Annotated[float, Meta(ge=0, le=1e11)]


class News(Struct, frozen=True, array_like=True):
    """An entry of a page's log. It replaces any earlier one with its `key`, which begins with the page."""

    key: str
    at_s: UnixTime
    text: str
    cost: str


class Stretch(Struct, frozen=True, omit_defaults=True):
    """A few seconds in which the page heard a controller throughout."""

    start_s: UnixTime
    end_s: UnixTime
    mesh: str
    peak_viewers: int = 0
    viewer_s: float = 0
    dark_s: dict[str, float] = {}
    """By access point. It is negative where news came late of the end of an earlier spell."""
    longest_spell_s: dict[str, float] = {}
    broken: dict[str, str] = {}
    """The promises that the page has seen broken, and how."""
    releases: tuple[str, ...] = ()
    news: tuple[News, ...] = ()
    unknown_s: float = 0
    """Access-point seconds that were not known to be lit or dark, less those that accounts have settled."""
    late_s: dict[str, float] = {}
    """The part of `dark_s` that an account brought to light only afterwards."""
    away_s: tuple[UnixTime, UnixTime] | None = None
    """With those, the last time in which this page saw nothing. Another may have counted them then."""


def night_file(network: Path, at_s: float) -> Path:
    return network / NIGHTS_FOLDER / f"{datetime.fromtimestamp(at_s) - timedelta(hours=12):%F}{SUFFIX}"


def night_files(network: Path) -> list[Path]:
    """Oldest first."""
    return sorted((network / NIGHTS_FOLDER).glob(f"[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]{SUFFIX}"))
