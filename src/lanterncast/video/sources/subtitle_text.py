"""What a player would show of one subtitle packet, as plain text."""

import html
import re
from typing import NamedTuple

import av
from av.stream import Stream
from av.subtitles.subtitle import AssSubtitle

_ASS_FIELDS = 8
"""Before a line's text."""
_ASS_PIECE = re.compile(r"(?<!\\)\{([^}]*)\}")
_ASS_STATE = re.compile(r"\\(?:p\s*(\d+)|(?:alpha|([1-4])a)&?H?([0-9A-Fa-f]*)|(r|t\())")
_ASS_PARTS = frozenset("1234")
"""Of a letter: its two fills, its border and its shadow."""
_ASS_ESCAPES = {"N": "\n", "n": " ", "h": " ", "{": "{", "}": "}"}
_PLACED = re.compile(r"\{[^}]*\\(?:pos|move)\s*\(")


class Words(NamedTuple):
    text: str
    is_sign: bool = False
    """It is put at a place in the picture, as a translated sign is, and speech is not."""


def words_in(data: bytes, stream: Stream) -> tuple[Words, bool]:
    """Also says whether it was UTF-8, as it must be. Each byte that is not becomes a replacement mark."""
    decoder = stream.codec_context
    codec = decoder.name if decoder else "webvtt"  # FFmpeg has no name for it as MKVToolNix stores it.
    if codec == "mov_text":
        data = data[2 : 2 + int.from_bytes(data[:2])]
    text = data.decode(errors="replace")
    is_utf8 = text.encode() == data
    if codec in ("ass", "ssa"):
        words = _of_ass(text)
    elif codec in ("subrip", "srt"):
        words = _of_ass(_as_ass(text))
    elif codec == "webvtt":
        words = Words(html.unescape(re.sub(r"<[^>]*>", "", text)) if decoder or is_utf8 else "")
    else:
        words = Words(text)
    lines = (re.sub(r"[\0-\x1f]", "", line.replace("\t", " ")).strip() for line in words.text.splitlines())
    return words._replace(text="\n".join(filter(None, lines))), is_utf8


def _as_ass(subrip: str) -> str:
    """FFmpeg knows the markup that such files have."""
    decoded = av.CodecContext.create("subrip", "r").decode(av.Packet(subrip.encode()))
    return "".join(each.ass.decode() for each in decoded if isinstance(each, AssSubtitle))


def _of_ass(line: str) -> Words:
    """Styles, comments, drawings and what is wholly transparent are left out."""
    text = line.split(",", _ASS_FIELDS)[-1]
    shown, *rest = _ASS_PIECE.split(text)
    is_drawing, clear = False, frozenset[str]()
    for styles, piece in zip(rest[::2], rest[1::2], strict=True):
        for scale, part, alpha, reset in _ASS_STATE.findall(styles):
            if scale:
                is_drawing = bool(scale.strip("0"))
            elif not reset and alpha.upper() == "FF" and "\\t(" not in styles:
                clear |= set(part or _ASS_PARTS)
            else:
                clear -= set(part or _ASS_PARTS)
        shown += "" if is_drawing or clear == _ASS_PARTS else piece
    return Words(
        re.sub(r"\\([Nnh{}])", lambda each: _ASS_ESCAPES[each[1]], shown), bool(_PLACED.search(text))
    )
