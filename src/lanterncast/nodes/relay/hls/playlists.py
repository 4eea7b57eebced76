"""What an HLS player asks for, and the two playlists that it is given.

Invariant: segment N begins N seconds into the stream, and a relay's first segment is numbered by the wall
clock. So numbers and timestamps only rise, even when the transcoder or the viewer server starts again.
"""

from collections.abc import Sequence
from itertools import pairwise

from lanterncast.video.stream.sizes import Size

INDEX, LIVE, SEGMENT_SUFFIX = "index.m3u8", "live.m3u8", ".ts"
PLAYLIST_TYPE = "application/vnd.apple.mpegurl"
SOUND_BITS_PER_S = 96_000


def split_file(door: str, rest: str) -> tuple[str, str]:
    """What follows a door in a raw path, as the access point and the file. Only `hls` has files."""
    if door.lower() != "hls":
        return rest, ""
    name, _, file = rest.partition("/")
    return name, f"/{file or INDEX}"


def most_bits_per_s(size: Size) -> int:
    """Of the picture: 4 Mbps at 1280x720."""
    return max(4_000_000 * size.width * size.height // (1280 * 720), 200_000)


def index(size: Size, viewer: str) -> str:
    """Each player gets an address of its own, by which it is counted."""
    peak = 2 * most_bits_per_s(size) + 2 * SOUND_BITS_PER_S  # One segment may empty the encoder's buffer.
    return (
        "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n"
        f"#EXT-X-STREAM-INF:BANDWIDTH={peak},RESOLUTION={size.width}x{size.height},"
        f'CODECS="avc1.4d401f,mp4a.40.2"\n{LIVE}?viewer={viewer}\n'
    )


def live(first_number: int, eras: Sequence[int], *, has_ended: bool = False) -> str:
    """Each era is one transcoder's, whose MPEG-TS counters and sound begin afresh."""
    text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{first_number}\n"
    text += f"#EXT-X-DISCONTINUITY-SEQUENCE:{eras[0]}\n"
    for number, (before, era) in enumerate(pairwise([eras[0], *eras]), first_number):
        text += "#EXT-X-DISCONTINUITY\n" * (era != before) + f"#EXTINF:1.000,\n{number}{SEGMENT_SUFFIX}\n"
    return text + "#EXT-X-ENDLIST\n" * has_ended
