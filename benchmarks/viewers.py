"""Real viewers on real sockets, with every byte checked.

    python benchmarks/viewers.py benchmarks/cities/lantern-bay.json            # starts and stops its own run
    python benchmarks/viewers.py MESH --url http://HOST:8800 --seed 2          # joins one, from any machine

The run must show the built-in picture. Every copy of a picture is compared, byte for byte, with every other
copy at the same number of layers, whichever relay sent it; afterwards one copy is decoded and compared with
the source. Exits 1 if a byte was wrong or a viewer was lost.

For a crowd too large for one machine, run this on each relay machine with `--cluster`, `--group` and `--log`,
and give the logs to viewer_logs.py.
"""

import argparse
import asyncio
import hashlib
import io
import json
import multiprocessing
import random
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote, urljoin, urlsplit

import av
import numpy as np
import psutil

from lanterncast.model.mesh import load_mesh
from lanterncast.net.config import load_cluster
from lanterncast.video import vp9, webm
from lanterncast.video.pattern import Pattern, read_tick
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import picture_size

CLUSTER = bytes.fromhex("1f43b675")
CLUSTER_HEAD_BYTES, TIMESTAMP, VIDEO_TRACK = 12, 0xE7, 0x81
LEAST_PSNR_DB = 20
FREEZE_S, GIVE_UP_S, RETRY_S = 0.25, 5, 0.5
NEXT_RUN_MS = 10**9
"""Added to a viewer's times when they begin again, so that two runs' pictures are not compared."""


class Seen(NamedTuple):
    block: bytes
    tick: int
    layers: int
    keyframe: bool
    video: bytes


@dataclass
class Tally:
    seen: dict[tuple[int, bytes], Seen] = field(default_factory=dict)
    """By the cluster's time and the block's first bytes, which hold its size and its own time."""
    sounds: dict[tuple[int, bytes], bytes] = field(default_factory=dict)
    headers: set[bytes] = field(default_factory=set)
    steps: set[tuple[int, int]] = field(default_factory=set)
    """Where a viewer went from one tick to a later one than the next, without a keyframe."""
    first_picture_s: list[float] = field(default_factory=list)
    freezes: Counter = field(default_factory=Counter)
    """Viewers by access point, Unix time of their last picture, and seconds until the next or the end."""
    counts: Counter = field(default_factory=Counter)
    faults: Counter = field(default_factory=Counter)


def read_block(block, cluster_ms):
    time_ms = cluster_ms + int.from_bytes(block[6:8], "big")
    tick, video = round(time_ms * PICTURES_PER_S / 1000), block[9:]
    layers = (video[0] & 7) + 1 if vp9.is_repeat(video) else len(vp9.split_superframe(video))
    return Seen(block, tick, layers, block[8] >= 0x80, video)


class Viewer(asyncio.Protocol):
    def __init__(self, tally, place, layers):
        self.tally, self.place, self.layers, self.started_s = tally, place, layers, time.monotonic()
        self.transport, self.shown_s, self.shown_ms, self.offset_ms = None, None, 0, 0

    def connection_made(self, transport):
        self.transport, self.connected_s = transport, time.time()
        self.answer = asyncio.get_running_loop().create_future()
        self.buffer, self.last, self.in_clusters, self.cluster_ms = b"", None, False, 0

    def data_received(self, data):
        self.buffer += data
        if not self.answer.done():
            if b"\r\n\r\n" not in self.buffer:
                return
            head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
            self.answer.set_result(head.decode())
        if not self.in_clusters:
            if (at := self.buffer.find(CLUSTER)) < 0:
                return
            self.tally.headers.add(self.buffer[:at])
            self.buffer, self.in_clusters = self.buffer[at:], True
        buffer, at = self.buffer, 0
        while True:
            start = at + CLUSTER_HEAD_BYTES * buffer.startswith(CLUSTER, at)
            end = start + 5 + (int.from_bytes(buffer[start + 1 : start + 5], "big") & 0x0FFFFFFF)
            if len(buffer) < end:
                break
            element, at = buffer[start:end], end
            if element[0] == TIMESTAMP:
                self.cluster_ms = int.from_bytes(element[5:], "big") + self.offset_ms
                if self.cluster_ms < self.shown_ms - 1000 * GIVE_UP_S:
                    self.offset_ms, self.cluster_ms = (
                        self.offset_ms + NEXT_RUN_MS,
                        self.cluster_ms + NEXT_RUN_MS,
                    )
                self.shown_ms = self.cluster_ms
            elif element[5] == VIDEO_TRACK:
                self.check(element)
            elif self.tally.sounds.setdefault((self.cluster_ms, element[5:8]), element) != element:
                self.tally.faults["copies differ"] += 1
        self.buffer = buffer[at:]

    def check(self, block):
        tally, last, key = self.tally, self.last, (self.cluster_ms, block[:9])
        if (seen := tally.seen.get(key)) is None:
            seen = tally.seen[key] = read_block(block, self.cluster_ms)
        elif seen.block != block:
            tally.faults["copies differ"] += 1
        if self.shown_s is None:
            tally.first_picture_s.append(time.monotonic() - self.started_s)
        elif last and seen.tick != last.tick + 1:
            tally.counts["breaks"] += 1
            if not seen.keyframe:
                tally.steps.add((last.tick, seen.tick))
        if seen.layers > (self.layers if seen.keyframe else last.layers if last else 0):
            tally.faults["layers rose without a keyframe, or past the ask"] += 1
        tally.counts["bytes"] += len(block)
        tally.counts[seen.layers] += 1
        tally.counts["pictures"] += 1
        tally.counts["repeats"] += vp9.is_repeat(seen.video)
        self.last = seen
        self.end_freeze()

    def end_freeze(self):
        shown_s, self.shown_s = self.shown_s, time.time()
        if shown_s and self.shown_s - shown_s > FREEZE_S:
            self.tally.freezes[self.place, round(shown_s, 2), round(self.shown_s - shown_s, 2)] += 1

    def connection_lost(self, error):
        if not self.answer.done():
            self.answer.set_result("")


async def connect(viewer, url):
    """Returns the address that it was sent on to, and the status line from there."""
    for _ in range(3):
        parts = urlsplit(url)
        connecting = asyncio.get_running_loop().create_connection(lambda: viewer, parts.hostname, parts.port)
        await asyncio.wait_for(connecting, RETRY_S if viewer.shown_s else None)
        request = f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n\r\n"
        viewer.transport.write(request.encode())
        status, *lines = (await asyncio.wait_for(viewer.answer, 30)).split("\r\n")
        if " 30" not in status:
            break
        viewer.transport.abort()
        url = urljoin(url, next(line[9:].strip() for line in lines if line.lower().startswith("location:")))
    return url, status


async def watch(tally, url, layers, delay_s, until_s, come_back):
    await asyncio.sleep(delay_s)
    viewer, status = Viewer(tally, unquote(urlsplit(url).path.rpartition("/")[2]), layers), ""
    while time.monotonic() < until_s:
        try:
            url, status = await connect(viewer, url)
        except OSError as error:
            if not come_back:
                tally.faults[f"could not connect: {error.strerror or 'timed out'}"] += 1
                return
            await asyncio.sleep(RETRY_S)
            continue
        while (left_s := until_s - time.monotonic()) > 0:
            await asyncio.sleep(min(left_s, RETRY_S) if come_back else left_s)
            silent_s = time.time() - max(viewer.shown_s or 0, viewer.connected_s)
            if come_back and (viewer.transport.is_closing() or silent_s > GIVE_UP_S):
                tally.counts["reconnections"] += 1
                viewer.transport.abort()
                break
    if viewer.shown_s is None or viewer.transport.is_closing():
        tally.faults[f"{'dropped' if viewer.shown_s else 'no picture'} after {status!r}"] += 1
    if viewer.transport:
        viewer.end_freeze()
        viewer.transport.abort()


def watch_all(viewers, seconds, come_back=False):
    async def crowd():
        until_s = time.monotonic() + seconds
        await asyncio.gather(*(watch(tally, *viewer, until_s, come_back) for viewer in viewers))

    tally = Tally()
    asyncio.run(crowd())
    tally.counts["cpu_s"] = time.process_time()
    return tally


def draw_viewers(mesh, url, args):
    """`busiest` at one access point, and the rest in a long tail by Zipf's law."""
    chance, joined = random.Random(args.seed), mesh.hops()
    relays = {point.id: point.relay for point in mesh.access_points if point.relay in joined}
    points = list(relays)
    chance.shuffle(points)
    busiest = min(args.busiest, args.viewers)
    weights = [1 / (rank + 3) for rank in range(len(points) - 1)]
    places = [points[0]] * busiest + chance.choices(points[1:], weights, k=args.viewers - busiest)
    viewers, cluster = [], args.cluster and load_cluster(args.cluster)
    for place in places:
        layers = args.layers or chance.randint(1, len(mesh.layers))
        address = f"{url}/watch/{quote(place, safe='')}?layers={layers}"
        viewer, relay = (address, layers, chance.uniform(0, args.ramp)), relays[place]
        if not cluster or cluster.group_of(relay) == args.group:
            viewers.append(viewer)
    return viewers, len({address.partition("?")[0] for address, _, _ in viewers})


def compare_with_source(mesh, tallies, faults, decode=True):
    """Returns how many distinct pictures were decoded."""
    pictures = {}
    for seen in (seen for tally in tallies for seen in tally.seen.values()):
        if pictures.setdefault((seen.tick, seen.layers), seen).block != seen.block:
            faults["copies differ"] += 1
    sounds = {}
    for key, block in (sound for tally in tallies for sound in tally.sounds.items()):
        if sounds.setdefault(key, block) != block:
            faults["copies differ"] += 1
    ticks = sorted({tick for tick, _ in pictures})
    for before, after in set().union(*(tally.steps for tally in tallies)):
        if after <= before or any(before < tick < after for tick in ticks):
            faults["a picture was left out between keyframes"] += 1
    for header in set().union(*(tally.headers for tally in tallies)):
        with av.open(io.BytesIO(header + webm.cluster(0) + next(iter(pictures.values())).block)) as file:
            if file.streams.video[0].codec_context.name != "vp9":
                faults["bad header"] += 1
    size, top, decoded = picture_size(mesh.layers), len(mesh.layers), 0
    pattern = Pattern(size)
    for layers in range(1, top + 1) if decode else ():
        decoder, loop_ticks = av.CodecContext.create("vp9", "r"), 0
        for tick in ticks:
            seen = next(filter(None, (pictures.get((tick, n)) for n in range(layers, top + 1))), None)
            frames = []
            with suppress(av.FFmpegError):  # a higher picture's hidden layers only keep the decoder in step
                if seen:
                    frames = decoder.decode(
                        av.Packet(vp9.join_superframe(vp9.split_superframe(seen.video)[:layers]))
                    )
            if seen and seen.layers == layers:
                decoded += 1
                shown = read_tick(frames[0].to_ndarray()[: size.height]) if frames else -1
                loop_ticks = tick - shown if seen.keyframe else loop_ticks  # not 0 in a replay
                due = tick - loop_ticks - vp9.is_repeat(seen.video)
                if not frames or shown != due or psnr(frames[0], pattern.draw(shown)) < LEAST_PSNR_DB:
                    faults["a picture is not the source's"] += 1
    return decoded


def write_log(path, tallies, figures):
    seen = (seen for tally in tallies for seen in tally.seen.values())
    digests = {f"{s.tick} {s.layers}": hashlib.blake2b(s.block, digest_size=8).hexdigest() for s in seen}
    freezes = [[*freeze, viewers] for tally in tallies for freeze, viewers in tally.freezes.items()]
    path.write_text(json.dumps(figures | {"digests": digests, "freezes": freezes}))


def psnr(frame, source):
    scaled = av.VideoFrame.from_ndarray(source, "yuv420p").reformat(frame.width, frame.height)
    return 10 * np.log10(255**2 / np.mean((frame.to_ndarray().astype(np.float32) - scaled.to_ndarray()) ** 2))


@contextmanager
def own_run(args, frame_ms, figures):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "lanterncast", "run", args.mesh, "--out", f"{folder}/record"]
        command += ["--port", str(port), "--encoding", args.encoding]
        with subprocess.Popen(command, stdout=sys.stderr) as run:
            try:
                while not status(url).get("ready"):
                    if run.poll() is not None:
                        sys.exit("the run did not start")
                    time.sleep(0.5)
                cpu_s, frame, started_s = cpu_seconds(run), status(url)["frame"], time.monotonic()
                yield url
                air_s = (status(url)["frame"] - frame) * frame_ms / 1000
                figures["real_time_factor_while_watched"] = round(air_s / (time.monotonic() - started_s), 3)
                spent = (cpu_seconds(run) - cpu_s).most_common()
                figures["cluster_cpu_s_per_air_s"] = round(sum(s for _, s in spent) / air_s, 1)
                figures["of_which"] = {kind: round(s / air_s, 1) for kind, s in spent[:6]}
                figures["pss_gb"] = round(sum(p.memory_full_info().pss for p in processes(run)) / 1e9, 2)
            finally:
                run.send_signal(signal.SIGINT)
        report = json.loads(Path(folder, "record", "report.json").read_text())
        figures |= {key: report[key] for key in ("real_time_factor", "longest_outage_s", "collisions")}


def status(url):
    with suppress(OSError), urllib.request.urlopen(f"{url}/status", timeout=10) as answer:
        return json.load(answer)
    return {}


def processes(run):
    launcher = psutil.Process(run.pid)
    return [launcher, *launcher.children(recursive=True)]


def cpu_seconds(run):
    """By the first word of each process's name."""
    spent = Counter()
    for process in processes(run):
        spent[process.name().removeprefix("lc ").split()[0].partition(":")[0]] += sum(process.cpu_times()[:2])
    return spent


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mesh")
    parser.add_argument("--url", help="of a run of this mesh; without it, one is started")
    parser.add_argument("--viewers", type=int, default=4000)
    parser.add_argument("--busiest", type=int, default=300, help="viewers at the most crowded access point")
    parser.add_argument("--layers", type=int, help="that every viewer asks for (default: drawn evenly)")
    parser.add_argument("--ramp", type=float, default=10, help="seconds over which the viewers arrive")
    parser.add_argument("--seconds", type=float, default=30, help="for which all of them then watch")
    parser.add_argument("--until", type=float, help="instead, the scenario's time at which they leave")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--encoding", choices=("live", "replay"), default="live")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--come-back", action="store_true", help="viewers reconnect, as the page does")
    parser.add_argument("--cluster", type=Path, help="with --group: only that group's share of the viewers")
    parser.add_argument("--group", type=int, default=0)
    parser.add_argument("--no-decode", action="store_true", help="leave that to another log's machine")
    parser.add_argument("--log", type=Path, help="write each freeze, and a digest of each picture, here")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mesh, figures = load_mesh(args.mesh), {}
    with (
        nullcontext(args.url.rstrip("/")) if args.url else own_run(args, mesh.radio.frame_ms, figures) as url
    ):
        viewers, places = draw_viewers(mesh, url, args)
        if args.until:
            now = status(url)
            args.seconds = (
                args.until - (now["frame"] - now["first_frame"]) * mesh.radio.frame_ms / 1000 - args.ramp
            )
        shares = [
            (viewers[at :: args.processes], args.ramp + args.seconds, args.come_back)
            for at in range(args.processes)
        ]
        with multiprocessing.Pool(args.processes) as pool:
            tallies = pool.starmap(watch_all, shares, chunksize=1)
    counts = sum((tally.counts for tally in tallies), Counter())
    faults = sum((tally.faults for tally in tallies), Counter())
    waits_s = [wait for tally in tallies for wait in tally.first_picture_s] or [float("nan")]
    figures |= {
        "viewers": len(viewers),
        "access_points": places,
        "first_picture_s": {f"p{at}": round(float(np.percentile(waits_s, at)), 3) for at in (50, 99, 100)},
        "gigabytes_checked": round(counts["bytes"] / 1e9, 2),
        "pictures_by_layers": [counts[layers] for layers in range(1, len(mesh.layers) + 1)],
        "share_repeated_by_encoder": round(counts["repeats"] / max(counts["pictures"], 1), 3),
        "breaks": counts["breaks"],
        "longest_freeze_s": max((s for tally in tallies for _, _, s in tally.freezes), default=0),
        "reconnections": counts["reconnections"],
        "generator_cpu_s": round(counts["cpu_s"], 1),
        "distinct_pictures_decoded": compare_with_source(mesh, tallies, faults, not args.no_decode),
        "faults": faults,
    }
    print(json.dumps(figures, indent=1))
    if args.log:
        write_log(args.log, tallies, figures)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
