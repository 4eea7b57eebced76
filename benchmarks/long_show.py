"""Plays a whole show on a rough night with a failure every minute, and samples all that could grow.

    python -m benchmarks.long_show simulated --minutes 360 --seed 3 --cap-mb 600 --out DIR
    python -m benchmarks.long_show real --minutes 60 --seed 2 --cap-mb 400 --out DIR

A real show also has backhaul, two head-ends, real viewers who check every byte, and an order every minute.
Each minute, DIR/samples.jsonl gets each role's memory and descriptors, and the sizes of the store and the
record. At the end it prints the peak of each in each sixth of the show, and the verdict.
"""

import argparse
import asyncio
import dataclasses
import itertools
import json
import math
import random
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import structs

from benchmarks.long_audit import lines
from benchmarks.viewer_crowd import Tally, watch
from lanterncast import api
from lanterncast.model.backhaul import Backhaul
from lanterncast.tools.maps.nights.nights import generate_night

COMMAND = sys.executable, "-m", "lanterncast"
BACKHAUL_LINKS, STAYERS, VISITORS_A_MINUTE = 4, 20, 20
HEAD_END_DIES_EVERY_S = 600
FIGURES = (
    *("verdicts", "breach_counts", "whole", "air_checked_from_frame", "first_frame", "last_frame"),
    *("frozen_share_p99", "worst_served_mbps", "longest_outage_s", "real_time_factor", "transmissions"),
)


def draw(args):
    """Writes the mesh and the scenario, and returns the mesh."""
    seconds = 60 * args.minutes
    mesh, scenario = generate_night("rough", args.seed, args.relays, seconds, fault_every_s=60)
    if args.kind == "real":
        roofs = sorted(set(range(len(mesh.relays))) - set(mesh.gateways))
        ends = random.Random(args.seed).sample(roofs, BACKHAUL_LINKS)
        dishes = (Backhaul((mesh.gateways[0], roof), 20, 0.01, 0.01, 2) for roof in ends)
        mesh, events = dataclasses.replace(mesh, backhaul=tuple(dishes)), list(scenario.events)
        for at in range(150, seconds - 20, HEAD_END_DIES_EVERY_S):
            events.append(api.Event(at, "kill", head_ends=("active",)))
            events.append(api.Event(at + 10, "restart", head_ends=("all",)))
        events.sort(key=lambda event: event.at)
        scenario = structs.replace(scenario, head_ends=2, events=tuple(events))
    api.save_mesh(args.out / "mesh.json", mesh)
    api.save_scenario(args.out / "scenario.jsonl", scenario)
    return mesh


def size_mb(folder):
    total = 0
    for path in folder.rglob("*"):
        with suppress(OSError):
            total += path.stat().st_size
    return round(total / 1e6, 2)


def sample(show, out):
    """Memory is each role's proportional share, since forked processes have pages in common."""
    roles = defaultdict(Counter)
    with suppress(psutil.Error):
        for process in (command := psutil.Process(show.pid), *command.children(recursive=True)):
            with suppress(psutil.Error):
                role = "command" if process is command else process.name().rstrip("0123456789 :.")
                memory = process.memory_full_info()
                roles["relay" if role.startswith("relay ") else role].update(
                    processes=1, mb=memory.pss / 1e6, descriptors=process.num_fds()
                )
    rounded = {role: {name: round(n, 1) for name, n in own.items()} for role, own in roles.items()}
    marks = (path.name.rpartition("-")[2] for path in out.glob("record/whole/air-*-*"))
    return {
        "frame": min(map(int, marks), default=0),
        "record_mb": size_mb(out / "record"),
        "store_mb": size_mb(out / "store"),
        "roles": rounded,
    }


async def keep_sampling(show, out):
    began_s = time.monotonic()
    with (out / "samples.jsonl").open("w") as file:
        for minute in itertools.count(1):
            await asyncio.sleep(began_s + 60 * minute - time.monotonic())
            print(
                json.dumps({"minute": minute} | await asyncio.to_thread(sample, show, out)),
                file=file,
                flush=True,
            )


def get(url):
    with urllib.request.urlopen(url, timeout=15) as answer:
        return json.load(answer)


def orders(mesh, url, out, chance):
    """Yields the words of one command after another. Each order is withdrawn a minute later."""
    for number in itertools.count():
        roof = chance.choice([site.id for site in mesh.relays if not site.gateway])
        yield "drain", roof
        yield "undrain", roof
        screen = chance.choice(mesh.access_points).id
        yield "guarantee", screen, "1.2"
        yield "guarantee", screen, "0"
        yield "notice", f"en=Notice {number}: the bar is open", "--seconds", "30"
        for is_added in (True, False):
            points = (document := get(f"{url}/mesh"))["access_points"]
            points = [*points, points[0] | {"id": f"tent{number}"}] if is_added else points[:-1]
            (out / "applied.json").write_text(json.dumps(document | {"access_points": points}))
            yield "apply", str(out / "applied.json")


async def give_orders(mesh, url, out, chance):
    began_s, coming = time.monotonic(), orders(mesh, url, out, chance)
    with (out / "orders.jsonl").open("w") as file:
        for minute in itertools.count():
            await asyncio.sleep(began_s + 60 * minute + chance.uniform(0, 45) - time.monotonic())
            words, asked_s = await asyncio.to_thread(next, coming), time.monotonic()
            ended = await asyncio.to_thread(
                subprocess.run, [*COMMAND, *words, "--url", url], capture_output=True, text=True
            )
            line = {"minute": minute, "order": words, "exit": ended.returncode}
            line |= {"s": round(time.monotonic() - asked_s, 2), "said": (ended.stdout + ended.stderr).strip()}
            print(json.dumps(line), file=file, flush=True)


async def keep_watching(mesh, url, seconds, chance):
    """Some viewers stay for the whole show, and others come each minute for up to two."""
    tally, until_s = Tally(), time.monotonic() + seconds

    def viewer(delay_s, stay_s):
        urls = [
            f"{url}/watch/{chance.choice(mesh.access_points).id}?layers={(layers := chance.randint(1, 5))}"
        ]
        return watch(tally, urls, layers, delay_s, min(until_s, time.monotonic() + delay_s + stay_s), True)

    async with asyncio.TaskGroup() as crowd:
        for _ in range(STAYERS):
            crowd.create_task(viewer(0, math.inf))
        while until_s - time.monotonic() > 70:
            for _ in range(VISITORS_A_MINUTE):
                crowd.create_task(viewer(chance.uniform(0, 60), chance.uniform(10, 120)))
            await asyncio.sleep(60)
            for copies in (tally.seen, tally.sounds):
                for key in [key for key in copies if key[0] < tally.latest_ms - 30_000]:
                    del copies[key]
    tally.add_up()
    watched_s = sum(each.shown_s - each.first_s for each in tally.viewers if each.first_s)
    frozen_s = sum(seconds * count for (_, _, seconds), count in tally.freezes.items())
    return {
        "viewers": len(tally.viewers),
        "pictures": tally.counts["pictures"],
        "reconnections": tally.counts["reconnections"],
        "frozen_share": round(frozen_s / watched_s, 5),
        "faults": tally.faults,
    }


def stop(task):
    """Raises whatever has ended it early."""
    if not task.cancel():
        task.result()


async def attend(show, mesh, args):
    """Watches and gives orders from when the show counts until just before its end."""
    url, events = f"http://127.0.0.1:{args.port}", args.out / "record/events.jsonl"
    while not (events.exists() and events.stat().st_size):
        if show.poll() is not None:
            return None
        await asyncio.sleep(0.5)
    ordering = asyncio.create_task(give_orders(mesh, url, args.out, random.Random(args.seed)))
    try:
        return await keep_watching(mesh, url, 60 * args.minutes - 10, random.Random(args.seed))
    finally:
        stop(ordering)


async def play(args):
    mesh, out = draw(args), args.out
    words = [out / "mesh.json", "--scenario", out / "scenario.jsonl", "--out", out / "record"]
    words += ["--cap-mb", str(args.cap_mb)]
    if args.kind == "real":
        words = ["run", *words, "--state", out / "store", "--port", str(args.port), "--encoding", "replay"]
    else:
        words = ["simulate", *words]
    began_s = time.monotonic()
    with (out / "log.txt").open("w") as log:
        show = subprocess.Popen([*COMMAND, *words], stdout=log, stderr=log)
    sampling = asyncio.create_task(keep_sampling(show, out))
    try:
        viewers = await attend(show, mesh, args) if args.kind == "real" else None
        await asyncio.to_thread(show.wait)
    finally:
        show.terminate()
        stop(sampling)
    return {"exit": show.returncode, "wall_s": round(time.monotonic() - began_s), "viewers": viewers}


def peaks(samples, parts=6):
    """Returns, for each thing that was sampled, its peak in each part of the show."""
    found = defaultdict(lambda: [0] * parts)
    for number, each in enumerate(samples):
        figures = {"record MB": each["record_mb"], "store MB": each["store_mb"]}
        for role, own in each["roles"].items():
            figures |= {f"{role} MB": own["mb"], f"{role} descriptors": own["descriptors"]}
        for name, value in figures.items():
            part = number * parts // len(samples)
            found[name][part] = max(found[name][part], round(value))
    return found


def print_results(out):
    for name, values in peaks(lines(out / "samples.jsonl")).items():
        print(f"{name:28}", *(f"{value:6}" for value in values))
    if (out / "orders.jsonl").exists():
        print("orders by exit code:", dict(Counter(line["exit"] for line in lines(out / "orders.jsonl"))))
    report = json.loads((out / "record/report.json").read_text())
    print(json.dumps({name: report[name] for name in FIGURES}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=("simulated", "real"))
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cap-mb", type=int, default=500)
    parser.add_argument("--port", type=int, default=8800)
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    print(json.dumps(asyncio.run(play(args))))
    print_results(args.out)


if __name__ == "__main__":
    main()
