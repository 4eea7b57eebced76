"""What viewers cost one relay and its viewer server: the time to answer the radio, CPU and memory.

    python -m benchmarks.viewers_one_relay

The relay is a reassembler and the real line, fed five layers at live pace. Every byte is checked. Viewers ask
for 1 to 5 layers in equal shares. With --stalled, so many more ask for all and never read. With --relays 40,
the viewers are spread over as many as one server has in a city, and those sleep as listeners do.
"""

import argparse
import asyncio
import multiprocessing
import resource
import secrets
import select
import socket
import time
from collections import Counter, deque
from functools import partial
from itertools import chain
from types import SimpleNamespace

import numpy as np
import psutil

from benchmarks.viewer_crowd import watch_all
from benchmarks.viewers import compare_with_source
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.nodes.relay.viewers.line import Poller, ViewerLine
from lanterncast.nodes.relay.viewers.process import Post, serve_viewers
from lanterncast.protocol.mac.radio import MAX_ORDER_FRAMES
from lanterncast.protocol.messages.signing import public_key, signature_of
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import connect_near
from lanterncast.system.garbage import collect_in_short_pauses
from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, tick_at
from lanterncast.video.stream.reassembly import Reassembler
from lanterncast.video.stream.signatures import Signer

RADIO, RAMP_S, GENERATORS = Radio(), 2, 4
DELAY_S = 1
"""It is over within the ramp, and its length costs a server nothing."""
SECRET, KEY = secrets.token_hex(), secrets.token_bytes()


def post(number):
    return Post(Address("benchmark", number), ["ap"])


def server(listeners):
    collect_in_short_pauses()
    asyncio.run(
        serve_viewers([*map(post, range(len(listeners)))], listeners, DEFAULT_LAYERS, SECRET, public_key(KEY))
    )


def relay(number, nap):
    """Gives what to call with the packets since the last call."""
    pictures, lines = Reassembler(RADIO, len(DEFAULT_LAYERS), DELAY_S, nap, nap), []
    pictures.playout.launch()
    upstream = SimpleNamespace(pictures=pictures, ask_state=lambda _: "granted")
    connect = partial(connect_near, post(number).address, SECRET)
    line = ViewerLine(upstream, "run", 1, connect, Poller(lines.append, lines.remove), lambda *_: None)

    def wake(frame, packets, answer):
        for packet in packets:
            pictures.push(*packet)
        pictures.poll(frame)
        answer()
        line.tend()
        if select.select(lines, [], [], 0)[0]:
            line.read()

    return wake


def relays(radio, count):
    recent = deque(maxlen=MAX_ORDER_FRAMES if count > 1 else 1)
    wakes = [relay(number, recent.maxlen) for number in range(count)]
    while True:
        frame, packets = radio.recv()
        recent.append(packets)
        for turn, wake in enumerate(wakes[frame % recent.maxlen :: recent.maxlen] or [None]):
            answer = (lambda: None) if turn else partial(radio.send, frame)
            wake(frame, chain(*recent), answer) if wake else answer()


def stall(address):
    peer = socket.socket()
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    peer.connect(address)
    peer.sendall(b"GET /watch/ap HTTP/1.0\r\n\r\n")
    return peer


def measure(studio, viewers, relay_count, stalled, seconds):
    radio, far_end = multiprocessing.Pipe()
    listeners = [socket.create_server(("127.0.0.1", 0), backlog=4096) for _ in range(relay_count)]
    process = multiprocessing.Process(target=server, args=(listeners,), daemon=True)
    process.start()
    (
        relays_process := multiprocessing.Process(target=relays, args=(far_end, relay_count), daemon=True)
    ).start()
    urls = [f"http://127.0.0.1:{listener.getsockname()[1]}/watch/ap" for listener in listeners]
    asks = [1 + at // relay_count % len(DEFAULT_LAYERS) for at in range(viewers)]
    crowd = [
        ([f"{urls[at % relay_count]}?layers={layers}"], layers, RAMP_S * at / viewers)
        for at, layers in enumerate(asks)
    ]
    usage, memory_mb = psutil.Process(process.pid), []
    packetizer, waits_ms = Packetizer(RADIO, DEFAULT_LAYERS, 0), []
    signer = Signer(lambda words: signature_of(words, KEY))
    with multiprocessing.Pool(GENERATORS) as pool:
        shares = [(crowd[at::GENERATORS], RAMP_S + seconds) for at in range(GENERATORS)]
        watching = pool.starmap_async(watch_all, shares, 1)
        peers, started_s = [], time.monotonic()
        for frame in range(RADIO.frames(RAMP_S + seconds)):
            if (tick := tick_at(RADIO, frame)) > tick_at(RADIO, frame - 1):
                packetizer.add(signer.signed(EncodedPicture(tick, frame, *studio.shoot(tick))))
            if frame == RADIO.frames(RAMP_S + 1):
                arriving_s = sum(usage.cpu_times()[:2])
            if frame % 10 == 0:
                memory_mb.append(usage.memory_info().rss / 1e6)
            if frame > 100 and len(peers) < stalled:
                peers += [stall(listeners[0].getsockname()) for _ in range(5)]
            time.sleep(max(0, started_s + frame / 100 - time.monotonic()))
            sent_s = time.monotonic()
            radio.send((frame, packetizer.take(frame)))
            radio.recv()
            waits_ms.append(1000 * (time.monotonic() - sent_s))
        cores = (sum(usage.cpu_times()[:2]) - arriving_s) / (seconds - 1)
        tallies = watching.get()
    process.kill()
    relays_process.kill()
    faults = sum((tally.faults for tally in tallies), Counter())
    compare_with_source(SimpleNamespace(layers=DEFAULT_LAYERS), tallies, faults)
    p50, p99, worst = np.percentile(waits_ms, [50, 99, 100])
    grown_mb, kept_mb = max(memory_mb) - memory_mb[9], memory_mb[-1] - memory_mb[9]
    figures = f"{p50:8.2f} {p99:8.2f} {worst:8.2f} {cores:7.3f} {grown_mb:9.0f} {kept_mb:7.0f}"
    gaps = sum(sum(tally.freezes.values()) for tally in tallies)
    print(f"{viewers:7} {figures} {gaps:17}  {dict(faults) or 'none'}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--viewers", type=int, nargs="+", default=[0, 1, 30, 300])
    parser.add_argument("--relays", type=int, default=1, help="that share the server and the viewers")
    parser.add_argument("--stalled", type=int, default=0, help="give --seconds 20 to see them dropped")
    parser.add_argument("--seconds", type=float, default=8)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print("viewers  answer ms: p50, p99, worst   cores  MB: peak, at end  gaps over 0.25 s  faults")
    for count in args.viewers:
        studio = open_studio(RADIO, DEFAULT_LAYERS, None, replay=True)
        measure(studio, count, args.relays, args.stalled, args.seconds)
