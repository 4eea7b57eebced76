"""Two head-ends agree on a place in HLS, whatever its timestamps do."""

from contextlib import ExitStack, closing
from itertools import count

import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import hls
from lanterncast.video.sources.sources import open_source
from tests.cluster.rig import eventually
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_films_go_on import next_picture
from tests.sources.test_hls import END, site
from tests.sources.test_hls_steps import MASTER
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
SEGMENTS = 16
TRACKS = "-f lavfi -i testsrc2=160x90:30 -f lavfi -i sine"
MP4 = "-hls_segment_type fmp4"


def clips(folder, name, options, clip_s):
    """The lines of each second's segment. The pictures run on, and the stamps begin anew at each clip."""
    lines = []
    for first_s in range(0, SEGMENTS, clip_s):
        path = folder / f"{name}{first_s}-.m3u8"
        cut = f"-ss {first_s} -t {clip_s} -c:v libx264 -g 30 -sc_threshold 0 -hls_time 1 -hls_list_size 0"
        ffmpeg(TRACKS, cut, options, f"-hls_fmp4_init_filename {name}{first_s}.mp4", path)
        head, *parts = path.read_text().replace("#EXT-X-ENDLIST\n", "").split("#EXTINF")
        lasting = "".join(line for line in head.splitlines(keepends=True) if "-MAP" in line)
        for at, part in enumerate(parts[:clip_s]):
            step = "#EXT-X-DISCONTINUITY\n" * (first_s > 0 and at == 0)
            lines.append((lasting, step + lasting * (at == 0), "#EXTINF:0.01," + part[part.index("\n") :]))
    return lines


@pytest.mark.parametrize(("active_joins", "standby_joins"), [(3, 8), (8, 3)])
@pytest.mark.parametrize(
    ("tracks", "clip_s", "numbers"),
    [
        ({"v": ""}, 1, (0, 0)),
        ({"v": ""}, 4, (2**50, 2**50)),
        ({"v": MP4}, 4, (0, 0)),
        ({"v": f"{MP4} -hls_flags single_file"}, 4, (0, 0)),
        ({"v": "-an", "a": "-vn"}, 4, (0, 0)),
        ({"v": ""}, SEGMENTS, (700, 0)),
        ({"v": ""}, SEGMENTS, (0, 3)),
    ],
    ids=["each segment", "clips", "MP4", "byte ranges", "sound apart", "own numbers", "nearly the same"],
)
def test_d881_a_standby_shows_the_same_picture(
    tmp_path, monkeypatch, tracks, clip_s, numbers, active_joins, standby_joins
):
    monkeypatch.setattr(hls, "PATIENT_SEGMENTS", 600)
    lines = {name: clips(tmp_path, name, options, clip_s) for name, options in tracks.items()}
    edges = [active_joins, standby_joins]

    def answer(request):
        _, reader, name = request.path.split("/")
        request.path, edge = f"/{name}", edges[int(reader)]
        if name == "all.m3u8":
            return 200, {}, MASTER
        if name.endswith(".m3u8"):
            first = [active_joins, standby_joins][int(reader)] - 3
            listed = lines[name[0]][first:edge]
            head = f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{numbers[int(reader)] + first}\n"
            body = "".join(tags + segment for _, tags, segment in listed)
            return 200, {}, head + listed[0][0] + body + END * (edge == SEGMENTS)
        edges[int(reader)] = SEGMENTS

    with site(tmp_path, answer) as address, ExitStack() as stack:
        name, ticks = "all.m3u8" if "a" in tracks else "v.m3u8", count()
        active, standby = (
            stack.enter_context(closing(open_source(f"{address}/{reader}/{name}", SIZE))) for reader in "01"
        )
        next_picture(standby, ticks)
        theirs = []
        for _ in range(30 * (13 - active_joins) + 15):
            theirs.append(next_picture(active, ticks).tobytes())
            standby.follow(active.place)
            standby.moment(next(ticks))
        place = active.place
        theirs += [next_picture(active, ticks).tobytes() for _ in range(3)]

        def shows_the_same():
            standby.follow(place)
            return standby.moment(next(ticks)).picture.tobytes() in theirs[-4:]

        def waits_there():
            """Until it does, ticks that come all at once may outrun its decoder, and bring the slate."""
            standby.follow(place)
            moment = standby.moment(next(ticks))
            assert moment.shows == Shows.SLATE or moment.picture.tobytes() in theirs[-4:]
            return standby.has_waited

        eventually(shows_the_same, "the same picture")
        eventually(waits_there, "the wait")
        assert all(shows_the_same() for _ in range(30))


@pytest.mark.parametrize(
    "tracks", [{"v": ""}, {"v": MP4}, {"v": "-an", "a": "-vn"}], ids=["TS", "MP4", "apart"]
)
def test_e1013_a_standby_does_not_read_through_a_film_of_clips(tmp_path, tracks):
    (tmp_path / "all.m3u8").write_text(MASTER)
    for name, options in tracks.items():
        body = "".join(tags + segment for _, tags, segment in clips(tmp_path, name, options, 4))
        (tmp_path / f"{name}.m3u8").write_text(f"#EXTM3U\n{body.replace(':0.01,', ':1,')}{END}")
    with site(tmp_path, lambda _: None) as address, ExitStack() as stack:
        url, ticks = f"{address}/{'all' if 'a' in tracks else 'v'}.m3u8", count()
        active, standby = (stack.enter_context(closing(open_source(url, SIZE))) for _ in "ab")
        theirs = [next_picture(active, ticks).tobytes() for _ in range(405)]
        place = active.place
        theirs += [next_picture(active, ticks).tobytes() for _ in range(10)]
        next_picture(standby, ticks)
        while standby.place is not None and standby.place < 300:  # It has none while it seeks.
            standby.follow(place)
        assert (standby.place or place) == place
        assert theirs.index(next_picture(standby, ticks).tobytes()) == pytest.approx(405, abs=4)
        assert standby.place == pytest.approx(place + 1, abs=1)
