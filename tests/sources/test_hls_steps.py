"""E60: HLS whose sound has a playlist of its own, and whose timestamps begin again."""

from itertools import count

import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import hls
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.tracks import Tracks, moments
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg
from tests.sources.test_hls import END, site
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
FILM = "-f lavfi -i testsrc=s=160x90:r=30:d=30 -f lavfi -i sine=d=30 -c:v mpeg2video -g 30"
MASTER = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",DEFAULT=YES,URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"
v.m3u8
"""


def played(folder, step_at, *, is_live):
    """Each moment of one connection."""
    for kind, leave_out in (("v", "-an"), ("a", "-vn")):
        ffmpeg(FILM, leave_out, "-hls_time 1 -hls_list_size 0", folder / f"{kind}.m3u8")
    (folder / "all.m3u8").write_text(MASTER)
    edges = {f"/{kind}.m3u8": count(3) if is_live else count(60) for kind in "va"}

    def answer(asked):
        if asked.path in edges:
            edge, text = next(edges[asked.path]), "#EXTM3U\n#EXT-X-TARGETDURATION:0\n"
            for at in range(min(edge, step_at + 30)):
                step = "#EXT-X-DISCONTINUITY\n" * (at == step_at)
                text += f"{step}#EXTINF:0.01,\n{asked.path[1]}{at - step_at * (at >= step_at)}.ts?{at}\n"
            return 200, {}, text + END * (edge >= step_at + 30)

    with site(folder, answer) as cdn, Inlet(f"{cdn}/all.m3u8").connection() as container:
        tracks = Tracks(container, SIZE, is_feed=True)
        return [moment for _ in tracks.read() for moment in iter(tracks.timeline.take, None)]


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    monkeypatch.setattr(hls, "PATIENT_SEGMENTS", 600)


def assert_together(came, seconds):
    assert len(came) == pytest.approx(30 * seconds, abs=4)
    assert sum(moment.shows != Shows.NEW for moment in came) <= 4
    assert sum(not is_loud(moment) for moment in came) <= 4


@pytest.mark.parametrize("step_at", [2, 30])
@pytest.mark.parametrize("is_live", [False, True])
def test_e60_the_tracks_stay_together(tmp_path, is_live, step_at):
    assert_together(played(tmp_path, step_at, is_live=is_live), step_at + 30)


@pytest.mark.parametrize("kind", ["mpegts", "fmp4"])
def test_e60_so_do_those_of_a_playlist_on_the_disk(tmp_path, kind):
    (tmp_path / "all.m3u8").write_text(MASTER)
    for name, leave_out in (("v", "-an"), ("a", "-vn")):
        segments = f"-t 12 -hls_list_size 0 -hls_segment_type {kind} -hls_fmp4_init_filename {name}.mp4"
        ffmpeg(FILM, leave_out, segments, path := tmp_path / f"{name}.m3u8")
        head, tag, rest = path.read_text().partition("#EXTINF")
        path.write_text(f"{head}{tag}{rest.replace(END, '')}#EXT-X-DISCONTINUITY\n{tag}{rest}")
    with Inlet(str(tmp_path / "all.m3u8")).connection() as container:
        assert_together(list(moments(container, SIZE)), 24)
