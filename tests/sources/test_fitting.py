"""HDR and interlaced files come out as ordinary pictures."""

from contextlib import closing

import av
import numpy as np
import pytest

from lanterncast.sources.fitting import Fitter
from lanterncast.sources.hdr import HLG, PQ
from lanterncast.sources.sources import open_source
from lanterncast.stream.sizes import Size

SIZE = Size(320, 180)
GREYS = [(level,) * 3 for level in (1, 0.4, 0.1, 0)]
BARS = np.array([*GREYS, (0.8, 0.6, 0.5), (0.75, 0.75, 0), (0, 0.75, 0.75), (0.75, 0, 0)])
TO_BT_2020 = np.array([(0.6274, 0.3293, 0.0433), (0.0691, 0.9195, 0.0114), (0.0164, 0.0880, 0.8956)])


def play(path, ticks):
    with closing(open_source(str(path), SIZE)) as source:
        return [source.moment(tick).picture for tick in range(ticks)]


def signal(nits, transfer):
    if transfer == PQ:
        light = (nits / 10_000) ** (2610 / 16384)
        return ((3424 + 2413 * 32 * light) / (4096 + 2392 * 32 * light)) ** (2523 / 32)
    light = (nits / 1000) ** (1 / 1.2)
    return np.where(
        light <= 1 / 12,
        np.sqrt(3 * light),
        0.17883277 * np.log(np.maximum(12 * light - 0.28466892, 0.5)) + 0.55991073,
    )


def shown(path, nits, transfer):
    """The colours that come out for eight bars of this much BT.709 light."""
    bars = np.uint16(signal(nits @ TO_BT_2020.T, transfer) * 0xFFFF).repeat(40, 0)
    frame = av.VideoFrame.from_ndarray(np.tile(bars, (180, 1, 1)), "rgb48le")
    frame = frame.reformat(format="yuv420p10le", dst_colorspace=9, dst_color_range=1)
    with av.open(str(path), "w") as file:
        video = file.add_stream(
            "libx264", 30, width=320, height=180, pix_fmt="yuv420p10le", options={"qp": "4"}
        )
        tags = video.codec_context
        tags.color_trc, tags.color_primaries, tags.colorspace, tags.color_range = transfer, 9, 9, 1
        file.mux(video.encode(frame) + video.encode())
    (picture,) = play(path, 1)
    return av.VideoFrame.from_ndarray(picture, "yuv420p").to_ndarray(format="rgb24", src_colorspace="itu709")[
        90, 20::40
    ]


@pytest.mark.parametrize("transfer", [PQ, HLG])
@pytest.mark.parametrize("white_nits", [100, 203])
def test_hdr_bars_keep_their_white_and_their_colours(tmp_path, transfer, white_nits):
    colours = shown(tmp_path / "bars.mp4", BARS**2.4 * white_nits, transfer)
    assert colours / 255 == pytest.approx(BARS, abs=0.09)
    assert colours[:5] / 255 == pytest.approx(BARS[:5], abs=0.02)


@pytest.mark.parametrize("transfer", [PQ, HLG])
def test_highlights_stay_apart_and_leave_the_middle_tones_alone(tmp_path, transfer):
    nits = np.array([1, 10, 36, 100, 203, 350, 600, 1000])
    greys = shown(tmp_path / "sun.mp4", np.tile(nits[:, None], 3), transfer)[:, 1].astype(int)
    assert greys[:4] == pytest.approx(255 * (nits[:4] / 203) ** (1 / 2.4), abs=4)
    assert np.diff(greys).min() >= 5 and greys[4] > 220 and greys[-1] > 250


@pytest.mark.parametrize("top_first", [True, False])
def test_an_interlaced_bar_is_one_sharp_bar_that_moves_one_way_at_its_own_speed(tmp_path, top_first):
    with av.open(str(tmp_path / "bar.ts"), "w") as file:
        order = {"x264-params": "tff=1" if top_first else "bff=1", "qp": "4", "flags": "+ildct"}
        video = file.add_stream("libx264", 25, width=640, height=360, options=order)
        graph = av.filter.Graph()
        source = graph.add("buffer", "video_size=640x360:pix_fmt=yuv420p:time_base=1/25")
        graph.link_nodes(
            source, graph.add("setfield", "tff" if top_first else "bff"), graph.add("buffersink")
        ).configure()
        for number in range(25):
            picture = np.full((540, 640), 128, np.uint8)
            picture[:360] = 16
            for field in (0, 1):
                left = 10 * (2 * number + field)
                picture[field ^ (not top_first) : 360 : 2, left : left + 40] = 235
            graph.vpush(av.VideoFrame.from_ndarray(picture, "yuv420p"))
            frame = graph.vpull()
            frame.pts = number
            file.mux(video.encode(frame))
        file.mux(video.encode())
    rows = np.array([picture[20:160] for picture in play(tmp_path / "bar.ts", 31)])
    assert ((rows > 60) & (rows < 190)).sum(axis=2)[1:29].max() <= 1
    lefts = (rows[:, 0] > 128).argmax(axis=1)
    assert lefts[:30] == pytest.approx(np.arange(30) * 250 / 30, abs=6)
    assert np.diff(lefts[:30]).min() > 0 and lefts[30] == 0


def fitted(**tags):
    frame = av.VideoFrame.from_ndarray(np.arange(270 * 320).reshape(270, 320).astype(np.uint8), "yuv420p")
    for name, value in tags.items():
        setattr(frame, name, value)
    return Fitter(SIZE).fit(frame, 1)


@pytest.mark.parametrize(
    ("tag", "value"), [("color_trc", 9), ("color_trc", 0), ("color_trc", 3), ("color_primaries", 0)]
)
def test_e85_a_rare_or_reserved_tag_that_is_not_needed_does_no_harm(tag, value):
    assert np.array_equal(fitted(**{tag: value}), fitted(**{tag: 1}))


@pytest.mark.xfail(strict=True, raises=av.FFmpegError, reason="bug E85 is open for matrices")
def test_ycgco_is_converted():
    assert not np.array_equal(fitted(colorspace=8), fitted(colorspace=1))
