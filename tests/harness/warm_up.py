"""Fills the caches before the tests start. Otherwise every worker compiles the same code at the same time."""

import subprocess
import sys
import tempfile
from pathlib import Path

from lanterncast.emulator.simulation.recorded import load_code_for_any_city
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.relay.compiled import MANY_RELAYS, compiling
from tests.cluster.rig import write_ladder, write_scenario

if __name__ == "__main__":
    radio = subprocess.Popen([sys.executable, "-m", "lanterncast", "prepare", "--relay"])
    with compiling(MANY_RELAYS), tempfile.TemporaryDirectory() as scratch:
        mesh, scenario = write_ladder(Path(scratch)), write_scenario(Path(scratch), 3)
        command = "-m", "lanterncast", "simulate", mesh, "--scenario", scenario, "--out", f"{scratch}/record"
        subprocess.run([sys.executable, *command], stdout=subprocess.DEVNULL, check=True)
    load_code_for_any_city()
    find_etcd()
    sys.exit(radio.wait())
