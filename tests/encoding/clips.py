"""Small ladders and small files, so that real encoding stays cheap."""

import itertools
import os
import random
import socket
from contextlib import suppress
from fractions import Fraction
from functools import cache

import av
import numpy as np

from lanterncast.model.mesh import Layer, Radio
from lanterncast.video.encoding.encoder import Encoder
from lanterncast.video.encoding.layer import Job
from lanterncast.video.encoding.sound import SoundEncoder
from lanterncast.video.sources.pattern import Pattern
from lanterncast.video.stream.signatures import ADDED_BYTES
from lanterncast.video.stream.sizes import picture_size
from lanterncast.video.stream.slices import pack_base, playable

SLOW_RADIO = Radio(slot_bytes=165)
"""0.1 Mbps a slot."""
SMALL_LAYERS = (Layer(0.1, 1), Layer(0.3, 2), Layer(0.7, 4))
"""They carry 360p, and the first two alone 180p."""
TONE_HZ = 440


def _own_ports():
    """Below those of viewers and of the kernel, so that nothing takes one before it is bound.

    Each worker has a share of its own, and goes round it from anywhere, as another suite may be running.
    """
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    own = range(17_000 + worker % 30, 20_000, 30)
    return itertools.cycle(random.SystemRandom().sample(own, len(own)))


_ports = _own_ports()


def free_port():
    for port in itertools.islice(_ports, 100):
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError("no free port")


def tone(first_sample, count, rate=48_000):
    wave = 8000 * np.sin(2 * np.pi * TONE_HZ * np.arange(first_sample, first_sample + count) / rate)
    return np.repeat(wave.astype(np.int16)[:, None], 2, axis=1)


def loudest_hz(samples, rate=48_000):
    return np.fft.rfftfreq(len(samples), 1 / rate)[np.abs(np.fft.rfft(samples)).argmax()]


def encode(encoder, picture, tick, layers, ladder=None):
    job = Job(picture, tick % 30 == 0, 30 - tick % 30, ladder or tuple(layer.slots for layer in layers))
    return [layer.result().data for layer in encoder.encode(job)]


@cache
def small_clip(ladder=None, added_bytes=ADDED_BYTES):
    """One second of the built-in picture, with a tone: a keyframe and 29 more."""
    pattern, sound = Pattern(picture_size(SMALL_LAYERS)), SoundEncoder(SLOW_RADIO, SMALL_LAYERS[0])
    encoder, clip = Encoder(SLOW_RADIO, SMALL_LAYERS, sound.bytes_per_s, added_bytes), []
    for tick in range(30):
        base, *upper = encode(encoder, pattern.draw(tick), tick, SMALL_LAYERS, ladder)
        clip.append([pack_base(tick, sound.encode(tone(tick * 1600, 1600), tick), base), *upper])
    return clip


def decode(pictures, codec="vp9"):
    decoder = av.CodecContext.create(codec, "r")
    return [frame for layers in pictures for frame in decoder.decode(av.Packet(playable(layers).video))]


def luma(frame):
    return frame.to_ndarray()[: frame.height]


def psnr(frame, source):
    """Of a decoded frame, against the I420 source scaled to its size."""
    scaled = av.VideoFrame.from_ndarray(source, "yuv420p").reformat(
        frame.width, frame.height, interpolation="AREA"
    )
    return 10 * np.log10(255**2 / np.mean((luma(frame).astype(float) - luma(scaled)) ** 2))


def write_video(
    path, *, rate=30, seconds=1, size=(160, 90), sound_from_s=None, rotation=0, mirrored=False, **stream
):
    """Grey that brightens by 100 levels a second, with a white top-left quarter."""
    with av.open(str(path), "w") as file:
        video = file.add_stream("libx264", rate, width=size[0], height=size[1], **stream)
        if rotation or mirrored:
            video.set_display_rotation(rotation, hflip=mirrored)
        if sound_from_s is not None:
            audio = file.add_stream("aac", 44_100, layout="stereo")
        for number in range(round(rate * seconds)):
            grey = np.full((size[1], size[0], 3), 20 + 100 * number // rate, np.uint8)
            grey[: size[1] // 2, : size[0] // 2] = 255
            file.mux(video.encode(av.VideoFrame.from_ndarray(grey, "rgb24")))
        file.mux(video.encode())
        if sound_from_s is not None:
            samples = tone(0, round((seconds - sound_from_s) * 44_100), 44_100)
            frame = av.AudioFrame.from_ndarray(samples.reshape(1, -1), "s16", "stereo")
            frame.sample_rate, frame.time_base = 44_100, Fraction(1, 44_100)
            frame.pts = round(sound_from_s * 44_100)
            file.mux(audio.encode(frame) + audio.encode())
    return str(path)
