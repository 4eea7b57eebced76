"""Real viewers on real sockets, with every byte checked.

    python -m benchmarks.viewers benchmarks/cities/lantern-bay.json            # starts and stops its own run
    python -m benchmarks.viewers MESH --url http://HOST:8800 --seed 2          # joins one, from any machine

The run must show the built-in picture. Every copy of a picture is compared, byte for byte, with every other
copy at the same number of layers, whichever relay sent it; afterwards one copy is decoded and compared with
the source. Exits 1 if a byte was wrong or a viewer was lost.

For a crowd too large for one machine, run this on each relay machine with `--cluster`, `--group` and `--log`,
and give the logs to viewer_logs.py.
"""

import argparse
import hashlib
import io
import json
import math
import multiprocessing
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from bisect import bisect_right
from collections import Counter
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from urllib.parse import quote

import av
import numpy as np
import psutil

from benchmarks.viewer_crowd import GIVE_UP_S, watch_all
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Address, load_cluster
from lanterncast.protocol.net.connections import bind
from lanterncast.video.sources.pattern import Pattern, read_tick
from lanterncast.video.stream import vp9, webm
from lanterncast.video.stream.sizes import picture_size

LEAST_PSNR_DB = 20


def draw_viewers(mesh, urls, args):
    """`busiest` at one access point, and the rest in a long tail by Zipf's law."""
    chance, joined = random.Random(args.seed), mesh.hops()
    relays = {point.id: point.relay for point in mesh.access_points if point.relay in joined}
    points = list(relays)
    chance.shuffle(points)
    busiest = min(args.busiest, args.viewers)
    weights = [1 / (rank + 3) for rank in range(len(points) - 1)]
    places = [points[0]] * busiest + chance.choices(points[1:], weights, k=args.viewers - busiest)
    on_time = len(places) - args.latecomers
    viewers, cluster = [], args.cluster and load_cluster(args.cluster).placed(mesh)
    for number, place in enumerate(places):
        layers = args.layers or chance.randint(1, len(mesh.layers))
        addresses = [f"{url}/watch/{quote(place, safe='')}?layers={layers}" for url in urls]
        span_s = (0, args.ramp) if number < on_time else (args.ramp, args.ramp + args.seconds - GIVE_UP_S)
        viewer, relay = (addresses, layers, chance.uniform(*span_s)), relays[place]
        if not cluster or cluster.group_of(relay) == args.group:
            viewers.append(viewer)
    return viewers, len({addresses[0].partition("?")[0] for addresses, _, _ in viewers})


def compare_with_source(mesh, tallies, faults, decode_every=1):
    """Decodes one in so many groups of pictures, or none for 0. Returns the count of distinct pictures."""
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
    keyframes = sorted({seen.tick for seen in pictures.values() if seen.keyframe})
    ticks = [tick for tick in ticks if decode_every and not bisect_right(keyframes, tick) % decode_every]
    for layers in range(1, top + 1):
        decoder, loop_ticks = av.CodecContext.create("vp9", "r"), 0
        for tick in ticks:
            seen = next(filter(None, (pictures.get((tick, n)) for n in range(layers, top + 1))), None)
            frames = []
            with suppress(av.FFmpegError):  # a higher picture only keeps the decoder in step
                frames = decoder.decode(av.Packet(seen.video)) if seen else []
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
    waits = [
        (viewer.place, round(viewer.asked_s, 2), round((viewer.first_s or math.inf) - viewer.asked_s, 2))
        for tally in tallies
        for viewer in tally.viewers
    ]
    arrivals = [(tick, round(at_s, 3)) for tally in tallies for tick, at_s in tally.arrivals_s.items()]
    notes = {"digests": digests, "freezes": freezes, "waits": waits, "arrivals": arrivals}
    path.write_text(json.dumps(figures | notes))


def psnr(frame, source):
    scaled = av.VideoFrame.from_ndarray(source, "yuv420p").reformat(frame.width, frame.height)
    return 10 * np.log10(255**2 / np.mean((frame.to_ndarray().astype(np.float32) - scaled.to_ndarray()) ** 2))


@contextmanager
def own_run(args, frame_ms, figures):
    with bind(Address(LOOPBACK, 0)) as held, tempfile.TemporaryDirectory() as folder:
        port = held.getsockname()[1]  # If it were let go, another run could take it for a shard.
        url = f"http://{LOOPBACK}:{port}"
        command = [sys.executable, "-m", "lanterncast", "run", args.mesh, "--out", f"{folder}/record"]
        command += ["--port", str(port), "--encoding", args.encoding]
        with subprocess.Popen(command, stdout=sys.stderr) as run:
            try:
                while not status(url).get("ready"):
                    if run.poll() is not None:
                        sys.exit("the run did not start")
                    time.sleep(0.5)
                cpu_s, frame, started_s = cpu_seconds(run), status(url)["frame"], time.monotonic()
                yield [url]
                air_s = (status(url)["frame"] - frame) * frame_ms / 1000
                figures["real_time_factor_while_watched"] = round(air_s / (time.monotonic() - started_s), 3)
                spent = (cpu_seconds(run) - cpu_s).most_common()
                figures["cluster_cpu_s_per_air_s"] = round(sum(s for _, s in spent) / air_s, 1)
                figures["of_which"] = {kind: round(s / air_s, 1) for kind, s in spent[:8]}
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
    parser.add_argument("--url", nargs="+", help="front ports of a run of this mesh; without, one is started")
    parser.add_argument("--viewers", type=int, default=4000)
    parser.add_argument("--busiest", type=int, default=300, help="viewers at the most crowded access point")
    parser.add_argument("--layers", type=int, help="that every viewer asks for (default: drawn evenly)")
    parser.add_argument("--ramp", type=float, default=10, help="seconds over which the viewers arrive")
    parser.add_argument("--latecomers", type=int, default=0, help="so many of them arrive later, one by one")
    parser.add_argument("--seconds", type=float, default=30, help="for which all of them then watch")
    parser.add_argument("--until", type=float, help="instead, the scenario's time at which they leave")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--encoding", choices=("live", "replay"), default="live")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--come-back", action="store_true", help="viewers try the front port every second")
    parser.add_argument("--cluster", type=Path, help="with --group: only that group's share of the viewers")
    parser.add_argument("--group", type=int, default=0)
    parser.add_argument("--no-decode", action="store_true", help="leave that to another log's machine")
    parser.add_argument("--log", type=Path, help="write each freeze, and a digest of each picture, here")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mesh, figures = load_mesh(args.mesh), {}
    with nullcontext(args.url) if args.url else own_run(args, mesh.radio.frame_ms, figures) as urls:
        urls = [url.rstrip("/") for url in urls]
        if args.until:
            now = status(urls[0])
            args.seconds = (
                args.until - (now["frame"] - now["first_frame"]) * mesh.radio.frame_ms / 1000 - args.ramp
            )
        viewers, places = draw_viewers(mesh, urls, args)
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
        "viewers_frozen_over_1_s": counts["viewers frozen for over 1 s"],
        "gaps_over_0.25_s": sum(sum(tally.freezes.values()) for tally in tallies),
        "reconnections": counts["reconnections"],
        "generator_cpu_s": round(counts["cpu_s"], 1),
        "distinct_pictures_decoded": compare_with_source(mesh, tallies, faults, int(not args.no_decode)),
        "faults": faults,
    }
    print(json.dumps(figures, indent=1))
    if args.log:
        write_log(args.log, tallies, figures)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
