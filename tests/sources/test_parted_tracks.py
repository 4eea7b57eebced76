"""E84: a live feed whose picture and sound come seconds apart. Each piece bears its own stamp."""

import math
from itertools import groupby

import av
import numpy as np
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources.decoding import PictureDecoder
from lanterncast.video.sources.media import Moment
from lanterncast.video.sources.timeline import MAX_SKEW_S, SourceTraits, Timeline
from tests.sources.test_feeds import fed, ffmpeg, is_loud, needs_ffmpeg

SECONDS, PIECE_S = 30, 0.02


def last_ten_seconds(picture_comes_s, sound_comes_s):
    """Of what is played. The two functions give the time at which a stamp arrives."""
    pictures = [(picture_comes_s(at / 30), at / 30, False) for at in range(60 * SECONDS)]
    sounds = [(sound_comes_s(at * PIECE_S), at * PIECE_S, True) for at in range(100 * SECONDS)]
    timeline, came = Timeline(SourceTraits(True, True, True, MAX_SKEW_S, 30)), []
    for now_s, stamp_s, is_sound in sorted(each for each in pictures + sounds if each[0] < SECONDS):
        while len(came) < 30 * now_s:
            came.append(timeline.take())
        if is_sound:
            timeline.add_sound(stamp_s, np.full((960, 2), 1 + 100 * stamp_s, np.int16))
        elif (tick := timeline.place_picture(stamp_s, 1 / 30)) is not None:
            timeline.put_picture(tick, stamp_s)
    return came[-300:]


def on_time(stamp_s):
    return stamp_s


def is_heard(moment):
    return isinstance(moment, Moment) and moment.sound.all()


@pytest.mark.parametrize("held_s", [1, 2, 2.5, 3, 4, 4.5, 6])
@pytest.mark.parametrize("is_sound", [False, True])
def test_e84_a_track_that_was_held_up_once_is_back_in_step(is_sound, held_s):
    def held(stamp_s):
        return max(stamp_s, 8 + held_s) if stamp_s > 8 else stamp_s

    came = last_ten_seconds(*((on_time, held) if is_sound else (held, on_time)))
    assert all(is_heard(moment) and moment.shows == Shows.NEW for moment in came)
    assert max(abs(moment.picture - moment.sound[0, 0] / 100) for moment in came) < 0.1


@pytest.mark.parametrize("lead_s", [2, 2.75, 3, 3.25, 3.5, 4, 5])
@pytest.mark.parametrize("is_sound", [False, True])
def test_e84_both_go_on_however_far_one_has_come_to_lead(is_sound, lead_s):
    def early(stamp_s):
        return stamp_s - lead_s * min(stamp_s / 15, 1)

    def in_bunches(comes_s):
        return lambda stamp_s: comes_s(math.ceil(stamp_s * 3) / 3)

    came = last_ten_seconds(*((on_time, in_bunches(early)) if is_sound else (early, in_bunches(on_time))))
    assert all(map(is_heard, came))
    assert sum(moment.shows == Shows.NEW for moment in came) > 280


@needs_ffmpeg
def test_e87_a_live_slide_is_shown_with_its_narration(tmp_path, monkeypatch):
    """The one slide that is white comes at 4 s, and the next at 8 s."""
    screen = "color=black:160x90:30:20,negate=enable=eq(n\\,120),select=lt(t\\,2)+not(mod(n\\,120))"
    coding = "-fps_mode vfr -c:v libx264 -tune zerolatency -c:a aac"
    ffmpeg("-f lavfi -i", screen, "-f lavfi -i sine=d=20", coding, path := tmp_path / "screen.flv")
    assert fed(path, monkeypatch)[6 * 30].picture[45, 80] > 220


@needs_ffmpeg
@pytest.mark.parametrize("slide_s", [2, 4, 9])
@pytest.mark.parametrize("kind", ["flv", "ts"])
def test_e87_sound_that_is_held_for_each_slide_is_unbroken_and_in_step(tmp_path, monkeypatch, kind, slide_s):
    """Slide n has the level 20 n + 20, and its tone is n + 1 times as loud as the first."""
    slides = f"color=s=160x90:r=10:d={10 * slide_s},select=lt(t\\,1)+not(mod(n\\,{10 * slide_s}))"
    slides += f",geq=lum=20*floor(T/{slide_s})+20:cb=128:cr=128"
    tone = f"aevalsrc=sin(3000*t)*floor(t/{slide_s}+1)/16:s=16000:d={10 * slide_s}"
    coding = "-fps_mode vfr -c:v libx264 -tune zerolatency -c:a aac"
    ffmpeg("-f lavfi -i", slides, "-f lavfi -i", tone, coding, path := tmp_path / f"talk.{kind}")

    def comes_s(time_s):
        return time_s if time_s < 1 else slide_s * math.ceil(time_s / slide_s - 0.05)

    came = fed(path, monkeypatch, comes_s)[5 * 30 * slide_s :]
    assert len(came) > 4 * 30 * slide_s and sum(not is_loud(moment) for moment in came) <= 3
    numbers = [(round(m.picture[45, 80] / 20), round(m.sound.std() / 1024)) for m in came if is_loud(m)]
    runs = [len(list(run)) for is_out, run in groupby(shown != heard for shown, heard in numbers) if is_out]
    assert max(runs, default=0) < 6 and len(set(numbers)) > 3


@needs_ffmpeg
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="E87: the sound has not been sent yet")
def test_e87_nor_does_it_break_at_the_first_slide(tmp_path, monkeypatch):
    slides = "color=s=160x90:r=10:d=20,select=lt(t\\,4)+not(mod(n\\,40))"
    coding = "-fps_mode vfr -c:v libx264 -tune zerolatency -c:a aac"
    ffmpeg("-f lavfi -i", slides, "-f lavfi -i sine=d=20", coding, path := tmp_path / "talk.flv")
    came = fed(path, monkeypatch, lambda time_s: time_s if time_s < 4 else 4 * math.ceil(time_s / 4 - 0.05))
    silent_s = sum(not is_loud(moment) for moment in came) / 30
    assert silent_s < 5
    if silent_s > 0.1:
        pytest.fail(f"{silent_s:.1f} s are silent")


@needs_ffmpeg
@pytest.mark.parametrize(
    "coding", ["libx264", "libx264 -bf 0", "libx265 -x265-params log-level=0:open-gop=0", "libvpx-vp9"]
)
def test_e87_no_picture_is_lost_or_changed_as_the_decoder_changes_its_threads(tmp_path, coding):
    ffmpeg("-f lavfi -i testsrc2=s=160x90:r=30:d=3 -g 15 -c:v", coding, path := tmp_path / "film.mkv")
    with av.open(path) as container:
        wanted = [frame.to_ndarray() for frame in container.decode()]
    with av.open(path) as container:
        decoder, given, threads = PictureDecoder(container.streams.video[0], is_live=True), [], []
        for at, packet in enumerate(container.demux()):
            given += [*decoder.decode(packet), *decoder.after_sound(2 if at == 22 else 0.03)]
            threads.append(decoder._context.thread_count)
    assert [count for count, _ in groupby(threads)] == [3, 1, 3]
    assert np.array_equal([picture.frame.to_ndarray() for picture in given], wanted)


@needs_ffmpeg
def test_e87_a_decoder_that_has_no_threads_is_left_alone(tmp_path):
    ffmpeg("-f lavfi -i testsrc2=s=160x90:r=30:d=1 -g 5", path := tmp_path / "film.flv")
    with av.open(path) as container:
        decoder = PictureDecoder(video := container.streams.video[0], is_live=True)
        assert sum(len(list(decoder.decode(packet))) for packet in container.demux()) == 30
        assert decoder._context is video.codec_context
