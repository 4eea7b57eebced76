"""The first breach that a real run saw itself, such as "a collision" or "a crash in frame 9"."""

from pathlib import Path

BROKEN_BY = "broken-by-"


def breach_mark(breach: str) -> str:
    """An empty file that keeps what the run saw, since the cap or a full disk may keep it out of the rest."""
    return f"whole/{BROKEN_BY}{breach.replace(' ', '-')}"


def breach_seen_in(record: Path) -> str | None:
    marks = record.glob(f"whole/{BROKEN_BY}*")
    return next((mark.name.removeprefix(BROKEN_BY).replace("-", " ") for mark in marks), None)
