"""The ways in which encoders other than ffmpeg speak RTMP, played by hand to a door on loopback."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from lanterncast.video.sources.ingest.amf import command, encode_values
from lanterncast.video.sources.ingest.chunks import Kind, Message, Unchunker, flv_tag
from lanterncast.video.sources.ingest.rtmp import RtmpDoor
from tests.cluster.rig import PATIENCE_S, eventually

KEY = "open-sesame-123"
LONG_MS = 0xFFFFFF
FLV_HEADER_BYTES = 13


def show(start_ms=0):
    """Each picture takes three chunks, of which the last is shorter than a long timestamp."""
    kinds = [(Kind.SOUND, 40), (Kind.VIDEO, 258)] * 4
    return [Message(kind, bytes([n + 1]) * size, start_ms + 20 * n) for n, (kind, size) in enumerate(kinds)]


class Encoder:
    def __init__(self, door, port):
        self._door, self.socket = door, socket.create_connection(("127.0.0.1", port), PATIENCE_S)
        self._file = self.socket.makefile("rb")
        self.socket.sendall(b"\x03" + bytes(2 * 1536))
        self._read(1 + 2 * 1536)
        self._answers = Unchunker(self._read, 1 << 16)

    def _read(self, count):
        data = self._file.read(count)
        assert len(data) == count, "the door hung up"
        return data

    def send(self, message, between=None):
        """`between` is the header of each chunk but the first."""
        long = message.time_ms.to_bytes(4) * (message.time_ms >= LONG_MS)
        shape = struct.pack(
            ">II", 4 << 24 | min(message.time_ms, LONG_MS), len(message.body) << 8 | message.kind
        )
        head = shape + (1).to_bytes(4, "little") + long
        between = {None: b"\xc4" + long, "short": b"\xc4", "whole": head}[between]
        self.socket.sendall(
            head + between.join(message.body[at : at + 128] for at in range(0, len(message.body), 128))
        )

    def say(self, *values):
        self.send(Message(Kind.COMMAND, encode_values(*values)))

    def hear(self, wanted):
        while wanted not in (message := self._answers.message()).body:
            pass
        return message

    def received(self):
        """The tags of its next stream, as a decoder gets them."""
        with self._door.next_sender() as stream:
            return b"".join(iter(lambda: stream.read(4096), b""))[FLV_HEADER_BYTES:]

    def plays(self, messages, between=None, ending="deleteStream"):
        self.say("publish", 5, None, KEY, "live")
        for message in messages:
            self.send(message, between)
        self.say(ending, 0, None)
        return self.received()

    def close(self):
        self._file.close()
        self.socket.close()


@pytest.fixture
def encoder():
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    with closing(RtmpDoor(listener, KEY)) as door, closing(Encoder(door, port)) as encoder:
        yield encoder


def tags(messages):
    return b"".join(map(flv_tag, messages))


@pytest.mark.parametrize("own_start_ms", [0, 5000, LONG_MS - 30])
def test_e88_the_parts_of_an_aggregate_are_timed_from_the_aggregate(encoder, own_start_ms):
    assert encoder.plays([Message(Kind.AGGREGATE, tags(show(own_start_ms)), 5000)]) == tags(show(5000))


@pytest.mark.parametrize(
    "value",
    [
        b"\x0b" + bytes(10),
        b"\x0c\0\0\0\2hi",
        b"\x0f\0\0\0\4<a/>",
        b"\x07\0\1",
        b"\x0d",
        b"\x10\0\1T\0\1a\x01\x01\0\0\x09",
        b"\x08\0\0\0\1\0\1a\x0a\0\0\0\1\x05\0\0\x09",
        b"\x11\x01",
    ],
    ids=["date", "long text", "XML", "reference", "unsupported", "typed object", "map of lists", "AMF3 null"],
)
def test_e88_a_key_is_found_after_any_kind_of_value(value):
    body = encode_values("publish", 5) + value + encode_values(KEY)
    assert command(Message(Kind.COMMAND, body))[3] == KEY


def test_e88_a_sender_may_give_its_commands_in_amf3(encoder):
    unreadable = b"\x11\x0a\x0b\x01\x07app\x06\x09live\x01"
    encoder.send(Message(Kind.AMF3_COMMAND, b"\0" + encode_values("connect", 1) + unreadable))
    encoder.hear(b"Connect.Success")
    values = b"\x11\x04\x81\x00" + b"\x11\x01" + b"\x11\x06" + bytes([2 * len(KEY) + 1]) + KEY.encode()
    encoder.send(Message(Kind.AMF3_COMMAND, b"\0" + encode_values("publish") + values))
    for message in [*show(), Message(Kind.AMF3_COMMAND, b"\0" + encode_values("deleteStream", 0))]:
        encoder.send(message)
    assert encoder.received() == tags(show())


def test_e89_every_call_is_answered_before_a_stream_and_during_one(encoder):
    def calls():
        for call, name in enumerate(["releaseStream", "_checkbw", "getStreamLength", "FCPublish"], start=2):
            encoder.say(name, call, None, KEY)
            assert command(encoder.hear(b"_result"))[1] == call
        encoder.hear(b"onFCPublish")
        encoder.send(Message(Kind.CONTROL, b"\0\6ping"))
        encoder.hear(b"\0\7ping")

    calls()
    with ThreadPoolExecutor() as source:
        source.submit(encoder.received)
        try:
            encoder.say("publish", 9, None, KEY)
            assert encoder.hear(b"Publish.Start").stream == 1
            calls()
        finally:
            encoder._door.close()


@pytest.mark.parametrize("ending", ["FCUnpublish", "closeStream", "deleteStream"])
def test_e89_a_sender_may_publish_again_but_only_with_the_key(encoder, ending):
    assert encoder.plays(show(9000), ending=ending) == tags(show(9000))
    assert encoder.plays(show(), ending=ending) == tags(show())
    encoder.say("publish", 6, None, "guess")
    encoder.hear(b"the stream key is wrong")


@pytest.mark.parametrize("between", [None, "short", "whole"])
@pytest.mark.parametrize("start_ms", [LONG_MS - 60, (1 << 31) - 60])
def test_e90_a_long_timestamp_may_be_repeated_in_later_chunks_or_left_out(encoder, between, start_ms):
    assert encoder.plays(show(start_ms), between) == tags(show(start_ms))


def test_e90_a_sender_that_is_dropped_is_logged_with_the_cause(encoder, caplog):
    assert encoder.plays([*show(), Message(Kind.AGGREGATE, tags(show())[:-9])]) == tags(show())
    logged = "dropped an RTMP sender at 127.0.0.1: an aggregate message is cut short"
    eventually(lambda: logged in caplog.text, "the cause to be logged")
