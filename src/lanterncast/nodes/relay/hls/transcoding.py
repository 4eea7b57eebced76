"""The transcoder, a program. Its standard input is a socket, which brings live WebM and takes HLS segments.

It first sends an empty segment, to say that it is ready, and it ends when the socket does.
"""

import os
import queue
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from fractions import Fraction
from typing import BinaryIO, NamedTuple

import av
import numpy as np

from lanterncast.nodes.relay.hls.playlists import SOUND_BITS_PER_S, most_bits_per_s
from lanterncast.nodes.relay.hls.steadying import Samples, Sound, Steadier
from lanterncast.protocol.net.transport import packed
from lanterncast.video.stream.picture_rate import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import SAMPLES_PER_S

FIRST_PICTURE_S = 2
"""A keyframe comes every second. With none, the stream begins in black."""
WAITING_PICTURES = 8
NICER = 9
"""Than the viewer server, which already gives way to every node."""

_PACKET_BYTES, _STARTS_TABLE_OF_PROGRAMS = 188, b"\x47\x40\x00"
_NEVER = "1000000"


class Decoded(NamedTuple):
    tick: int
    image: av.VideoFrame
    sounds: list[Sound]


class _Cutter:
    """A file for the muxer, which lists its programs only before a keyframe. A segment begins there."""

    def __init__(self, give: Callable[[bytes], None]) -> None:
        self._give, self._segment, self._seen, self._has_begun = give, bytearray(), 0, False

    def write(self, data: bytes) -> int:
        self._segment += data
        while self._seen + _PACKET_BYTES <= len(self._segment):
            if self._segment.startswith(_STARTS_TABLE_OF_PROGRAMS, self._seen):
                if self._has_begun:
                    self._give(bytes(self._segment[: self._seen]))
                del self._segment[: self._seen]
                self._seen, self._has_begun = 0, True
            self._seen += _PACKET_BYTES
        return len(data)


class Segmenter:
    """Encodes, and gives each second as MPEG-TS that begins with a keyframe."""

    def __init__(self, size: Size, first_number: int, give: Callable[[bytes], None]) -> None:
        muxing = {"pat_period": _NEVER, "sdt_period": _NEVER, "mpegts_flags": "initial_discontinuity"}
        muxing |= {"flush_packets": "1", "pes_payload_size": "0"}
        self._muxer = av.open(_Cutter(give), "w", "mpegts", container_options=muxing)
        most = str(most_bits_per_s(size))
        coding = {
            "preset": "superfast",
            "tune": "zerolatency",
            "profile": "main",
            "level": "3.1",
            "crf": "23",
        }
        coding |= {"maxrate": most, "bufsize": most, "g": str(PICTURES_PER_S), "sc_threshold": "0"}
        coding |= dict.fromkeys(("colorspace", "color_primaries", "color_trc"), "bt709")
        self._video = self._muxer.add_stream("libx264", PICTURES_PER_S, coding)
        coder = self._video.codec_context
        coder.width, coder.height, coder.thread_count = *size, 1
        self._audio = self._muxer.add_stream(
            "aac", SAMPLES_PER_S, {"b": str(SOUND_BITS_PER_S), "aac_coder": "fast"}
        )
        self._tick, self._sample = first_number * PICTURES_PER_S, first_number * SAMPLES_PER_S
        self._first_sample = self._sample

    def add(self, image: av.VideoFrame, samples: Samples) -> None:
        image.pts, image.time_base = self._tick, Fraction(1, PICTURES_PER_S)
        image.pict_type = av.video.frame.PictureType.NONE  # The stream's own keyframes come at any time.
        self._muxer.mux(self._video.encode(image))
        self._tick += 1
        if samples.size:
            sound = av.AudioFrame.from_ndarray(np.ascontiguousarray(samples), "fltp", "stereo")
            sound.sample_rate, sound.pts, sound.time_base = (
                SAMPLES_PER_S,
                self._sample,
                Fraction(1, SAMPLES_PER_S),
            )
            for packet in self._audio.encode(sound):
                if (packet.pts or 0) >= self._first_sample:  # AAC's run-up would be a segment by itself.
                    self._muxer.mux(packet)
            self._sample += sound.samples


def decode(webm: BinaryIO, give: Callable[[Decoded], None]) -> None:
    sounds: list[Sound] = []
    with av.open(
        webm, "r", "matroska", container_options={"analyzeduration": "1", "fpsprobesize": "0"}
    ) as stream:
        stream.streams.video[0].codec_context.thread_count = 1
        for packet in stream.demux():
            with suppress(av.FFmpegError):  # The next keyframe mends it.
                for frame in packet.decode():
                    if isinstance(frame, av.AudioFrame):
                        samples = frame.to_ndarray().astype(np.float32, copy=False)
                        sounds.append(Sound(round((frame.time or 0) * SAMPLES_PER_S), samples))
                    elif isinstance(frame, av.VideoFrame):
                        give(Decoded(round((frame.time or 0) * PICTURES_PER_S), frame, sounds))
                        sounds = []


def _black(size: Size) -> av.VideoFrame:
    planes = np.full((size.height * 3 // 2, size.width), 128, np.uint8)
    planes[: size.height] = 16
    return av.VideoFrame.from_ndarray(planes, "yuv420p")


def transcode(line: socket.socket, size: Size, first_number: int, last_segment_s: float) -> None:
    waiting = queue.Queue[Decoded](WAITING_PICTURES)

    def read() -> None:
        try:
            decode(line.makefile("rb", buffering=0), waiting.put)  # type: ignore[arg-type]
        except Exception:
            if line.recv(1):
                traceback.print_exc()
                os._exit(1)
        finally:
            os._exit(0)

    def next_picture(patience_s: float) -> Decoded | None:
        with suppress(queue.Empty):
            return waiting.get(timeout=patience_s)
        return None

    segmenter = Segmenter(size, first_number, lambda segment: line.sendall(packed(segment)))
    threading.Thread(target=read, daemon=True).start()
    line.sendall(packed(b""))
    came = next_picture(FIRST_PICTURE_S)
    steadier = Steadier(_black(size), time.monotonic(), last_segment_s)
    while True:
        now_s = time.monotonic()
        for image, samples in steadier.show(*came, now_s) if came else steadier.hold(now_s):
            segmenter.add(image, samples)
        came = next_picture(steadier.patience_s(time.monotonic()))


if __name__ == "__main__":
    os.nice(NICER)
    width, height, number = map(int, sys.argv[1:4])
    with suppress(ConnectionError):
        transcode(socket.socket(fileno=0), Size(width, height), number, float(sys.argv[4]))
    os._exit(0)
