"""A source's text subtitles, by language and by the source's own timestamps."""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import av
from av.container import InputContainer
from av.stream import Discard, Stream

from lanterncast.video.sources.choosing import named, text_tracks
from lanterncast.video.sources.inlets import Packets, seconds
from lanterncast.video.sources.seeking import Reader
from lanterncast.video.sources.subtitle_text import Words, words_in
from lanterncast.video.stream.captions import Lines

UNSTATED_S = 5
"""For so long a cue lasts in a container that need not state lengths."""
KEPT_CUES, MOST_CUES = 400, 20_000
"""In each language. The newest are all kept, since stamps may begin again, and of the rest those that have
yet to end. Packets are read ahead of the picture, and sometimes minutes ahead."""


class _Cue(NamedTuple):
    from_s: float
    until_s: float
    words: Words


class Subtitles:
    """One thread may read while another asks."""

    def __init__(self, container: InputContainer, note: Callable[[str], None]) -> None:
        self._tracks, self._note = text_tracks(container), note
        self._cues = {tag: list[_Cue]() for tag in self._tracks}
        states_lengths = {"matroska", "mp4"} & set(container.format.name.split(","))
        self._unstated_s = 0 if states_lengths else UNSTATED_S
        self._asked_s = -math.inf

    def sifted(self, read: Reader, streams: Sequence[Stream]) -> Packets:
        """Gives those streams' packets, and keeps the subtitles that lie among them."""
        languages: dict[Any, str] = {stream: tag for tag, stream in self._tracks.items()}
        for stream in languages:
            stream.discard = Discard.default
        for packet in read([*streams, *languages] if streams else ()):
            if (tag := languages.get(packet.stream)) is None:
                yield packet
            elif packet.size and packet.pts is not None and (words := self._words(bytes(packet), tag)).text:
                from_s, length_s = seconds(packet, packet.pts), seconds(packet, packet.duration or 0)
                self._keep(tag, _Cue(from_s, from_s + (length_s or self._unstated_s), words))

    def at(self, stamp_s: float) -> Lines:
        """Speech comes before signs, since a caption that is too long loses its end."""

        def showing(cues: list[_Cue]) -> str:
            now = (cue.words for cue in cues if cue.from_s <= stamp_s < cue.until_s)
            return "\n".join(dict.fromkeys(each.text for each in sorted(now, key=lambda each: each.is_sign)))

        self._asked_s = stamp_s
        return tuple((tag, showing(cues)) for tag, cues in self._cues.items())

    def _words(self, data: bytes, tag: str) -> Words:
        stream = self._tracks[tag]
        try:
            words, is_utf8 = words_in(data, stream)
        except av.FFmpegError:
            self._note(f"some subtitles of {named([stream])} are damaged, and are left out")
            return Words("")
        if not is_utf8:
            self._note(f"some subtitles of {named([stream])} are not UTF-8, so letters are lost")
        return words

    def _keep(self, tag: str, cue: _Cue) -> None:
        (cues := self._cues[tag]).append(cue)
        if len(cues) % KEPT_CUES == 0:
            older = [each for each in cues[-MOST_CUES:-KEPT_CUES] if each.until_s > self._asked_s]
            self._cues[tag] = older + cues[-KEPT_CUES:]
