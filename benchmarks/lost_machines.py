"""What viewers see, by their own clocks, while machines are lost and come back.

Each machine is a network namespace on one bridge, so run it under `unshare -rn`. Each step is a fault and a
machine: `air`, `head-end`, or `relays0` and so on. `kill` ends its command, `freeze` stops its processes,
`cut` silences its cable, and `power` cuts and kills. `back` undoes any of them.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from benchmarks.viewer_crowd import watch_all
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import load_cluster

NET = "192.0.2"
LANTERNCAST = sys.executable, "-m", "lanterncast"


def ip(words, inside=()):
    subprocess.run([*inside, "ip", *words.split()], check=True)


class Machine:
    def __init__(self, name, number, words, out, held):
        self.name, self._words, self._port = (
            name,
            [*LANTERNCAST, "node", out / "cluster", *words],
            f"v{number}",
        )
        self._log, self._held = held.enter_context((out / f"{name}.log").open("w")), held
        holder = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE
        )
        held.callback(holder.kill)
        holder.stdout.readline()
        self._inside, self.command = ["nsenter", "-n", "-t", str(holder.pid)], None
        ip(f"link add {self._port} up master lan type veth peer name eth netns {holder.pid}")
        for words in (f"address add {NET}.{number}/24 dev eth", "link set eth up", "link set lo up"):
            ip(words, self._inside)
        self.back()

    def kill(self):
        self.command.kill()
        self.command.wait()

    def freeze(self, number=signal.SIGSTOP):
        family = [launcher := psutil.Process(self.command.pid), *launcher.children(recursive=True)]
        for process in family[:: 1 if number == signal.SIGSTOP else -1]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def cut(self):
        ip(f"link set {self._port} nomaster")

    def power(self):
        self.cut()
        self.kill()

    def back(self):
        ip(f"link set {self._port} master lan")
        if self.command and self.command.poll() is None:
            self.freeze(signal.SIGCONT)
        else:
            self.command = subprocess.Popen([*self._inside, *self._words], stdout=self._log, stderr=self._log)
            self._held.callback(self.command.kill)


def start_machines(args, held):
    for words in ("link set lo up", "link add lan up type bridge", f"address add {NET}.254/24 dev lan"):
        ip(words)
    hosts = ["--air", f"{NET}.1", "--head-end", f"{NET}.2", "--controllers", *[f"{NET}.3"] * 3]
    hosts += ["--relays", *(f"{NET}.{10 + n}" for n in range(args.machines))]
    setup = (
        "setup",
        args.mesh,
        "--out",
        args.out / "cluster",
        *hosts,
        "--encoding",
        "replay",
        "--plan-seconds",
        "2",
    )
    subprocess.run([*LANTERNCAST, *setup], check=True, stdout=subprocess.DEVNULL)
    roles = {
        "air": (1, ["air", "--out", args.out / "record", "-v"]),
        "head-end": (2, ["head-end"]),
        "controllers": (3, [f"controller:{n}" for n in range(3)]),
    } | {f"relays{n}": (10 + n, [f"shard:{n}", f"relays:{n}", "-v"]) for n in range(args.machines)}
    return {name: Machine(name, *role, args.out, held) for name, role in roles.items()}


def is_ready(cluster):
    with suppress(OSError), urllib.request.urlopen(f"http://{cluster.front}/status", timeout=2) as answer:
        return json.load(answer)["ready"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mesh", type=Path)
    parser.add_argument("steps", nargs="+", metavar="FAULT:MACHINE")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the logs and records")
    parser.add_argument("--machines", type=int, default=4, help="of relays")
    parser.add_argument("--every", type=float, default=10, help="seconds from one step to the next")
    parser.add_argument("--viewers", type=int, default=60)
    args = parser.parse_args()
    if set(psutil.net_if_addrs()) - {"lo"}:
        parser.error("run it under `unshare -rn`")
    os.environ["no_proxy"] = "*"
    args.out.mkdir(parents=True)
    with ExitStack() as held, ThreadPoolExecutor(1) as pool:
        machines, mesh = start_machines(args, held), load_mesh(args.mesh)
        cluster = load_cluster(args.out / "cluster").placed(mesh)
        while not is_ready(cluster) and machines["air"].command.poll() is None:
            time.sleep(0.5)
        steps = [step.split(":") for step in args.steps]
        spared = [n for n in range(args.machines) if all(name != f"relays{n}" for _, name in steps)]
        front = f"http://{cluster.groups[spared[0]].viewer_host}:{cluster.front.port}"
        urls = [f"{front}/watch/{p.id}" for p in mesh.access_points if cluster.group_of(p.relay) in spared]
        urls = urls[:: -(-len(urls) // args.viewers)]
        viewers = [([url], len(mesh.layers), 0) for url in urls]
        viewers += [
            ([url], len(mesh.layers), args.every * (n + 1.5)) for n in range(len(steps)) for url in urls[::5]
        ]
        began_s, watching = time.time(), pool.submit(watch_all, viewers, args.every * (len(steps) + 1), True)
        for n, (fault, name) in enumerate(steps, 1):
            time.sleep(began_s + n * args.every - time.time())
            getattr(machines[name], fault)()
        tally = watching.result()
        machines["air"].command.send_signal(signal.SIGINT)
        print("the air's command exits", machines["air"].command.wait())
    for n, step in enumerate(["no fault", *args.steps]):
        frozen = [
            s
            for (_, at, s), count in tally.freezes.items()
            if (at + 0.5 - began_s) // args.every == n
            for _ in range(count)
        ]
        newcomers = [v for v in tally.viewers if (v.asked_s - began_s) // args.every == n]
        first_s = max((v.first_s or float("inf")) - v.asked_s for v in newcomers)
        print(
            f"{step:16} longest freeze {max(frozen, default=0):.2f} s,"
            f" {sum(s > 1.5 for s in frozen)} over 1.5 s; newcomers' slowest picture {first_s:.2f} s"
        )
    print(f"{len(viewers)} viewers, {tally.counts['reconnections']} reconnections, {dict(tally.faults)}")


if __name__ == "__main__":
    main()
