"""What each number of layers looks like, by VMAF, and the bitrate at which plain live x264 looks as good.

python benchmarks/picture_quality.py [--ladder 1,2,2,4,3] [--behind N] [FILE ...]

x264 is one stream (veryfast, zerolatency, a keyframe a second). The first second is left out of every figure.
With --every 1 it scores every picture, and also gives the worst twentieth and the flicker: the mean change of
VMAF from one picture to the next.
"""

import argparse
import json
import tempfile
import time
from contextlib import closing, suppress
from fractions import Fraction

import av
import av.filter
import numpy as np

from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Radio
from lanterncast.video.encoding.studio import open_studio, prepare_studio
from lanterncast.video.sources.sources import open_source
from lanterncast.video.stream import slices, vp9
from lanterncast.video.stream.picture import PICTURES_PER_S, budget_bytes_per_s
from lanterncast.video.stream.sizes import picture_size

SIZE, TICK = picture_size(DEFAULT_LAYERS), Fraction(1, PICTURES_PER_S)
X264_KBPS = (250, 500, 1000, 2000, 3500, 5000, 8000)


def frames_of(pictures):
    for tick, picture in enumerate(pictures):
        frame = av.VideoFrame.from_ndarray(picture, "yuv420p")
        frame.pts, frame.time_base = tick, TICK
        yield frame


def vmaf(codec, packets, source, every):
    """Scoring every seventh picture makes all distances from a keyframe count alike."""
    decoder = av.CodecContext.create(codec, "r")
    decoder.thread_count = 1
    seen = (frame.to_ndarray() for packet in packets for frame in decoder.decode(av.Packet(packet)))
    with tempfile.NamedTemporaryFile() as log:
        compare(seen, source, log.name, every)
        rows = json.load(log)["frames"]
    return np.array([row["metrics"]["vmaf"] for row in rows if row["frameNum"] >= PICTURES_PER_S])


def compare(seen, source, path, every):
    """libvmaf writes its log when the graph is freed."""
    graph = av.filter.Graph()
    meter = graph.add("libvmaf", f"n_subsample={every}:log_fmt=json:log_path={path}")
    inputs = [graph.add_buffer(None, *SIZE, "yuv420p", time_base=TICK) for _ in range(2)]
    for index, node in enumerate(inputs):
        node.link_to(meter, 0, index)
    meter.link_to(graph.add("buffersink"))
    graph.configure()
    for pair in zip(frames_of(seen), frames_of(source), strict=True):
        for node, frame in zip(inputs, pair, strict=True):
            node.push(frame)
        with suppress(BlockingIOError):
            graph.pull()


def mbps(packets):
    return np.mean([len(packet) for packet in packets[PICTURES_PER_S:]]) * PICTURES_PER_S * 8e-6


def x264(source, kbps, every):
    coder = av.CodecContext.create("libx264", "w")
    coder.width, coder.height, coder.pix_fmt, coder.time_base, coder.framerate = (
        *SIZE,
        "yuv420p",
        TICK,
        1 / TICK,
    )
    coder.bit_rate, coder.gop_size, coder.thread_count = kbps * 1000, PICTURES_PER_S, 2
    coder.options = {"preset": "veryfast", "tune": "zerolatency", "sc_threshold": "0"}
    coder.options |= {"maxrate": f"{kbps}k", "bufsize": f"{kbps // 3}k"}
    packets = [bytes(packet) for frame in frames_of(source) for packet in coder.encode(frame)]
    return vmaf("h264", packets, source, every).mean(), mbps(packets)


def measure(video, args):
    ticks = range(args.seconds * PICTURES_PER_S)
    with closing(open_source(video, SIZE)) as file:
        source = [file.moment(tick).picture for tick in ticks]
    prepare_studio(Radio(), DEFAULT_LAYERS, video, args.replay)
    with closing(open_studio(Radio(), DEFAULT_LAYERS, video, args.replay)) as studio:
        cpu_s = time.process_time()
        shots = [shot.result() for shot in [studio.begin(tick, args.ladder, args.behind) for tick in ticks]]
        cores = (time.process_time() - cpu_s) / args.seconds
    counts = range(1, len(args.ladder) + 1)
    rates = [mbps([shot.layers[count - 1] for shot in shots]) for count in counts]
    budgets = [budget_bytes_per_s(Radio(), Layer(1, slots)) * 8e-6 for slots in args.ladder]
    streams = [[slices.playable(shot.layers[:count]).video for shot in shots] for count in counts]
    each = [vmaf("vp9", stream, source, args.every) for stream in streams]
    scores = np.mean(each, axis=1)
    passes = [np.mean([len(vp9.split_superframe(packet)) for packet in stream]) for stream in streams]
    print(f"{video or 'the built-in picture'}: {cores:.1f} cores, reading the source included")
    print("  share of slots", np.divide(rates, budgets).round(2))
    print("  Mbps          ", np.cumsum(rates).round(2))
    print("  VMAF          ", scores.round(2))
    print("  Msamples/s    ", np.multiply(passes, SIZE.width * SIZE.height * PICTURES_PER_S / 1e6).round())
    if args.every == 1:
        print("  worst 5%      ", np.percentile(each, 5, axis=1).round(1))
        print("  flicker       ", np.abs(np.diff(each)).mean(axis=1).round(1))
    if args.x264:
        anchor_scores, anchor_rates = zip(
            *(x264(source, kbps, args.every) for kbps in X264_KBPS), strict=True
        )
        print(
            "  x264's VMAF   ",
            np.interp(np.log(np.cumsum(rates)), np.log(anchor_rates), anchor_scores).round(1),
        )
        print("  as x264 at    ", np.exp(np.interp(scores, anchor_scores, np.log(anchor_rates))).round(2))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", nargs="*")
    parser.add_argument("--seconds", type=int, default=9)
    whole = tuple(layer.slots for layer in DEFAULT_LAYERS)
    parser.add_argument("--ladder", type=lambda text: tuple(map(int, text.split(","))), default=whole)
    parser.add_argument("--behind", type=int, default=0, help="4 encodes quickly; 5 also repeats pictures")
    parser.add_argument("--every", type=int, default=7)
    parser.add_argument("--replay", action="store_true")
    parser.add_argument("--no-x264", dest="x264", action="store_false")
    arguments = parser.parse_args()
    for name in arguments.files or [None]:
        measure(name, arguments)
