"""What an HLS player asks for, and the playlists and subtitles that it is given.

Invariant: segment N begins N seconds into the stream, in every rendition, and a relay's first segment is
numbered by the wall clock. So numbers and timestamps only rise, even when the viewer server starts again.
"""

import re
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from lanterncast.video.stream import webvtt
from lanterncast.video.stream.sizes import Size, picture_size

if TYPE_CHECKING:  # Players would wait while a transcoder loaded it.
    from lanterncast.model.mesh import Layer

INDEX, NOTICES, TEXT = "index.m3u8", "notices", "text-"
"""The last two name the subtitles that have only the notices, and begin the name of each language's."""
PLAYLIST_TYPE = "application/vnd.apple.mpegurl"
SOUND_BITS_PER_S = 96_000
BUFFER_S = 0.5
"""The encoder's. A segment can exceed its rate by so much."""
PACKAGING, PADDING_BITS = 1.05, 100_000
"""What MPEG-TS adds to a segment: a share, and packets that are not full."""

MOST_CARRIED = 32
"""Of the languages in a subtitle's address."""

_TAG = re.compile(r"[a-z0-9-]{1,40}")
_VIEWER = re.compile(rf"([0-9a-f]{{16}})((?:_{_TAG.pattern}){{0,{MOST_CARRIED}}})")
_FILE = re.compile(r"(?:([0-9]{1,12})(?:-([a-z0-9-]+))?\.(ts|vtt))|([a-z0-9-]+)\.m3u8")


class Quality(NamedTuple):
    name: str
    layers: int
    """The most that it is made from, and that its players ask the mesh for."""
    size: Size | None
    """None for the sound alone."""
    bits_per_s: int = 0


class File(NamedTuple):
    rendition: str
    number: int | None
    """None for its playlist."""


def qualities(layers: Sequence["Layer"]) -> dict[str, Quality]:
    """Players start with the first. At 1280x720 it fits a line of 1.5 Mbit/s."""
    width, height = picture_size(layers)
    share = width * height / (1280 * 720)

    def video(name: str, times_smaller: int, bits_per_s: int) -> Quality:
        count = max(1, sum(layer.mbps <= layers[-1].mbps / times_smaller**2 for layer in layers))
        size = Size(width // times_smaller & ~1, height // times_smaller & ~1)
        return Quality(name, count, size, max(round(bits_per_s * share), bits_per_s // 20))

    low, sound = video("low", 4, 200_000), Quality("sound", 1, None)
    return {
        each.name: each for each in (video("medium", 2, 640_000), low, sound, video("live", 1, 4_000_000))
    }


def split_file(door: str, rest: str) -> tuple[str, str]:
    """What follows a door in a raw path, as the access point and the file. Only `hls` has files."""
    if door.lower() != "hls":
        return rest, ""
    name, _, file = rest.partition("/")
    return name, f"/{file or INDEX}"


def parse_file(name: str) -> File | None:
    if not (found := _FILE.fullmatch(name)):
        return None
    number, rendition, _, listed = found.groups()
    file = File(listed or rendition or "live", int(number) if number else None)
    return file if file.number is None or segment_name(file.rendition, file.number) == name else None


def is_token(viewer: str) -> bool:
    return bool(_VIEWER.fullmatch(viewer))


def parse_viewer(viewer: str) -> tuple[str, list[str]]:
    """Returns a player's token or nothing, and the languages of its index, which its subtitles' addresses
    carry so that a server's successor knows them too."""
    return (found[1], found[2].split("_")[1:]) if (found := _VIEWER.fullmatch(viewer)) else ("", [])


def is_subtitles(rendition: str) -> bool:
    return rendition == NOTICES or rendition.startswith(TEXT)


def segment_name(rendition: str, number: int) -> str:
    return f"{number}{f'-{rendition}' * (rendition != 'live')}.{'vtt' if is_subtitles(rendition) else 'ts'}"


def index(offered: Iterable[Quality], languages: Sequence[str], viewer: str) -> str:
    """Each player gets addresses of its own, by which it is counted. Only checked tags may be given."""
    media = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",AUTOSELECT=YES'
    lines = ["#EXTM3U", "#EXT-X-VERSION:3", "#EXT-X-INDEPENDENT-SEGMENTS"]
    reader = "_".join([viewer, *filter(_TAG.fullmatch, map(str.lower, languages[:MOST_CARRIED]))])
    lines.append(f'{media},NAME="Notices",DEFAULT=YES,URI="{NOTICES}.m3u8?viewer={reader}"')
    for tag in languages:
        lines.append(f'{media},NAME="{tag}",LANGUAGE="{tag}",URI="{TEXT}{tag}.m3u8?viewer={reader}"')
    for name, _, size, bits_per_s in offered:
        peak = round(((1 + BUFFER_S) * bits_per_s + SOUND_BITS_PER_S) * PACKAGING) + PADDING_BITS
        codecs = f'RESOLUTION={size.width}x{size.height},CODECS="avc1.4d401f,' if size else 'CODECS="'
        lines.append(f'#EXT-X-STREAM-INF:BANDWIDTH={peak},{codecs}mp4a.40.2",SUBTITLES="text"')
        lines.append(f"{name}.m3u8?viewer={viewer}")
    return "\n".join(lines) + "\n"


def live(rendition: str, numbers: Sequence[int], viewer: str = "", *, has_ended: bool = False) -> str:
    """A player's segments lie in a folder of its own, by which its pace is followed."""
    folder = f"{viewer}/" if is_token(viewer) else ""
    text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{numbers[0]}\n"
    text += "".join(f"#EXTINF:1.000,\n{folder}{segment_name(rendition, number)}\n" for number in numbers)
    return text + "#EXT-X-ENDLIST\n" * has_ended


def subtitles(number: int, notices: Sequence[str], captions: Iterable[tuple[int, int, str]]) -> str:
    """Each caption comes after its start and end, in ms from the segment's start."""
    text = f"{webvtt.HEADER}X-TIMESTAMP-MAP=MPEGTS:{number * 90_000 % (1 << 33)},LOCAL:00:00:00.000\n"
    text += webvtt.cue(0, 1000, "\n".join(notices), " line:0") if notices else ""
    return text + "".join(webvtt.cue(*caption) for caption in captions) + "\n"
