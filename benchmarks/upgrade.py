"""An upgrade during a show, on standalone relays in network namespaces. It needs root.

Every link is backhaul that loses 5%, there are two gateways and two head-ends, and a real viewer watches at
each roof. Every node is upgraded to `benchmarks.next_release`, one is rolled back and forward again, its
format is turned on, and a roof is drained, one added and one removed. Each order is the operator's command.

It exits 1 if a viewer who had another path waited over 0.5 s, or any viewer over 3 s. Last, and not counted,
it shows that nodes of the old release are refused by name, and that going back a format admits them.
"""

import argparse
import asyncio
import json
import math
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

from benchmarks import next_release
from benchmarks.over_ip import LOSS, city
from benchmarks.viewer_crowd import Tally, watch
from lanterncast.emulator.trial.course import PLANNED_FILE, Course, GaveUp, Wishes, conduct, log, run_trial
from lanterncast.emulator.trial.nodes import PAGE, PROGRAM
from lanterncast.emulator.trial.wiring import Wiring, backhaul_address
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import relays_below
from lanterncast.protocol.net.processes import first_of
from lanterncast.system.scratch import scratch_folder

NEXT = sys.executable, "-m", "benchmarks.next_release"
OLD_FORMAT, NEW_FORMAT = (f"--use-format={next_release.FORMAT + step}" for step in (-1, 0))
OTHER_PATH_S, ANYBODY_S, SETTLE_S = 0.5, 3, 3
RESULT_FILE = "waits.json"


def planned_city(relays: int, seed: int, layers: int) -> Mesh:
    """It has one roof more, which the show adds."""
    mesh = city(relays + 1, seed).with_gateways({0, 1})
    return replace(
        mesh,
        layers=DEFAULT_LAYERS[:layers],
        access_points=tuple(AccessPoint(f"ap{n}", n, layers) for n in range(relays + 1)),
        backhaul=tuple(Backhaul(each.ends, 100, LOSS, LOSS) for each in mesh.backhaul),
    )


def without(mesh: Mesh, roof: str) -> bytes:
    file = json.loads(mesh_json(mesh))
    file["relays"] = [site for site in file["relays"] if site["id"] != roof]
    file["backhaul"] = [each for each in file["backhaul"] if roof not in each["ends"]]
    file["access_points"] = [point for point in file["access_points"] if point["relay"] != roof]
    return json.dumps(file).encode()


class Show(Course):
    async def tell_story(self) -> None:
        self._tally = Tally()
        self._viewers: dict[int, asyncio.Task[None]] = {}
        self._steps: list[tuple[float, str]] = []
        self._restarts: list[tuple[float, set[str]]] = []
        """When each roof was stopped, and the access points that then had no other path."""
        self._running, self._program = set(range(len(self.mesh.relays))), NEXT
        (self._out / "restart").mkdir()
        subprocess.run(["ip", "address", "add", "10.1.0.254/24", "dev", "backhaul"], check=True)
        await self.until(
            lambda: self.status.get("ready") and self.stating() == self.count, "no video came", 300
        )
        for relay in self._running:
            self._view(relay)
        await self.until(
            lambda: all(each.shown_s for each in self._tally.viewers) and self._tally.viewers, "dark"
        )
        await self.rest(10)
        try:
            await first_of(self._story(), self._serve_restarts())
        finally:
            self._judge()
        await first_of(self._refuse_the_old(), self._serve_restarts())

    @property
    def count(self) -> int:
        return len(self._running) + 5

    def stating(self, version: str = "") -> int:
        return sum(each["count"] for each in self.status["releases"] if version in ("", each["release"]))

    async def rest(self, seconds: float) -> None:
        end_s = time.monotonic() + seconds
        await self.until(lambda: time.monotonic() > end_s, "", seconds)

    async def _story(self) -> None:
        await self._step("calm", self.rest(10))
        await self._upgrade()
        await self._step("use the new format", self._order("releases", NEW_FORMAT))
        assert self._plan
        below = relays_below(self._plan)
        busiest = max(self._running - {0, 1}, key=lambda relay: (not self._only_through(relay), below[relay]))
        await self._step(f"drain r{busiest}", self._order("drain", f"r{busiest}"))
        await self._step(f"undrain r{busiest}", self._order("undrain", f"r{busiest}"))
        await self._step("add a roof", self._add_roof())
        await self._step(f"remove r{busiest}", self._remove_roof(busiest))

    async def _upgrade(self) -> None:
        roofs = [f"r{relay}" for relay in sorted(self._running)]
        await self._step("upgrade controller 0", self._replace("controller0"))
        await self._step("upgrade head-end 0", self._replace("head-end"))
        await self._step("upgrade the page", self._replace(PAGE))
        await self._step("upgrade half the roofs", self._roll("--roofs", *roofs[::2]))
        await self._step("upgrade controller 1", self._replace("controller1"))
        await self._step("roll back a roof", self._roll("--roofs", roofs[2], program=PROGRAM))
        await self._step("roll back controller 1", self._replace("controller1", PROGRAM))
        if "cannot read it" not in (refusal := await self.order("releases", NEW_FORMAT)):
            raise GaveUp(f"the new format was not refused while old nodes ran: {refusal}")
        log.info("%s", refusal)
        await self._step("upgrade head-end 1", self._replace("head-end1"))
        await self._step("upgrade the other roofs", self._roll(f"--unless-release={next_release.VERSION}"))
        for name in ("controller2", "controller1"):
            await self._step(f"upgrade {name}", self._replace(name))
        await self.until(lambda: self.stating(next_release.VERSION) == self.count, "not all are upgraded")

    async def _add_roof(self) -> None:
        new, before = len(self.mesh.relays), self._site_times()
        (addresses := self._out / "added.txt").write_text(f"r{new} {backhaul_address(new)}\n")
        await self._order("apply", str(self._out / PLANNED_FILE), f"--addresses={addresses}")
        written = {name for name, at in self._site_times().items() if before.get(name) != at}
        if written != {f"r{relay}" for relay in (new, *self.wired.backhaul_at[new])}:
            raise GaveUp(f"the files of {sorted(written)} were written")
        await self.until(lambda: self.status["applying"]["files_due"].keys() == written, "no file is due")
        await self._roll("--due")
        self._running.add(new)
        self._view(new)
        await self.until(
            lambda: self._tally.viewers[-1].place == f"ap{new}" and self._tally.viewers[-1].shown_s, "dark"
        )

    async def _remove_roof(self, relay: int) -> None:
        before = self._site_times()
        (file := self._out / "smaller.json").write_bytes(without(self.wired, f"r{relay}"))
        self._viewers.pop(relay).cancel()
        await self._order("apply", str(file))
        if self._site_times() != before:
            raise GaveUp("the removal of a roof changed a site file")
        self._running.remove(relay)
        self.nodes.kill(Wiring.of_relay(relay))

    async def _refuse_the_old(self) -> None:
        def refused() -> set[str]:
            return {name for each in self.status["releases"] if each["refused"] for name in each["nodes"]}

        def lit() -> bool:
            return all(
                time.time() - v.shown_s < 1 for v in self._tally.viewers if int(v.place[2:]) in self._running
            )

        self._program, relay = PROGRAM, max(self._running)
        stopped = await self.order("restart", "--roofs", f"r{relay}", *self._restart_words())
        for name in ("controller2", "head-end1"):
            await self._restart(name, PROGRAM)
        old = {f"relay r{relay}", "controller 2", "head-end 1"}
        await self.until(lambda: refused() == old, "the old nodes were not refused by name")
        await self.rest(SETTLE_S)
        log.info("%s\n%s", stopped, "\n".join(each["text"] for each in self.status["down"]))
        await self._order("releases", OLD_FORMAT)
        await self._order("undrain", f"r{relay}")
        await self.until(
            lambda: lit() and self.status["health"]["state"] == "live", "the old format did not mend it"
        )
        report = [*PROGRAM, "report", str(self.nodes.folder)]
        log.info("%s", subprocess.run(report, check=True, capture_output=True, text=True).stdout)

    async def _step(self, name: str, doing) -> None:
        self._steps.append((time.time(), name))
        await doing
        log.info("%s: done after %.1f s", name, time.time() - self._steps[-1][0])
        await self.rest(SETTLE_S)

    async def _order(self, command: str, *words: str) -> None:
        if refusal := await self.order(command, *words, more_s=30 * len(self._running)):
            raise GaveUp(refusal)

    def _restart_words(self) -> tuple[str, ...]:
        return "--patience=30", "--", "touch", str(self._out / "restart" / "{roof}")

    async def _roll(self, *which: str, program: tuple[str, ...] = NEXT) -> None:
        self._program = program
        await self._order("restart", *which, *self._restart_words())

    async def _serve_restarts(self) -> None:
        """Stands in for each roof's service manager, which the operator's command would reach by SSH."""
        while True:
            await asyncio.sleep(0.05)
            for wish in (self._out / "restart").iterdir():
                wish.unlink()
                relay = int(wish.name[1:])
                self._restarts.append((time.time(), {f"ap{n}" for n in (relay, *self._only_through(relay))}))
                await self._restart(Wiring.of_relay(relay), self._program)

    def _only_through(self, relay: int) -> set[int]:
        off = set(range(len(self.wired.relays))) - self._running | {relay}
        return self._running - {relay} - self.wired.hops(down_relays=off).keys()

    async def _restart(self, name: str, program: tuple[str, ...]) -> None:
        if process := self.nodes.running.pop(name, None):
            process.terminate()
            await asyncio.to_thread(process.wait)
        command = self.nodes.commands[name]
        at = command.index(sys.executable)
        command[at : at + len(program)] = program
        self.nodes.start(name)

    async def _replace(self, name: str, program: tuple[str, ...] = NEXT) -> None:
        """As the manual says: it waits until the page shows the node on its new release, and nothing down."""
        node = {"head-end": "head-end 0", PAGE: ""}.get(name, f"{name[:-1]} {name[-1]}")

        def is_back() -> bool:
            runs = {n: each["release"] for each in self.status.get("releases", ()) for n in each["nodes"]}
            is_new = not node or (node in runs and (runs[node] == next_release.VERSION) == (program == NEXT))
            return is_new and len(runs) == self.count and self.status["health"]["state"] == "live"

        await self._restart(name, program)
        self.status = {}
        await self.until(is_back, f"{name} did not come back", 60)

    def _view(self, relay: int) -> None:
        layers = len(self.mesh.layers)
        url = f"http://{backhaul_address(relay)}:8800/watch/ap{relay}?layers={layers}"
        self._viewers[relay] = asyncio.create_task(watch(self._tally, [url], layers, 0, math.inf, True))

    def _site_times(self) -> dict[str, int]:
        return {file.stem: file.stat().st_mtime_ns for file in (self.nodes.folder / "sites").glob("r*.json")}

    def _judge(self) -> None:
        """A wait counts as one with no other path only if it began as the viewer's only way was stopped."""
        tally, now_s, waits = self._tally, time.time(), {name: [0.0, 0.0] for _, name in self._steps}
        lasting = [
            (v.place, v.shown_s, now_s - v.shown_s)
            for v in tally.viewers
            if int(v.place[2:]) in self._viewers
        ]
        for place, at_s, wait_s in (*tally.freezes, *lasting):
            if steps := [name for began_s, name in self._steps if began_s <= at_s + wait_s]:
                had_no_way = any(place in cut and -0.5 < at_s - s < 2 for s, cut in self._restarts)
                waits[steps[-1]][had_no_way] = max(waits[steps[-1]][had_no_way], round(wait_s, 2))
                log.debug(
                    "%s waited %.2f s from %s", place, wait_s, time.strftime("%T", time.localtime(at_s))
                )
        tally.add_up()
        result = {
            "waits": waits,
            "faults": tally.faults,
            "freezes": sorted(tally.freezes),
            "steps": self._steps,
        }
        (self._out / RESULT_FILE).write_text(json.dumps(result))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relays", type=int, default=50)
    parser.add_argument("--layers", type=int, default=len(DEFAULT_LAYERS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a new folder, to keep the logs")
    args = parser.parse_args()
    subprocess.run([*PROGRAM, "prepare"], check=True)
    with scratch_folder() as scratch:
        (out := (args.out or scratch).resolve()).mkdir(exist_ok=True)
        planned = planned_city(args.relays, args.seed, args.layers)
        (out / PLANNED_FILE).write_bytes(mesh_json(planned))
        (out / "mesh.json").write_bytes(without(planned, planned.relays[-1].id))
        outcome = run_trial(Wishes(str(out), 0, ["--whole-layers"], head_ends=2), "benchmarks.upgrade")
        result = json.loads((out / RESULT_FILE).read_text()) if (out / RESULT_FILE).exists() else {}
    print(f"{'The longest wait, in s (0: under 0.25)':<40}another path  no other path")
    for step, (other, only) in result.get("waits", {}).items():
        print(f"{step:<40}{other:>12g}{only:>15g}")
    print(outcome.trouble or f"faults in viewers' bytes: {result['faults'] or 'none'}")
    is_late = any(
        other > OTHER_PATH_S or only > ANYBODY_S for other, only in result.get("waits", {}).values()
    )
    return int(bool(outcome.trouble or result["faults"] or is_late))


if __name__ == "__main__":
    conduct(Show) if sys.argv[1:2] and sys.argv[1].startswith("{") else sys.exit(main())
