"""`lanterncast trial` through restarts, a pause, and wrong clocks. It prints ffplay's longest pause in each.

The machine's own clock is never set. A node's reading of it is shifted by the seconds in a file.
"""

import asyncio
import sys
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psutil
from msgspec import structs

from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.emulator.trial.course import Course, Wishes, conduct, log, run_trial
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.system.scratch import scratch_folder

GATEWAY, HEAD_END, CONTROLLERS = "relay1", "head-end", ("controller0", "controller1", "controller2")
CABLED = (GATEWAY, HEAD_END, *CONTROLLERS)
SHIFTED = """
import os, sys
from lanterncast.cli.main import main
from lanterncast.nodes.standalone import interface  # Its timestamps are the kernel's, and are not shifted.
from lanterncast.protocol.net import own_time
true, path = own_time.wall_lead_ns, sys.argv.pop(1)
own_time.wall_lead_ns = lambda: true() + round(1e9 * float(os.readlink(path)))
sys.exit(main())
"""


class Faults(Course):
    def __init__(self, wishes: Wishes) -> None:
        super().__init__(wishes)
        self._shifts = Path(wishes.out)
        self.step(0, *CABLED)
        for name in CABLED:
            at = (command := self.nodes.commands[name]).index("-m")
            command[at : at + 2] = ["-c", SHIFTED, str(self._shifts / name)]

    def step(self, wrong_s: float, *names: str) -> None:
        for name in names:
            (draft := self._shifts / "draft").symlink_to(str(wrong_s))
            draft.replace(self._shifts / name)

    def restart(self, *names: str, wrong_s: float | None = None, set_after_s: float | None = None) -> None:
        for name in names:
            self.nodes.kill(name)
        if wrong_s is not None:
            self.step(wrong_s, *names)
        for name in names:
            self.nodes.start(name)
        if set_after_s:
            asyncio.get_running_loop().call_later(set_after_s, self.step, 0, *names)

    def pause(self, name: str, seconds: float) -> None:
        keeper = psutil.Process(self.nodes.running[name].pid)
        for process in (keeper, *keeper.children()):
            process.suspend()
            asyncio.get_running_loop().call_later(seconds, process.resume)

    def change_key(self, stolen: str) -> None:
        self.nodes.set_up(f"--new-key-at={datetime.now(UTC) + timedelta(seconds=12)}")
        self.restart(*(name for name in self.nodes.commands if name.startswith("relay") and name != stolen))

    async def tell_story(self) -> None:
        await self.until(lambda: self.player.pictures and self.status.get("ready"), "no video came", 60)
        faults = {
            "nothing": lambda: None,
            "three relays that all video crosses restart": lambda: self.restart("relay3", "relay4", "relay5"),
            "the gateway is paused for 1 s": lambda: self.pause(GATEWAY, 1),
            "the leader restarts": lambda: self.restart(CONTROLLERS[self.status["leader"]]),
            "the head-end restarts": lambda: self.restart(HEAD_END),
            "the gateway restarts": lambda: self.restart(GATEWAY),
            "all but r11 restart with a new key": lambda: self.change_key("relay11"),
            "that key begins": lambda: None,
            "every wall clock steps an hour back": lambda: self.step(-3600, *CABLED),
            "and forward again": lambda: self.step(0, *CABLED),
            "the head-end restarts an hour fast, and is set after 6 s": lambda: self.restart(
                HEAD_END, wrong_s=3600, set_after_s=6
            ),
            "the gateway does": lambda: self.restart(GATEWAY, wrong_s=3600, set_after_s=6),
            "it does in 1970": lambda: self.restart(GATEWAY, wrong_s=-time.time(), set_after_s=6),
            "the gateway restarts 2 ms slow": lambda: self.restart(GATEWAY, wrong_s=-0.002),
            "the gateway restarts 3 ms fast": lambda: self.restart(GATEWAY, wrong_s=0.003),
            "all cabled nodes restart a year later": lambda: self.restart(*CABLED, wrong_s=365 * 86_400),
            "and again 10 s earlier": lambda: self.restart(*CABLED, wrong_s=365 * 86_400 - 10),
        }
        if self._wishes.head_ends > 1:
            faults = {
                "the active head-end restarts": lambda: self.restart(HEAD_END),
                "the other does": lambda: self.restart("head-end1"),
                "a gateway restarts 2 ms slow, beside one that is right": faults[
                    "the gateway restarts 2 ms slow"
                ],
                "its clock is set": lambda: self.step(0, GATEWAY),
            }
        for words, fault in faults.items():
            self.player.longest_past_s = 0
            fault()
            await self.play_for(5)
            await self.play_for(4)
            log.info("%5.2f s: %s; missed: %s", self.player.longest_pause_s, words, self.missed())


def keeps_going(mesh: Mesh, head_ends: int) -> bool:
    with scratch_folder() as out:
        (out / "mesh.json").write_bytes(mesh_json(mesh))
        outcome = run_trial(Wishes(str(out), 0, head_ends=head_ends), "benchmarks.field_faults")
    print(outcome.capture, outcome.trouble or "", flush=True)
    return not (outcome.trouble or outcome.capture.overlaps)


if __name__ == "__main__":
    if sys.argv[1:]:
        conduct(Faults)
    sites = tuple(structs.replace(site, gateway=site.id in ("r1", "r2")) for site in village().relays)
    sys.exit(not all([keeps_going(replace(village(), relays=sites), 2), keeps_going(village(), 1)]))
