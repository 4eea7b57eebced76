"""E2062: a source's subtitles give the speech that a player would show."""

import shutil
import subprocess
from contextlib import closing

import av
import pytest

from lanterncast.video.sources.choosing import choose, left_out, text_tracks
from lanterncast.video.sources.sources import open_source
from lanterncast.video.stream.sizes import Size

pytestmark = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
ASS = """[Script Info]\nScriptType: v4.00+\n\n[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"""
SRT, VTT = "1\n00:00:00,000 --> 00:00:02,000\n", "WEBVTT\n\n00:00.000 --> 00:02.000\n"


def ass(*lines):
    """Each is a text, or its start, end and text."""
    timed = (line if isinstance(line, tuple) else (0, 2, line) for line in lines)
    return ASS + "".join(f"Dialogue: 0,0:00:{a:05.2f},0:00:{b:05.2f},,,0,0,0,,{t}\n" for a, b, t in timed)


def film(folder, tracks, *options, name="film.mkv"):
    command = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=64x36:30:d=2"]
    for at, text in enumerate(tracks):
        (folder / f"{at}.sub").write_bytes(text if isinstance(text, bytes) else text.encode())
        command += ["-i", folder / f"{at}.sub"]
    command += [word for at in range(len(tracks) + 1) for word in ("-map", str(at))]
    subprocess.run([*command, "-c:v", "mpeg4", "-c:s", "copy", *options, folder / name], check=True)
    return str(folder / name)


def shown(path):
    with closing(open_source(path, Size(64, 36))) as source:
        return {text for tick in range(5, 55) for _, text in source.moment(tick).subtitles}


@pytest.mark.parametrize(
    ("track", "text"),
    [
        (ass(r"{\pos(1,2)\p1}m 0 0 l 9 9", r"{\p2}m 1 1{\p0}Go,{\pbo1} now"), "Go, now"),
        (ass(r"{\pos(9,9)}EXIT", r"{a note}One\Ntwo\hthree\nfour"), "One\ntwo three four\nEXIT"),
        (ass(r"It was{\alpha&HFF&} the butler{\r}!"), "It was!"),
        (ass(r"{\alpha&HFF&\t(0,99,\alpha&H00&)}Fading in"), "Fading in"),
        pytest.param(ass(r"{\alpha&HFF&\1a&H00&}Later{\1a&HFF&} on"), "Later", id="E2445"),
        (ass((0.5, 0.5, "check this line"), "Speech"), "Speech"),
        (VTT + "<v Ann>It&#39;s &quot;caf&eacute;&quot;</v> &amp;lt; {x}\n", 'It\'s "café" &lt; {x}'),
        (SRT + "{\\an8}<i>One</i>\ttwo, 1 < 2\r\n<font color=red>three</font>\n", "One two, 1 < 2\nthree"),
    ],
)
def test_markup_and_what_is_never_seen_are_left_out(tmp_path, track, text):
    assert shown(film(tmp_path, [track])) == {text}


def test_speech_outlasts_any_number_of_signs(tmp_path):
    signs = [(n // 10 / 100, n // 10 / 100 + 0.01, r"{\pos(1,1)}SHOP") for n in range(1900)]
    assert all(text.startswith("Speech") for text in shown(film(tmp_path, [ass("Speech", *signs)])))


def test_a_line_that_is_not_utf8_loses_only_those_letters_and_the_log_says_so(tmp_path, caplog):
    assert shown(film(tmp_path, [f"{SRT}Aquí está\n".encode("cp1252")])) == {"Aqu\ufffd est\ufffd"}
    assert "are not UTF-8" in caplog.text


def test_webvtt_is_read_as_mkvtoolnix_stores_it(tmp_path, caplog):
    """That differs from plain text only in the name of its codec. The language makes room for the longer."""
    path = tmp_path / "film.mkv"
    film(
        tmp_path, [f"{SRT}<b>Salt</b> &amp; pepper\n"], "-metadata:s:1", "language=xxxxx", "-write_crc32", "0"
    )
    data = path.read_bytes().replace(b"\x85xxxxx", b"\x83eng")
    path.write_bytes(data.replace(b"\x8bS_TEXT/UTF8", b"\x8dS_TEXT/WEBVTT"))
    assert shown(str(path)) == {"Salt & pepper"} and "left out" not in caplog.text


@pytest.mark.parametrize(
    "options",
    [
        "-disposition:1 0 -disposition:2 default",
        "-disposition:1 default+forced -disposition:2 0",
        "-disposition:1 default -disposition:2 default -metadata:s:1 title=Signs",
    ],
)
def test_of_two_tracks_in_a_language_that_with_the_speech_is_sent(tmp_path, options):
    assert shown(film(tmp_path, [f"{SRT}EXIT\n", f"{SRT}Speech\n"], *options.split())) == {"Speech"}


def test_each_track_that_is_left_out_is_told_of_with_its_own_reason(tmp_path):
    tags = ["lit", "hrv", "slo", "fre-ca", "ger", "deu", "tam", "may", "baq", "wel"]
    options = [word for at, tag in enumerate(tags, 1) for word in (f"-metadata:s:{at}", f"language={tag}")]
    with av.open(film(tmp_path, [f"{SRT}x\n"] * len(tags), *options)) as container:
        assert list(text_tracks(container)) == ["lt", "hr", "sk", "fr-ca", "de", "ta", "ms", "eu"]
        same, surplus = left_out(container, choose(container))
    assert "in each language" in same and "track 6 " in same
    assert "8 languages" in surplus and "track 10 " in surplus
