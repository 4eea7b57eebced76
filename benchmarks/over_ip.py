"""Standalone relays with only backhaul, in network namespaces, with a real viewer at each. It needs root.

Links carry 2 to 100 Mbps and lose 5%. It prints the layers that viewers get, what a relay costs, and the
longest freeze after each failure. `--tree N` gives each relay N children on 20 Mbps links, and only restarts
the first. `--srt` sends 6 Mbps down a line of such links through `srt-live-transmit` instead.
"""

import argparse
import asyncio
import os
import random
import socket
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Set
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

import numpy as np
import psutil
from scipy.spatial import KDTree

from benchmarks.viewer_crowd import Tally, watch
from lanterncast.emulator.trial.course import Course, Wishes, conduct, log, run_trial
from lanterncast.emulator.trial.namespaces import end_with_outside, run_enclosed
from lanterncast.emulator.trial.nodes import Nodes
from lanterncast.emulator.trial.wiring import Wiring, backhaul_address
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Link, Mesh, Site
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import relays_below
from lanterncast.nodes.standalone.backhaul_socket import OVERHEAD_BYTES
from lanterncast.system.scratch import scratch_folder
from lanterncast.tools.maps.importing.backhaul import IP_RADIO

LOSS, TREE_MBPS, CALM_S, FAILURES, FAILURE_S = 0.05, 20, 20, 6, 8
RESTARTS, BACK_BYTES, STUDIO_CORES = 3, 10_000, 4
SRT_BYTES, SRT_MBPS, SRT_LATENCY_MS = 1316, 6, 400


def city(relays: int, seed: int, tree: int = 0) -> Mesh:
    """Each roof is linked to the two nearest that were built before it, unless it is a tree."""
    dice = random.Random(seed)
    places = np.array(
        [(0, 0), *((dice.uniform(-3e3, 3e3), dice.uniform(-3e3, 3e3)) for _ in range(relays - 1))]
    )
    links = []
    for relay in range(1, relays):
        nearest = KDTree(places[:relay]).query(places[relay], [1, 2][:relay])[1].tolist()
        for other in [1 + (relay - 2) // tree] if tree else nearest:
            mbps = TREE_MBPS if tree else 100 if relay < 3 else round(2 * 50 ** dice.random(), 1)
            links.append(Backhaul((other, relay), mbps, LOSS, LOSS))
    sites = tuple(Site(f"r{n}", x, y, n == 0) for n, (x, y) in enumerate(places.tolist()))
    points = tuple(AccessPoint(f"ap{n}", n, len(DEFAULT_LAYERS)) for n in range(relays))
    return Mesh("over-ip", IP_RADIO, DEFAULT_LAYERS, sites, (), points, backhaul=tuple(links))


def layers_allowed(mesh: Mesh, cut: Set[Link] = frozenset(), dead: Set[int] = frozenset()) -> Counter[int]:
    """By relay, the whole layers whose packets and repairs fit the thinnest link of its widest path."""
    packet_mbps = (mesh.radio.slot_bytes + OVERHEAD_BYTES) * 8 / mesh.radio.frame_ms / 1000 / (1 - LOSS)
    allowed = Counter[int]()
    for slots in accumulate(mesh.whole_ladder):
        thin = {link.name for link in mesh.backhaul if link.mbps < slots * packet_mbps}
        allowed.update(mesh.hops(thin | cut, dead).keys())
    return allowed


def cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def alone_mb(processes: list[psutil.Process]) -> float:
    """What they would take on a machine of their own, where nobody else shares their libraries."""
    private, by_file = 0, Counter[str]()
    for process in filter(psutil.Process.is_running, processes):
        rollup = Path(f"/proc/{process.pid}/smaps_rollup").read_text().split()
        private += sum(1024 * int(rollup[rollup.index(name) + 1]) for name in ("Pss_Anon:", "Pss_Shmem:"))
        files = (each for each in process.memory_maps() if each.path.startswith("/"))
        by_file |= {each.path: each.rss - each.anonymous for each in files}
    return (private + by_file.total()) / 1e6


def _serves_viewers(process: psutil.Process) -> bool:
    """A server that is starved of CPU may have just been ended."""
    with suppress(psutil.NoSuchProcess):
        return process.name() == "lc viewers"
    return True


class Show(Course):
    async def tell_story(self) -> None:
        mesh, tally = self.mesh, Tally()
        self._share_out_cores()
        subprocess.run(["ip", "address", "add", "10.1.0.254/24", "dev", "backhaul"], check=True)
        await self.until(lambda: self.player.pictures and self.status.get("ready"), "no video came", 300)
        families = self._families()
        urls = (f"http://{backhaul_address(n)}:8800/watch/ap{n}?layers=5" for n in range(len(mesh.relays)))
        self._watching = [
            asyncio.create_task(watch(tally, [url], 5, 0, time.monotonic() + 3600, True)) for url in urls
        ]
        await self.play_for(15)
        await self._calm(tally, families)
        dead, cut = set[int](), set[tuple[int, int]]()
        is_tree = len(mesh.backhaul) < len(mesh.relays)
        for _ in range(RESTARTS * is_tree):
            await self._restart(Wiring.of_relay(1))
        for failure in range(FAILURES * (not is_tree)):
            assert self._plan
            below, began_s = relays_below(self._plan), time.time()
            spare = (
                n
                for n in range(1, len(mesh.relays))
                if n not in dead and self._plan.rows[n].parent is not None
            )
            spare = (n for n in spare if self._far.relay in mesh.hops(cut, dead | {n}))
            relay = max(spare, key=lambda n: below[n])
            if failure % 2:
                link = mesh.backhaul_at[relay][self._plan.rows[relay].parent]
                cut.add(link.name)
                for a, b in (link.ends, link.ends[::-1]):
                    subprocess.run(["nft", f"insert rule bridge links across{a}_{b} drop"], check=True)
            else:
                dead.add(relay)
                self.nodes.kill(Wiring.of_relay(relay))
            await self._count_layers(tally, FAILURE_S, layers_allowed(mesh, cut, dead))
            owed = {f"ap{n}" for n in mesh.hops(cut, dead)}
            freezes = [s for place, at_s, s in tally.freezes if place in owed and at_s >= began_s]
            freezes += (time.time() - (each.shown_s or 0) for each in tally.viewers if each.place in owed)
            what = "the link to" if failure % 2 else "relay"
            words = (
                "%s r%d, with %d below it, failed: the longest freeze of %d viewers with a path was %.2f s"
            )
            log.info(words, what, relay, below[relay], len(owed), max(freezes))
        tally.add_up()
        log.info(
            "faults in viewers' bytes: %s; epochs: %s", dict(tally.faults) or "none", self.status["epoch"]
        )

    def _families(self) -> list[list[psutil.Process]]:
        """Each relay's processes. Finding them stalls any viewer, whose server may then drop a layer."""
        keepers = (psutil.Process(self.nodes.running[f"relay{n}"].pid) for n in range(len(self.mesh.relays)))
        return [[keeper, *keeper.children(recursive=True)] for keeper in keepers]

    def _share_out_cores(self) -> None:
        """The cabled nodes and the viewers would not share a machine with the roofs."""
        self._cores = cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 6 * STUDIO_CORES:
            return
        roofs = {Wiring.of_relay(n) for n in range(1, len(self.mesh.relays))}
        self._cores = cores[STUDIO_CORES:]
        os.sched_setaffinity(0, cores[:STUDIO_CORES])
        for name, node in self.nodes.running.items():
            own, keeper = (
                cores[STUDIO_CORES:] if name in roofs else cores[:STUDIO_CORES],
                psutil.Process(node.pid),
            )
            for process in (keeper, *keeper.children(recursive=True)):
                with suppress(psutil.NoSuchProcess, ProcessLookupError):
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, own)

    async def _restart(self, name: str) -> None:
        """It is back once it has sent more than headers could come to."""
        counters = Path(f"/proc/{self.nodes.running[Wiring.of_relay(2)].pid}/net/dev")

        def heard_bytes() -> int:
            return int(counters.read_text().split("ip0:")[1].split()[0])

        self.nodes.kill(name)
        await self.play_for(0.1)
        before, began_s = heard_bytes(), time.monotonic()
        self.nodes.start(name)
        while heard_bytes() < before + BACK_BYTES:
            await asyncio.sleep(0.01)
        took_s, keeper = time.monotonic() - began_s, psutil.Process(self.nodes.running[name].pid)
        words = "a relay sent video again %.2f s after its start, of which loading took %.2f core-seconds"
        log.info(words, took_s, cpu_s([keeper]))
        await self.play_for(FAILURE_S)

    async def _count_layers(self, tally: Tally, seconds: float, allowed: Counter[int]) -> None:
        """Plays for so long, and says which viewers got fewer layers than their paths allow."""
        before = {each.place: (each._layers, each._pictures) for each in tally.viewers}
        psutil.cpu_percent(percpu=True)
        await self.play_for(seconds)
        busy, lacks = psutil.cpu_percent(percpu=True), {}
        log.info("the roofs' cores were %.0f%% busy", statistics.fmean(busy[core] for core in self._cores))
        for viewer in tally.viewers:
            layers, pictures = before[viewer.place]
            if owed := allowed[int(viewer.place[2:])]:
                lacks[viewer.place] = max(
                    0, owed - (viewer._layers - layers) / max(1, viewer._pictures - pictures)
                )
        short = [f"{place} {lack:.2f}" for place, lack in lacks.items() if lack > 0.05]
        words = "in %d s, %d of %d viewers lacked layers that their paths allow, %.3f each over all: %s"
        log.info(
            words, seconds, len(short), len(lacks), statistics.fmean(lacks.values()), ", ".join(short[:8])
        )

    async def _calm(self, tally: Tally, families: list[list[psutil.Process]]) -> None:
        radios = [[each for each in family if not _serves_viewers(each)] for family in families]
        spent_s, began_s = [*map(cpu_s, radios)], time.monotonic()
        await self._count_layers(tally, CALM_S, allowed := layers_allowed(self.mesh))
        took_s = time.monotonic() - began_s
        log.info(
            "viewers by the layers that their paths allow: %s", sorted(Counter(allowed.values()).items())
        )
        assert self._plan
        costs = defaultdict(list)
        for relay, row in enumerate(self._plan.rows):
            if allowed[relay] == len(DEFAULT_LAYERS) and relay:
                fed = sum(layers == len(DEFAULT_LAYERS) for _, layers in row.backhaul)
                costs[fed].append(((cpu_s(radios[relay]) - spent_s[relay]) / took_s, relay))
        for fed, each in sorted(costs.items()):
            cores, one = [c for c, _ in each], each[0][1]
            sizes_mb = [await asyncio.to_thread(alone_mb, some[one]) for some in (radios, families)]
            figures = statistics.median(cores), max(cores), *sizes_mb
            words = "%d send every layer to %d: %.3f cores, at most %.3f, and %.0f MB; with viewers, %.0f MB"
            log.info(words, len(each), fed, *figures)


def through_srt(relays: int) -> None:
    """Runs inside the namespaces. Numbered datagrams go in at one end, and are counted at the other."""
    end_with_outside()
    Wiring(city(relays, 0, tree=1))
    subprocess.run(["ip", "address", "add", "10.1.0.254/24", "dev", "backhaul"], check=True)
    hops, latency = [], f"latency={SRT_LATENCY_MS}"
    for relay in range(relays):
        source = f"srt://:9000?{latency}" if relay else "udp://:9000"
        onward = f"srt://{backhaul_address(relay + 1)}:9000?{latency}"
        command = [
            "srt-live-transmit",
            "-q",
            source,
            onward if relay < relays - 1 else "udp://10.1.0.254:9000",
        ]
        hops.append(psutil.Popen([*Nodes.inside(Wiring.of_relay(relay)), *command]))
    with socket.socket(type=socket.SOCK_DGRAM) as ends:
        ends.bind(("10.1.0.254", 9000))
        ends.setblocking(False)
        each_s, began_s, came = SRT_BYTES * 8 / SRT_MBPS / 1e6, time.monotonic(), set()
        first, last, spent_s = round(10 / each_s), round((10 + CALM_S) / each_s), []
        for number in range(last + round(5 / each_s)):
            time.sleep(max(0, began_s + number * each_s - time.monotonic()))
            ends.sendto(number.to_bytes(4).ljust(SRT_BYTES), (backhaul_address(0), 9000))
            spent_s += [cpu_s(hops[1:-1])] if number in (first, last) else []
            with suppress(BlockingIOError):
                while True:
                    came.add(int.from_bytes(ends.recv(SRT_BYTES)[:4]))
    cores, size_mb = (spent_s[1] - spent_s[0]) / CALM_S / (relays - 2), alone_mb(hops[1:2])
    print(f"{len(came.intersection(range(first, last)))} of {last - first} datagrams came;", end=" ")
    print(f"a relay that sends to 1 took {cores:.3f} cores and {size_mb:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tree", type=int, default=0, metavar="N")
    parser.add_argument("--srt", action="store_true")
    parser.add_argument("--out", type=Path, help="a new folder, to keep the logs")
    args = parser.parse_args()
    if args.srt:
        code = f"from benchmarks.over_ip import through_srt; through_srt({args.relays})"
        print(run_enclosed([sys.executable, "-c", code]).decode(), end="")
        return
    with scratch_folder() as scratch:
        (out := args.out or scratch).mkdir(exist_ok=True)
        (out / "mesh.json").write_bytes(mesh_json(city(args.relays, args.seed, args.tree)))
        outcome = run_trial(
            Wishes(str(out.resolve()), 0, ["--whole-layers", "--encoding=replay"]), "benchmarks.over_ip"
        )
    print(outcome.trouble or f"{outcome.over_rate_packets} packets passed a link's rate")


if __name__ == "__main__":
    conduct(Show) if sys.argv[1:2] and sys.argv[1].startswith("{") else main()
