"""`lanterncast apply`: brings a running cluster into line with a mesh file, or says what that would do."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

import msgspec
from msgspec import structs

from lanterncast.cli.remote import Remote, add_remote_arguments, no_room_words
from lanterncast.cli.switching_off import after_removal, guarded, taking_back
from lanterncast.model.alteration import (
    Alteration,
    alteration,
    altered,
    bridged,
    check_new_ids,
    check_rescue,
    differences,
    paths_by_id,
)
from lanterncast.model.errors import UserError
from lanterncast.model.files import read_text
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.score import left_out_words, score
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import Action, World

DEFAULT_SECONDS = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("mesh", type=Path, help="the whole mesh file, as it is to be")
    parser.add_argument("--dry-run", action="store_true", help="show the difference and the rate to expect")
    parser.add_argument("--anyway", action="store_true", help="even if some access points would go dark")
    parser.add_argument(
        "--seconds",
        type=float,
        default=DEFAULT_SECONDS,
        metavar="S",
        help=f"how long a dry run searches (default: {DEFAULT_SECONDS})",
    )
    parser.add_argument(
        "--addresses",
        type=Path,
        metavar="FILE",
        help="without the emulator: as for `setup`, with a line for each new roof that has backhaul",
    )
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    if not 0 <= args.seconds < math.inf:
        raise UserError("--seconds must be a number, 0 or more")
    cluster, file = Remote(args), load_mesh(args.mesh)
    earlier = cluster.get("/status")  # It is read first, so that it cannot be too new.
    installed = parse_mesh(json.dumps(cluster.get("/mesh?installed")))
    before = altered(installed, msgspec.convert(cluster.get("/mesh?alteration"), Alteration | None))
    after = altered(before, alteration(before, file))
    check_new_ids(before, after)
    now = msgspec.convert(cluster.get("/mesh?hindrances"), Hindrances)
    changes, stranded = differences(before, after), sorted(now.stranded_by_apply(before, after))
    changes += (
        f"keep {after.relays[r].id} drained" for r in sorted(now.drained & before.retired - after.retired)
    )
    result: dict[str, object] = {"changes": changes, "stranded": stranded, "applied": not args.dry_run}
    dark = f"no usable path is left to {len(stranded):,} of the access points: {', '.join(stranded)}"
    if args.dry_run:
        status = cluster.get("/status")
        mbps, note = _expected(
            before, after, now.drained, status, cluster.get("/mesh?planning"), args.seconds
        )
        result |= {"lowest_mbps": status["lowest_mbps"], "expected_mbps": mbps, "expected_note": note}
        expected = note if mbps is None else f"with nothing failing, expect {mbps:g} Mbps, which {note}"
        verdict = (
            f"the lowest rate is {status['lowest_mbps'] or 0:g} Mbps now, which {status['lowest_note']}\n"
            f"{expected}\nnothing was changed"
        )
    elif stranded and not args.anyway:
        raise UserError(f"{dark}. Nothing was changed; --anyway lets them go dark")
    else:
        cluster.act(
            {"do": "apply", "mesh": json.loads(mesh_json(after))}
            | _unless_changed(earlier)
            | ({} if args.anyway else guarded(earlier))
            | ({"addresses": read_text(args.addresses)} if args.addresses else {})
        )
        if is_on_roofs := cluster.get("/status").get("applying"):
            verdict, result["files_due"] = _left_to_do(cluster, args, before, after, earlier)
        else:
            doubt = _see_through(cluster, args, before, after, earlier)
            down = msgspec.convert(cluster.get("/mesh?hindrances"), Hindrances).failures.relays
            off = [after.relays[r].id for r in range(len(before.relays), len(after.relays)) if r in down]
            verdict = f"{args.mesh} is " + (
                f"stored, but {', '.join(off)} must yet start" if off else "in force"
            )
            verdict += f", but {doubt}" * bool(doubt)
        if not (is_on_roofs and result["files_due"]) and (left_out := cluster.left_out()):
            result["stranded"] = sorted({*stranded, *left_out})
            verdict += f", but {no_room_words(left_out)}"
    print(json.dumps(result) if args.json else "\n".join([*changes, *[dark] * bool(stranded), verdict]))
    return 0


def _unless_changed(status: dict[str, Any]) -> dict[str, str]:
    """Returns what has an `apply` refused after any other. A page of release 0.5.0 cannot do that."""
    return {"compared_with": status["mesh_edition"]} if "mesh_edition" in status else {}


def _see_through(
    cluster: Remote, args: argparse.Namespace, before: Mesh, after: Mesh, earlier: dict[str, Any]
) -> str:
    """Returns why what it has removed may still be needed. Raises if the file has been taken back.

    A file that is given again removes nothing itself, but waits for the proof that is under way.
    """
    is_repeated = bool(earlier.get("removal")) and not differences(before, after)
    if bridged(after, before) is after and not is_repeated:
        return ""
    if (outcome := after_removal(cluster, earlier, is_guarded=not args.anyway)).is_taken_back:
        raise UserError(f"{outcome.why_not}. {args.mesh} has been taken back; --anyway lets them go dark")
    back = paths_by_id(parse_mesh(json.dumps(cluster.get("/mesh")))) - paths_by_id(after)
    if back and (is_repeated or back & paths_by_id(before)):
        raise UserError(f"switch nothing off: another order has put back what {args.mesh} removes")
    return "" if outcome.is_safe else outcome.why_not


def _left_to_do(
    cluster: Remote, args: argparse.Namespace, before: Mesh, after: Mesh, earlier: dict[str, Any]
) -> tuple[str, dict[str, str]]:
    """Returns what an operator of real roofs must still do, and the site file that each of them lacks."""
    file, is_proving = args.mesh, cluster.get("/status")["applying"]["proving"]
    doubt = "" if is_proving else _see_through(cluster, args, before, after, earlier)
    state = (status := cluster.wait_until(lambda now: now["applying"]["files_written"]))["applying"]
    if is_proving and (not state["proving"] or taking_back(status, earlier)):
        doubt = _see_through(cluster, args, before, after, earlier)
    if not state["files_written"]:
        why = state["trouble"] or "no plan for it is on the air yet, and the page writes the site files then"
        raise UserError(f"{file} is stored, but {why}")
    due, removed = state["files_due"], [after.relays[r].id for r in sorted(after.retired - before.retired)]
    lines = [f"{file} is " + ("stored" if due or state["proving"] else "in force")]
    if due:
        lines.append("copy these from the page's folder, and start or restart their roofs:")
        lines += (f"  {roof}: sites/{name}" for roof, name in due.items())
    if state["proving"]:
        lines.append(
            "switch nothing off yet: what it removes stays in use until the new paths are seen to work"
        )
    elif doubt:
        lines.append(f"switch nothing off yet: {doubt}")
    elif removed:
        lines.append(f"{', '.join(removed)} may be switched off")
    return "\n".join(lines), due


def _expected(
    before: Mesh,
    after: Mesh,
    drained: frozenset[int],
    status: dict[str, Any],
    planning: dict[str, Any],
    seconds: float,
) -> tuple[float | None, str]:
    """By a real plan, made as the cluster makes them, under the orders that would still stand.

    Raises if the mesh has no room.
    """
    from lanterncast.nodes.controller.installation import install  # The compiler is slow to load.
    from lanterncast.planner.best_plan import best_plan
    from lanterncast.planner.methods import METHODS

    if after.revisions != before.revisions:
        after = install(before).admit(after)
    check_rescue(before, after)
    if "method" not in planning:
        return None, "no rate can be foreseen, since the cluster runs a release before 0.5.0"
    if planning["method"] not in METHODS:  # A server's word is no reason to import code here.
        return None, "no rate can be foreseen, since the cluster runs a scheduler of its own"
    world = World(before)
    world.least_mbps = {before.access_point_index[g["ap"]]: g["least_mbps"] for g in status["guarantees"]}
    world.guaranteed = {g["ap"] for g in status["guarantees"] if g["is_ordered"]}
    world.apply(Action("apply", mesh=after))
    now = structs.replace(
        Conditions.of(after),
        down_links=after.retired_links,
        drained=drained | after.retired,
        least_mbps=tuple(world.least_mbps.items()),
    )
    options = {name: planning[name] for name in ("method", "reserve", "whole_layers")}
    scored = score(after, best_plan(after, now, seconds=seconds, turns=install(after).turns, **options), now)
    return scored.floor_mbps, left_out_words(after, scored)
