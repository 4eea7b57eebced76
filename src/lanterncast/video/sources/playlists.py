"""What the text of an HLS playlist says.

A tag counts only at the start of a line and by its whole name. FFmpeg goes by how a name begins, so it is
given only what is `tidied`.
"""

import os
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urljoin

LINES = re.compile(r"^[^#\s].*?(?=\s*$)", re.MULTILINE)
"""Those that name a segment or a playlist."""

_GAP = "#EXT-X-GAP"
_HEEDED = (
    "TARGETDURATION|MEDIA-SEQUENCE|PLAYLIST-TYPE|ENDLIST|DISCONTINUITY|GAP|BYTERANGE|KEY|MAP|MEDIA|STREAM-INF"
)
_UNHEEDED = re.compile(rf"\n#(?!(?:EXTINF|EXT-X-(?:{_HEEDED}))(?::|\s*$)).*", re.MULTILINE)
_TITLES = re.compile(r"(\n#EXTINF:[^,\n]*,).+")
_URI = r'(?<=[:, ]URI=")[^"]+'
_NAMES = re.compile(f"{LINES.pattern}|{_URI}", re.MULTILINE)
_MEDIA = re.compile(r"^#EXT-X-MEDIA:(.*)", re.MULTILINE)
_KEYS = re.compile(rf"\n#EXT-X-KEY:.*?({_URI})")
_ATTRIBUTES = re.compile(r'([A-Z0-9-]+)=(?:"([^"]*)"|([^,\s]*))')


class Role(NamedTuple):
    """Of a playlist in its master."""

    kind: str = "VIDEO"
    group: str = ""
    is_default: bool = False


def tidied(text: str) -> str:
    """Without comments, titles, and the tags that change nothing of what is played."""
    return _TITLES.sub(r"\1", _UNHEEDED.sub("", text))


def has(text: str, tag: str) -> bool:
    return bool(re.search(rf"\n#EXT-X-{tag}(?::|\s*$)", text, re.MULTILINE))


def is_ended(text: str) -> bool:
    return has(text, "ENDLIST")


def has_steps(text: str) -> bool:
    """Whether its timestamps may step. A discontinuity before or after all its segments parts none."""
    ends = [line.end() for line in LINES.finditer(text)]
    return bool(ends) and has(text[ends[0] : ends[-1]], "DISCONTINUITY")


def roles(master: str) -> dict[str, Role]:
    """By address. There are none if it is no master."""
    if not has(master, "STREAM-INF"):
        return {}
    found = dict.fromkeys(segments(master), Role())
    for line in _MEDIA.findall(master):
        said = {name: quoted or bare for name, quoted, bare in _ATTRIBUTES.findall(line)}
        if "URI" in said:
            found[said["URI"]] = Role(
                said.get("TYPE", ""), said.get("GROUP-ID", ""), said.get("DEFAULT") == "YES"
            )
    return found


def has_ended(path: Path) -> bool:
    """Of one on the disk. A master goes by the first of its variants that lists anything."""
    text = os.fsdecode(path.read_bytes())
    for name in segments(text) if roles(text) else ():
        with suppress(OSError):
            if segments(variant := os.fsdecode((path.parent / name).read_bytes())):
                return is_ended(variant)
    return is_ended(text)


def segments(text: str) -> list[str]:
    return LINES.findall(text)


def names(text: str) -> list[str]:
    """Its keys and initial sections too."""
    return _NAMES.findall(text)


def segments_after(text: str, name: str) -> int:
    """After the last line that has that name."""
    last = [found for found in _NAMES.finditer(text) if found[0] == name][-1]
    return len(segments(text[last.end() :].partition("\n")[2]))


def keys(text: str) -> list[str]:
    return _KEYS.findall(text)


def newest(text: str, count: int) -> str:
    """Only its last segments, with what the tags before them say of them."""
    at = len(text)
    for _ in range(count + 1):
        if (at := text.rfind("\n#EXTINF:", 0, at)) < 0:
            return text
    if not (last := LINES.search(text, at)):
        return text
    dropped, kept = text[: last.end()], text[last.end() :]
    if (part := re.search(r"\n#EXT-X-BYTERANGE:(.*)", kept)) and "@" not in part[1]:
        return text  # Its place follows from all those before it.
    mapped, keyed = dropped.rfind("\n#EXT-X-MAP:"), dropped.rfind("\n#EXT-X-KEY:")
    lasting = sorted({dropped.rfind("\n#EXT-X-KEY:", 0, max(mapped, 0)), mapped, keyed} - {-1})
    lines = [
        "#EXTM3U",
        f"#EXT-X-TARGETDURATION:{number(text, 'TARGETDURATION')}",
        f"#EXT-X-MEDIA-SEQUENCE:{edge_of(dropped)}",
        *(dropped[at + 1 : dropped.index("\n", at + 1)] for at in lasting),
    ]
    return "\n".join(lines) + kept


def from_time(text: str, time_s: float) -> tuple[str, float]:
    """Of one that has ended: the same from the segment of that time on, and how far into that the time is."""
    starts_s = list(accumulate(lengths_s(text), initial=0.0))[:-1] or [0]
    rest = newest(text, sum(start_s > time_s for start_s in starts_s) + 1)
    end = "" if is_ended(rest) else "\n#EXT-X-ENDLIST\n"  # It may have stood among the first tags.
    return rest + end, time_s - starts_s[-len(segments(rest)) :][0]


def without_gaps(text: str) -> str:
    """Those before its first segment are dropped. Each later one gets a name of its own, that `is_gap`."""
    if not has(text, "GAP"):
        return text
    ends = [line.end() for line in LINES.finditer(text)]
    parts = [text[first:end] for first, end in pairwise([0, *ends, len(text)])]
    leading = next((at for at, part in enumerate(parts[:-1]) if not has(part, "GAP")), len(ends))
    numbered = enumerate(parts[:-1], number(text, "MEDIA-SEQUENCE"))
    text = "".join(part + f"#{at}{_GAP}" * has(part, "GAP") for at, part in numbered) + parts[-1]
    return newest(text, len(ends) - leading)


def is_gap(segment: str) -> bool:
    return segment.endswith(_GAP)


def made_absolute(text: str, address: str) -> str:
    return renamed(text, partial(urljoin, address))


def renamed(text: str, new_name: Callable[[str], str]) -> str:
    return _NAMES.sub(lambda name: new_name(name[0]), text)


def number(text: str, tag: str) -> int:
    found = re.search(rf"\n#EXT-X-{tag}:\s*(\d+)", text)
    return int(found[1]) if found else 0


def edge_of(text: str) -> int:
    """The number that its next segment will have."""
    return number(text, "MEDIA-SEQUENCE") + text.count("\n#EXTINF:")


def segment_s(text: str) -> int:
    """The most that one may last."""
    return max(number(text, "TARGETDURATION"), 1)


def lengths_s(text: str) -> list[float]:
    return [float(each) for each in re.findall(r"\n#EXTINF:\s*(\d+(?:\.\d*)?)", text)]
