"""What the text of an HLS playlist says."""

import os
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urljoin

END = "#EXT-X-ENDLIST"

_GAP = "#EXT-X-GAP"
_LINES = re.compile(r"^[^#\s].*?(?=\s*$)", re.MULTILINE)
_NAMES = re.compile(_LINES.pattern + r'|(?<=URI=")[^"]+', re.MULTILINE)
_MEDIA = re.compile(r"^#EXT-X-MEDIA:(.*)", re.MULTILINE)
_KEYS = re.compile(r'#EXT-X-KEY:.*URI="([^"]+)')
_ATTRIBUTES = re.compile(r'([A-Z0-9-]+)=(?:"([^"]*)"|([^,\s]*))')


class Role(NamedTuple):
    """Of a playlist in its master."""

    kind: str = "VIDEO"
    group: str = ""
    is_default: bool = False


def roles(master: str) -> dict[str, Role]:
    """By address. There are none if it is no master."""
    if "#EXT-X-STREAM-INF" not in master:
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
                return END in variant
    return END in text


def segments(text: str) -> list[str]:
    return _LINES.findall(text)


def names(text: str) -> list[str]:
    """Its keys and initial sections too."""
    return _NAMES.findall(text)


def keys(text: str) -> list[str]:
    return _KEYS.findall(text)


def newest(text: str, count: int) -> str:
    """Only its last segments, with what the tags before them say of them."""
    at = len(text)
    for _ in range(count + 1):
        if (at := text.rfind("\n#EXTINF", 0, at)) < 0:
            return text
    if not (last := _LINES.search(text, at)):
        return text
    dropped, kept = text[: last.end()], text[last.end() :]
    if (part := re.search(r"#EXT-X-BYTERANGE:(.*)", kept)) and "@" not in part[1]:
        return text  # Its place follows from all those before it.
    mapped, keyed = dropped.rfind("#EXT-X-MAP"), dropped.rfind("#EXT-X-KEY")
    lasting = sorted({dropped.rfind("#EXT-X-KEY", 0, max(mapped, 0)), mapped, keyed} - {-1})
    lines = [
        "#EXTM3U",
        f"#EXT-X-TARGETDURATION:{number(text, 'TARGETDURATION')}",
        f"#EXT-X-MEDIA-SEQUENCE:{edge_of(dropped)}",
        *(dropped[at : dropped.index("\n", at)] for at in lasting),
    ]
    return "\n".join(lines) + kept


def without_gaps(text: str) -> str:
    """Those before its first segment are dropped. Each later one gets a name of its own, that `is_gap`."""
    if _GAP not in text:
        return text
    ends = [line.end() for line in _LINES.finditer(text)]
    parts = [text[first:end] for first, end in pairwise([0, *ends, len(text)])]
    leading = next((at for at, part in enumerate(parts[:-1]) if _GAP not in part), len(ends))
    numbered = enumerate(parts[:-1], number(text, "MEDIA-SEQUENCE"))
    text = "".join(part + f"#{at}{_GAP}" * (_GAP in part) for at, part in numbered) + parts[-1]
    return newest(text, len(ends) - leading)


def is_gap(segment: str) -> bool:
    return segment.endswith(_GAP)


def made_absolute(text: str, address: str) -> str:
    return renamed(text, partial(urljoin, address))


def renamed(text: str, new_name: Callable[[str], str]) -> str:
    return _NAMES.sub(lambda name: new_name(name[0]), text)


def number(text: str, tag: str) -> int:
    found = re.search(rf"#EXT-X-{tag}:\s*(\d+)", text)
    return int(found[1]) if found else 0


def edge_of(text: str) -> int:
    """The number that its next segment will have."""
    return number(text, "MEDIA-SEQUENCE") + text.count("#EXTINF")


def segment_s(text: str) -> int:
    """The most that one may last."""
    return max(number(text, "TARGETDURATION"), 1)


def lengths_s(text: str) -> list[float]:
    return [float(each) for each in re.findall(r"#EXTINF:\s*(\d+(?:\.\d*)?)", text)]
