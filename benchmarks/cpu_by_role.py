"""The CPU that the leader, a follower and the head-end take for each second of simulated air.

    python -m benchmarks.cpu_by_role MESH SCENARIO [--seconds 12] [--cores N] [--unled]

The launch is not counted, and nor is planning. The head-end's figure includes its watch for darkness, which a
real head-end of a large city keeps in another process. With `--unled` it hears no leader, and so looks in
every frame.
"""

import argparse
import tempfile
import time
from collections import Counter
from pathlib import Path

from msgspec import structs

from lanterncast.emulator.simulation.recorded import load_native_code, recorded
from lanterncast.emulator.simulation.rooftops import cores_worth_using
from lanterncast.emulator.simulation.simulation import Options
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import load_scenario
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.head_end.alarm import DarknessAlarm
from lanterncast.nodes.head_end.station import Station
from lanterncast.protocol.messages.cable import Heartbeat

spent_s = Counter()


def meter(kind, name, role_of):
    method = getattr(kind, name)

    def metered(self, *arguments):
        began_s = time.thread_time()
        result = method(self, *arguments)
        spent_s[role_of(self)] += time.thread_time() - began_s
        return result

    setattr(kind, name, metered)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--unled", action="store_true")
    args = parser.parse_args()
    scenario = load_scenario(args.scenario, mesh := load_mesh(args.mesh))
    events = tuple(event for event in scenario.events if event.at < args.seconds)
    scenario = structs.replace(scenario, seconds=args.seconds, events=events)
    load_native_code(mesh, len(mesh.relays))
    meter(Controller, "step", lambda controller: "leader" if controller.leading else "follower")
    for name in ("hear", "tick"):
        meter(Station, name, lambda _: "head-end")
    if args.unled:
        hear = DarknessAlarm.hear
        DarknessAlarm.hear = lambda darkness_alarm, message: (
            isinstance(message, Heartbeat) or hear(darkness_alarm, message)
        )
    options = Options(cores=cores_worth_using(mesh, args.cores), compiled=True)
    with tempfile.TemporaryDirectory() as out, recorded(mesh, scenario, Path(out), options) as city:
        city.play(lambda seconds: seconds or spent_s.clear())
        air_s = (city.frame - city.first_frame) * mesh.radio.frame_ms / 1000
    spent_s["follower"] /= max(1, scenario.controllers - 1)
    print(", ".join(f"{role} {seconds / air_s:.3f}" for role, seconds in sorted(spent_s.items())))


if __name__ == "__main__":
    main()
