"""What televisions cost a running cluster, and whether a player on a thin line plays on.

    python -m benchmarks.televisions --video FILM [--televisions 8 400] [--thin 1.5]

The televisions are spread over eight relays of one viewer server. Each takes every segment, by turns in each
of the qualities. With `--thin`, Chromium's own HLS player and VLC each watch through a line of that rate.
"""

import argparse
import asyncio
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urljoin, urlsplit
from urllib.request import urlopen

import aiohttp
import numpy as np
import psutil
from playwright.sync_api import sync_playwright

from lanterncast.model.mesh import DEFAULT_LAYERS
from tests.cluster.rig import LEAN, Run, write_ladder
from tests.viewers.chromium import ARGUMENTS, CHROMIUM
from tests.viewers.rooftop import ThinLink
from tests.viewers.test_players import NOBODY

SETTLING_S = 12


async def television(http, index, quality, waits_s, answers):
    await asyncio.sleep(np.random.random())
    async with http.get(index) as answer:
        playlist = urljoin(str(answer.url), re.search(rf"\n({quality}\..*)", await answer.text())[1])
    taken = set()
    while True:
        began_s = time.monotonic()
        async with http.get(playlist) as answer:
            names = re.findall(r"\S+\.ts", await answer.text())
        for name in (name for name in names[0 if taken else -3 :] if name > max(taken, default="")):
            asked_s = time.monotonic()
            async with http.get(urljoin(playlist, name)) as answer:
                async for _ in answer.content.iter_any():
                    pass
            taken.add(name)
            answers[answer.status] += 1
            waits_s.append(time.monotonic() - asked_s)
        await asyncio.sleep(began_s + 1 - time.monotonic())


def cpu_s(server):
    """Returns the server's own, and its transcoders'."""
    own, transcoders = server.cpu_times(), 0
    for child in server.children():
        with suppress(psutil.NoSuchProcess):
            transcoders += sum(child.cpu_times()[:2])
    return np.array([sum(own[:2]), transcoders + sum(own[2:4])])


async def crowd(run, names, count, qualities, seconds):
    server, waits_s, answers = run.named("lc viewers:0.0"), [], Counter()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        indexes = [f"{run.url}/hls/{names[n % len(names)]}/index.m3u8" for n in range(count)]
        watching = [
            asyncio.create_task(television(http, index, qualities[n % len(qualities)], waits_s, answers))
            for n, index in enumerate(indexes)
        ]
        await asyncio.sleep(SETTLING_S)
        before = cpu_s(server)
        waits_s.clear(), answers.clear()
        await asyncio.sleep(seconds)
        cores = (cpu_s(server) - before) / seconds
        failed = sum(task.done() for task in watching)
        for task in watching:
            task.cancel()
    print(
        f"{count} televisions, {'+'.join(qualities)}: "
        f"server {cores[0]:.2f} cores, transcoders {cores[1]:.2f}; "
        f"{answers[200] / count / seconds:.2f} segments a second each, "
        f"{answers.total() - answers[200]} refused, {failed} failed; "
        f"a segment takes {np.percentile(waits_s, [50, 99]).round(2)} s at the median and p99",
        flush=True,
    )


def in_chromium(url, seconds):
    with sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=CHROMIUM, args=ARGUMENTS).new_page()
        page.add_init_script("delete window.MediaSource; delete window.VideoDecoder")
        page.goto(f"{url}/view/at-b2")
        page.wait_for_function("() => video.currentTime > 0.5")
        shown = "video.getVideoPlaybackQuality().totalVideoFrames"
        before = page.evaluate(shown)
        time.sleep(seconds)
        return (page.evaluate(shown) - before) / 30


def in_vlc(url, seconds):
    """By its own count of the pictures that it has shown."""
    command = ["vlc", "-I", "oldrc", "--rc-fake-tty", "--vout", "dummy", "--aout", "dummy"]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(
        [*command, f"{url}/hls/at-b2/index.m3u8"], user=NOBODY, text=True, **options
    ) as vlc:
        for wait_s in (SETTLING_S, seconds):
            time.sleep(wait_s)
            print("stats", file=vlc.stdin, flush=True)
        before, after = map(int, re.findall(r"frames displayed\s*:\s*(\d+)", vlc.communicate("quit\n")[0]))
    return (after - before) / 30


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--video", required=True)
    parser.add_argument("--televisions", type=int, nargs="*", default=[8, 400])
    parser.add_argument("--thin", type=float, metavar="MBPS")
    parser.add_argument("--seconds", type=float, default=25)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        mesh = json.loads((path := write_ladder(Path(scratch), 4)).read_text())
        mesh["layers"] = [{"mbps": layer.mbps, "slots": layer.slots} for layer in DEFAULT_LAYERS]
        path.write_text(json.dumps(mesh))
        with closing(Run(Path(scratch), "run", path, "--video", args.video, *LEAN)) as run:
            run.until_ready()
            names = [point["id"] for point in mesh["access_points"]]
            for count in args.televisions:
                for qualities in (["medium"], ["live"], ["medium", "low", "sound", "live"]):
                    asyncio.run(crowd(run, names, count, qualities, args.seconds))
            for player in (in_chromium, in_vlc) if args.thin else ():
                with (
                    urlopen(f"{run.url}/view/at-b2") as page,
                    ThinLink(urlsplit(page.url).port, args.thin) as line,
                ):
                    played_s = player(f"http://127.0.0.1:{line.port}", args.seconds)
                print(
                    f"{player.__name__}, at {args.thin} Mbit/s: {played_s:.1f} s of video in {args.seconds:g}"
                )
            print("real-time factor:", run.status()["real_time_factor"])


if __name__ == "__main__":
    main()
