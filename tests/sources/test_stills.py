"""Still pictures, as an operator's own slate."""

from contextlib import closing

import av
import numpy as np
import pytest

from lanterncast.model.errors import UserError
from lanterncast.record.shows import Shows
from lanterncast.video.sources.fitting import Fitter
from lanterncast.video.sources.sources import check_source, open_source
from tests.encoding.clips import write_video
from tests.sources.test_feeds import FEEDS, ffmpeg, needs_ffmpeg
from tests.sources.test_sources import SIZE


@pytest.mark.parametrize("first_tick", [0, 1000])
@pytest.mark.parametrize("rate", [1, 10])
@pytest.mark.parametrize("pictures", [1, 2])
def test_e80_a_backup_of_one_picture_is_a_slate_however_long_it_lasts(tmp_path, pictures, rate, first_tick):
    path = write_video(tmp_path / "still.mp4", rate=rate, seconds=pictures / rate)
    with closing(open_source(path, SIZE, is_backup=True)) as source:
        moments = [source.moment(first_tick + tick) for tick in range(100)]
    assert {moment.shows == Shows.SLATE for moment in moments} == {pictures == 1}
    assert all(moment.picture[10, 10] > 220 for moment in moments)


def test_e80_one_picture_with_sound_is_heard(tmp_path):
    path = write_video(tmp_path / "radio.mp4", rate=1, sound_from_s=0)
    with closing(open_source(path, SIZE, is_backup=True)) as source:
        assert [source.moment(tick) for tick in range(15)][-1].sound.std() > 3000


@pytest.mark.parametrize("kind", ["rgba", "ya8", "rgba64be", "yuva444p"])
@pytest.mark.parametrize(
    ("alphas", "levels"),
    [((0, 255), (16, 235)), ((128, 128), (126, 126)), ((255, 255), (235, 235)), ((0, 0), (235, 235))],
    ids=["lettering", "half", "opaque", "a screen recorder's unused channel"],
)
def test_e82_what_is_transparent_is_black(kind, alphas, levels):
    white = np.full((90, 160, 4), 255, np.uint8)
    white[:, :80, 3], white[:, 80:, 3] = alphas
    picture = Fitter(SIZE).fit(av.VideoFrame.from_ndarray(white, "rgba").reformat(format=kind), 1)
    assert picture[45, [40, 120]].tolist() == pytest.approx(levels, abs=2)


def test_e82_so_is_it_in_a_clip_that_fades_in():
    fitter, white = Fitter(SIZE), np.full((90, 160, 4), 255, np.uint8)
    for lettering in (0, 255):
        white[:, :80, 3], white[:, 80:, 3] = 0, lettering
        picture = fitter.fit(av.VideoFrame.from_ndarray(white, "rgba"), 1)
    assert picture[45, [40, 120]].tolist() == pytest.approx((16, 235), abs=2)


@needs_ffmpeg
@pytest.mark.parametrize("first_tick", [0, 7])
@pytest.mark.parametrize(
    ("name", "coding"),
    [
        *(("title.mov", f"-c:v {codec}") for codec in ("qtrle", "png", "prores_ks -pix_fmt yuva444p10le")),
        *(("title.webm", f"-c:v {codec} -auto-alt-ref 0") for codec in ("libvpx", "libvpx-vp9")),
        ("title.apng", ""),
    ],
)
def test_e82_a_title_that_fades_in_is_black_from_its_first_picture(tmp_path, name, coding, first_tick):
    title = "color=white:160x90:30:1,format=rgba,geq=r=255:g=255:b=255:a=255*gt(X\\,80)*gt(T\\,0.5)"
    ffmpeg("-f lavfi -i", title, coding, tmp_path / name)
    with closing(open_source(str(tmp_path / name), SIZE)) as source:
        levels = [source.moment(tick).picture[45, [40, 120]].tolist() for tick in range(first_tick, 25)]
    assert max(left for left, _ in levels) < 20 and levels[0][1] < 20 and levels[-1][1] > 230


@needs_ffmpeg
def test_e82_a_recording_whose_alpha_is_unused_is_shown_with_a_note(tmp_path, caplog):
    ffmpeg("-f lavfi -i color=white@0:160x90:30:1,format=bgra -c:v ffv1", path := tmp_path / "screen.mkv")
    with closing(open_source(str(path), SIZE)) as source:
        assert min(source.moment(tick).picture[45, 80] for tick in range(70)) > 230
    assert caplog.text.count("its alpha channel is taken to be unused") == 1


def test_e83_a_picture_in_tiles_is_refused_by_name():
    with pytest.raises(UserError, match="stored in tiles"):
        check_source(str(FEEDS / "tiled.heic"))
