"""Live WebM: a header, then a cluster for each keyframe, with no sizes that must be known beforehand.

A picture's bytes depend only on the picture and its keyframe, so one copy serves every viewer, whenever each
joined. A cluster for each picture would overlap the next in time once there is sound, which Firefox rejects.
"""

import struct

from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import SAMPLES_PER_S, SOUND_PACKET_MS, Playable

IDS = {
    "EBML": 0x1A45DFA3, "DocType": 0x4282, "DocTypeVersion": 0x4287, "DocTypeReadVersion": 0x4285,
    "Segment": 0x18538067, "Info": 0x1549A966, "TimestampScale": 0x2AD7B1, "MuxingApp": 0x4D80,
    "WritingApp": 0x5741, "Tracks": 0x1654AE6B, "TrackEntry": 0xAE, "TrackNumber": 0xD7, "TrackUID": 0x73C5,
    "TrackType": 0x83, "CodecID": 0x86, "CodecPrivate": 0x63A2, "DefaultDuration": 0x23E383, "Video": 0xE0,
    "PixelWidth": 0xB0, "PixelHeight": 0xBA, "Audio": 0xE1, "SamplingFrequency": 0xB5, "Channels": 0x9F,
    "Cluster": 0x1F43B675, "Timestamp": 0xE7, "SimpleBlock": 0xA3, "Void": 0xEC, "SeekHead": 0x114D9B74,
    "Seek": 0x4DBB, "SeekID": 0x53AB, "SeekPosition": 0x53AC, "Duration": 0x4489, "DateUTC": 0x4461,
    "Cues": 0x1C53BB6B, "CuePoint": 0xBB, "CueTime": 0xB3, "CueTrackPositions": 0xB7, "CueTrack": 0xF7,
    "CueClusterPosition": 0xF1,
}  # fmt: skip
_SIZE = 1 << 28
"""Marks a size that is written in four bytes, as are all but those of open elements."""
_BLOCK = struct.Struct(">BIBhB")
_LONG_SIZE, _UNKNOWN = 1 << 56, (1 << 56) - 1
VIDEO, _SOUND = 1, 2
"""Both the tracks' numbers and Matroska's codes for their types."""
_KEYFRAME = 0x80
_OPUS_HEAD = b"OpusHead" + struct.pack("<BBHIhB", 1, 2, 0, SAMPLES_PER_S, 0, 0)


def header(size: Size, has_sound: bool) -> bytes:
    return opening() + info() + tracks(size, has_sound)


def opening(segment_bytes: int | None = None) -> bytes:
    """All that follows is its segment."""
    ebml = elements(EBML=elements(DocType=b"webm", DocTypeVersion=4, DocTypeReadVersion=2))
    return ebml + open_element("Segment", segment_bytes)


def info(**more: bytes) -> bytes:
    made_by = elements(MuxingApp=b"lanterncast", WritingApp=b"lanterncast")
    return elements(Info=elements(TimestampScale=1_000_000) + made_by + elements(**more))


def tracks(size: Size, has_sound: bool) -> bytes:
    video = elements(Video=elements(PixelWidth=size.width, PixelHeight=size.height))
    entries = _track(VIDEO, b"V_VP9", 1_000_000_000 // PICTURES_PER_S, video)
    if has_sound:
        audio = elements(SamplingFrequency=struct.pack(">d", SAMPLES_PER_S), Channels=2)
        details = elements(CodecPrivate=_OPUS_HEAD, Audio=audio)
        entries += _track(_SOUND, b"A_OPUS", SOUND_PACKET_MS * 1_000_000, details)
    return elements(Tracks=entries)


def cluster(start_ms: int) -> bytes:
    """Opens a cluster, which lasts until the next."""
    return open_element("Cluster") + elements(Timestamp=start_ms)


def blocks(picture: Playable, keyframe: bool, cluster_ms: int, repeats: int = 0) -> bytes:
    """Its first packet of sound is also played `repeats` times beforehand.

    Raises ValueError for a picture that is too far from its cluster's start.
    """
    start_ms, parts = picture.sound_time_ms, []
    sound = enumerate(picture.sound[:1] * repeats + picture.sound, -repeats)
    timed = [(_SOUND, start_ms + at * SOUND_PACKET_MS, True, data) for at, data in sound]
    timed.insert(1, (VIDEO, picture.time_ms, keyframe, picture.video))  # in order of time
    for track, time_ms, key, data in timed:
        if not 0 <= (offset_ms := time_ms - cluster_ms) < 1 << 15:
            raise ValueError("the picture is outside its cluster")
        size = _SIZE | 4 + len(data)
        parts += [_BLOCK.pack(IDS["SimpleBlock"], size, 0x80 | track, offset_ms, _KEYFRAME * key), data]
    return b"".join(parts)


def sound_alone(picture: Playable) -> bytes:
    """Returns its time and its sound's blocks, for a page. They are in no cluster."""
    parts = [elements(Timestamp=picture.sound_time_ms)]
    for at, data in enumerate(picture.sound):
        size = _SIZE | 4 + len(data)
        parts += [_BLOCK.pack(IDS["SimpleBlock"], size, 0x80 | _SOUND, at * SOUND_PACKET_MS, _KEYFRAME), data]
    return b"".join(parts)


def note(number: int) -> bytes:
    """An element that players pass over."""
    return elements(Void=number)


def _track(number: int, codec: bytes, duration_ns: int, details: bytes) -> bytes:
    entry = elements(
        TrackNumber=number, TrackUID=number, TrackType=number, CodecID=codec, DefaultDuration=duration_ns
    )
    return elements(TrackEntry=entry + details)


def elements(**values: bytes | int) -> bytes:
    parts = []
    for name, value in values.items():
        body = _integer(value) if isinstance(value, int) else value
        parts += [id_of(name), (_SIZE | len(body)).to_bytes(4, "big"), body]
    return b"".join(parts)


def open_element(name: str, size: int | None = None) -> bytes:
    """Begins an element whose size may not be known yet. It is as long either way."""
    return id_of(name) + (_LONG_SIZE | (_UNKNOWN if size is None else size)).to_bytes(8, "big")


def id_of(name: str) -> bytes:
    return _integer(IDS[name])


def _integer(value: int) -> bytes:
    return value.to_bytes(max(1, (value.bit_length() + 7) // 8), "big")
