"""The worst-served rate against the loss q on every link. The aim is (1 - 3q) of the dry rate, less a slot.

    python benchmarks/loss_sweep.py [CITY ...] [--losses 0 2 8] [--seconds 30] [--jobs 2] > rows.jsonl
    python benchmarks/loss_sweep.py --plot loss-sweep.svg < rows.jsonl
    python benchmarks/loss_sweep.py old-town --losses 0 2 3 5 --real

A city is one in `cities/`, or a number, from which one of 300 relays is generated. The loss begins as the run
starts to count. `--real` runs real processes, and counts the bytes on `/watch` at the deepest access points.
A viewer is sent only its top layer's chain, so compare those bytes only with those of a dry run.
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.protocol.net.config import LOOPBACK, Address
from lanterncast.protocol.net.connections import bind
from lanterncast.tools.maps.generate import SHAPES, generate_city

CITIES = Path(__file__).parent / "cities"
LOSSES = (0, 0.5, 1, 2, 3, 4, 6, 8, 10, 12, 16, 20)
WATCHERS, SETTLE_S = 8, 3
FIGURES = (
    "worst_served_mbps",
    "longest_starvation_s",
    "unasked_switches_per_min_max",
    "epochs",
    "real_time_factor",
    "breach_counts",
)
SLOT_MBPS = 0.4
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9")


def measure(case, seconds, seed, real):
    city, percent = case
    with tempfile.TemporaryDirectory() as scratch:
        folder, mesh_path = Path(scratch), CITIES / f"{city}.json"
        if city.isdigit():
            mesh = generate_city(300, int(city), SHAPES[int(city) % len(SHAPES)])
            (mesh_path := folder / "city.json").write_bytes(mesh_json(mesh))
        lines = [{"seconds": seconds, "seed": seed}, {"at": 0, "do": "loss", "rate": percent / 100}]
        (folder / "loss.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        command = [sys.executable, "-m", "lanterncast", "run" if real else "simulate", str(mesh_path)]
        command += ["--scenario", str(folder / "loss.jsonl"), "--out", str(folder / "record")]
        row = {"city": city, "percent": percent}
        if real:
            row["watch_mbps"] = watch(command, load_mesh(mesh_path), seconds)
        else:
            subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = json.loads((folder / "record" / "report.json").read_text())
    return row | {name: report[name] for name in FIGURES}


def watch(command, mesh, seconds):
    """The Mbps that each watcher got, once the first `SETTLE_S` were over."""
    held = bind(Address(LOOPBACK, 0))
    port = held.getsockname()[1]
    url, hops = f"http://127.0.0.1:{port}", mesh.hops()
    deepest = {point.relay: point for point in mesh.access_points if point.relay in hops}
    points = sorted(deepest.values(), key=lambda point: hops[point.relay])[-WATCHERS:]

    def ready():
        with suppress(OSError), urllib.request.urlopen(f"{url}/status", timeout=5) as answer:
            return json.load(answer)["ready"]

    def mbps(point):
        start, count = time.monotonic() + SETTLE_S, 0
        span_s = seconds - SETTLE_S - 2
        with urllib.request.urlopen(f"{url}/watch/{point.id}?layers={len(mesh.layers)}", timeout=10) as video:
            while (piece := video.read1()) and (now := time.monotonic()) < start + span_s:
                count += len(piece) * (now >= start)
        return round(8 * count / span_s / 1e6, 2)

    with held, subprocess.Popen([*command, "--port", str(port)], stdout=subprocess.DEVNULL) as run:
        while run.poll() is None and not ready():
            time.sleep(0.1)
        with ThreadPoolExecutor(WATCHERS) as pool:
            return sorted(pool.map(mbps, points))


def plot(rows):
    """Each city's curve, with its aim dashed."""
    width, height, left, top, most_percent, most_mbps = 560, 300, 50, 20, max(LOSSES), 6

    def place(percent, mbps):
        return round(left + width * percent / most_percent), round(top + height * (1 - mbps / most_mbps))

    def line(points, style):
        joined = " ".join("{},{}".format(*place(*point)) for point in points)
        return f'<polyline points="{joined}" fill="none" {style}/>'

    def text(words, x, y, style='text-anchor="middle"'):
        return f'<text x="{x}" y="{y}" {style}>{words}</text>'

    parts = ['<rect width="100%" height="100%" fill="white"/>']
    for mbps in range(most_mbps + 1):
        parts.append(line([(0, mbps), (most_percent, mbps)], 'stroke="#ddd"'))
        parts.append(text(mbps, left - 14, place(0, mbps)[1] + 4))
    parts += [text(f"{q}%", place(q, 0)[0], top + height + 18) for q in range(0, most_percent + 1, 2)]
    parts.append(
        text("Worst-served Mbps against the loss on every link", left + width / 2, top + height + 40)
    )
    for number, city in enumerate(dict.fromkeys(row["city"] for row in rows)):
        curve = sorted((row["percent"], row["worst_served_mbps"]) for row in rows if row["city"] == city)
        aim = [(q, (1 - 3 * q / 100) * curve[0][1] - SLOT_MBPS) for q in (0, most_percent)]
        colour = COLOURS[number % len(COLOURS)]
        parts.append(line(curve, f'stroke="{colour}" stroke-width="2"'))
        parts.append(line(aim, f'stroke="{colour}" stroke-dasharray="4 4" opacity="0.6"'))
        name = f"generated, seed {city}" if city.isdigit() else city
        parts.append(text(name, left + width + 12, top + 14 + 20 * number, f'fill="{colour}"'))
    size = f'width="{left + width + 160}" height="{top + height + 50}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    return "\n".join([head, *parts, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cities", nargs="*", default=["old-town", "harbor-district", "lantern-bay"])
    parser.add_argument("--losses", nargs="+", type=float, default=LOSSES, help="in percent")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--real", action="store_true")
    parser.add_argument("--plot", type=Path, metavar="SVG", help="draw the rows on standard input")
    given = parser.parse_args()
    if given.plot:
        given.plot.write_text(plot([json.loads(line) for line in sys.stdin]))
        return
    cases = [(city, percent) for city in given.cities for percent in given.losses]
    with multiprocessing.Pool(1 if given.real else given.jobs) as pool:
        for row in pool.imap(
            partial(measure, seconds=given.seconds, seed=given.seed, real=given.real), cases
        ):
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
