"""What `lanterncast simulate` costs for a generated festival in a large city.

    taskset -c 0-15 python -m benchmarks.large_simulation [--relays 10000] [--seconds 30]

The record's marks say when the air began and ended. Before it comes planning, and after it the audit.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.scenario import scenario_jsonl
from lanterncast.record.record import LINGER_S
from lanterncast.system.durable import whole_spans
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.scenarios import generate_scenario

LOOK_S, MEMORY_EVERY = 0.5, 20


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relays", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    mesh = generate_city(args.relays, args.seed, gateways=-(-args.relays // 1000))
    with tempfile.TemporaryDirectory() as scratch:
        city, festival, out = (Path(scratch, name) for name in ("city.json", "festival.jsonl", "record"))
        city.write_bytes(mesh_json(mesh))
        festival.write_bytes(scenario_jsonl(generate_scenario(mesh, "festival", args.seconds, args.seed)))
        words = "-m", "lanterncast", "simulate", city, "--scenario", festival, "--out", out
        began_s, run = time.monotonic(), psutil.Popen([sys.executable, *words], stdout=subprocess.DEVNULL)
        reached_s, most_bytes, looks = dict[int, float](), 0, 0
        while run.poll() is None:
            time.sleep(LOOK_S)
            if (spans := whole_spans(out, "air")) and spans[-1][1]:
                reached_s.setdefault(spans[-1][1], time.monotonic() - began_s)
            if (looks := looks + 1) % MEMORY_EVERY == 0:
                with suppress(psutil.Error):
                    sizes = (each.memory_full_info().pss for each in (run, *run.children()))
                    most_bytes = max(most_bytes, sum(sizes))
        all_s, report = time.monotonic() - began_s, json.loads((out / "report.json").read_text())
    (first, first_s), (last, last_s) = min(reached_s.items()), max(reached_s.items())
    last = min(last, report["last_frame"] + mesh.radio.frames(LINGER_S))  # The last mark is for ever.
    frames_per_s = mesh.radio.frames(1)
    print(
        f"{all_s:.0f} s for {last / frames_per_s:.1f} s of air: {first_s:.0f} s to start, then for each "
        f"second {(last_s - first_s) / (last - first) * frames_per_s:.1f} s to play and "
        f"{(all_s - last_s) / last * frames_per_s:.1f} s to audit. At most {most_bytes / 1e9:.1f} GB."
    )
    print({key: report[key] for key in ("worst_served_mbps", "worst_5s_mbps", "longest_outage_s")})
    return int(run.returncode)


if __name__ == "__main__":
    sys.exit(main())
