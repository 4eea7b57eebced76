"""E92: a track that nothing announces until it begins, and the notes of what is left out."""

import io
from contextlib import closing

import av
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import reopening
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.media import Moment
from lanterncast.video.sources.reopening import Tape
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.tracks import moments
from tests.sources.test_feeds import FEEDS, beeps, ffmpeg, flashes, is_loud, needs_ffmpeg
from tests.sources.test_hls import END, site
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
PICTURE, TONE = "-f lavfi -i testsrc2=s=160x90:r=30:d=8", "-f lavfi -i sine=d=8"


def sent(data):
    with av.open(Tape(io.BytesIO(data).read), container_options={"analyzeduration": "1000000"}) as container:
        assert len(container.streams) == 1
        return list(moments(container, SIZE))


@pytest.mark.parametrize("kept_bytes", [2**23, 2**14])
def test_e92_sound_that_a_later_table_adds_is_heard_and_no_picture_is_lost(monkeypatch, kept_bytes):
    monkeypatch.setattr(reopening, "KEPT_BYTES", kept_bytes)
    shown = sent((FEEDS / "late-sound.ts").read_bytes())
    assert beeps(shown) == pytest.approx([6, 9, 12], abs=0.11)
    assert flashes(shown) == pytest.approx(range(0, 15, 3), abs=0.15)
    assert [moment.shows for moment in shown].count(Shows.NEW) == 150


def parts(folder, first, sound_codec="aac", padding=b""):
    """Eight seconds of one track, eight of both, and eight of the one again."""
    alone = f"{PICTURE} -c:v libx264" if first == "picture" else f"{TONE} -c:a {sound_codec}"
    order = "-map 0 -map 1" if first == "picture" else "-map 1 -map 0"
    both = f"{PICTURE} {TONE} {order} -c:v libx264 -c:a {sound_codec} -tables_version 1"
    for at, words in enumerate((alone, both, f"{alone} -tables_version 2")):
        ffmpeg(words, f"-output_ts_offset {1 + 8 * at}", folder / f"{at}.ts")
    return padding.join((folder / f"{at}.ts").read_bytes() for at in range(3))


def assert_both_in_the_middle(shown, first):
    is_new = [isinstance(moment, Moment) and moment.shows == Shows.NEW for moment in shown]
    loud = list(map(is_loud, shown))
    old, late = (is_new, loud) if first == "picture" else (loud, is_new)
    assert sum(old) >= 715 and len(shown) == pytest.approx(720, abs=4)
    assert all(late[252:475]) and not any(late[:235])


@pytest.mark.parametrize(("first", "codec"), [("picture", "ac3"), ("picture", "mp2"), ("sound", "aac")])
def test_e92_either_track_may_begin_late_in_a_feed(tmp_path, first, codec):
    assert_both_in_the_middle(sent(parts(tmp_path, first, codec)), first)


@pytest.mark.parametrize("name", ["film.ts", "v.m3u8"])
def test_e92_or_on_the_web(tmp_path, name):
    (tmp_path / "film.ts").write_bytes(parts(tmp_path, "picture"))
    listed = "".join(f"#EXTINF:8,\n{at}.ts\n" for at in range(3))
    (tmp_path / "v.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:8\n{listed}{END}")
    with site(tmp_path, lambda _: None) as address, Inlet(f"{address}/{name}").connection() as container:
        assert len(container.streams) == 1
        assert_both_in_the_middle(list(moments(container, SIZE)), "picture")


def test_e92_or_in_the_middle_of_a_file(tmp_path):
    padding = b"\x47\x1f\xff\x10".ljust(188) * 4000  # FFmpeg looks for tracks at a file's end too.
    (path := tmp_path / "film.ts").write_bytes(parts(tmp_path, "picture", padding=padding))
    with Inlet(str(path)).connection() as container:
        assert len(container.streams) == 1
        assert_both_in_the_middle(list(moments(container, SIZE)), "picture")


def test_e92_or_in_flv_in_any_codec(tmp_path):
    late = "-itsoffset 8 -f lavfi -i sine=d=8 -c:v libx264 -c:a adpcm_swf"
    ffmpeg(PICTURE.replace("d=8", "d=24"), late, "-flvflags no_metadata", path := tmp_path / "film.flv")
    data = bytearray(path.read_bytes())
    data[4] = 1  # Its head announces only pictures.
    assert_both_in_the_middle(sent(data), "picture")
    path.write_bytes(data)
    with Inlet(str(path)).connection() as container:
        assert len(container.streams) == 1
        assert_both_in_the_middle(list(moments(container, SIZE)), "picture")


def test_e92_what_is_left_out_is_logged_once(tmp_path, caplog):
    (words := tmp_path / "words.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\nHello\n")
    tags = "-metadata:s:1 language=eng -metadata:s:2 language=spa -disposition:1 0 -disposition:2 default"
    ffmpeg(
        PICTURE,
        TONE,
        "-i",
        words,
        "-t 1 -map 0 -map 1 -map 1 -map 2 -map 2 -c:a aac",
        tags,
        tmp_path / "film.mkv",
    )
    with closing(open_source(str(tmp_path / "film.mkv"), SIZE)) as source:
        assert is_loud([source.moment(tick) for tick in range(75)][-1])
    assert [message.partition(": ")[2] for message in caplog.messages] == [
        "of its sound tracks only track 2 (spa, aac) is played; left out: track 1 (eng, aac)",
        "only one text track in each language is sent as captions; left out: track 4 (ssa)",
    ]
