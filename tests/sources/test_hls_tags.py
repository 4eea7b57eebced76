"""E1013: a tag, an attribute or a name counts only if it is whole."""

import pytest

from lanterncast.video.sources import playlists
from lanterncast.video.sources.hls_tracks import Live, Track
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.local_hls import rest_of
from lanterncast.video.sources.tracks import moments
from tests.encoding.clips import write_video
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE

HARMLESS = [
    "#EXT-X-DISCONTINUITY-SEQUENCE:7",
    "# no #EXT-X-DISCONTINUITY, #EXT-X-GAP, #EXT-X-STREAM-INF or #EXTINF:9, here",
    "##EXT-X-DISCONTINUITY",
    "#EXT-X-GAPLESS:YES",
    "#EXT-X-ENDLIST-AT:9",
    '#EXT-X-MAPPING:URI="nowhere"',
    '#EXT-X-DATERANGE:ID="#EXT-X-GAP",X-ASSET-URI="http://[bad"',
]


@needs_ffmpeg
@pytest.mark.parametrize(
    ("line", "before", "can_seek"),
    [
        *((line, 1, True) for line in HARMLESS),
        ("#EXT-X-DISCONTINUITY", 0, True),
        ("#EXT-X-DISCONTINUITY", 1, False),
        ("#EXT-X-DISCONTINUITY\r", 1, False),
    ],
)
def test_e1013_only_a_discontinuity_between_segments_keeps_ffmpeg_from_seeking(
    tmp_path, line, before, can_seek
):
    film = write_video(tmp_path / "film.mp4", seconds=1.5, gop_size=15)
    ffmpeg("-i", film, "-c copy -hls_time 0.5", path := tmp_path / "v.m3u8")
    parts = path.read_text().split("#EXTINF")
    parts[before] += f"{line}\n"
    path.write_text("#EXTINF".join(parts))
    with site(tmp_path, lambda _: None) as address, Inlet(f"{address}/v.m3u8").connection() as container:
        assert (container.io_open.into_s(container.streams.video[0]) is None) == can_seek
        assert len(list(moments(container, SIZE))) == 45
    with rest_of(str(path), 1) as rest:
        assert (rest is None) == can_seek


@pytest.mark.parametrize("line", [*HARMLESS, "#was #EXT-X-MEDIA-SEQUENCE:90, #EXT-X-ENDLIST, #EXT-X-KEY:x"])
def test_e1013_a_live_playlist_is_not_misread(tmp_path, line):
    text = f"#EXTM3U\n{line}\n#EXT-X-MEDIA-SEQUENCE:5\n#EXTINF:1,{line}\na\n#EXTINF:1,\nb\n"
    (tmp_path / "v.m3u8").write_text(text)
    assert playlists.edge_of(text) == 7 and not playlists.has_ended(tmp_path / "v.m3u8")
    assert playlists.lengths_s(text) == [1, 1] and playlists.without_gaps(text) == text
    assert playlists.newest(text, 1).split()[2:] == ["#EXT-X-MEDIA-SEQUENCE:6", "#EXTINF:1,", "b"]


def test_e1013_a_segment_is_not_taken_for_one_whose_name_begins_with_its_own():
    def due_s(names):
        text = "#EXTM3U\n" + "".join(f"#EXTINF:1,\n{name}\n" for name in names)
        return Track("", 0, playlists.Role(), text, Live(0, 0, text, 100)).due_s("s1")

    assert due_s(["s1", "s2", "s10"]) == due_s(["s1", "s2", "s3"])
