"""E60: HLS whose sound has a playlist of its own, and whose timestamps begin again after 30 s."""

from contextlib import suppress
from itertools import count

import pytest

from lanterncast.sources import hls
from lanterncast.sources.inlets import Inlet
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_hls import END, site

pytestmark = needs_ffmpeg
FILM = "-f lavfi -i testsrc=s=160x90:r=30:d=30 -f lavfi -i sine=d=30 -c:v mpeg2video -g 30"
MASTER = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",DEFAULT=YES,URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"
v.m3u8
"""


def longest_alone_s(folder, *, is_live):
    """The most that one connection gives of one track alone, and all that it gives of the picture."""
    for kind, leave_out in (("v", "-an"), ("a", "-vn")):
        ffmpeg(FILM, leave_out, "-hls_time 1 -hls_list_size 0", folder / f"{kind}.m3u8")
    (folder / "all.m3u8").write_text(MASTER)
    edges = {f"/{kind}.m3u8": count(3) if is_live else count(60) for kind in "va"}

    def answer(asked):
        if asked.path in edges:
            edge, text = next(edges[asked.path]), "#EXTM3U\n#EXT-X-TARGETDURATION:0\n"
            for at in range(min(edge, 60)):
                step = "#EXT-X-DISCONTINUITY\n" * (at == 30)
                text += f"{step}#EXTINF:0.01,\n{asked.path[1]}{at % 30}.ts?{at}\n"
            return 200, {}, text + END * (edge >= 60)

    runs = {"video": [0], "audio": [0]}
    with (
        site(folder, answer) as cdn,
        suppress(ConnectionError),
        Inlet(f"{cdn}/all.m3u8").connection() as container,
    ):
        for packet in container.demux():
            for kind, lengths in runs.items():
                if kind == packet.stream.type:
                    lengths[-1] += float((packet.duration or 0) * packet.time_base)
                else:
                    lengths.append(0)
    return max(map(max, runs.values())), sum(runs["video"])


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    monkeypatch.setattr(hls, "PATIENT_SEGMENTS", 600)


def test_e60_a_live_connection_ends_soon_after_its_tracks_have_parted(tmp_path):
    alone_s, played_s = longest_alone_s(tmp_path, is_live=True)
    assert alone_s < 6 and played_s > 29


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug E60 is open for films")
def test_the_tracks_of_a_film_stay_together(tmp_path):
    alone_s, played_s = longest_alone_s(tmp_path, is_live=False)
    assert alone_s < 6 and played_s > 59
