"""A source's text subtitles, by language and by the source's own timestamps."""

import re
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import av
from av.container import InputContainer
from av.stream import Discard, Stream
from av.subtitles.subtitle import AssSubtitle

from lanterncast.video.sources.choosing import text_tracks
from lanterncast.video.sources.inlets import Packets, seconds
from lanterncast.video.sources.seeking import Reader
from lanterncast.video.stream.captions import Lines

UNSTATED_S = 5
"""For so long a cue lasts that states no length."""
KEPT_CUES = 400
"""In each language. Packets are read ahead of the picture, and sometimes minutes ahead."""


class _Cue(NamedTuple):
    from_s: float
    until_s: float
    text: str


class Subtitles:
    """One thread may read while another asks."""

    def __init__(self, container: InputContainer) -> None:
        self._tracks = text_tracks(container)
        self._cues = {tag: deque[_Cue](maxlen=KEPT_CUES) for tag in self._tracks}

    def sifted(self, read: Reader, streams: Sequence[Stream]) -> Packets:
        """Gives those streams' packets, and keeps the subtitles that lie among them."""
        languages: dict[Any, str] = {stream: tag for tag, stream in self._tracks.items()}
        for stream in languages:
            stream.discard = Discard.default
        for packet in read([*streams, *languages] if streams else ()):
            if (tag := languages.get(packet.stream)) is None:
                yield packet
            elif packet.size and packet.pts is not None:
                from_s, length_s = seconds(packet, packet.pts), seconds(packet, packet.duration or 0)
                self._cues[tag].append(_Cue(from_s, from_s + (length_s or UNSTATED_S), _text_of(packet)))

    def at(self, stamp_s: float) -> Lines:
        def showing(cues: deque[_Cue]) -> str:
            texts = (cue.text for cue in cues.copy() if cue.from_s <= stamp_s < cue.until_s and cue.text)
            return "\n".join(dict.fromkeys(texts))

        return tuple((tag, showing(cues)) for tag, cues in self._cues.items())


def _text_of(packet: "av.Packet[Any]") -> str:
    """FFmpeg gives every kind as a line of ASS, whose styles are left out."""
    with suppress(av.FFmpegError):
        lines = (
            each.dialogue.decode(errors="replace")
            for each in packet.decode()
            if isinstance(each, AssSubtitle)
        )
        return re.sub(r"[\0-\t\v-\x1f]", "", "\n".join(lines)).strip()
    return ""
