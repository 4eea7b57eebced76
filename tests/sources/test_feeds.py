"""What ordinary encoders send (E1). The made-up files in feeds/ flash and beep every 3 s, or hold a tone."""

import io
import shutil
import socket
import subprocess
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import av
import numpy as np
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import inlets, tracks
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.media import Moment
from lanterncast.video.sources.sources import check_source, open_source
from lanterncast.video.sources.tracks import Tracks, moments
from tests.cluster.rig import eventually
from tests.encoding.clips import free_port, loudest_hz, write_video
from tests.sources.test_sources import SIZE

FEEDS = Path(__file__).with_name("feeds")

needs_ffmpeg = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")


def played(path, seconds):
    check_source(str(path))
    with closing(open_source(str(path), SIZE)) as source:
        return [source.moment(tick) for tick in range(round(30 * seconds))]


def fed(path, monkeypatch, comes_s=lambda time_s: time_s):
    """What each tick gets while the file's packets arrive on time, by a clock of the test's own."""
    came = []

    def on_time(container, streams):
        now_s, last_s = 0, None
        for packet in inlets.packets(container, streams):
            if packet.dts is not None:
                stamp_s = float(packet.dts * packet.time_base)
                last_s = stamp_s if last_s is None or abs(stamp_s - last_s) > 2 else last_s
                now_s, last_s = now_s + max(stamp_s - last_s, 0), max(stamp_s, last_s)
            while len(came) < comes_s(now_s) * 30:
                came.append(feed.timeline.take())
            yield packet

    monkeypatch.setattr(tracks, "packets", on_time)
    with av.open(SimpleNamespace(read=io.BytesIO(path.read_bytes()).read)) as container:
        feed = Tracks(container, SIZE, is_feed=True)
        assert feed.traits.is_live
        for _ in feed.read():
            pass
    return came[next(at for at, moment in enumerate(came) if isinstance(moment, Moment)) :]


def is_loud(moment):
    sound = moment.sound if isinstance(moment, Moment) else moment
    return sound is not None and sound.std() > 200


def onsets(flags):
    return [at / 30 for at, flag in enumerate(flags) if flag and not any(flags[max(at - 15, 0) : at])]


def beeps(shown):
    return onsets([is_loud(moment) for moment in shown])


def flashes(shown):
    levels = [moment.picture[:90].mean() for moment in shown]
    return onsets([level > np.median(levels) + 5 for level in levels])


def ffmpeg(*words):
    subprocess.run(["ffmpeg", "-v", "error", "-nostdin", *" ".join(map(str, words)).split()], check=True)


def test_e1_while_no_pictures_come_the_last_holds_and_the_tone_is_unbroken(monkeypatch):
    came = fed(FEEDS / "still-screen.flv", monkeypatch)[15:]
    assert len(came) > 400 and all(isinstance(moment, Moment) and is_loud(moment) for moment in came)
    assert 170 < [moment.shows for moment in came].count(Shows.PACED) < 190


def test_e1_pictures_go_on_while_the_sound_stops_and_it_returns_in_step(monkeypatch):
    came = fed(FEEDS / "sound-stops.flv", monkeypatch)[15:]
    assert len(came) > 400 and all(moment and moment.shows == Shows.NEW for moment in came)
    assert beeps(came) == pytest.approx([flashes(came)[at] for at in (0, 3)], abs=0.1)


def test_e1_timestamps_that_step_back_break_neither_track(monkeypatch):
    came = [moment for moment in fed(FEEDS / "step-back.ts", monkeypatch) if moment is not None]
    assert len(came) > 320 and sum(not is_loud(moment) for moment in came) <= 2  # Its own lead-in is silent.
    assert np.diff(flashes(came)) == pytest.approx([3, 3, 3], abs=0.15)


@pytest.mark.parametrize(
    ("name", "seconds", "beeps_s"),
    [("reordered.avi", 8, [0, 3, 6]), ("second-track.mkv", 5, [0, 3]), ("late-sound.flv", 11, [6, 9])],
)
def test_e1_a_file_flashes_and_beeps_on_time(name, seconds, beeps_s):
    shown = played(FEEDS / name, seconds)
    assert flashes(shown) == pytest.approx(range(0, seconds, 3), abs=0.11)
    assert beeps(shown) == pytest.approx(beeps_s, abs=0.11)


@pytest.mark.parametrize(
    ("name", "seconds", "new_s"), [("slides.mp4", 36, [0, 12, 24, 36]), ("long-sound.mp4", 12, [0, 12])]
)
def test_e1_a_file_lasts_as_long_as_its_longer_track(name, seconds, new_s):
    shown = played(FEEDS / name, seconds + 0.5)
    assert onsets([moment.shows == Shows.NEW for moment in shown]) == pytest.approx(new_s, abs=0.05)
    assert all(map(is_loud, shown))
    if name == "slides.mp4":
        pitches = [loudest_hz(moment.sound[:, 0]) for moment in shown[15 : 30 * seconds : 180]]
        assert pitches == sorted(set(pitches))


def test_e1_a_square_stays_square_when_the_shape_of_pixels_changes():
    for moment in played(FEEDS / "pixel-shape.ts", 5.5)[::10]:
        white = moment.picture[:90] > 128
        assert abs(int(white[45].sum()) - int(white[:, 80].sum())) <= 2


def test_e1_untagged_hd_is_bt_709():
    (moment,) = played(FEEDS / "untagged-hd.mp4", 1 / 30)
    frame = av.VideoFrame.from_ndarray(moment.picture, "yuv420p")
    colour = frame.reformat(format="rgb24", src_colorspace="ITU709").to_ndarray()[45, 80]
    assert colour.tolist() == pytest.approx([32, 192, 64], abs=3)


def test_e1_tracks_that_move_to_other_ids_are_followed():
    shown = played(FEEDS / "new-pids.ts", 14)
    assert np.diff(flashes(shown)) == pytest.approx([3] * 4, abs=0.15)
    with Inlet(str(FEEDS / "new-pids.ts")).connection() as container:
        assert len(list(moments(container, SIZE))) > 420


@needs_ffmpeg
def test_e1_the_best_variant_of_an_hls_master_is_played(tmp_path):
    master = "#EXTM3U\n"
    for colour, size, rate in (("black", "160x90", 1), ("white", "320x180", 3), ("gray", "320x180", 2)):
        ffmpeg("-f lavfi -i", f"color={colour}:{size}:30:1", "-c:v libx264", tmp_path / f"{colour}.m3u8")
        master += f"#EXT-X-STREAM-INF:BANDWIDTH={rate}00000\n{colour}.m3u8\n"
    (tmp_path / "master.m3u8").write_text(master)
    assert played(tmp_path / "master.m3u8", 0.1)[0].picture[45, 80] > 220


@needs_ffmpeg
@pytest.mark.real_time
@pytest.mark.parametrize("late", ["mp3", "aac", "picture"])
def test_e1_a_track_that_begins_late_over_rtmp_is_played(late, tmp_path):
    path, url = FEEDS / "late-sound.flv", f"rtmp://127.0.0.1:{free_port()}/live"
    if late != "mp3":
        delays = (0, 6) if late == "aac" else (6, 0)
        film = write_video(tmp_path / "film.mp4", seconds=2, sound_from_s=0)
        inputs = (f"-itsoffset {delay} -stream_loop {3 * (not delay)} -i {film}" for delay in delays)
        ffmpeg(*inputs, "-map 0:v -map 1:a -c copy", path := tmp_path / "late.flv")
    inlet, shown = Inlet(f"listen:{url}"), []
    send = f"-i {path} -c copy -max_interleave_delta 100000 -f flv {url}"
    sender = threading.Thread(target=lambda: eventually(lambda: inlet._door, "the door") and ffmpeg(send))
    sender.start()
    with closing(inlet), inlet.connection() as container:
        shown += moments(container, SIZE)
    sender.join()
    if late == "picture":
        assert is_loud(shown[15]) and onsets(
            [getattr(m, "shows", None) == Shows.NEW for m in shown]
        ) == pytest.approx([6], abs=0.1)
    else:
        assert beeps(shown)[0] == pytest.approx(6, abs=0.1)


@needs_ffmpeg
@pytest.mark.real_time
@pytest.mark.parametrize(
    "second",
    ["-c:v mpeg2video", "-c:v libx264 -mpegts_pmt_start_pid 99 -mpegts_start_pid 700 -mpegts_service_id 7"],
)
def test_e1_a_second_encoder_takes_over_on_udp_whatever_its_tracks(second, tmp_path):
    for colour, coding in (("black", "-c:v libx264"), ("white", second)):
        ffmpeg("-f lavfi -i", f"color={colour}:160x90:30:1", coding, tmp_path / f"{colour}.ts")
    inlet, levels = Inlet(f"listen:udp://127.0.0.1:{(port := free_port())}"), []

    def send(colour):
        data = (tmp_path / f"{colour}.ts").read_bytes()
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for at in range(0, len(data), 1472):
                sender.sendto(data[at : at + 1472], ("127.0.0.1", port))

    def send_both():
        eventually(lambda: inlet._door, "the door")
        send("black")
        eventually(lambda: not inlet._door._is_new and inlet._door._sender, "the first to be read")
        send("white")
        eventually(lambda: levels and not inlet._door._is_new, "the second to be read")
        send("black")

    threading.Thread(target=send_both).start()
    with closing(inlet):
        for _ in range(2):
            with inlet.connection() as container:
                levels.append({int(moment.picture[45, 80]) for moment in moments(container, SIZE)})
    assert levels == [{16}, {235}]
