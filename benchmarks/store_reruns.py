"""The last part of `store_faults`: runs that follow one another on the same folders.

Each has another number of controllers, of which a minority die early. Between runs, files of random folders
have a bit flipped, or are cut short or lost. The next run must start with the last commit. It may stop
instead, with one line, if over one folder was harmed or either run has under three controllers; and then it
must start once the harm is undone.
"""

import asyncio
import contextlib
import random
from pathlib import Path

from benchmarks.store_rig import PATIENCE_S, running_rig
from lanterncast.protocol.messages.cable import Commit

MEMBER_COUNT = (1, 2, 3, 3, 3, 4, 5)


def harm(path: Path, choose: random.Random) -> str:
    data = bytearray(path.read_bytes())
    place, verb = choose.randrange(len(data)), choose.choice(["flip", "flip", "cut", "lose"])
    data[place] ^= 1 << choose.randrange(8)
    path.unlink() if verb == "lose" else path.write_bytes(data[:place] if verb == "cut" else data)
    return f"{verb} {path.parent.name}/{path.name}"


async def rerun(folder: Path, runs: int, seed: int, binary: Path | None) -> tuple[list[str], list[str]]:
    """The story, and the breaches."""
    choose, story = random.Random(seed), list[str]()
    last: Commit | None = None
    members, originals = 0, dict[Path, bytes]()
    for number in range(1, runs + 1):
        before, members = (
            members,
            members if members and choose.random() < 0.4 else choose.choice(MEMBER_COUNT),
        )
        while True:
            for log in folder.glob("*.log"):
                log.unlink()
            async with asyncio.timeout(PATIENCE_S), running_rig(folder, members, binary) as rig:
                found = await rig.outcome()
                story.append(f"run {members}: {found if isinstance(found, str) else 'goes on'}")
                if found == last:
                    for member_index in rig.all:
                        await rig.commit(member_index, mark=number)
                    rig.kill(*choose.sample(rig.all, choose.randint(0, (members - 1) // 2)))
                    last = await rig.commit(min(rig.members), mark=number)
                    break
            if not isinstance(found, str):
                return story, [f"run {number} has lost the last commit"]
            if not originals or (len(originals) == 1 and min(before, members) >= 3):
                return story, [f"run {number} stopped needlessly: {found}"]
            while originals:
                path, data = originals.popitem()
                path.write_bytes(data)
        originals.clear()
        for member_index in choose.sample(range(members), min(choose.choice([0, 1, 1, 2, 3]), members)):
            path = rig.disk(member_index) / choose.choice(["salvage", "salvage", "mark"])
            with contextlib.suppress(FileNotFoundError):
                originals[path] = path.read_bytes()
                story.append(harm(path, choose))
    return story, []
