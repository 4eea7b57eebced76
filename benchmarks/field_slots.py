"""The shortest slot that relays in Python can keep: `lanterncast trial`, with ever more slots in its frame.

Each packet lasts as long as at 57 Mbps, and the rest of its slot is the guard.
"""

import argparse
import re

from msgspec import structs

from lanterncast.emulator.trial.builtin_mesh import RADIO, village
from lanterncast.emulator.trial.course import Wishes, run_trial
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json
from lanterncast.nodes.standalone.setup import lateness_ns
from lanterncast.system.scratch import scratch_folder

PACKET_US = 1000 * RADIO.frame_ms / RADIO.slots - RADIO.guard_us


def try_slots(slots: int, seconds: float) -> str:
    slot_us = 1000 * RADIO.frame_ms / slots
    mesh = village(structs.replace(RADIO, slots=slots, guard_us=slot_us - PACKET_US))
    with scratch_folder() as out:
        (out / "mesh.json").write_bytes(mesh_json(mesh))
        try:
            outcome = run_trial(Wishes(str(out), seconds))
        except UserError as error:
            return f"{slot_us:.0f} µs: {error}"
        logs = "".join(path.read_text() for path in out.glob("logs/*"))
    tallies = [tuple(map(int, pair)) for pair in re.findall(r"(\d+) of (\d+) packets were too late", logs)]
    late, offered = map(sum, zip(*tallies, strict=True))
    return (
        f"{slot_us:.0f} µs, at most {lateness_ns(mesh) / 1000:.0f} late: {late / offered:.1%} dropped, "
        f"worst-served {outcome.status['worst_served_mbps']} Mbps, {outcome.pictures} pictures, "
        f"longest pause {outcome.longest_pause_s} s, {outcome.capture} {outcome.trouble or ''}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, nargs="+", default=[40, 50, 64, 80, 95])
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    for count in args.slots:
        print(try_slots(count, args.seconds), flush=True)
