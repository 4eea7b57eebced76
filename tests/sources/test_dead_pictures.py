"""T116: a source whose packets go on, and give no moving picture."""

import io
import threading
from contextlib import closing

import av
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources.freezing import Freezing
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.reopening import Tape
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.tracks import moments
from lanterncast.video.stream.sizes import Size
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE
from tests.sources.test_stamps import PICTURE, film, restamped, tags  # noqa: F401

pytestmark = needs_ffmpeg


def undecodable(flv):
    data = bytearray(flv)
    for kind, ms, at in tags(flv):
        if kind == PICTURE and ms > 3000:
            data[at + 16 : at + 20] = b"\x7f\xff\xff\xff"
    return bytes(data)


@pytest.mark.parametrize(
    "spoil",
    [
        lambda flv: restamped(flv, lambda _, ms: min(ms, 3000)),
        lambda flv: restamped(flv, lambda kind, ms: min(ms, 3000) if kind == PICTURE else ms),
        undecodable,
    ],
    ids=["stuck", "picture stuck", "undecodable"],
)
def test_t116_a_feed_whose_packets_give_no_picture_is_down(film, monkeypatch, spoil):  # noqa: F811
    """The source's own thread plays the ticks that are due before each packet."""
    data, due, seen = io.BytesIO(spoil(film)), [(ms, at) for _, ms, at in tags(film)], []
    is_open, is_over = threading.Event(), threading.Event()

    def read(_):
        is_open.wait()
        ms, end = due.pop(0) if due else (0, None)
        while len(seen) < ms * 0.03:
            seen.append((source.moment(len(seen)).shows, source.is_up))
        return data.read(end - data.tell()) if end else is_over.set() or b""

    monkeypatch.setattr(Inlet, "connection", lambda *_: av.open(Tape(read), "r", "flv"))
    with closing(open_source("listen:tcp://127.0.0.1:1", SIZE)) as source:
        is_open.set()
        assert is_over.wait(100)
    assert (Shows.NEW, True) in seen[:100] and set(seen[200:]) == {(Shows.SLATE, False)}


@pytest.mark.parametrize("how", ["feed", "file", "web"])
@pytest.mark.parametrize(
    "second", ["libx265 -x265-params log-level=0 -c:a aac", "libx264 -c:a ac3", "mpeg2video -c:a mp2"]
)
def test_t116_a_track_goes_on_in_a_new_codec(tmp_path, second, how):
    for name, coding in (("1.ts", "libx264 -c:a aac"), ("2.ts", f"{second} -tables_version 1")):
        ffmpeg("-f lavfi -i testsrc2=s=160x90:r=30:d=8 -f lavfi -i sine=d=8 -c:v", coding, tmp_path / name)
    (path := tmp_path / "film.ts").write_bytes(b"".join((tmp_path / f"{n}.ts").read_bytes() for n in "121"))
    with site(tmp_path, lambda _: None) as address:
        inlet = Inlet(str(path) if how == "file" else f"{address}/film.ts")
        with (
            av.open(Tape(io.BytesIO(path.read_bytes()).read))
            if how == "feed"
            else inlet.connection() as container
        ):
            shown = list(moments(container, SIZE))
    assert len(shown) < 735
    assert [moment.shows for moment in shown].count(Shows.NEW) > 710 and sum(map(is_loud, shown)) > 710


def frozen_in(path, picture, coding, size=SIZE):
    ffmpeg("-f lavfi -i", picture, "-t 9 -pix_fmt yuv420p -c:v libx264 -threads 1 -g 60", coding, path)
    freezing = Freezing()
    with av.open(path) as container:
        return [freezing.see(moment) or freezing.frozen for moment in moments(container, size)]


STOP = "tpad=stop_mode=clone:stop_duration=9"


@pytest.mark.parametrize("rate", [6, 15, 20])
def test_t116_a_slow_camera_that_freezes_is_frozen_within_a_second(tmp_path, rate):
    frozen = frozen_in(tmp_path / "sent.flv", f"testsrc2=s=160x90:r={rate}:d=4,fps=30,{STOP}", "")
    assert not any(frozen[:120]) and all(frozen[151:])


@pytest.mark.parametrize("grain", [8, 20])
def test_t116_a_grainy_camera_is_frozen_when_its_grain_stops_and_not_when_its_scene_does(tmp_path, grain):
    scene, noise = "testsrc2=s=640x360:r=30:d=4.5", f"noise=alls={grain}:allf=t"
    sent = "-preset veryfast -b:v 1000k -maxrate 1000k -bufsize 1000k", Size(640, 360)
    frozen = frozen_in(tmp_path / "frozen.flv", f"{scene},{noise},{STOP}", *sent)
    assert not any(frozen[:135]) and all(frozen[225:])
    assert not any(frozen_in(tmp_path / "quiet.flv", f"{scene},{STOP},{noise}", *sent))
