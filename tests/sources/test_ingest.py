"""Real ffmpeg senders, with the key and without it, at doors on loopback."""

import io
import re
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.model.errors import UserError
from lanterncast.record.shows import Shows
from lanterncast.video.sources import damage, inlets
from lanterncast.video.sources.ingest import amf, chunks, door, rtmp, srt
from lanterncast.video.sources.inlets import check_form, endpoint, for_second_head_end, name_of, public_name
from lanterncast.video.sources.sources import check_source, open_source
from tests.cluster.rig import PATIENCE_S, eventually
from tests.encoding.clips import free_port
from tests.sources.test_sources import SIZE, until

KEY, WRONG = "open-sesame-123", "open-sesame-124"
BLACK, WHITE = 16, 235


def has_srt():
    with suppress(OSError):
        return srt.library() and b"srt" in subprocess.check_output(["ffmpeg", "-v", "error", "-protocols"])


needs_ffmpeg = pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
needs_srt = pytest.mark.skipif(not has_srt(), reason="needs libsrt, and an ffmpeg program that has it")
RTMP = pytest.param("rtmp://127.0.0.1:{port}/live/{key}", marks=needs_ffmpeg)
SRT = pytest.param("srt://127.0.0.1:{port}?passphrase={key}", marks=needs_srt)


@pytest.fixture
def send():
    def send(url, colour, *options):
        muxer = "flv" if url.startswith("rtmp") else "mpegts"
        command = (
            f"ffmpeg -v error -re -f lavfi -i color={colour}:160x90:30 -c:v libx264 -tune zerolatency -g 15"
        )
        sender = subprocess.Popen(
            [*command.split(), *options, "-f", muxer, url], stdin=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        stack.enter_context(sender)
        stack.callback(sender.kill)
        return sender

    with ExitStack() as stack:
        yield send


def listening(url):
    source = open_source(f"listen:{url}", SIZE)
    eventually(lambda: source._inlet._door, "the door to open")
    return closing(source)


def shows(source, level):
    return until(
        source, lambda moment, _: moment.shows == Shows.NEW and abs(int(moment.picture[9, 9]) - level) < 3
    )


@pytest.mark.parametrize("form", [RTMP, SRT])
def test_only_the_key_gets_in_and_only_a_hung_sender_is_displaced(form, send, caplog, monkeypatch):
    port = free_port()
    url = form.format(port=port, key=KEY)
    with listening(url) as source:
        for key in (WRONG, KEY[:-1], ""):
            assert send(form.format(port=port, key=key), "white").wait(PATIENCE_S) != 0
        assert source.moment(0).shows == Shows.SLATE and not source.is_up
        first = send(url, "black")
        shows(source, BLACK)
        with monkeypatch.context() as held:  # The clock stands, so a sender that is starved is not silent.
            now_s = time.monotonic()
            held.setattr(door, "time", SimpleNamespace(monotonic=lambda: now_s))
            eventually(lambda: source._inlet._door._sender.heard_s == now_s, "the first to be heard")
            assert send(url, "white").wait(PATIENCE_S) != 0 and first.poll() is None
        first.send_signal(signal.SIGSTOP)
        until(source, lambda *_: not source.is_up)
        send(url, "white")
        shows(source, WHITE)
    assert "another sender is live" in caplog.text and "sesame" not in caplog.text
    assert re.search(r"sender at 127.0.0.1: the (stream key|passphrase) is wrong", caplog.text)  # E91


@needs_ffmpeg
def test_idle_callers_keep_no_sender_out_and_one_that_resumes_is_still_heard(send):
    url = f"rtmp://127.0.0.1:{(port := free_port())}/live/{KEY}"
    with listening(url) as source, ExitStack() as idle:
        for _ in range(rtmp.MAX_STRANGERS + 2):
            idle.enter_context(socket.create_connection(("127.0.0.1", port)))
        sender = send(url, "white", "-output_ts_offset", "20000")  # past what 24 bits of milliseconds hold
        shows(source, WHITE)
        sender.send_signal(signal.SIGSTOP)
        until(source, lambda _, is_slate: is_slate)
        sender.send_signal(signal.SIGCONT)
        shows(source, WHITE)


@needs_ffmpeg
def test_on_loopback_a_door_without_a_key_takes_any(send):
    url = f"rtmp://127.0.0.1:{free_port()}/live"
    with listening(url) as source:
        send(f"{url}/whatever", "white")
        shows(source, WHITE)


@needs_srt
def test_srt_is_fetched_from_a_sender_that_listens(send):
    url = f"srt://127.0.0.1:{free_port()}?passphrase={KEY}"
    send(f"{url}&mode=listener", "white")
    with closing(open_source(url, SIZE)) as source:
        shows(source, WHITE)


@pytest.mark.parametrize(
    ("video", "cause"),
    [
        ("listen:rtmp://0.0.0.0:1935/live", "anyone could send"),
        ("listen:rtmp://0.0.0.0:1935/live/sesame", "anyone could send"),
        ("listen:srt://0.0.0.0:9000", "anyone could send"),
        (f"listen:tcp://0.0.0.0:9000/live/{KEY}", "anyone could send"),
        ("listen:srt://127.0.0.1:9000?passphrase=sesame", "10 to 79"),
        (f"srt://127.0.0.1:9000?passphrase={KEY}&mode=listener", "listen: in place of mode"),
        (f"listen:srt://127.0.0.1:9000?passphrase={KEY}&latency=2000", "in microseconds"),
        (f"listen:srt://127.0.0.1:9000?passphrase={KEY}&latency=2s", "in microseconds"),
        ("listen:srt://127.0.0.1:9000?sesame=1", "takes passphrase, streamid and latency"),
        (f"listen:rtmp://127.0.0.1/live/{KEY}", "expected listen:SCHEME"),
    ],
)
def test_an_open_or_malformed_door_is_refused_without_showing_its_key(video, cause):
    with pytest.raises(UserError, match=cause) as refusal:
        check_form(video)
    assert "sesame" not in str(refusal.value)


def test_names_hold_no_secret_and_a_second_head_end_has_its_own_port():
    for video in (f"listen:rtmp://0.0.0.0:1935/live/{KEY}", f"listen:srt://[::]:1935?passphrase={KEY}"):
        check_form(video)
        assert "sesame" not in name_of(video) + public_name(video)
        assert for_second_head_end(video) == video.replace("1935", "2035")
    assert public_name("https://me:sesame@camera.test/sesame/live.m3u8?sesame") == "https://camera.test"


def reader(data):
    file = io.BytesIO(data)

    def read(count):
        if len(part := file.read(count)) < count:
            raise chunks.NotRtmp("it has hung up")
        return part

    return read


def test_chunks_of_two_messages_interleave_and_headers_repeat_the_last_step():
    video, late = bytes(range(200)), (0x1000000).to_bytes(4)
    data = b"\x06\xff\xff\xff\x00\x00\xc8\x09\x01\x00\x00\x00" + late + video[:128]
    data += b"\x00\x05\x00\x00\x0a\x00\x00\x01\x08\x01\x00\x00\x00a"
    data += b"\xc6" + late + video[128:]
    data += b"\x80\x05\x00\x00\x17b" + b"\xc0\x05c"
    unchunker = chunks.Unchunker(reader(data), 1000)
    assert [unchunker.message()[:3] for _ in range(4)] == [
        (8, b"a", 10),
        (9, video, 0x1000000),
        (8, b"b", 33),
        (8, b"c", 56),
    ]
    with pytest.raises(chunks.NotRtmp, match="too long"):
        chunks.Unchunker(reader(data), 199).message()


@given(
    st.lists(
        st.sampled_from([0, 1, 2, 3, 6, 8, 10, 11, 16, 17, 20, 22, 0x43, 0x83, 0xC3, 255]), max_size=300
    ).map(bytes)
)
def test_garbage_is_only_ever_called_not_rtmp(data):
    assert len(amf.command(chunks.Message(chunks.Kind.COMMAND, data))) <= len(data)
    unchunker = chunks.Unchunker(reader(data), rtmp.STRANGER_BYTES)
    with pytest.raises(chunks.NotRtmp):
        while True:
            assert len(unchunker.message().body) <= len(data)


@needs_srt
def test_e19_a_lone_srt_source_that_cannot_be_fetched_is_refused():
    with pytest.raises(UserError, match=r"^srt://127.0.0.1:\d+: cannot be read as video"):
        check_source(f"srt://127.0.0.1:{free_port()}")


@needs_srt
@pytest.mark.parametrize(
    ("options", "latency_s"),
    [("", 1), ("&latency=300000&pkt_size=1316&transtype=live&pbkeylen=32", 0.3), ("&rcvlatency=2000000", 2)],
)
def test_e91_srt_waits_for_lost_packets_as_long_as_its_address_says(options, latency_s, send):
    url = f"srt://127.0.0.1:{free_port()}?passphrase={KEY}"
    place = endpoint(f"listen:{url}{options}")
    with closing(srt.SrtDoor(place.host, place.port, place.srt)) as inlet:
        send(url, "white")
        with inlet.next_sender() as sender:
            assert sender.lag_s == latency_s


@needs_srt
@pytest.mark.parametrize(
    ("ours", "theirs", "cause"),
    [(KEY, "", "it has no passphrase"), ("", KEY, "this source has none"), (KEY, WRONG, "is wrong")],
)
def test_e91_a_sender_that_does_not_mind_the_passphrase_is_refused_and_logged(
    ours, theirs, cause, send, caplog
):
    url = f"srt://127.0.0.1:{free_port()}?passphrase="
    with listening(url + ours) as source:
        assert send(f"{url}{theirs}&enforced_encryption=0", "white").wait(PATIENCE_S) != 0
        eventually(lambda: cause in caplog.text, "the refusal")
        assert source._inlet._door._sender is None


def test_damage_recurs_only_when_it_is_more_than_one_break_and_recent():
    line = damage.Damage()
    for now_s in (100, 100.4, 100.9):
        line.note(now_s)
    assert not line.is_recurring(101)
    line.note(104)
    assert line.is_recurring(113.9) and not line.is_recurring(114.1)
    line.note(200)
    assert not line.is_recurring(200)


@needs_ffmpeg
@pytest.mark.parametrize("lost_every", [None, 20])
def test_e91_a_feed_is_lossy_only_if_its_line_loses_packets(lost_every, monkeypatch, caplog):
    monkeypatch.setattr(damage, "ONE_BREAK_S", 0)
    command = "ffmpeg -v error -f lavfi -i testsrc2=160x90:30 -f lavfi -i sine -t 3 -b:v 400k -f mpegts -"
    monkeypatch.setattr(inlets, "UDP_SILENCE_S", 1)
    clip, port, datagram_bytes = subprocess.check_output(command.split()), free_port(), 7 * 188
    with listening(f"udp://127.0.0.1:{port}") as source, socket.socket(type=socket.SOCK_DGRAM) as line:
        monkeypatch.setattr(damage, "WINDOW_S", PATIENCE_S)
        for number, at in enumerate(range(0, len(clip), datagram_bytes), start=1):
            if not lost_every or number % lost_every:
                line.sendto(clip[at : at + datagram_bytes], ("127.0.0.1", port))
                time.sleep(0.001)
        until(source, lambda *_: source.is_lossy or "it ended" in caplog.text)
        source.moment(source.ticks + 1)
        assert source.is_lossy == bool(lost_every) == ("is losing picture and sound" in caplog.text)
