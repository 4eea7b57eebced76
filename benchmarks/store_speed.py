"""Times the store on real processes: commits, failover, rejoining, restarting, and a long run's size.

python -m benchmarks.store_speed [--controllers 3] [--rows 900] [--commits 3000] [--etcd PATH]
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

import psutil

from benchmarks.store_rig import Rig, commit_of, running_rig
from lanterncast.nodes.controller.effects import StoreRead, StoreSwapped
from lanterncast.system.garbage import collect_rarely

IDLE_S = 5
KILLS = 30
RESTARTS = 5


async def timed(work: Awaitable[object]) -> float:
    began = time.monotonic()
    await work
    return time.monotonic() - began


def show(what: str, seconds: list[float]) -> None:
    ms = sorted(1000 * each for each in seconds)
    p99 = f", 99th percentile {ms[len(ms) * 99 // 100]:.0f}" * (len(ms) >= 100)
    print(f"{what}: median {statistics.median(ms):.1f} ms{p99}, worst {ms[-1]:.0f}, of {len(ms)}", flush=True)


def processes(rig: Rig) -> list[psutil.Process]:
    members = [psutil.Process(member.pid) for member in rig.members.values()]
    return members + [etcd for member in members for etcd in member.children()]


def show_size(rig: Rig, commits: int) -> None:
    disk = sum(path.stat().st_blocks * 512 for path in rig.disk(0).rglob("*"))
    [etcd] = psutil.Process(rig.members[0].pid).children()
    print(f"after {commits} commits: one disk {disk >> 20} MiB, one etcd {etcd.memory_info().rss >> 20} MiB")


async def commit_many(rig: Rig, count: int, rows: int) -> None:
    seconds = []
    for done in range(1, count + 1):
        seen = await rig.read(0)
        assert isinstance(seen, StoreRead) and seen.head
        commit = commit_of(seen.head.epoch + 1, done, rows)
        began = time.monotonic()
        if isinstance(await rig.swap(0, seen, commit), StoreSwapped):
            seconds.append(time.monotonic() - began)
        if done % max(1, count // 4) == 0:
            show_size(rig, done)
    show(f"commit of {rows} rows ({count - len(seconds)} failed)", seconds)


async def measure(folder: Path, args: argparse.Namespace) -> None:
    async with running_rig(folder, args.controllers, args.etcd) as rig:
        show("first start", [await timed(rig.commit(0))])
        for member_index in rig.all:
            await rig.commit(member_index)
        cpu_s = -sum(sum(process.cpu_times()[:2]) for process in processes(rig))
        await asyncio.sleep(IDLE_S)
        cpu_s += sum(sum(process.cpu_times()[:2]) for process in processes(rig))
        print(f"idle: {cpu_s / IDLE_S:.0%} of a core in all")
        await commit_many(rig, args.commits, args.rows)

        failovers, rejoins, restarts = [], [], []
        for turn in range(KILLS if args.controllers >= 3 else 0):
            member_index = turn % args.controllers
            rig.kill(member_index)
            failovers.append(await timed(rig.commit((member_index + 1) % args.controllers, rows=args.rows)))
            await rig.start(member_index, disk="empty")
            rejoins.append(await timed(rig.commit(member_index, rows=args.rows)))
        if failovers:
            show("next commit after a kill (each member in turn, leader or not)", failovers)
            show("commit by a member restarted empty", rejoins)
        for _ in range(RESTARTS):
            epoch = (await rig.commit(0, rows=args.rows)).plan.epoch
            rig.kill(*rig.all)
            await rig.start(*rig.all)
            restarts.append(await timed(rig.commit(0, rows=args.rows)))
            assert (await rig.commit(0)).plan.epoch >= epoch + 2
        show("commit after restarting all", restarts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--rows", type=int, default=900, help="in each plan")
    parser.add_argument("--commits", type=int, default=3000)
    parser.add_argument("--etcd", type=Path)
    collect_rarely()
    with tempfile.TemporaryDirectory(prefix="store-speed-") as folder:
        asyncio.run(measure(Path(folder), parser.parse_args()))


if __name__ == "__main__":
    main()
