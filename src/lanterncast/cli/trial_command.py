"""`lanterncast trial`: a small network with no emulator, on this machine."""

import argparse
import logging
import os
from contextlib import nullcontext
from pathlib import Path

import msgspec

from lanterncast.cli.arguments import between
from lanterncast.emulator.trial.builtin_mesh import village, village_over_ip
from lanterncast.emulator.trial.course import CAPTURE_FILE, Outcome, Wishes, run_trial
from lanterncast.emulator.trial.namespaces import check_machine
from lanterncast.emulator.trial.wiring import MOST_RELAYS
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.nodes.controller.process import preload
from lanterncast.nodes.standalone.setup import lateness_ns
from lanterncast.protocol.mac.one_radio import load_code
from lanterncast.protocol.messages.cable import PROMISE_S
from lanterncast.protocol.net.config import MESH_FILE
from lanterncast.system.scratch import scratch_folder

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "mesh", type=Path, metavar="MESH", nargs="?", help="(default: 12 roofs, with 5%% loss)"
    )
    parser.add_argument(
        "--seconds", type=between(float, 1, 3600), default=30, metavar="S", help="of video (default: 30)"
    )
    parser.add_argument(
        "--over-ip", action="store_true", help="the 12 roofs have IP links in place of radios"
    )
    parser.add_argument("--video", metavar="SOURCE", help="a file (default: a built-in picture)")
    parser.add_argument(
        "--out", type=Path, metavar="DIR", help="a new folder, to keep the capture and the logs"
    )
    parser.add_argument(
        "--no-window", action="store_true", help="ffplay opens none, even if there is a display"
    )


def run(args: argparse.Namespace) -> int:
    check_machine()
    if args.mesh and args.over_ip:
        raise UserError("--over-ip is for the built-in mesh; for a map of your own, give it to `import`")
    mesh = load_mesh(args.mesh) if args.mesh else village_over_ip() if args.over_ip else village()
    if not mesh.access_points or len(mesh.relays) > MOST_RELAYS:
        raise UserError(f"a trial needs an access point, and takes at most {MOST_RELAYS} relays")
    if args.out and (args.out.is_file() or any(args.out.glob("*"))):
        raise UserError(f"{args.out} already exists, and is not an empty folder")
    lateness_ns(mesh)
    _compile_once(mesh)
    log.info("starting %d relays, a head-end and three controllers", len(mesh.relays))
    window = not args.no_window and bool(os.environ.keys() & {"DISPLAY", "WAYLAND_DISPLAY"})
    with nullcontext(args.out) if args.out else scratch_folder() as out:
        out.mkdir(parents=True, exist_ok=True)
        (out / MESH_FILE).write_bytes(mesh_json(mesh))
        settings = [f"--video={args.video}"] if args.video else []
        outcome = run_trial(Wishes(str(out.resolve()), args.seconds, settings, window))
    print(msgspec.json.encode(outcome).decode() if args.json else _in_words(outcome, mesh))
    if args.out:
        log.info("the capture is %s", args.out / CAPTURE_FILE)
    if outcome.trouble:
        log.error("%s", outcome.trouble)
    excesses = outcome.capture.overlaps + outcome.sent.overlaps + outcome.over_rate_packets
    return int(bool(outcome.trouble) or excesses > 0 or outcome.longest_pause_s > PROMISE_S)


def _compile_once(mesh: Mesh) -> None:
    """Or else every node would, all at once."""
    log.info("loading the planner and the radio, which a first trial has to compile")
    preload(mesh)
    load_code()


def _in_words(outcome: Outcome, mesh: Mesh) -> str:
    capture, before, after = outcome.capture, ", ".join(outcome.path_before), ", ".join(outcome.path_after)
    kill = f"{outcome.killed} was killed, and " + (
        f"the plan then led by {after}." if after else "no plan led round it."
    )
    drain = f"{outcome.drained} was drained in {outcome.drained_s:.1f} s, and undrained.\n" * bool(
        outcome.drained
    )
    gap = "" if capture.least_gap_us is None else f" The least gap was {capture.least_gap_us:.0f} µs."
    lines = [
        f"ffplay decoded {outcome.pictures:,} pictures at {outcome.access_point}, "
        f"and its longest pause was {outcome.longest_pause_s:.2f} s.",
        f"{drain}The plan led there by {before}. {kill if outcome.killed else 'None of those was killed.'}",
    ]
    if mesh.links or not mesh.backhaul:
        lines += [
            f"The capture has {capture.packets:,} packets from {capture.senders} relays, "
            f"and {capture.overlaps or 'none'} overlapped an interfering relay's.{gap}",
            f"With any that left too late for the links, {outcome.sent.overlaps or 'none'} did.",
        ]
    if mesh.backhaul:
        lines.append(
            f"Of the packets on backhaul, {outcome.over_rate_packets or 'none'} passed a link's rate."
        )
    return "\n".join(lines)
