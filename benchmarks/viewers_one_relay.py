"""What viewers cost one relay: how long it takes to answer its radio, its CPU and its memory.

    python benchmarks/viewers_one_relay.py

The relay is a reassembler and the real viewer server, fed five layers at live pace. Every byte is checked.
Viewers ask for 1 to 5 layers in equal shares. With --stalled, so many more ask for all and never read.
"""

import argparse
import multiprocessing
import resource
import socket
import time
from collections import Counter
from types import SimpleNamespace

import numpy as np
import psutil
from viewers import compare_with_source, watch_all

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.relay.viewers.server import ViewerServer
from lanterncast.video.packets import Packetizer
from lanterncast.video.picture import EncodedPicture, tick_at
from lanterncast.video.reassembly import Reassembler
from lanterncast.video.studio import open_studio

RADIO, RAMP_S = Radio(), 2


def relay(radio, listener):
    pictures = Reassembler(RADIO, len(DEFAULT_LAYERS))
    upstream = SimpleNamespace(pictures=pictures, ask_state=lambda _: "granted")
    server = ViewerServer(upstream, ["ap"], lambda *_: None, DEFAULT_LAYERS)
    server.start(listener)
    while True:
        frame, packets = radio.recv()
        for layer, _, payload in packets:
            pictures.push(layer, [payload], frame)
        pictures.poll(frame)
        radio.send(frame)
        server.tend()


def stall(address):
    peer = socket.socket()
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    peer.connect(address)
    peer.sendall(b"GET /watch/ap HTTP/1.0\r\n\r\n")
    return peer


def measure(studio, viewers, stalled, seconds):
    radio, far_end = multiprocessing.Pipe()
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    process = multiprocessing.Process(target=relay, args=(far_end, listener), daemon=True)
    process.start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}/watch/ap"
    asks = [1 + at % len(DEFAULT_LAYERS) for at in range(viewers)]
    crowd = [(f"{url}?layers={layers}", layers, RAMP_S * at / viewers) for at, layers in enumerate(asks)]
    usage, memory_mb = psutil.Process(process.pid), []
    packetizer, waits_ms = Packetizer(RADIO, DEFAULT_LAYERS, 0), []
    with multiprocessing.Pool(2) as pool:
        watching = pool.starmap_async(watch_all, [(crowd[at::2], RAMP_S + seconds) for at in range(2)], 1)
        peers, started_s = [], time.monotonic()
        for frame in range(RADIO.frames(RAMP_S + seconds)):
            if (tick := tick_at(RADIO, frame)) > tick_at(RADIO, frame - 1):
                packetizer.add(EncodedPicture(tick, frame, *studio.shoot(tick)))
            if frame % 10 == 0:
                memory_mb.append(usage.memory_info().rss / 1e6)
            if frame > 100 and len(peers) < stalled:
                peers += [stall(listener.getsockname()) for _ in range(5)]
            time.sleep(max(0, started_s + frame / 100 - time.monotonic()))
            sent_s = time.monotonic()
            radio.send((frame, packetizer.take(frame)))
            radio.recv()
            waits_ms.append(1000 * (time.monotonic() - sent_s))
        tallies = watching.get()
    cores = sum(usage.cpu_times()[:2]) / (RAMP_S + seconds)
    process.kill()
    faults = sum((tally.faults for tally in tallies), Counter())
    compare_with_source(SimpleNamespace(layers=DEFAULT_LAYERS), tallies, faults)
    p50, p99, worst = np.percentile(waits_ms, [50, 99, 100])
    grown_mb, kept_mb = max(memory_mb) - memory_mb[9], memory_mb[-1] - memory_mb[9]
    figures = f"{p50:8.2f} {p99:8.2f} {worst:8.2f} {cores:7.3f} {grown_mb:9.0f} {kept_mb:7.0f}"
    print(f"{viewers:7} {figures}  {dict(faults) or 'none'}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--viewers", type=int, nargs="+", default=[0, 1, 30, 300])
    parser.add_argument("--stalled", type=int, default=0, help="give --seconds 20 to see them dropped")
    parser.add_argument("--seconds", type=float, default=8)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print("viewers  answer ms: p50, p99, worst   cores  MB: peak, at end  faults")
    for count in args.viewers:
        measure(open_studio(RADIO, DEFAULT_LAYERS, None, replay=True), count, args.stalled, args.seconds)
