"""Live WebM: a header, then a cluster for each keyframe, with no sizes that must be known beforehand.

A picture's bytes depend only on the picture and its keyframe, so one copy serves every viewer, whenever each
joined. A cluster for each picture would overlap the next in time once there is sound, which Firefox rejects.
"""

import struct

from lanterncast.stream.picture import PICTURES_PER_S
from lanterncast.stream.sizes import Size
from lanterncast.stream.slices import SAMPLES_PER_S, SOUND_PACKET_MS, Playable

_IDS = {
    "EBML": 0x1A45DFA3, "DocType": 0x4282, "DocTypeVersion": 0x4287, "DocTypeReadVersion": 0x4285,
    "Segment": 0x18538067, "Info": 0x1549A966, "TimestampScale": 0x2AD7B1, "MuxingApp": 0x4D80,
    "WritingApp": 0x5741, "Tracks": 0x1654AE6B, "TrackEntry": 0xAE, "TrackNumber": 0xD7, "TrackUID": 0x73C5,
    "TrackType": 0x83, "CodecID": 0x86, "CodecPrivate": 0x63A2, "DefaultDuration": 0x23E383, "Video": 0xE0,
    "PixelWidth": 0xB0, "PixelHeight": 0xBA, "Audio": 0xE1, "SamplingFrequency": 0xB5, "Channels": 0x9F,
    "Cluster": 0x1F43B675, "Timestamp": 0xE7, "SimpleBlock": 0xA3, "Void": 0xEC,
}  # fmt: skip
_SIZE = 1 << 28
"""Marks a size that is written in four bytes, as all are here."""
_BLOCK = struct.Struct(">BIBhB")
_UNKNOWN_SIZE = b"\x01" + b"\xff" * 7
_VIDEO, _SOUND = 1, 2
"""Both the tracks' numbers and Matroska's codes for their types."""
_KEYFRAME = 0x80
_OPUS_HEAD = b"OpusHead" + struct.pack("<BBHIhB", 1, 2, 0, SAMPLES_PER_S, 0, 0)


def header(size: Size, has_sound: bool) -> bytes:
    video = _elements(Video=_elements(PixelWidth=size.width, PixelHeight=size.height))
    tracks = _track(_VIDEO, b"V_VP9", 1_000_000_000 // PICTURES_PER_S, video)
    if has_sound:
        audio = _elements(SamplingFrequency=struct.pack(">d", SAMPLES_PER_S), Channels=2)
        details = _elements(CodecPrivate=_OPUS_HEAD, Audio=audio)
        tracks += _track(_SOUND, b"A_OPUS", SOUND_PACKET_MS * 1_000_000, details)
    info = _elements(TimestampScale=1_000_000, MuxingApp=b"lanterncast", WritingApp=b"lanterncast")
    ebml = _elements(EBML=_elements(DocType=b"webm", DocTypeVersion=4, DocTypeReadVersion=2))
    return ebml + _id("Segment") + _UNKNOWN_SIZE + _elements(Info=info, Tracks=tracks)


def cluster(start_ms: int) -> bytes:
    """Opens a cluster, which lasts until the next."""
    return _id("Cluster") + _UNKNOWN_SIZE + _elements(Timestamp=start_ms)


def blocks(picture: Playable, keyframe: bool, cluster_ms: int) -> bytes:
    """Raises ValueError for a picture that is too far from its cluster's start."""
    start_ms, parts = picture.sound_time_ms, []
    timed = [(_SOUND, start_ms + at * SOUND_PACKET_MS, True, data) for at, data in enumerate(picture.sound)]
    timed.insert(1, (_VIDEO, picture.time_ms, keyframe, picture.video))  # in order of time
    for track, time_ms, key, data in timed:
        if not 0 <= (offset_ms := time_ms - cluster_ms) < 1 << 15:
            raise ValueError("the picture is outside its cluster")
        size = _SIZE | 4 + len(data)
        parts += [_BLOCK.pack(_IDS["SimpleBlock"], size, 0x80 | track, offset_ms, _KEYFRAME * key), data]
    return b"".join(parts)


def note(number: int) -> bytes:
    """An element that players pass over."""
    return _elements(Void=number)


def _track(number: int, codec: bytes, duration_ns: int, details: bytes) -> bytes:
    entry = _elements(
        TrackNumber=number, TrackUID=number, TrackType=number, CodecID=codec, DefaultDuration=duration_ns
    )
    return _elements(TrackEntry=entry + details)


def _elements(**values: bytes | int) -> bytes:
    parts = []
    for name, value in values.items():
        body = _integer(value) if isinstance(value, int) else value
        parts += [_id(name), (_SIZE | len(body)).to_bytes(4, "big"), body]
    return b"".join(parts)


def _id(name: str) -> bytes:
    return _integer(_IDS[name])


def _integer(value: int) -> bytes:
    return value.to_bytes(max(1, (value.bit_length() + 7) // 8), "big")
