"""WebVTT, in which whatever a cue says stays text."""

from html import escape

HEADER = "WEBVTT\n"


def cue(from_ms: int, until_ms: int, text: str, settings: str = "") -> str:
    """An empty line would end the cue, and an arrow would begin another."""
    lines = "".join(f"{escape(line, quote=False)}\n" for line in text.splitlines() if line.strip())
    return f"\n{_time(from_ms)} --> {_time(until_ms)}{settings}\n{lines}"


def _time(ms: int) -> str:
    return f"{ms // 3_600_000:02}:{ms // 60_000 % 60:02}:{ms // 1000 % 60:02}.{ms % 1000:03}"
