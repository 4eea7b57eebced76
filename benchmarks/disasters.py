"""Simulated disasters in cities of 300 to 2,000 relays: many runs, each audited.

python benchmarks/disasters.py [KIND ...] [--seed 0] [--runs 24] [--radios] [--backhaul]

It prints a line of JSON for each run, then one for each kind, and exits 1 if a promise was broken. A kind's
figures are of each run's longest outage or starvation.
"""

import argparse
import json
import math
import multiprocessing
import random
import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from lanterncast.emulator.simulation.backhaul import with_backhaul
from lanterncast.emulator.simulation.random_runs import draw_radio
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.emulator.simulation.stories import Stories
from lanterncast.model.districts import districts_of
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.controller.jobs import warm_up
from lanterncast.nodes.controller.recovery import recovery_warning, worst_recovery_s
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine
from lanterncast.tools.maps.generate import SHAPES, generate_city
from lanterncast.tools.maps.nights.weather import REAL, with_weather
from lanterncast.tools.maps.scenarios import generate_scenario
from lanterncast.video.stream.picture import DELAY_S

KINDS = {
    "reboot": "everything reboots, and usually one blow follows",
    "blip": "every relay reboots, with or without the gateways, and one blow may follow",
    "loss": "10 to 50% loss for 1 to 3 s, and a blow as it ends",
    "mass": "one to three blows, up to 1.5 s apart, at 0 to 2% loss",
    "downpour": "15 to 60% of the links turn unusable at once, and the rest lossy, by five different amounts",
    "district": "an eighth of a town of 2,000 relays on real links is paused; it takes no --radios",
    "trickle": "100 or 250 of 900 lossy relays die with the leader, and return one by one; no --radios",
    "storm": "30 s of `generate storm`",
    "festival": "30 s of `generate festival`",
    "tight-festival": "60 s of it in a town of 900 relays and 110 to 120 slots",
    "tight-calm": "the same with no failure; neither takes --radios",
}
AFTERMATH_S = 4.5 + DELAY_S
"""Played after the last fault, so that viewers are shown 4.5 s of what follows it."""


def later(by_s, events):
    return [replace(event, at=round(by_s + event.at, 2)) for event in events]


def uneven_loss(chance, mesh, shares):
    """Each rate of loss befalls its share of the links."""
    drawn = chance.choices(list(shares), list(shares.values()), k=len(mesh.links))
    links = {rate: [] for rate in drawn}
    for rate, (a, b) in zip(drawn, mesh.links, strict=True):
        links[rate].append((mesh.relays[a].id, mesh.relays[b].id))
    return [Event(0, "loss", rate=rate, links=tuple(those)) for rate, those in links.items()]


def downpour(chance, mesh):
    bad = chance.uniform(0.15, 0.6)
    shares = {round(chance.uniform(0.22, 0.98), 3): bad / 3 for _ in range(3)}
    shares |= {round(chance.uniform(0, 0.2), 3): (1 - bad) / 2 for _ in range(2)}
    return uneven_loss(chance, mesh, shares)


def lost_district(seed, aftermath_s):
    """It is the nearest to a gateway of those that have none, so a trunk is likely to run through it."""
    mesh, at = generate_city(2000, seed, gateways=2), 2
    mesh, weather = with_weather(random.Random(f"district{seed}"), mesh, 60, REAL)
    homes, hops = districts_of(mesh), mesh.hops()
    fed = {homes[gateway] for gateway in mesh.gateways}
    lost = homes[min((relay for relay in hops if homes[relay] not in fed), key=hops.get)]
    pause = Event(
        at, "pause", relays=tuple(site.id for r, site in enumerate(mesh.relays) if homes[r] == lost)
    )
    events = sorted((e for e in (*weather, pause) if e.at < at + aftermath_s), key=lambda event: event.at)
    return mesh, Scenario(at + aftermath_s, seed, events=tuple(events))


def trickle(seed, aftermath_s):
    """The town has 60 or 30 gateways, so the district takes some with it."""
    chance, (gateways, lost) = random.Random(f"trickle{seed}"), ((60, 100), (30, 250))[seed % 2]
    mesh, weather = with_weather(chance, generate_city(900, seed, gateways=gateways), 60, REAL)
    middle, end = chance.choice(mesh.relays), 17 + aftermath_s
    district = sorted(mesh.relays, key=lambda site: math.dist((site.x, site.y), (middle.x, middle.y)))[:lost]
    events = [*weather, Event(2, "kill", relays=tuple(site.id for site in district), controllers=("leader",))]
    events += [Event(round(chance.uniform(6, 17), 2), "restart", relays=(site.id,)) for site in district]
    events = sorted((event for event in events if event.at < end), key=lambda event: event.at)
    return mesh, Scenario(end, seed, events=tuple(events))


def draw(kind, seed, radios=False, aftermath_s=AFTERMATH_S):
    """A blow takes 5 to 30% of the relays, a district, all but one of its links, or up to 40 trunk relays."""
    if kind.startswith("tight-"):
        mesh = generate_city(900, seed, radio=Radio(slots=110 + seed % 11))
        return mesh, generate_scenario(mesh, kind.removeprefix("tight-"), 60, seed)
    if kind == "district":
        return lost_district(seed, aftermath_s)
    if kind == "trickle":
        return trickle(seed, aftermath_s)
    chance = random.Random(f"{kind}{seed}")
    relays, shape = chance.choice((300, 500, 900)), SHAPES[seed % len(SHAPES)]
    hardware = random.Random(f"r-{kind}{seed}")
    radio, layers = draw_radio(hardware) if radios else (Radio(), DEFAULT_LAYERS)
    drift_ppm = hardware.choice((20, 20, 5, 40)) if radios else 20
    mesh = generate_city(relays, seed, shape, gateways=chance.choice((1, 1, 2)), radio=radio, layers=layers)
    if kind in ("storm", "festival"):
        return mesh, replace(generate_scenario(mesh, kind, 30, seed), drift_ppm=drift_ppm)
    stories = Stories(chance, mesh, 3)
    unaimed = [stories.scattered_relays_fail, stories.district_reboots, stories.only_a_detour_is_left]
    blows = [*unaimed, lambda: stories.trunk_relays_fail(most=40)]
    if kind in ("reboot", "blip"):
        if kind == "reboot":
            events = later(0.5, stories.everything_reboots())
        else:
            killed = ("all",) if seed % 4 < 2 else tuple(site.id for site in mesh.relays if not site.gateway)
            back = Event(round(0.5 + stories.a_while(), 2), "restart", relays=("all",))
            events = [Event(0.5, "kill", relays=killed), back]
        if chance.random() < (0.7 if kind == "reboot" else 0.5):
            events += later(events[-1].at + chance.uniform(0, 1.5), chance.choice(unaimed)())
    elif kind == "downpour":
        events, aftermath_s = later(0.5, downpour(chance, mesh)), aftermath_s + 2
    elif kind == "loss":
        end = 0.5 + chance.uniform(1, 3)
        events = [Event(0.5, "loss", rate=chance.uniform(0.1, 0.5)), Event(round(end, 2), "loss", rate=0)]
        events += later(end + chance.uniform(-0.5, 1.5), chance.choice(blows)())
    else:
        events, at = [Event(0, "loss", rate=chance.choice((0, 0, 0.01, 0.02)))], 0.5
        for _ in range(chance.randint(1, 3)):
            events += later(at, chance.choice(blows)())
            at += chance.uniform(0, 1.5)
    events.sort(key=lambda event: event.at)
    return mesh, Scenario(
        round(events[-1].at + aftermath_s, 2), seed, drift_ppm=drift_ppm, events=tuple(events)
    )


class Watch:
    """The longest path that remained at any time, and how long after the last fault a rescue was running."""

    def __init__(self, city):
        self.most_hops, self.base_only_s, self._city, self._reachable = 0, 0, city, None
        self._faults = [event.at for event in city.scenario.events if event.do != "viewers"]

    def __call__(self, seconds):
        city, world = self._city, self._city.world
        if world.reachable() is not self._reachable:
            self._reachable = world.reachable()
            hops = city.mesh.hops(world.unusable_links(), world.down_relays())
            self.most_hops = max([self.most_hops, *hops.values()])
        if city.rescuing and seconds >= max(self._faults, default=0):
            self.base_only_s = round(seconds - max(self._faults, default=0), 2)


def play(job, backhaul=False):
    kind, seed, *_ = job
    mesh, scenario = with_backhaul(*draw(*job)) if backhaul else draw(*job)
    with tempfile.TemporaryDirectory() as out:
        with RecordWriter(out, mesh, mode="simulate", controllers=scenario.controllers, seed=seed) as record:
            city = Simulation(mesh, scenario, record)
            city.play(watch := Watch(city))
        report = examine(Path(out)).report
    return {
        "kind": kind,
        "seed": seed,
        "city": mesh.name,
        "outage_s": report.longest_outage_s,
        "starvation_s": report.longest_starvation_s,
        "hops": watch.most_hops,
        "warned": recovery_warning(mesh, city.commits[1].plan) is not None,
        "base_only_after_a_fault_s": watch.base_only_s,
        "foreseen_s": worst_recovery_s(mesh, city.commits[1].plan),
        "rescues": len(city.rescues),
        "mbps": report.worst_served_mbps,
        "delay_ms": report.delay_ms_max,
        "unasked_switches": report.unasked_switches_per_min_max,
        "breaches": [str(breach) for breach in (*report.breaches[:2], report.not_shown) if breach],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog=json.dumps(KINDS))
    parser.add_argument("kinds", nargs="*", default=list(KINDS)[:5])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=24)
    parser.add_argument("--radios", action="store_true", help="draw other radios, layers and clocks too")
    parser.add_argument("--backhaul", action="store_true", help="draw backhaul links and their faults too")
    parser.add_argument("--workers", type=int, help="default: one for each core")
    args = parser.parse_args()
    if unknown := set(args.kinds) - set(KINDS):
        parser.error(f"no kind {unknown.pop()!r}; there are {', '.join(KINDS)}")
    warm_up()
    seeds = range(args.seed, args.seed + args.runs)
    jobs = [(kind, seed, args.radios) for kind in args.kinds for seed in seeds]
    runs = []
    with multiprocessing.Pool(args.workers, maxtasksperchild=8) as pool:
        for run in pool.imap_unordered(partial(play, backhaul=args.backhaul), jobs):
            print(json.dumps(run), flush=True)
            runs.append(run)
    for kind in args.kinds:
        outages = [max(run["outage_s"], run["starvation_s"]) for run in runs if run["kind"] == kind]
        rates = [run["mbps"] for run in runs if run["kind"] == kind and run["mbps"] is not None]
        broken = sorted(run["seed"] for run in runs if run["kind"] == kind and run["breaches"])
        figures = {
            "median_s": round(statistics.median(outages), 2),
            "most_s": max(outages),
            "over_2_s": sum(outage > 2 for outage in outages),
            "mean_mbps": round(statistics.mean(rates), 2) if rates else None,
            "broken": broken,
        }
        print(json.dumps({kind: figures}))
    sys.exit(any(run["breaches"] for run in runs))


if __name__ == "__main__":
    main()
