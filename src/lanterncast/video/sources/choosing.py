"""Which of a container's tracks are played, and what the operator is told of the others."""

import logging
import re
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import av
from av.audio.stream import AudioStream
from av.container import InputContainer
from av.stream import Discard, Disposition, Stream
from av.subtitles.stream import SubtitleStream
from av.video.stream import VideoStream

from lanterncast.model.languages import standard
from lanterncast.model.notices import language_problems
from lanterncast.video.stream.captions import MAX_LANGUAGES

TEXT_CODECS = ("subrip", "srt", "ass", "ssa", "webvtt", "mov_text", "text")
_PARTIAL_TITLE = re.compile(r"\b(signs?|songs?|forced|commentary)\b", re.IGNORECASE)

Track = TypeVar("Track", VideoStream, AudioStream)

log = logging.getLogger(__name__)


class Notes:
    """Logs what is left out of a source or assumed about it, each thing once."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._said: set[str] = set()

    def __call__(self, note: str) -> None:
        if note not in self._said:
            self._said.add(note)
            log.warning("%s: %s", self._name, note)


class Choice(NamedTuple):
    """Each is one track or none. FLV has a stream for each of a track's codecs, which send in turn."""

    videos: list[VideoStream]
    audios: list[AudioStream]

    @property
    def streams(self) -> list[Stream]:
        return [*self.videos, *self.audios]


def choose(container: InputContainer) -> Choice:
    """As ffmpeg chooses. The container reads no others from then on."""
    videos = [each for each in container.streams.video if not each.disposition & Disposition.attached_pic]
    videos = _best(videos, container)
    choice = Choice(videos, _best(_sounds_beside(videos, container), container))
    read_only(container, choice.streams)
    return choice


def text_tracks(container: InputContainer) -> dict[str, SubtitleStream]:
    """Returns one for each language, and first that which a player would show."""
    return {_language(stream): stream for stream, why_not in _subtitles(container) if not why_not}


def _subtitles(container: InputContainer) -> Iterator[tuple[SubtitleStream, str]]:
    """Gives each track, and why it is left out, if it is.

    FFmpeg fetches HLS's subtitles apart from its pictures, and could wait for them.
    """
    sent: set[str] = set()
    for stream in sorted(container.streams.subtitles, key=_demerit):
        codec = stream.codec_context
        if container.format.name == "hls":
            yield stream, "no subtitles of HLS are sent as captions"
        elif not (codec.name in TEXT_CODECS if codec else "matroska" in container.format.name):
            yield stream, "only subtitles in SubRip, ASS, WebVTT or MP4's text are sent as captions"
        elif _language(stream) in sent:
            yield stream, "only one text track in each language is sent as captions"
        elif len(sent) == MAX_LANGUAGES:
            yield stream, f"only {MAX_LANGUAGES} languages are sent as captions"
        else:
            sent.add(_language(stream))
            yield stream, ""


def _language(stream: Stream) -> str:
    tag = standard(stream.language) if stream.language else "und"
    return "und" if any(language_problems([tag])) else tag


def _demerit(stream: Stream) -> tuple[bool, ...]:
    """A forced track has only a few of the lines. Many files call every track the default."""
    return (
        bool(stream.disposition & Disposition.forced),
        not stream.disposition & Disposition.default,
        bool(
            stream.disposition & Disposition.comment
            or _PARTIAL_TITLE.search(stream.metadata.get("title", ""))
        ),
        stream.codec_context is None,
    )


def is_sound(packet: "av.Packet[Any]") -> bool:
    return isinstance(packet.stream, AudioStream)


def read_only(container: InputContainer, streams: Sequence[Stream]) -> None:
    for stream in container.streams:
        stream.discard = Discard.default if stream in streams else Discard.all


def left_out(container: InputContainer, choice: Choice) -> Iterator[str]:
    """Of an HLS master, the other variants are the same programme, and so are not named."""
    sounds, pictures = container.streams.audio, container.streams.video
    if container.format.name == "hls":
        sounds, pictures = tuple(_sounds_beside(choice.videos, container)), ()
    pictures = tuple(each for each in pictures if not each.disposition & Disposition.attached_pic)
    for kind, streams, played in (("picture", pictures, choice.videos), ("sound", sounds, choice.audios)):
        if others := [each for each in streams if each not in played]:
            instead = f"only {named(played[:1])} is played" if played else "none can be played"
            yield f"of its {kind} tracks {instead}; left out: {named(others)}"
    subtitles = list(_subtitles(container))
    for why in dict.fromkeys(why for _, why in subtitles if why):
        yield f"{why}; left out: {named([stream for stream, its in subtitles if its == why])}"


def named(streams: Sequence[Stream]) -> str:
    def name(stream: Stream) -> str:
        codec = stream.codec_context.name if stream.codec_context else "unknown codec"
        language = stream.language if (stream.language or "").isalpha() and stream.language != "und" else None
        return f"track {stream.index} ({', '.join(filter(None, (language, codec)))})"

    return ", ".join(map(name, streams))


def _best(streams: Sequence[Track], container: InputContainer) -> list[Track]:
    known = [stream for stream in streams if stream.codec_context is not None]
    if not known:
        return []
    best = max(known, key=_merit)
    return [stream for stream in known if stream.id == best.id] if "flv" in container.format.name else [best]


def _sounds_beside(videos: Sequence[VideoStream], container: InputContainer) -> Sequence[AudioStream]:
    """In a multiplex, those of the picture's own programme."""
    own = [each.streams for each in container.programs if any(video in each.streams for video in videos)]
    sounds = container.streams.audio
    return [sound for sound in sounds if any(sound in streams for streams in own)] if own else sounds


def _merit(stream: VideoStream | AudioStream) -> tuple[bool, int, int]:
    if isinstance(stream, VideoStream):
        size = stream.codec_context.width * stream.codec_context.height
    else:
        size = stream.codec_context.layout.nb_channels
    rate = stream.metadata.get("variant_bitrate", "")
    return bool(stream.disposition & Disposition.default), size, int(rate) if rate.isdecimal() else 0
