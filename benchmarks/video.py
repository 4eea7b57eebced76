"""The encoder, the head-end's queues and the reassembler, on the built-in picture or on your own files.

python benchmarks/video.py [FILE ...]

`picture_quality.py` says what the pictures look like.
"""

import argparse
import time
from contextlib import closing

import numpy as np

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import (
    DELAY_S,
    PICTURES_PER_S,
    EncodedPicture,
    budget_bytes_per_s,
    tick_at,
)
from lanterncast.video.stream.reassembly import Reassembler

RADIO, LAYERS = Radio(), DEFAULT_LAYERS
NUMBERS = range(1, len(LAYERS) + 1)


def packetize(shots):
    """Each frame's packets, and the longest that a picture waited in each layer's queue."""
    packetizer, frames, waits = Packetizer(RADIO, LAYERS, 0), [], dict.fromkeys(NUMBERS, 0)
    for frame in range(RADIO.frames(len(shots) / PICTURES_PER_S + 0.5)):
        if tick_at(RADIO, frame - 1) < (tick := tick_at(RADIO, frame)) < len(shots):
            packetizer.add(EncodedPicture(tick, frame, *shots[tick]))
        frames.append(packetizer.take(frame))
        for row in packetizer.rows:
            waits[row.layer] = max(waits[row.layer], round((frame - row.frame) * RADIO.frame_ms))
        packetizer.rows.clear()
    return frames, list(waits.values())


def runs_of(frames):
    """As a radio hands packets over: end to end, up to each that is not full."""
    runs, goes_on = [], None
    for layer, seq, payload in sorted(packet for frame in frames for packet in frame):
        if layer == goes_on:
            runs[-1][2] += payload
        else:
            runs.append([layer, seq, payload])
        goes_on = layer if len(payload) == RADIO.payload_bytes else None
    return runs


def reassemble(frames, batch_frames):
    """Microseconds a packet, and the pictures handed over with all their layers."""
    ends = range(batch_frames, len(frames) + RADIO.frames(DELAY_S), batch_frames)
    batches = [(end, runs_of(frames[end - batch_frames : end])) for end in ends]

    def run(on_picture):
        relay, started_s = (
            Reassembler(RADIO, len(LAYERS), DELAY_S, batch_frames, batch_frames),
            time.process_time(),
        )
        relay.on_picture = on_picture
        relay.playout.launch()
        for frame, batch in batches:
            for layer, seq, payloads in batch:
                relay.push(layer, seq, payloads)
            relay.poll(frame)
        return time.process_time() - started_s

    pictures = []
    run(pictures.append)
    return np.median([run(None) for _ in range(21)]) * 1e6 / sum(map(len, frames)), pictures


def measure(video, seconds):
    with closing(open_studio(RADIO, LAYERS, video, replay=False)) as studio:
        wall_s, cpu_s = time.monotonic(), time.process_time()
        shots = [shot.result() for shot in list(map(studio.begin, range(seconds * PICTURES_PER_S)))]
        wall_s, cpu_s = time.monotonic() - wall_s, time.process_time() - cpu_s
    frames, waits_ms = packetize(shots)
    (each_frame_us, pictures), (batched_us, _) = reassemble(frames, 1), reassemble(frames, 8)
    if [picture.layers() for picture in pictures] != [shot.layers for shot in shots]:
        print("SOME LAYERS WERE LEFT OUT OR CHANGED")
    sizes = np.sum([[len(layer) for layer in shot.layers] for shot in shots], axis=0)
    shares = sizes / seconds / [budget_bytes_per_s(RADIO, layer) for layer in LAYERS]
    print(video or "the built-in picture")
    print(f"  encoder: {len(shots) / wall_s:.0f} pictures a second; {cpu_s / seconds:.1f} cores at live pace")
    print(f"  share of each layer's budget: {shares.round(2).tolist()}")
    print(f"  longest wait in each queue, ms: {waits_ms}")
    print(f"  reassembly, µs a packet: {each_frame_us:.2f} frame by frame, {batched_us:.2f} in batches of 8")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*")
    parser.add_argument("--seconds", type=int, default=10)
    args = parser.parse_args()
    for name in args.files or [None]:
        measure(name, args.seconds)
