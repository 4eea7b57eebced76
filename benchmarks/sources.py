"""Fails a real ffmpeg sender in each way, and times the change-over by the clock of a viewer on /watch.

    python benchmarks/sources.py benchmarks/cities/old-town.json --main srt --rounds 3

The run has a main and a backup sender and a slate, each marked by its colour. The viewer never reconnects.
"""

import argparse
import json
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

import av
import numpy as np

from lanterncast.model.mesh_file import load_mesh

KEY = "a-key-for-the-benchmark"
COLOURS = {"main": "red", "backup": "blue", "slate": "lime"}
FREEZES_AFTER_S = 12
PATIENCE_S = 60


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def address(scheme):
    place = f"{scheme}://127.0.0.1:{free_port()}"
    return f"{place}/live/{KEY}" if scheme == "rtmp" else f"{place}?passphrase={KEY}"


def ffmpeg(*words):
    return subprocess.Popen(["ffmpeg", "-v", "fatal", *map(str, words)], stdin=subprocess.DEVNULL)


def send(stack, url, name, freezes=False):
    picture = f"testsrc2=640x360:30,drawbox=0:0:160:90:{COLOURS[name]}:fill"
    sound = "sine=440:r=48000"
    if freezes:
        picture += f",trim=0:{FREEZES_AFTER_S},tpad=stop=-1:stop_mode=clone"
        sound += f",atrim=0:{FREEZES_AFTER_S},apad"
    coding = "-c:v libx264 -preset veryfast -tune zerolatency -g 60 -b:v 1500k -pix_fmt yuv420p -c:a aac"
    muxer = "flv" if url.startswith("rtmp") else "mpegts"
    sender = ffmpeg(
        "-re", "-f", "lavfi", "-i", f"{picture}[out0];{sound}[out1]", *coding.split(), "-f", muxer, url
    )
    stack.callback(sender.wait)
    stack.callback(sender.kill)
    return sender


class Viewer:
    def __init__(self, url):
        self.pictures = []
        """When it came, what it shows, and whether it differs from the one before."""
        self.sounds = []
        """When it came, its timestamp, its length, and whether it is loud."""
        self.thread = threading.Thread(target=self._watch, args=(url,), daemon=True)
        self.thread.start()

    def _watch(self, url):
        last = 0
        options = {"analyzeduration": "1", "probesize": "32"}
        with suppress(av.FFmpegError), av.open(url, timeout=PATIENCE_S, options=options) as stream:
            for packet in stream.demux():
                for frame in packet.decode():
                    if isinstance(frame, av.AudioFrame):
                        loud = frame.to_ndarray().std() > 0.01
                        self.sounds.append((time.monotonic(), frame.time, frame.samples / frame.rate, loud))
                    else:
                        small = frame.to_ndarray(width=64, height=36, format="rgb24").astype(int)
                        colour = small[4, 8]
                        name = ("main", "slate", "backup")[colour.argmax()] if np.ptp(colour) > 100 else ""
                        self.pictures.append((time.monotonic(), name, np.abs(small - last).mean() > 0.4))
                        last = small

    def until(self, name):
        """When the first picture of it came, from now on."""
        start, began_s = len(self.pictures), time.monotonic()
        while not (seen := [at for at, shown, _ in self.pictures[start:] if shown == name]):
            if not self.thread.is_alive() or time.monotonic() > began_s + PATIENCE_S:
                sys.exit(f"the viewer never saw the {name}")
            time.sleep(0.02)
        return seen[0]

    def change(self, name, began_s=None):
        began_s = began_s or time.monotonic()
        seen_s = self.until(name)
        time.sleep(1.5)
        pictures = [picture for picture in self.pictures if picture[0] > began_s - 0.1]
        moved = [at for at, _, moves in pictures if moves and at < seen_s] + [seen_s]
        loud = [at for came, at, _, loud in self.sounds if loud and came > began_s - 0.5]
        return {
            "seen_after_s": seen_s - began_s,
            "still_s": max(np.diff([began_s, *moved])),
            "silent_s": max(np.diff(loud), default=0) if name != "slate" else 0,
        }


def request(url, body=None):
    data = body and json.dumps(body).encode()
    asked = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    with suppress(OSError), urllib.request.urlopen(asked, timeout=10) as answer:
        return json.load(answer)
    return {}


def one_round(stack, viewer, page, main_url, backup_url):
    main, backup = send(stack, main_url, "main"), send(stack, backup_url, "backup")
    viewer.until("main")
    time.sleep(7)
    main.kill()
    yield "killed", viewer.change("backup")
    main = send(stack, main_url, "main")
    yield "started again", viewer.change("main")
    main.send_signal(signal.SIGSTOP)
    yield "stopped", viewer.change("backup")
    main, frozen_s = send(stack, main_url, "main", freezes=True), time.monotonic() + FREEZES_AFTER_S
    viewer.until("main")
    time.sleep(frozen_s - time.monotonic())
    change = viewer.change("backup")
    yield "sends a frozen picture", {key: change[key] for key in ("still_s", "silent_s")}
    began_s = time.monotonic()
    request(f"{page}/source", {"source": 3})
    yield "by hand", viewer.change("slate", began_s)
    request(f"{page}/source", {"source": None})
    viewer.until("backup")
    main.kill()
    time.sleep(2)
    backup.kill()
    yield "both killed", viewer.change("slate")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", type=Path)
    parser.add_argument("--main", choices=("rtmp", "srt"), default="rtmp", help="the backup uses the other")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    mesh, port = load_mesh(args.mesh), free_port()
    hops, page = mesh.hops(), f"http://127.0.0.1:{port}"
    far = max(mesh.access_points, key=lambda point: hops.get(point.relay, 0))
    urls = address(args.main), address("srt" if args.main == "rtmp" else "rtmp")
    changes = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        ffmpeg(
            "-f", "lavfi", "-i", f"color={COLOURS['slate']}:640x360", "-frames", 1, f"{folder}/slate.png"
        ).wait()
        command = [sys.executable, "-m", "lanterncast", "run", args.mesh, "--out", f"{folder}/record"]
        command += [
            f"--port={port}",
            *(f"--video=listen:{url}" for url in urls),
            f"--video={folder}/slate.png",
        ]
        with subprocess.Popen(command, stdout=sys.stderr) as run:
            try:
                while not request(f"{page}/status").get("ready"):
                    if run.poll() is not None:
                        sys.exit("the run did not start")
                    time.sleep(0.5)
                viewer = Viewer(f"{page}/watch/{far.id}")
                viewer.until("slate")
                for _ in range(args.rounds):
                    with ExitStack() as stack:
                        for name, change in one_round(stack, viewer, page, *urls):
                            changes[name].append(change)
                pictures, sounds = viewer.pictures[30:], list(viewer.sounds)
            finally:
                run.send_signal(signal.SIGINT)
        report = json.loads(Path(folder, "record", "report.json").read_text())
    figures = {
        name: {key: [round(float(change[key]), 2) for change in some] for key in some[0]}
        for name, some in changes.items()
    }
    figures["longest_wait_for_a_picture_s"] = round(max(np.diff([at for at, *_ in pictures])), 2)
    figures["sound_missing_s"] = round(sum(max(b[1] - a[1] - a[2] - 0.01, 0) for a, b in pairwise(sounds)), 2)
    figures |= {key: report[key] for key in ("real_time_factor", "longest_outage_s")}
    for name, figure in figures.items():
        print(f"{name}: {figure}")


if __name__ == "__main__":
    main()
