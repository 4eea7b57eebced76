"""An HLS server that fails for a while, or for one of its files."""

import gzip
import re
import threading
from collections import Counter
from contextlib import closing
from itertools import count
from types import SimpleNamespace

import av
import pytest

from lanterncast.model.errors import UserError
from lanterncast.video.sources import downloads, hls, hls_tracks, playlists
from lanterncast.video.sources.downloads import Downloads
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.segments import is_media
from lanterncast.video.sources.sources import check_source
from lanterncast.video.sources.tracks import Tracks, moments
from tests.encoding.clips import write_video
from tests.sources.test_feeds import FEEDS, ffmpeg, needs_ffmpeg
from tests.sources.test_hls import END, live, master, pictures, playlist, site, write_programme  # noqa: F401
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg


@pytest.fixture(autouse=True)
def no_waits(monkeypatch):
    monkeypatch.setattr(downloads, "RETRY_S", 0)
    monkeypatch.setattr(hls, "POLL_S", 0.01)


@pytest.fixture
def two_tracks(tmp_path):
    """The picture is in v0.m3u8, and the sound in v1.m3u8."""
    film = write_video(tmp_path / "film.mp4", seconds=2, sound_from_s=0, gop_size=3)
    for number, kind in enumerate("va"):
        ffmpeg(
            "-i", film, f"-map 0:{kind} -c copy -hls_time 0.1 -hls_list_size 0", tmp_path / f"v{number}.m3u8"
        )
    sound = '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="v1.m3u8"'
    (tmp_path / "all.m3u8").write_text(
        f'#EXTM3U\n{sound}\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"\nv0.m3u8\n'
    )


def kinds(container):
    return {stream.type for stream in container.streams}


@pytest.mark.parametrize("track", ["/v0.m3u8", "/v1.m3u8"])
def test_e43_one_bad_answer_loses_no_track(tmp_path, two_tracks, track):
    faults = [(503, {}, "")]
    with (
        site(tmp_path, lambda asked: asked.path == track and faults and faults.pop()) as cdn,
        Inlet(f"{cdn}/all.m3u8").connection() as container,
    ):
        assert kinds(container) == {"video", "audio"}


@pytest.mark.parametrize("track", ["/v0.m3u8", "/v1.m3u8"])
def test_e43_a_track_that_comes_back_ends_the_connection_that_lacks_it(tmp_path, two_tracks, track):
    away = [track]
    with site(tmp_path, lambda asked: asked.path in away and (503, {}, "")) as cdn:
        inlet = Inlet(f"{cdn}/all.m3u8")
        with inlet.connection() as container:
            assert len(kinds(container)) == 1
            away.clear()
            assert inlet._fetcher._hls._now.over.wait(60)
            with pytest.raises(ConnectionError, match="is back"):
                list(container.demux())
        with inlet.connection() as container:
            assert kinds(container) == {"video", "audio"}


def test_e43_the_best_variant_is_not_lost_when_its_encoder_begins_again_during_the_wait(live):  # noqa: F811
    live(master([playlist(range(100, 103))], [playlist(range(200, 203))]))
    better = [playlist(range(200, 203)), playlist([0]), playlist([0, 1])]
    assert {0, 1} <= set(live(master([playlist(range(100, 106))], better)))


def test_e44_a_password_is_still_sent_after_many_errors(tmp_path):
    (tmp_path / "v.m3u8").write_text("#EXTM3U")
    errors = [(503, {}, "")] * 8

    def answer(request):
        if not request.headers["Authorization"]:
            return 401, {"WWW-Authenticate": 'Digest realm="stage", nonce="1"'}, ""
        return errors and errors.pop()

    with site(tmp_path, answer) as camera:
        web, url = Downloads(None, 60), f"{camera}/v.m3u8".replace("://", "://jo:secret@")
        for _ in range(8):
            with pytest.raises(OSError, match="503"):
                web.whole(url, b"#", 100)
        assert web.whole(url, b"#", 100)[1] == b"#EXTM3U"


@pytest.mark.parametrize("status", [403, 500])
def test_e45_a_film_goes_on_after_a_segment_that_is_always_refused(tmp_path, status):
    write_programme(tmp_path)
    with (
        site(tmp_path, lambda asked: asked.path.endswith("v1.ts") and (status, {}, "")) as cdn,
        Inlet(f"{cdn}/cdn/v.m3u8").connection() as container,
    ):
        assert sum(len(packet.decode()) for packet in container.demux()) == 30


def test_e47_an_idle_variant_whose_encoder_has_begun_again_is_not_waited_for_long(monkeypatch):
    """In FFmpeg's place, a connection opens the playlists and then reloads only b."""
    edges = {"a": iter([3, *range(4, 99)]), "b": iter([3, 60, 3, 3])}
    opened, stream = [], hls.Hls("all", None, (1, 1))
    stream._playlist = lambda url: (
        master(0, 0)["live.m3u8"][0] if url == "all" else playlist(range(next(edges[url])))
    )

    def connect(*_, io_open, **__):
        opened.append([io_open(url, 0, {}).read().count(b"#EXTINF") for url in ("all", "a", "b", "b")])
        return SimpleNamespace()

    monkeypatch.setattr(hls.av, "open", connect)
    monkeypatch.setattr(hls, "time", SimpleNamespace(monotonic=lambda: 0, sleep=lambda _: None))
    stream.open({})
    stream.open({})
    assert opened[1][1] == 4 + hls.LATER_SEGMENTS


@pytest.mark.parametrize("status", [404, 500])
@pytest.mark.parametrize("names", ["xv", "vx"])
def test_e50_a_variant_whose_segments_cannot_be_had_is_left_out(tmp_path, names, status):
    write_programme(tmp_path)
    (tmp_path / "cdn/x.m3u8").write_text((tmp_path / "cdn/v.m3u8").read_text().replace("\nv", "\ngone"))
    variants = "".join(f"#EXT-X-STREAM-INF:BANDWIDTH=1\n{name}.m3u8\n" for name in names)
    (tmp_path / "cdn/all.m3u8").write_text(f"#EXTM3U\n{variants}")
    with site(tmp_path, lambda asked: "gone" in asked.path and (status, {}, "")) as cdn:
        assert pictures(f"{cdn}/cdn/all.m3u8") == 45


@pytest.fixture
def show(tmp_path):
    """A live master of a better and a lesser variant. Each grows when it is fetched, and ends after 60."""
    write_video(tmp_path / "part.ts", seconds=1)
    state = SimpleNamespace(missing=set(), fetched=[], status=404)
    edges = {"/a": count(3), "/b": count(3)}

    def answer(asked):
        if asked.path == "/live.m3u8":
            return 200, {}, master(0, 0)["live.m3u8"][0]
        if asked.path in edges:
            text = playlist(range(edge := next(edges[asked.path])), END * (edge > 60))
            return 200, {}, text.replace("?", f"?{asked.path[1]}")
        state.fetched.append(variant := asked.path.partition("?")[2][0])
        return variant in state.missing and (state.status, {}, "")

    with site(tmp_path, answer) as state.address:
        yield state


@pytest.mark.parametrize("status", [403, 500])
@pytest.mark.parametrize("missing", "ab")
def test_e56_a_live_variant_whose_segments_are_missing_is_left_out_at_once(show, missing, status):
    show.missing, show.status = {missing}, status
    check_source(f"{show.address}/live.m3u8")
    assert show.fetched.count(missing) <= (hls_tracks.MISSED_SEGMENTS if status == 403 else downloads.RETRIES)


def test_e56_a_lone_live_playlist_whose_segments_are_missing_is_refused(show):
    show.missing = {"a"}
    with pytest.raises(UserError, match="its segments cannot be fetched"):
        check_source(f"{show.address}/a")


def test_e56_a_connection_ends_when_its_segments_go_missing(show):
    with Inlet(f"{show.address}/a").connection() as container:
        show.missing = {"a"}
        with pytest.raises(ConnectionError, match="its segments cannot be fetched"):
            list(container.demux())


@pytest.fixture
def two_languages(tmp_path, two_tracks):
    """The one that is not played is in es.m3u8, and its segments' names end in ?es."""
    (tmp_path / "es.m3u8").write_text((tmp_path / "v1.m3u8").read_text().replace(".ts", ".ts?es"))
    spanish = '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="es",DEFAULT=NO,URI="es.m3u8"'
    (path := tmp_path / "all.m3u8").write_text(f"{path.read_text()}{spanish}\n")


@pytest.mark.parametrize("away", ["es.m3u8", "?es"])
def test_e57_a_language_that_is_not_played_is_neither_needed_nor_awaited(tmp_path, two_languages, away):
    before = set(threading.enumerate())
    with (
        site(tmp_path, lambda asked: asked.path.endswith(away) and (404, {}, "")) as cdn,
        Inlet(f"{cdn}/all.m3u8").connection() as container,
    ):
        assert kinds(container) == {"video", "audio"}
        assert not [thread for thread in set(threading.enumerate()) - before if "_await" in thread.name]


def test_e57_a_sound_is_not_back_while_its_segments_are_missing(tmp_path, two_tracks):
    looks = threading.Semaphore(0)

    def answer(asked):
        if asked.path == "/v1.m3u8":
            return looks.release()
        return asked.path.startswith("/v1") and (404, {}, "")

    with site(tmp_path, answer) as cdn, Inlet(f"{cdn}/all.m3u8").connection() as container:
        assert all(looks.acquire(timeout=60) for _ in range(5))
        assert sum(len(packet.decode()) for packet in container.demux()) == 60


def test_e58_later_segments_are_fetched_while_the_first_plays(tmp_path):
    ffmpeg("-f lavfi -i testsrc=s=160x90:r=30:d=20 -c:v mpeg2video -hls_list_size 0", tmp_path / "v.m3u8")
    asked_for_last = threading.Event()
    with (
        site(tmp_path, lambda asked: asked.path == "/v9.ts" and asked_for_last.set()) as cdn,
        Inlet(f"{cdn}/v.m3u8").connection() as container,
        closing(Tracks(container, SIZE, is_feed=True).read()) as steps,
    ):
        next(steps)
        assert asked_for_last.wait(100)


def test_e59_a_master_may_announce_its_key(tmp_path):
    (tmp_path / "key").write_bytes(bytes(range(16)))
    (tmp_path / "key.txt").write_text(f"../key\n{tmp_path}/key\n")
    write_programme(tmp_path, f"-hls_key_info_file {tmp_path}/key.txt")
    variant = "#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8"
    (tmp_path / "cdn/all.m3u8").write_text(
        f'#EXTM3U\n#EXT-X-SESSION-KEY:METHOD=AES-128,URI="../key"\n{variant}\n'
    )
    with site(tmp_path, lambda _: None) as cdn:
        assert pictures(f"{cdn}/cdn/all.m3u8") == 45


PICTURES = {"png": "rgb24", "mjpeg": "yuvj420p", "gif": "rgb8", "bmp": "bgr24"}


def picture_of(codec):
    coder = av.CodecContext.create(codec, "w")
    coder.width, coder.height, coder.pix_fmt, coder.time_base = 320, 180, PICTURES[codec], 1
    return bytes([*coder.encode(av.VideoFrame(320, 180, coder.pix_fmt)), *coder.encode()][0])


@pytest.mark.parametrize(
    "fault",
    [
        (404, {}, ""),
        *((200, {}, f"{start}<html>Back soon") for start in ("", "\xef\xbb\xbf", "<?xml?>", "<!-- -->")),
        *((200, {}, page) for page in ('{"error": "busy"}', "Gateway timeout", "", "Busy. " * 30_000)),
        *(
            (200, {}, page.decode("latin-1"))
            for page in ("Busy".encode("utf-16"), *map(picture_of, PICTURES))
        ),
        (200, {}, gzip.compress(b"<html>Back soon").decode("latin-1")),
    ],
    ids=[
        *("404", "E71", "E71 with a mark", "E71 as XML", "E78 with a comment"),
        *("E78 as JSON", "E78 as text", "E78 empty", "E78 long", "E78 as UTF-16"),
        *(f"E78 as {name}" for name in (*PICTURES, "gzip")),
    ],
)
def test_e64_a_film_goes_on_after_its_server_has_lacked_everything_for_a_moment(tmp_path, fault):
    ffmpeg("-f lavfi -i testsrc=s=160x90:r=30:d=20 -c:v mpeg2video -hls_list_size 0", tmp_path / "v.m3u8")
    faults = []
    with (
        site(tmp_path, lambda _: faults and faults.pop()) as cdn,
        Inlet(f"{cdn}/v.m3u8").connection() as container,
    ):
        faults += [fault] * 20
        assert sum(len(packet.decode()) for packet in container.demux()) == 600
    assert not faults


@pytest.mark.parametrize("options", ["-hls_key_info_file {}/key.txt", "-hls_segment_type fmp4"])
def test_e78_so_does_one_that_is_encrypted_or_in_mp4(tmp_path, options):
    (tmp_path / "key").write_bytes(bytes(range(16)))
    (tmp_path / "key.txt").write_text(f"key\n{tmp_path}/key\n")
    film = "-f lavfi -i testsrc=s=160x90:r=30:d=20 -c:v mpeg2video -hls_list_size 0"
    ffmpeg(film, options.format(tmp_path), tmp_path / "v.m3u8")
    faults = []
    with (
        site(tmp_path, lambda _: faults and faults.pop()) as cdn,
        Inlet(f"{cdn}/v.m3u8").connection() as container,
    ):
        faults += [(200, {}, picture_of("png").decode("latin-1"))] * 20
        assert sum(len(packet.decode()) for packet in container.demux()) == 600
    assert not faults


@pytest.mark.parametrize("kind", ["ts", "aac", "ac3", "mp3", "flv", "mkv"])
def test_e78_a_segment_may_be_unusual(tmp_path, kind):
    ffmpeg("-f lavfi -i sine=d=3", path := tmp_path / f"part.{kind}")
    assert is_media(path.read_bytes()[100 * (kind == "ts") :], True)


def test_e78_a_picture_in_boxes_is_no_segment():
    assert not is_media((FEEDS / "tiled.heic").read_bytes(), True)


def test_e66_a_live_segment_that_comes_after_its_playlist_is_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(hls, "time", SimpleNamespace(monotonic=lambda: 0, sleep=lambda _: None))
    write_video(tmp_path / "part.ts", seconds=1)
    edges, asked_for = count(20), Counter()

    def answer(asked):
        if asked.path == "/v.m3u8":
            return 200, {}, playlist(range(edge := next(edges)), END * (edge == 40))
        asked_for[number := int(asked.path.partition("?")[2])] += 1
        return number == 38 and asked_for[number] < 4 and (404, {}, "")

    with site(tmp_path, answer) as cdn, Inlet(f"{cdn}/v.m3u8").connection() as container:
        list(container.demux())
    assert asked_for[38] == 4


def test_e68_no_thread_reads_a_local_playlist_while_its_container_may_be_closed(tmp_path):
    ffmpeg("-f lavfi -i testsrc=s=32x18:r=30:d=70 -c:v mpeg2video -hls_list_size 0", tmp_path / "v.m3u8")
    before = set(threading.enumerate())
    with Inlet(str(tmp_path / "v.m3u8")).connection() as container, closing(moments(container, SIZE)) as read:
        next(read)
        assert set(threading.enumerate()) <= before


@pytest.mark.parametrize(
    ("name", "due_s"), [("s3", 104), ("s2", 102), ("s1", 100), ("new.key", 104), ("old.key", 100)]
)
def test_e69_e70_a_segment_or_key_is_awaited_only_for_what_is_in_hand(monkeypatch, name, due_s):
    key = '#EXT-X-KEY:METHOD=AES-128,URI="{}.key"\n'.format
    text = f"#EXT-X-TARGETDURATION:6\n{key('old')}#EXTINF:2,\ns1\n#EXTINF:2.0,\ns2\n"
    text += f"{key('new')}#EXTINF:2,\ns3\n"
    stream, live_part = hls.Hls("v", None, (1, 1)), hls_tracks.Live(0, 3, text, grew_s=100)
    track = hls_tracks.Track("v", 0, hls_tracks.Role(), text, live_part)
    stream._live[0], now = live_part, hls_tracks.Connection({}, tracks={"v": track}, is_opening=False)
    for now_s in (due_s - 0.1, due_s + 0.1):
        monkeypatch.setattr(hls, "time", SimpleNamespace(monotonic=lambda now_s=now_s: now_s))
        assert stream._may_come(name, now) == (now_s < due_s)


def test_e73_a_local_playlist_is_refused_unless_it_has_ended(tmp_path):
    ffmpeg("-f lavfi -i testsrc=s=160x90:r=30:d=20 -c:v mpeg2video", path := tmp_path / "v.m3u8")
    check_source(str(path))
    path.write_text(path.read_text().replace(END, ""))
    with pytest.raises(UserError, match="give its http address"):
        check_source(str(path))


def test_e74_short_segments_do_not_make_a_long_one_before_them_due():
    text = "".join(f"#EXTINF:{length_s},\ns{at}\n" for at, length_s in enumerate((4, 4, 1, 1)))
    track = hls_tracks.Track("v", 0, hls_tracks.Role(), text, hls_tracks.Live(0, 4, text, grew_s=100))
    assert track.due_s("s2") >= 104


@pytest.mark.parametrize("first", ["gone", "empty"])
def test_e76_a_local_master_that_lacks_its_first_variant_is_judged_by_the_next(tmp_path, first):
    ffmpeg("-f lavfi -i testsrc=s=160x90:r=30:d=20 -c:v mpeg2video", variant := tmp_path / "v.m3u8")
    (tmp_path / "empty.m3u8").touch()
    variants = "".join(f"#EXT-X-STREAM-INF:BANDWIDTH=1\n{name}.m3u8\n" for name in (first, "v"))
    (path := tmp_path / "all.m3u8").write_text(f"#EXTM3U\n{variants}")
    check_source(str(path))
    variant.write_text(variant.read_text().replace(END, ""))
    with pytest.raises(UserError, match="give its http address"):
        check_source(str(path))


@pytest.mark.parametrize(
    ("lengths_s", "asked_s", "given_up_s"),
    [((6, 2, 2, 2, 2), 2, 6), ((2, 2, 2, 2, 2), 2, 6), ((4, 4, 1, 1, 4), 5, 9), ((4, 4, 4, 1, 1), 1, 9)],
    ids=["a long one has been listed", "even", "little in hand", "much in hand"],
)
def test_e77_a_live_segment_is_awaited_for_what_is_in_hand_or_for_its_own_length(
    monkeypatch, lengths_s, asked_s, given_up_s
):
    """In FFmpeg's place, it joins the playlist at 0 s. The one segment that is listed later never comes."""
    clock, stream = SimpleNamespace(now_s=0), hls.Hls("v", None, (1, 1))
    clock.monotonic = lambda: clock.now_s
    listed = [f"#EXTINF:{length_s},\ns{at}\n" for at, length_s in enumerate(lengths_s)]
    stream._playlist = lambda _: "#EXT-X-TARGETDURATION:6\n" + "".join(listed[: 5 if clock.now_s else 4])

    def pieces(name, first, end, may_come, *_):
        while name == "s4" and may_come():
            clock.now_s += 0.25
        yield b"G" * (name != "s4")

    monkeypatch.setattr(hls, "time", clock)
    stream._downloads.pieces, stream._now.is_opening = pieces, False
    for name in ("v", "s1", "s2", "s3"):
        stream(name, 0, {}).read(1)
    clock.now_s = asked_s
    for name in ("v", "s4"):
        stream(name, 0, {}).read(1)
    assert clock.now_s == given_up_s


@pytest.mark.parametrize("key", ["sixteen letters.", "0123456789abcdef" * 4 + "\n"], ids=["plain", "hex"])
def test_e78_a_key_may_be_text(tmp_path, key):
    (tmp_path / "key").write_text(key)
    (tmp_path / "key.txt").write_text(f"../key\n{tmp_path}/key\n")
    write_programme(tmp_path, f"-hls_key_info_file {tmp_path}/key.txt")
    with site(tmp_path, lambda _: None) as cdn:
        assert pictures(f"{cdn}/cdn/v.m3u8") == 45


def test_e78_media_may_begin_and_go_on_as_text(monkeypatch):
    def answer(url, first, end):
        yield from [b"G"] if first else [b"ID", b"3", b"\4\0", b"TAG"]
        if not first:
            raise OSError("its server's answer broke off")

    monkeypatch.setattr(web := Downloads(None, 1), "_pieces", answer)
    assert b"".join(web.pieces("v", is_it=is_media)) == b"ID3\4\0TAGG"


@pytest.mark.parametrize(
    "options",
    [
        "-hls_key_info_file {}/key.txt",
        "-hls_flags single_file",
        "-hls_segment_type fmp4",
        "-hls_segment_type fmp4 -hls_flags single_file",
    ],
)
def test_e81_only_the_newest_of_a_live_playlist_is_kept_and_it_plays_the_same(tmp_path, monkeypatch, options):
    """It grows by one at each fetch."""
    monkeypatch.setattr(hls, "time", SimpleNamespace(monotonic=lambda: 0, sleep=lambda _: None))
    (tmp_path / "key").write_bytes(bytes(range(16)))
    (tmp_path / "key.txt").write_text(f"key\n{tmp_path}/key\n")
    film = "-f lavfi -i testsrc=s=160x90:r=30:d=16 -c:v mpeg2video -g 30 -hls_time 1 -hls_list_size 0"
    ffmpeg(film, options.format(tmp_path), path := tmp_path / "v.m3u8")
    head, *parts = re.sub(r"(DURATION:|EXTINF:)[\d.]+", r"\g<1>0", path.read_text()).split("#EXTINF")

    def played(kept):
        monkeypatch.setattr(hls, "KEPT_SEGMENTS", kept, raising=False)
        lists = ((200, {}, "#EXTINF".join([head, *parts[:edge]])) for edge in count(8))
        with (
            site(tmp_path, lambda asked: asked.path == "/v.m3u8" and next(lists)) as cdn,
            (inlet := Inlet(f"{cdn}/v.m3u8")).connection() as container,
        ):
            listed = inlet._fetcher._hls._live[0].text.count("#EXTINF")
            return listed, [bytes(packet) for packet in container.demux() if packet.size]

    (listed, packets), (_, whole) = played(6), played(100)
    assert packets == whole and len(whole) == 11 * 30
    assert listed == 6


def test_e81_what_dropped_segments_said_of_later_ones_is_kept():
    key, part = '#EXT-X-KEY:METHOD=AES-128,URI="{}"\n'.format, "#EXTINF:2,\n#EXT-X-BYTERANGE:{}\ns\n".format
    start, mapped = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", '#EXT-X-MAP:URI="init"\n'
    text = (
        f"{start}{key(0)}{part('9@0')}{key(1)}{mapped}{part(9)}{key(2)}{part('9@18')}{key(3)}{part('9@27')}"
    )
    assert playlists.newest(text, 1) == (
        f"{start}#EXT-X-MEDIA-SEQUENCE:3\n{key(1)}{mapped}{key(2)}{key(3)}{part('9@27')}"
    )
    assert playlists.newest(text, 3) == text  # The second has no offset of its own.
    assert playlists.newest(text, 4) == text
