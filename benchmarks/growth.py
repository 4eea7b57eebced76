"""What new roofs, links and gateways cost a running show, in simulation.

    python -m benchmarks.growth MESH SCENARIO [--changes 10] [--seed 0] [--only changing]

It plays the scenario with so many changes spread over it, and then on the mesh that they leave, set up
afresh. For each change it prints how soon it was in force, and how soon a new roof had video once it was on.
"""

import argparse
import random
import tempfile
from pathlib import Path

from msgspec import structs

from lanterncast.emulator.simulation.growth import changes
from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import load_scenario
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine
from lanterncast.tools.audit.spans import at_least


def play(name, mesh, scenario, folder, cores):
    with RecordWriter(folder, mesh, mode="simulate", controllers=scenario.controllers) as record:
        (simulation := Simulation(mesh, scenario, record, Options(cores=cores))).play()
    report = (audit := examine(folder)).report
    founders = min(tally.mean_mbps or 99 for tally in audit.tallies[: len(mesh.access_points)])
    print(
        f"{name}: worst served {report.worst_served_mbps} Mbps ({report.worst_served_ap}), {founders:.4f} "
        f"of those there from launch; longest outage {report.longest_outage_s} s; "
        f"{len(simulation.rescues)} rescues; breaches: {report.breach_counts or 'none'}",
        flush=True,
    )
    return audit


def describe(audit):
    growth, frame_s = audit.history.growth, audit.mesh.radio.frame_ms / 1000
    for ordered, _ in growth.applied:
        stage = next(stage for stage in growth.stages if stage.size >= growth.ordered_by(ordered))
        words = f"frame {ordered}: in force after {(stage.frame - ordered) * frame_s:.2f} s"
        for relay in range(growth.ordered_by(ordered - 1).relays, growth.ordered_by(ordered).relays):
            on, lit = audit.history.down[relay][0][1], at_least(audit.service[relay], 1)
            words += f"; video {(lit[0][0] - on) * frame_s:.2f} s after it was on" if lit else "; no video"
        print(words)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", type=load_mesh)
    parser.add_argument("scenario")
    parser.add_argument("--changes", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--only", choices=("changing", "final"))
    parser.add_argument("--out", type=Path, help="keep the records here")
    given = parser.parse_args()
    mesh, scenario = given.mesh, load_scenario(given.scenario, given.mesh)
    scenario = structs.replace(scenario, seed=scenario.seed + given.seed)
    times = [round(scenario.seconds * (k + 0.5) / (given.changes + 0.5), 2) for k in range(given.changes)]
    applies = list(changes(mesh, random.Random(given.seed), times, mishaps=False))
    events = tuple(sorted((*scenario.events, *applies), key=lambda event: event.at))
    with tempfile.TemporaryDirectory() as scratch:
        out = given.out or Path(scratch)
        if given.only != "final":
            describe(
                play(
                    "changing", mesh, structs.replace(scenario, events=events), out / "changing", given.cores
                )
            )
        if given.only != "changing":
            play("final mesh", final_mesh(mesh, applies), scenario, out / "final", given.cores)


def final_mesh(mesh, applies):
    world = World(mesh)
    world.admit = install(mesh).admit
    for event in applies:
        world.apply(resolve(world, event))
    return parse_mesh(mesh_json(world.mesh).decode())


if __name__ == "__main__":
    main()
