"""The transcoder, a program. Its standard input is a socket, which brings seconds and takes HLS segments.

Invariant: it keeps nothing from one second to the next. So any transcoder can make any segment, and segments
that were made from different layers, or by different processes, follow one another without a seam.
"""

import io
import os
import socket
from collections.abc import Iterator
from contextlib import suppress
from fractions import Fraction
from typing import Any

import av
import msgspec
import numpy as np
from numpy.typing import NDArray

from lanterncast.nodes.relay.hls.counters import with_whole_counts
from lanterncast.nodes.relay.hls.playlists import BUFFER_S, SOUND_BITS_PER_S, Quality
from lanterncast.nodes.relay.hls.reel import SOUND_LEAD_TICKS, Second
from lanterncast.protocol.net.transport import Deframer, packed
from lanterncast.video.stream import slices
from lanterncast.video.stream.picture_rate import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import SAMPLES_PER_S, SOUND_PACKET_MS

NICER = 9
"""Than the viewer server, which already gives way to every node."""
AAC_SAMPLES = 1024
AHEAD_FRAMES, WARM_UP_FRAMES = 2, 4
"""AAC needs so many frames after the last that is kept, and before the first."""

_LEAD_SAMPLES = SOUND_LEAD_TICKS * SAMPLES_PER_S // PICTURES_PER_S
_PACKET_SAMPLES = SOUND_PACKET_MS * SAMPLES_PER_S // 1000
_NEVER = "1000000"
_MUXING = {"pat_period": _NEVER, "sdt_period": _NEVER, "mpegts_copyts": "1"}
_CODING = {"preset": "superfast", "tune": "zerolatency", "profile": "main", "level": "3.1", "crf": "23"}
_CODING |= {"g": str(PICTURES_PER_S), "sc_threshold": "0"}
_CODING |= dict.fromkeys(("colorspace", "color_primaries", "color_trc"), "bt709")


def transcode(second: Second, quality: Quality) -> bytes:
    """Returns that second as MPEG-TS that begins with a keyframe."""
    file = io.BytesIO()
    packets: list[av.Packet[Any]] = []
    with av.open(file, "w", "mpegts", container_options=_MUXING) as muxer:
        if size := quality.size:
            rates = {"maxrate": str(quality.bits_per_s), "bufsize": str(round(BUFFER_S * quality.bits_per_s))}
            video = muxer.add_stream("libx264", PICTURES_PER_S, _CODING | rates)
            coder = video.codec_context
            coder.width, coder.height, coder.thread_count = *size, 1
            for tick, image in enumerate(_images(second, size), second.number * PICTURES_PER_S):
                image.pts, image.time_base = tick, Fraction(1, PICTURES_PER_S)
                image.pict_type = av.video.frame.PictureType.NONE  # The stream's own keyframes come any time.
                packets += video.encode(image)
            packets += video.encode(None)
        audio = muxer.add_stream("aac", SAMPLES_PER_S, {"b": str(SOUND_BITS_PER_S), "aac_coder": "fast"})
        muxer.mux(packets + _sound(second, audio))
    return with_whole_counts(file.getvalue(), second.number)


def _images(second: Second, size: Size) -> Iterator[av.VideoFrame]:
    """Gives one for each tick. Where there is none, the last is held, or before any the first."""
    decoder = av.VideoCodecContext.create("vp9", "r")
    decoder.thread_count = 1
    image, shots = _black(size), second.shots[second.keyframe_at :]
    first_tick = shots[0].tick if shots else 0
    for tick in range(second.first_tick, second.first_tick + PICTURES_PER_S):
        while shots and shots[0].tick <= max(tick, first_tick):
            with suppress(av.FFmpegError, ValueError):  # The next keyframe mends it.
                *_, image = decoder.decode(av.Packet(slices.playable(shots.pop(0).layers).video))
        yield (image := image.reformat(*size, "yuv420p", interpolation="AREA", threads=1))


def _sound(second: Second, audio: av.AudioStream) -> "list[av.Packet[Any]]":
    """AAC's frames lie on one grid for the whole stream. A second has those that its own sound completes."""
    start = second.number * SAMPLES_PER_S
    first, end = ((at // AAC_SAMPLES - AHEAD_FRAMES) * AAC_SAMPLES for at in (start, start + SAMPLES_PER_S))
    begin = first - WARM_UP_FRAMES * AAC_SAMPLES
    samples = np.ascontiguousarray(_samples(second)[:, begin - start + _LEAD_SAMPLES :])
    sound = av.AudioFrame.from_ndarray(samples, "fltp", "stereo")
    sound.sample_rate, sound.pts, sound.time_base = SAMPLES_PER_S, begin, Fraction(1, SAMPLES_PER_S)
    return [
        packet for packet in (*audio.encode(sound), *audio.encode(None)) if first <= (packet.pts or 0) < end
    ]


def _samples(second: Second) -> NDArray[np.float32]:
    """Returns two channels, from the lead to the second's end, and silent where there was no picture."""
    samples = np.zeros((2, _LEAD_SAMPLES + SAMPLES_PER_S), np.float32)
    origin = second.first_tick * SAMPLES_PER_S // PICTURES_PER_S - _LEAD_SAMPLES
    decoder = av.AudioCodecContext.create("opus", "r")
    decoder.sample_rate, decoder.layout = SAMPLES_PER_S, "stereo"
    for shot in second.shots:
        at = slices.first_sound_packet(shot.tick) * _PACKET_SAMPLES - origin
        with suppress(av.FFmpegError, ValueError):
            for packet in slices.playable(shot.layers[:1]).sound if at >= 0 else ():
                for frame in decoder.decode(av.Packet(packet)):
                    samples[:, at : at + frame.samples] = frame.to_ndarray()
                at += _PACKET_SAMPLES
    return samples


def _black(size: Size) -> av.VideoFrame:
    planes = np.full((size.height * 3 // 2, size.width), 128, np.uint8)
    planes[: size.height] = 16
    return av.VideoFrame.from_ndarray(planes, "yuv420p")


def serve(line: socket.socket) -> None:
    deframer, decode = Deframer(), msgspec.msgpack.Decoder(tuple[Second, Quality]).decode
    while True:
        for job in deframer.read(line):
            line.sendall(packed(transcode(*decode(job))))


if __name__ == "__main__":
    os.nice(NICER)
    with suppress(ConnectionError):
        serve(socket.socket(fileno=0))
    os._exit(0)
