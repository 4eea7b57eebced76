"""What repair achieves on lossy links, with the plan held still so that nothing else is measured.

python -m benchmarks.lossy_links [CASE ...] [--seconds 20] [--seed 1] [--jobs 2]

Each case is a row of relays from a gateway, perhaps with leaves at its end, and three layers (2 Mbps). Nobody
hears a second sender. `repairs` is what the last sender sends beyond one copy of each packet.
"""

import argparse
import multiprocessing
import tempfile
import time
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq

from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.scenario import Scenario
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from tests.simulation.lossy import LAYERS, Line

CASES = {
    "dry": Line(hops=30),
    "hub-1%": Line(leaves=100, loss=0.01),
    "hub-2%": Line(leaves=100, loss=0.02),
    "hub-5%": Line(leaves=100, loss=0.05),
    "hub-5%+": Line(leaves=100, loss=0.05, extra_slots=1),
    "hub-20%+": Line(leaves=100, loss=0.2, extra_slots=1),
    "row-2%": Line(hops=30, loss=0.02),
    "row-8%": Line(hops=30, loss=0.08),
    "row-8%+": Line(hops=30, loss=0.08, extra_slots=1),
    "row-20%+": Line(hops=10, loss=0.2, extra_slots=1),
    "bursts": Line(hops=4, leaves=4, loss=0.02, burst_ms=50),
    "bursts+": Line(hops=4, leaves=20, loss=0.05, burst_ms=100, extra_slots=1),
    "weak": Line(hops=3, leaves=60, loss=0.02, weak_leaves=6, weak_loss=0.25),
    "bad": Line(leaves=20, weak_leaves=5, weak_loss=0.4),
}
"""A + marks one more slot in every layer."""


def measure(name, seconds, seed):
    line = CASES[name] if name in CASES else Line.parse(name)
    mesh = line.mesh()
    with tempfile.TemporaryDirectory() as folder:
        with RecordWriter(Path(folder), mesh, mode="simulate", controllers=1) as record:
            scenario = Scenario(seconds=seconds, seed=seed, controllers=1)
            city = Simulation(mesh, scenario, record, Options(first_plan=line.plan()))
            city.warm_up()
            city.wait(1)
            line.begin(city)
            started = time.process_time()
            layers = []
            for _ in range(round(seconds * 10)):
                city.wait(0.1)
                layers += map(city.layers, range(line.hops, line.size - line.weak_leaves))
            cpu = (time.process_time() - started) / seconds
            city.finish()
        report = run_audit(Path(folder))
        sent = pq.read_table(Path(folder) / "sent")
    last = sent.filter((pc.field("relay") == line.hops) & pc.field("seq").is_valid())
    plain = last.group_by(["layer", "seq"]).aggregate([])
    broken = sorted({str(breach.clause) for breach in report.breaches})
    return (
        f"{name:26} worst {report.worst_served_mbps:4.2f} Mbps"
        f"  whole {layers.count(LAYERS) / len(layers):4.0%}  outage {report.longest_outage_s:4.2f} s"
        f"  starvation {report.longest_starvation_s:4.2f} s"
        f"  delay {report.delay_ms_max:4.0f} ms  repairs {len(last) / len(plain) - 1:4.0%}"
        f"  dark {report.dark_ap_s:5.1f} s  cpu {cpu:.2f}  {' '.join(broken)}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help="names, or such as leaves=9,loss=0.1")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2)
    given = parser.parse_args()
    with multiprocessing.Pool(given.jobs) as pool:
        runs = [(name, given.seconds, given.seed) for name in given.cases]
        print(*pool.starmap(measure, runs, 1), sep="\n")


if __name__ == "__main__":
    main()
