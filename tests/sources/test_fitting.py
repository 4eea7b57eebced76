"""HDR and interlaced files come out as ordinary pictures."""

from contextlib import closing

import av
import numpy as np
import pytest

from lanterncast.video.sources.fitting import Fitter
from lanterncast.video.sources.hdr import HLG, PQ
from lanterncast.video.sources.sources import open_source
from lanterncast.video.stream.sizes import Size
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg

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


@pytest.mark.parametrize("reserved", [3, 18])
def test_e85_a_reserved_matrix_counts_as_unstated(reserved):
    assert np.array_equal(fitted(colorspace=reserved), fitted(colorspace=2))


def coded(matrix, transfer, light):
    """BT.2020 light as H.273 codes it, with its colour planes from -0.5 to 0.5."""

    def curve(each):
        sdr = np.where(each < 0.018, 4.5 * each, 1.099 * each**0.45 - 0.099)
        return sdr if transfer == 1 else signal(100 * each, transfer)

    (red, green, blue), shares = curve(light.T), np.array([0.2627, 0.6780, 0.0593])
    if matrix == 8:
        return green / 2 + (red + blue) / 4, green / 2 - (red + blue) / 4, (red - blue) / 2
    if matrix == 14:
        cones = curve(np.array([(1688, 2146, 262), (683, 2951, 462), (99, 309, 3688)]) @ light.T / 4096)
        pq, hlg = [(6610, -13613, 7003), (17933, -17390, -543)], [(3625, -7465, 3840), (9500, -9212, -288)]
        return np.array([(2048, 2048, 0), *(pq if transfer == PQ else hlg)]) @ cones / 4096
    if matrix in (9, 12):
        return (luma := shares @ (red, green, blue)), (blue - luma) / 1.8814, (red - luma) / 1.4746
    luma = curve(light @ shares)
    to_blue, to_red = np.where(blue < luma, 1.9404, 1.5816), np.where(red < luma, 1.7184, 0.9936)
    return luma, (blue - luma) / to_blue, (red - luma) / to_red


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize(
    ("matrix", "transfer"), [(8, 1), (8, PQ), (10, 1), (12, 1), (13, 1), (14, PQ), (14, HLG)]
)
def test_e85_bars_in_a_rare_matrix_come_out_as_in_a_usual_one(matrix, transfer, is_full):
    def bars(matrix):
        planes = np.array(coded(matrix, transfer, (0.03 + 0.9 * BARS**2.4) @ TO_BT_2020.T)).T
        codes = planes * 1023 + (0, 512, 512) if is_full else planes * (876, 896, 896) + (64, 512, 512)
        frame = av.VideoFrame(320, 180, "yuv444p10le")
        for plane, row in zip(frame.planes, codes.round().T.repeat(40, 1), strict=True):
            np.frombuffer(plane, np.uint16).reshape(-1, plane.line_size // 2)[:, :320] = row
        frame.colorspace, frame.color_trc, frame.color_primaries = matrix, transfer, 9
        frame.color_range = 1 + is_full
        picture = av.VideoFrame.from_ndarray(Fitter(SIZE).fit(frame, 1), "yuv420p")
        return picture.to_ndarray(format="rgb24", src_colorspace="itu709")[90, 20::40].astype(int)

    assert np.abs(bars(matrix) - bars(9)).max() <= (
        4 if transfer == 1 else 10
    )  # HDR's curves magnify rounding.


def test_w263_bt_2020_without_hdr_gets_its_true_colours():
    wanted = np.array([200, 60, 120])
    wide = (TO_BT_2020 @ (wanted / 255) ** 2.4) ** (1 / 2.4) * 255
    frame = av.VideoFrame.from_ndarray(np.full((180, 320, 3), wide.round(), np.uint8), "rgb24")
    frame.color_primaries = 9
    picture = av.VideoFrame.from_ndarray(Fitter(SIZE).fit(frame, 1), "yuv420p")
    colour = picture.to_ndarray(format="rgb24", src_colorspace="itu709")[90, 160]
    assert colour.tolist() == pytest.approx(wanted, abs=4)


@needs_ffmpeg
def test_e85_ictcp_in_hlg_agrees_with_zimgs_exact_curves(tmp_path):
    def bars(matrix):
        coding = f"zscale=min=2020_ncl:tin=arib-std-b67:pin=2020:m={matrix}:t=arib-std-b67:p=2020:agamma=0"
        path = tmp_path / f"{matrix}.mkv"
        ffmpeg(f"-f lavfi -i smptebars=160x90 -frames:v 1 -vf format=yuv444p10le,{coding} -c:v ffv1", path)
        with av.open(path) as film:
            frame = next(film.decode())
        frame.colorspace, frame.color_trc, frame.color_primaries = 14 if matrix == "ictcp" else 9, HLG, 9
        return Fitter(SIZE).fit(frame, 1).astype(int)

    assert np.abs(bars("ictcp") - bars("2020_ncl")).mean() < 2


@pytest.mark.parametrize(("matrix", "spare_bits"), [(16, 2), (17, 1)])
def test_e85_reversible_ycgco_is_undone(matrix, spare_bits):
    red, green, blue = (level << (2 - spare_bits) for level in (200, 60, 120))
    mean = blue + ((red - blue) >> 1)
    frame = av.VideoFrame(320, 180, "yuv444p10le")
    codes = mean + ((green - mean) >> 1), green - mean + 512, red - blue + 512
    for plane, code in zip(frame.planes, codes, strict=True):
        np.frombuffer(plane, np.uint16)[:] = code
    frame.colorspace, frame.color_range = matrix, 2
    picture = av.VideoFrame.from_ndarray(Fitter(SIZE).fit(frame, 1), "yuv420p")
    colour = picture.to_ndarray(format="rgb24", src_colorspace="itu709")[90, 160]
    assert colour.tolist() == pytest.approx([200, 60, 120], abs=3)


def test_e85_a_matrix_that_is_not_read_is_refused_by_name():
    with pytest.raises(ValueError, match="coded as Dolby Vision's IPT"):
        fitted(colorspace=15)
