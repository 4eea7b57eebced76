"""Checks a network without the emulator from outside, while its machines fail. It needs root and four cores.

Each story runs on a new network of ten roofs over plain IP. See tests/outside/README.md.
"""

import argparse
import asyncio
import gc
import pickle
import sys
from pathlib import Path

import aiohttp

from .clients import Clients
from .judge import Judge
from .network import Network, enclose
from .stories import STORIES, Stories

RECORD = "witness.pickle"


async def play(out: Path, story: str, seed: int) -> None:
    network = Network(out)
    await network.build()
    connector, timeout = (
        aiohttp.TCPConnector(limit=0, force_close=True),
        aiohttp.ClientTimeout(sock_connect=1),
    )
    async with (
        aiohttp.ClientSession(connector=connector, timeout=timeout) as http,
        asyncio.TaskGroup() as tasks,
    ):
        clients = Clients(network, http, seed)
        await (stories := Stories(network, clients, tasks, seed)).tell(story)
    seen = {key: value for key, value in vars(clients).items() if not key.startswith("_")}
    seen |= {"events": network.events, "unmet": stories.unmet}
    seen["ended"] = [name for name, process in network.running.items() if process.poll() is not None]
    seen["logs"] = {log.stem: log.read_text() for log in out.glob("*.log")}
    (out / RECORD).write_bytes(pickle.dumps(seen))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.outside.roofs", description=__doc__)
    parser.add_argument("out", type=Path, help="gets a folder for each story, with its record and logs")
    parser.add_argument("--stories", nargs="+", choices=STORIES, default=STORIES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--judge", action="store_true", help="only judge the records that are there")
    parser.add_argument("--timeline", action="store_true", help="also print every fault, order and wait")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args, failed = parser.parse_args(), False
    for story in args.stories:
        out = args.out.resolve() / f"{story}-{args.seed}"
        if args.inside:
            gc.disable()  # A full collection would make the viewers date their pictures late.
            out.mkdir(parents=True)
            asyncio.run(play(out, story, args.seed))
            return 0
        own = [sys.executable, *sys.orig_argv[1:], "--inside", f"--stories={story}"]
        if not args.judge and enclose(own):
            print(f"UNJUDGED {out}")
            failed = True
            continue
        judge = Judge(pickle.loads((out / RECORD).read_bytes()))
        print("BROKEN" if judge.broken else "kept", out, judge.summary(args.timeline), flush=True)
        failed |= bool(judge.broken)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
