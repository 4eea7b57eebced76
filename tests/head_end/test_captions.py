"""Captions from a source and a captioner: into the base layer, within their share, and into the recording."""

import shutil
import subprocess
from contextlib import closing

import av
import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Mesh, Radio
from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.nodes.head_end.recording_files import RecordingFiles
from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.sources.sources import open_source
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import Caption, captions_in, is_news
from lanterncast.video.stream.sizes import Size
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS
from tests.viewers.rooftop import shoot_in_a_loop

MESH = Mesh("", Radio(), DEFAULT_LAYERS, (), (), ())
needs_ffmpeg = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")


def aired(ticks, subtitles=lambda tick: (), posts=None):
    captioner = Captioner(MESH)
    for tick in ticks:
        for post in (posts or {}).get(tick, ()):
            captioner.post(*post, tick * 1000 // 30)
        keyframe, (base, *_) = shoot_in_a_loop(tick)
        yield keyframe, base, captioner.add_to(base, subtitles(tick), keyframe=keyframe)


def news(bases):
    last, found = {}, []
    for caption in (each for base in bases for each in captions_in(base)):
        if is_news(caption, last.get(caption.language)):
            found.append(last.__setitem__(caption.language, caption) or caption)
    return found


def test_a_captioners_line_hides_the_sources_and_a_newcomer_gets_what_shows():
    def subtitles(tick):
        return (("en", "film" * (33 <= tick < 153)), ("es", ""))

    pictures = list(aired(range(180), subtitles, {63: [((("EN", "live"),), 2)]}))
    bases = [base for *_, base in pictures]
    assert [(c.text, c.from_ms) for c in news(bases) if c.language == "en"] == [
        ("", 33), ("film", 1100), ("live", 2100), ("film", 4100), ("", 5100)
    ]  # fmt: skip
    assert {*news(bases[90:92])} == {Caption("en", "live", 2100, 4100), Caption("es", "", 3033, 3033)}
    assert all(slices.unpack_base(plain) == slices.unpack_base(base) for _, plain, base in pictures)


def test_a_flood_of_lines_keeps_to_its_share_of_the_base_layer_and_to_its_order():
    lines = [f"{number:03}" + "é" * 197 for number in range(40)]
    pictures = list(aired(range(900), posts={40: [((("en", line),), 5) for line in lines]}))
    added = [len(base) - len(plain) for _, plain, base in pictures]
    assert max(sum(added[at : at + 150]) for at in range(750)) < 0.03 * 5 * 50_000
    assert [each.text for each in news(base for *_, base in pictures) if each.text] == lines


def test_w1580_lines_that_waited_while_it_made_no_pictures_are_not_aired_as_new():
    """It was paused or stood by. One that comes just as it goes on the air is kept."""
    captioner = Captioner(MESH)
    captioner.add_to(shoot_in_a_loop(1)[1][0], (), keyframe=False)
    for text, air_ms in (("old", 40), ("older than the takeover", 50), ("new", 9800)):
        captioner.post((("en", text),), 5, air_ms)
    bases = [captioner.add_to(shoot_in_a_loop(tick)[1][0], (), keyframe=False) for tick in range(301, 310)]
    assert [each.text for each in news(bases)] == ["new"]


def test_the_recording_keeps_them_beside_it_and_replaces_no_file(tmp_path):
    (tmp_path / "show.es.vtt").write_text("earlier")
    posts = {9033: [((("en", "one\n\n--> <b>"), ("es", "uno")), 4)], 9063: [((("en", "two"),), 1)]}
    files = RecordingFiles(tmp_path / "show.webm", Size(640, 360))
    for keyframe, _, base in aired(range(9000, 9120), posts=posts):
        files.add([base], keyframe)
    files.end_file()

    def cues(name):
        with av.open(str(tmp_path / name)) as file:
            return [(p.pts, p.duration, p.decode()[0].dialogue) for p in file.demux() if p.size]

    assert cues("show.en.vtt") == [(1100, 1000, b"one\n--> <b>"), (2100, 1000, b"two")]
    assert (
        cues("show.es.2.vtt") == [(1100, 4000, b"uno")]
        and (tmp_path / "show.es.vtt").read_text() == "earlier"
    )


@pytest.mark.parametrize("fault", ["deleted", "saved anew", "saved in place", "saved with a backup"])
def test_d2011_a_caption_file_that_is_tampered_with_is_told_of_and_later_lines_are_kept(tmp_path, fault):
    posts = {9033: [((("en", "one"),), 4)], 9063: [((("en", "two"),), 1)]}
    files, path = RecordingFiles(tmp_path / "show.webm", Size(640, 360)), tmp_path / "show.en.vtt"
    for number, (keyframe, _, base) in enumerate(aired(range(9000, 9120), posts=posts)):
        if number == 50 and fault != "saved in place":
            path.rename(tmp_path / "backup") if "backup" in fault else path.unlink()
        if number == 50 and fault != "deleted":
            path.write_text("edited")
        files.add([base], keyframe)
    assert "show.en.vtt was deleted or changed" in files.standing.trouble
    files.end_file()
    assert "two" in (path if fault == "deleted" else tmp_path / "show.en.2.vtt").read_text()
    assert fault == "deleted" or path.read_text() == "edited"


@pytest.fixture(params=["mkv", "mp4", "webm"])
def film(request, tmp_path):
    command = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=160x90:30:d=3"]
    for name, text in (("en", "<i>Hello</i>,\nworld"), ("es", "¿Qué tal?")):
        (tmp_path / f"{name}.srt").write_text(f"1\n00:00:01,000 --> 00:00:02,000\n{text}\n")
        command += ["-i", tmp_path / f"{name}.srt"]
    codecs = {"mkv": "-c:s srt", "mp4": "-c:s mov_text", "webm": "-c:v libvpx"}[request.param]
    options = f"-map 0 -map 1 -map 2 -metadata:s:1 language=eng -metadata:s:2 language=spa -g 10 {codecs}"
    subprocess.run([*command, *options.split(), path := tmp_path / f"film.{request.param}"], check=True)
    return str(path)


SHOWN, NOTHING = (("en", "Hello,\nworld"), ("es", "¿Qué tal?")), (("en", ""), ("es", ""))


@needs_ffmpeg
@pytest.mark.parametrize("first", [0, 20])
def test_a_films_subtitles_come_with_their_pictures_lap_after_lap(film, first):
    with closing(open_source(film, Size(160, 90))) as source:
        shown = [source.moment(tick).subtitles for tick in range(first, 180)]
    assert shown == (([NOTHING] * 30 + [SHOWN] * 30 + [NOTHING] * 30) * 2)[first:]


@needs_ffmpeg
@pytest.mark.parametrize("film", ["mkv"], indirect=True)
@pytest.mark.parametrize("replay", [False, True])
def test_and_through_the_studio(film, replay):
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS[:1], film, replay)) as studio:
        assert [studio.shoot(tick).subtitles for tick in range(32)] == [NOTHING] * 30 + [SHOWN] * 2
