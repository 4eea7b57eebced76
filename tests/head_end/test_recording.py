"""`--record`: what its files hold, whatever happens to their disk or their writer."""

import asyncio
import errno
import os
import signal
import threading
from itertools import pairwise
from types import SimpleNamespace

import av
import psutil
import pytest

from lanterncast.nodes.head_end import recording
from lanterncast.nodes.head_end.recording import Recording
from lanterncast.nodes.head_end.recording_files import RecordingFiles
from lanterncast.video.sources.pattern import read_tick
from lanterncast.video.stream import slices, webm_file
from lanterncast.video.stream.picture import EncodedPicture
from lanterncast.video.stream.sizes import picture_size
from tests.encoding.clips import SMALL_LAYERS, decode, luma, small_clip
from tests.viewers.rooftop import shoot_in_a_loop

SIZE = picture_size(SMALL_LAYERS)


@pytest.fixture
def show(tmp_path):
    return tmp_path / "show.webm"


def film(files, ticks):
    for tick in ticks:
        keyframe, layers = shoot_in_a_loop(tick)
        files.add(layers, keyframe)
    return files


def ticks_in(path):
    """As the pictures themselves show them, from 0 to 29."""
    with av.open(path) as file:
        return [read_tick(luma(frame)) for frame in file.decode(video=0)]


def times_in(path, kind):
    with av.open(path) as file:
        return [packet.pts for packet in file.demux(**{kind: 0}) if packet.size]


def test_it_is_the_top_layer_with_its_sound_and_is_whole_without_being_ended(show):
    film(RecordingFiles(show, SIZE), range(9015, 9075))
    with av.open(show) as file:
        assert file.duration == 1_500_000
        frames = list(file.decode(video=0))
    assert len(frames) == 45
    for got, wanted in zip(frames, decode(small_clip()), strict=False):
        assert (got.to_ndarray() == wanted.to_ndarray()).all()
    with av.open(show) as file:
        sound = [bytes(packet) for packet in file.demux(audio=0)]
    assert sound[:50] == [packet for layers in small_clip() for packet in slices.playable(layers).sound]


def test_a_source_without_sound_has_silence_and_gaps_leave_both_in_step(show):
    files = RecordingFiles(show, SIZE)
    for start in (1, 33, 95, 40_000, 40_031):
        for offset, (base, *upper) in enumerate(small_clip()):
            tick = start + offset + (offset > 20)
            files.add([slices.pack_base(tick, [], slices.unpack_base(base)[2]), *upper], not offset)
    sound, pictures = times_in(show, "audio"), times_in(show, "video")
    assert sound == list(range(0, 20 * len(sound), 20))
    assert len(pictures) == 150 and all(0 < b - a < 60 for a, b in pairwise(pictures))
    assert abs(pictures[-1] - sound[-1]) < 40


def test_a_long_file_thins_its_index_and_can_be_sought_anywhere(show, monkeypatch):
    monkeypatch.setattr(webm_file, "INDEX_ENTRIES", 4)
    film(RecordingFiles(show, SIZE), range(30 * 21))
    with av.open(show) as file:
        for goal_s, found_s in ((17, 16), (3, 0), (15, 8)):
            file.seek(goal_s * 1_000_000)
            assert found_s <= next(file.decode(video=0)).time <= goal_s
    index = show.read_bytes()[512:][: 4 * 32]
    assert [int.from_bytes(index[at + 7 : at + 15]) for at in (0, 32, 64)] == [0, 8000, 16_000]


def test_whichever_write_is_torn_all_the_earlier_pictures_play(show, monkeypatch):
    monkeypatch.setattr(webm_file, "INDEX_ENTRIES", 2)
    files, write, states = film(RecordingFiles(show, SIZE), range(60)), os.pwrite, []

    def torn(descriptor, data, at):
        count = write(descriptor, data[: 512 - at % 512], at)
        states.append(show.read_bytes())
        return count

    monkeypatch.setattr(os, "pwrite", torn)
    film(files, [60, 61])
    for state in states[:2] + states[-16:]:
        show.write_bytes(state)
        assert len(times_in(show, "video")) >= 60


def test_no_earlier_file_is_touched_nor_a_link_followed(show, tmp_path):
    show.write_bytes(b"last week")
    (tmp_path / "show.2.webm").symlink_to(tmp_path / "elsewhere")
    files = film(RecordingFiles(show, SIZE), range(40))
    files.end_file()
    film(RecordingFiles(show, SIZE), range(10))
    film(files, range(60, 80))
    assert show.read_bytes() == b"last week" and not (tmp_path / "elsewhere").exists()
    assert [len(ticks_in(tmp_path / f"show.{n}.webm")) for n in (3, 4, 5)] == [40, 10, 20]


@pytest.mark.parametrize(
    ("spoil", "what", "goes_on_in"),
    [(os.unlink, "deleted", "show.webm"), (lambda path: os.truncate(path, 0), "cut short", "show.2.webm")],
)
def test_d112_a_file_that_is_deleted_is_reported_and_followed_by_another(show, spoil, what, goes_on_in):
    files = film(RecordingFiles(show, SIZE), range(40))
    spoil(show)
    assert f"show.webm was {what}" in film(files, range(40, 130)).standing.trouble
    assert film(files, range(130, 390)).standing.trouble is None
    assert ticks_in(show.with_name(goes_on_in)) == list(range(30)) * 12


def limit_files(monkeypatch, most_bytes):
    write = os.pwrite

    def limited(descriptor, data, at):
        if at >= most_bytes:
            raise OSError(errno.EFBIG, os.strerror(errno.EFBIG))
        return write(descriptor, data[: most_bytes - at], at)

    monkeypatch.setattr(os, "pwrite", limited)


def size_of(pictures, folder):
    film(RecordingFiles(path := folder / "measured.webm", SIZE), range(pictures)).end_file()
    return path.stat().st_size


@pytest.mark.parametrize("fitting", [59, 60, 61, 75])
def test_d112_at_a_limit_of_size_each_picture_is_in_one_part(show, tmp_path, monkeypatch, fitting):
    limit_files(monkeypatch, size_of(fitting, tmp_path) + 1)
    files = RecordingFiles(show, SIZE)
    assert not any(film(files, [tick]).standing.trouble for tick in range(150))
    parts = [show, *sorted(tmp_path.glob("show.*.webm"))]
    assert len(parts) > 2 and [tick for part in parts for tick in ticks_in(part)] == list(range(30)) * 5
    assert sum(len(times_in(part, "audio")) for part in parts) == 250
    whole = tmp_path / "whole.webm"
    film(RecordingFiles(whole, SIZE), range(len(ticks_in(show))))
    with av.open(show) as cut, av.open(whole) as uncut:
        assert cut.duration == uncut.duration and show.read_bytes()[512:] == whole.read_bytes()[512:]


def test_d112_a_limit_that_no_group_of_pictures_fits_is_reported(show, tmp_path, monkeypatch):
    limit_files(monkeypatch, size_of(20, tmp_path))
    assert film(RecordingFiles(show, SIZE), range(25)).standing.trouble == os.strerror(errno.EFBIG)
    assert [len(ticks_in(part)) for part in tmp_path.glob("show*")] == [20]


def test_d112_a_last_sync_that_fails_is_reported(show, monkeypatch):
    def failing(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    files = film(RecordingFiles(show, SIZE), range(20))
    monkeypatch.setattr(os, "fsync", failing)
    files.end_file()
    assert {film(files, [tick]).standing.trouble for tick in range(20, 150)} == {os.strerror(errno.EIO)}


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS])
def test_a_failing_disk_keeps_what_it_has_and_is_tried_again(show, tmp_path, monkeypatch, code):
    files, write = film(RecordingFiles(show, SIZE), range(40)), os.pwrite
    whole = show.read_bytes()

    def half(descriptor, data, at):
        write(descriptor, data[: len(data) // 2], at)
        raise OSError(code, os.strerror(code))

    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", half)
        assert film(files, range(40, 130)).standing.trouble == os.strerror(code)
    assert show.read_bytes() == whole and list(tmp_path.iterdir()) == [show]
    assert film(files, range(130, 160)).standing.trouble is None
    assert ticks_in(tmp_path / "show.2.webm") == list(range(10))


def test_it_leaves_room_for_the_store_and_goes_on_when_there_is_more(show, monkeypatch):
    disk = SimpleNamespace(f_frsize=1000, f_blocks=10**9, f_bavail=1_000_001)
    monkeypatch.setattr(os, "statvfs", lambda _: disk)
    files = film(RecordingFiles(show, SIZE), range(20))
    disk.f_bavail -= 2
    assert film(files, range(20, 70)).standing.trouble == "its disk is nearly full"
    disk.f_bavail += 2
    assert film(files, range(70, 100)).standing.trouble is None
    assert ticks_in(show) == [*range(30), *range(10)]


def test_t621_a_file_that_is_deleted_on_a_nearly_full_disk_is_followed_by_only_one(show, monkeypatch):
    disk = SimpleNamespace(f_frsize=1000, f_blocks=10**9, f_bavail=1_000_001)
    monkeypatch.setattr(os, "statvfs", lambda _: disk)
    files = film(RecordingFiles(show, SIZE), range(20))
    disk.f_bavail -= 2
    film(files, range(20, 40))
    show.unlink()
    film(files, range(40, 70))
    disk.f_bavail += 2
    film(files, range(70, 100))
    assert list(show.parent.iterdir()) == [show] and ticks_in(show) == list(range(10))


def test_a_sync_that_hangs_holds_up_no_picture(show, monkeypatch):
    thawed = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: thawed.wait())
    try:
        assert film(RecordingFiles(show, SIZE), range(100)).standing.settled == 0
        assert len(times_in(show, "video")) == 100
    finally:
        thawed.set()


@pytest.mark.parametrize(
    ("blow", "trouble", "goes_on_in"),
    [(signal.SIGSTOP, "does not answer", "show.webm"), (signal.SIGKILL, "has ended", "show.2.webm")],
)
def test_the_head_end_never_waits_for_its_writer(show, monkeypatch, caplog, blow, trouble, goes_on_in):
    monkeypatch.setattr(recording, "BACKLOG_BYTES", 100_000)
    monkeypatch.setattr(recording, "RETRY_S", 0.05)
    ticks, later = iter(range(100_000)), show.with_name(goes_on_in)

    def writers():
        return [child for child in psutil.Process().children() if child.name() == "lc recording"]

    async def play_until(recorder, condition):
        while not condition():
            tick = next(ticks)
            recorder.add([EncodedPicture(tick, 0, *shoot_in_a_loop(tick))])
            await asyncio.sleep(0.003)

    async def play():
        recorder = Recording(show, SIZE)
        task = asyncio.create_task(recorder.run())
        await play_until(recorder, lambda: show.exists() and show.stat().st_size > 200_000)
        (writer := writers()[0]).send_signal(blow)
        await play_until(recorder, lambda: trouble in (recorder.trouble or ""))
        if blow == signal.SIGSTOP:
            await play_until(recorder, iter([False] * 45 + [True]).__next__)
            writer.resume()
        await play_until(recorder, lambda: recorder.trouble is None and later.exists())
        size = later.stat().st_size
        await play_until(recorder, lambda: later.stat().st_size > size + 200_000)
        task.cancel()

    small_clip()
    try:
        asyncio.run(play())
    finally:
        for writer in writers():
            writer.kill(), writer.wait()
    shown = ticks_in(later)
    assert all(b in (a + 1, 0) for a, b in pairwise([-1, *shown])) and len(shown) > 30
    assert f"cannot record in {show}" in caplog.text
