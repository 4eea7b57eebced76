"""Tortures real store processes with random faults, and checks that no acknowledged commit is ever lost.

    python -m benchmarks.store_faults [--seconds 120] [--controllers 3] [--seed 0] [--reruns 30] [--etcd PATH]

Every live controller tries to commit the next epoch all the time. Each round strikes a few random blows,
milliseconds to a second apart: either to a minority, and then the rest must still commit, or to any number,
though only a minority loses its disk. Half the rounds may also reboot machines, and the head-end comes and
goes. Often a bare majority is healed first: it must commit if it has kept its disks and either its own memory
or the head-end's, and is free to otherwise. Then all must commit again. Every fourth round begins with a
power cut to most or all controllers' machines, of which only enough for a majority return.
Then come the damaged disks and changed numbers of controllers of `store_reruns`.
A seed repeats the blows, but not their timing.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

from benchmarks.store_reruns import rerun
from benchmarks.store_rig import PATIENCE_S, Rig, commit_of, running_rig
from lanterncast.nodes.controller.effects import StoreRead, StoreSwapped
from lanterncast.nodes.controller.store.reader import committed

GAPS_S = (0, 0.005, 0.02, 0.05, 0.1, 0.15, 0.3, 0.6, 1.2)
WRITER_REST_S = 0.02
TEMPTATION_S = 2


class Witness:
    """All that the store has told anyone."""

    def __init__(self) -> None:
        self.marks: dict[int, str] = {}
        self.acknowledged: set[int] = set()
        self.recorded: list[int] = []
        self.breaches: list[str] = []

    def shown(self, epoch: int, mark: str) -> None:
        if self.marks.setdefault(epoch, mark) != mark:
            self.breaches.append(f"epoch {epoch} was commit {self.marks[epoch]}, and is now commit {mark}")

    def check_record(self) -> None:
        if self.recorded != list(range(1, len(self.recorded) + 1)):
            wrong = next(want for want, got in enumerate(self.recorded, 1) if want != got)
            self.breaches.append(f"the reader gave {self.recorded[wrong - 1]} in place of epoch {wrong}")
        elif len(self.recorded) < max(self.acknowledged):
            self.breaches.append(f"the reader stopped at epoch {len(self.recorded)}")


class Torture:
    def __init__(self, rig: Rig, seed: int, rows: int) -> None:
        self.rig, self.rows = rig, rows
        self.random = random.Random(seed)
        self.witness = Witness()
        self.story: list[str] = []
        self.healing_s: list[float] = []
        self.majority_healing_s: list[float] = []
        self.power_cut_healing_s: list[float] = []
        self._reboots = self._head_end_rebooted = False
        self._marks = itertools.count(1)
        self._last_commit_began = dict.fromkeys(rig.all, 0.0)

    async def write(self, member_index: int) -> None:
        """A lost commit shows when its epoch is committed again, with another mark."""
        while True:
            await asyncio.sleep(WRITER_REST_S * len(self.rig.all) * random.random())
            began, seen = time.monotonic(), await self.rig.read(member_index)
            if not isinstance(seen, StoreRead):
                continue
            if seen.commit:
                self.witness.shown(seen.commit.plan.epoch, seen.commit.mesh_fingerprint)
            commit = commit_of(seen.head.epoch + 1 if seen.head else 1, next(self._marks), self.rows)
            if isinstance(await self.rig.swap(member_index, seen, commit), StoreSwapped):
                self.witness.shown(commit.plan.epoch, commit.mesh_fingerprint)
                self.witness.acknowledged.add(commit.plan.epoch)
                self._last_commit_began[member_index] = began

    async def record(self) -> None:
        async for commit, _ in committed(self.rig.cluster):
            self.witness.shown(commit.plan.epoch, commit.mesh_fingerprint)
            self.witness.recorded.append(commit.plan.epoch)

    async def round(self) -> None:
        rig = self.rig
        forgetful = self.random.sample(rig.all, (len(rig.all) - 1) // 2)
        targets = forgetful if forgetful and self.random.random() < 0.5 else list(rig.all)
        await rig.until_witness_is_trusted()
        self._reboots, self._head_end_rebooted = self.random.random() < 0.5, False
        for _ in range(self.random.randint(1, 8)):
            await self._blow(targets, forgetful)
            await asyncio.sleep(self.random.choice(GAPS_S))
        if spared := [member_index for member_index in rig.all if member_index not in targets]:
            rig.start_head_end()
            await self.until_all_commit(spared)
        elif self.random.random() < 0.4:
            await self._heal(self.random.sample(rig.all, len(rig.all) - len(forgetful)), forgetful)
            await asyncio.sleep(TEMPTATION_S)
        elif not (self._reboots and self._head_end_rebooted):
            rig.start_head_end()
            faithful = [member_index for member_index in rig.all if member_index not in forgetful]
            await self._heal(faithful, forgetful)
            self.majority_healing_s.append(await self.until_all_commit(faithful))
        await self._heal(rig.all, forgetful)
        self.healing_s.append(await self.until_all_commit(rig.all))
        rig.start_head_end()

    async def power_cut(self) -> None:
        rig = self.rig
        await rig.until_witness_is_trusted()
        minority = (len(rig.all) - 1) // 2
        struck = self.random.sample(rig.all, self.random.randint(minority + 1, len(rig.all)))
        self._tell(f"power cut {struck}, of which {struck[:minority]} stay away")
        rig.kill(*struck)
        rig.reboot(*struck)
        await asyncio.sleep(self.random.choice(GAPS_S))
        await rig.start(*struck[minority:])
        self.power_cut_healing_s.append(await self.until_all_commit(list(rig.members)))
        await rig.start(*struck[:minority])
        await self.until_all_commit(rig.all)

    async def _heal(self, members: Sequence[int], forgetful: list[int]) -> None:
        self._tell(f"heal {list(members)}")
        live = [member_index for member_index in members if member_index in self.rig.members]
        self.rig.pause(*live, paused=False)
        await self.rig.isolate(*live, isolated=False)
        await self._restart([member_index for member_index in members if member_index not in live], forgetful)

    async def until_all_commit(self, members: Sequence[int]) -> float:
        began = time.monotonic()
        while min(self._last_commit_began[member_index] for member_index in members) < began:
            if time.monotonic() > began + PATIENCE_S:
                self.witness.breaches.append(f"one of {list(members)} has not committed for {PATIENCE_S} s")
                break
            await asyncio.sleep(0.01)
        waited_s = time.monotonic() - began
        self._tell(f"all commit, after {waited_s:.2f} s: {list(members)}")
        return waited_s

    async def _blow(self, targets: list[int], forgetful: list[int]) -> None:
        rig, choose = self.rig, self.random
        if choose.random() < 0.15:
            self._strike_head_end()
        live = [member_index for member_index in targets if member_index in rig.members]
        dead = [member_index for member_index in targets if member_index not in rig.members]
        verbs = ["kill", "kill", "bounce", "bounce", "pause", "isolate", "crash etcd", "remember"]
        verb = choose.choice(verbs + ["restart"] * 4 * bool(dead)) if live else "restart"
        among = dead if verb == "restart" else live
        members = choose.sample(among, choose.choice([1, 1, choose.randint(1, len(among)), len(among)]))
        self._tell(f"{verb} {members}")
        if verb in ("kill", "bounce"):
            rig.kill(*members)
        if verb in ("restart", "bounce"):
            await self._restart(members, forgetful)
        elif verb == "remember":
            rig.remember_disks(*members)
        for member_index in members:
            if verb == "pause":
                rig.pause(member_index, paused=not rig.members[member_index].paused)
            elif verb == "isolate" and not rig.members[member_index].paused:
                await rig.isolate(member_index, isolated=not rig.members[member_index].isolated)
            elif verb == "crash etcd":
                for child in psutil.Process(rig.members[member_index].pid).children():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(child.pid, signal.SIGKILL)

    def _strike_head_end(self) -> None:
        if self.rig.head_end_runs:
            reboot = self._reboots and self.random.random() < 0.5
            self._head_end_rebooted |= reboot
            self._tell(f"kill the head-end, {reboot=}")
            self.rig.kill_head_end(reboot=reboot)
        else:
            self._tell("restart the head-end")
            self.rig.start_head_end()

    async def _restart(self, members: list[int], forgetful: list[int]) -> None:
        disks = {
            member_index: self.random.choice(["old", "empty"]) if member_index in forgetful else "kept"
            for member_index in members
        }
        rebooted = [member_index for member_index in members if self._reboots and self.random.random() < 0.5]
        self.rig.reboot(*rebooted)
        self._tell(f"  disks {disks}, rebooted {rebooted}")
        await asyncio.gather(
            *(self.rig.start(member_index, disk=disk) for member_index, disk in disks.items())
        )

    def _tell(self, what: str) -> None:
        self.story.append(f"{time.time():.3f} {what}")


async def torture(folder: Path, args: argparse.Namespace) -> Torture:
    async with running_rig(folder, args.controllers, args.etcd) as rig, asyncio.TaskGroup() as tasks:
        run = Torture(rig, args.seed, args.rows)
        reader = tasks.create_task(run.record())
        writers = [tasks.create_task(run.write(member_index)) for member_index in rig.all]
        await run.until_all_commit(rig.all)
        end = time.monotonic() + args.seconds
        while time.monotonic() < end and not run.witness.breaches:
            if len(run.healing_s) % 4 == 0:
                await run.power_cut()
            await run.round()
        for writer in writers:
            writer.cancel()
        await asyncio.sleep(2)
        reader.cancel()
        run.witness.check_record()
    return run


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rows", type=int, default=100, help="in each plan")
    parser.add_argument("--reruns", type=int, default=30)
    parser.add_argument("--etcd", type=Path)
    parser.add_argument("--keep", action="store_true", help="keep the logs even if all is well")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="store-faults-"))
    run = asyncio.run(torture(folder, args))
    (folder / "story.log").write_text("\n".join(run.story) + "\n")
    logs = "".join(path.read_text() for path in folder.glob("controller*.log"))
    breaches = run.witness.breaches + ["a controller raised an exception"] * ("Traceback" in logs)
    print(
        f"{len(run.healing_s)} rounds, {len(run.witness.acknowledged)} commits acknowledged, "
        f"{logs.count('rejoins')} rejoins, {logs.count('founds')} founding members, {len(breaches)} breaches"
    )
    for who, waits_s in (
        ("a bare majority", run.majority_healing_s),
        ("a bare majority after a power cut", run.power_cut_healing_s),
        ("every controller", run.healing_s),
    ):
        if waits_s:
            median_s, worst_s = statistics.median(waits_s), max(waits_s)
            print(f"{who} commits after {median_s:.2f} s (median), {worst_s:.2f} s (worst of {len(waits_s)})")
    (folder / "reruns").mkdir()
    story, lapses = asyncio.run(rerun(folder / "reruns", args.reruns, args.seed, args.etcd))
    (folder / "reruns" / "story").write_text("\n".join(story) + "\n")
    goes_on, runs = sum("goes on" in line for line in story), sum(line.startswith("run") for line in story)
    print(f"{goes_on} of {runs} reruns went on, {len(story) - runs} files harmed, {len(lapses)} breaches")
    breaches += lapses
    if breaches or args.keep:
        print(*breaches[:10], f"logs are in {folder}", sep="\n")
    else:
        shutil.rmtree(folder)
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
