"""`lanterncast explain MESH PLAN`."""

import argparse
import sys
from pathlib import Path

import msgspec
from rich.console import Console
from rich.table import Table

from lanterncast.cli.progress import progress_bar
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score_figures
from lanterncast.model.terms import TERMS
from lanterncast.planner.what_if import (
    Loss,
    Prospect,
    prospect,
    score_under_loss,
    worst_losses,
)
from lanterncast.record.meshes import load_mesh_and_plan
from lanterncast.tools.web.report.page import check_replaceable
from lanterncast.tools.web.report.plan import WORDS, answers, plan_figures, plan_page, warnings

MAX_SECONDS = 3600
RULES_SHOWN = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("mesh", metavar="MESH", type=Path, help="the mesh file")
    parser.add_argument("plan", metavar="PLAN", type=Path, help="a plan for it, or an epoch from a record")
    parser.add_argument(
        "--out",
        type=Path,
        metavar="FILE",
        help="the page to write (default: the plan's name with .html, here)",
    )
    parser.add_argument("--top", type=int, default=10, metavar="N", help="weak relays to list (default: 10)")
    parser.add_argument(
        "--gateway",
        action="append",
        default=[],
        metavar="RELAY",
        help="weigh this relay as a gateway; repeat it to compare roofs (`advise` finds the best ones)",
    )
    parser.add_argument("--no-gateway", action="store_true", help="weigh no new gateway, as by default")
    parser.add_argument("--seconds", type=float, metavar="S", help="how long each of those searches may take")
    parser.add_argument(
        "--no-reserve", action="store_true", help="in them, hold back no airtime for failures"
    )
    parser.add_argument("--whole-layers", action="store_true", help="in them and in repairs, thin no layer")


def run(args: argparse.Namespace) -> int:
    if args.top < 1:
        raise UserError("--top must be 1 or more")
    if args.seconds is not None and not 0 < args.seconds <= MAX_SECONDS:
        raise UserError(f"--seconds must be above 0 and at most {MAX_SECONDS}")
    if args.gateway and args.no_gateway:
        raise UserError("give --gateway or --no-gateway, not both")
    mesh, plan = load_mesh_and_plan(args.mesh, args.plan)
    roofs = [_roof(mesh, name) for name in dict.fromkeys(args.gateway)]
    out = args.out or Path(f"{args.plan.stem}.html")
    check_replaceable(out)
    if broken := broken_rules(mesh, plan):
        print(f"lanterncast: {args.plan} breaks {len(broken)} rules: {broken[0]}", file=sys.stderr)
        if args.json:
            print(msgspec.json.encode({"broken": broken[:RULES_SHOWN]}).decode())
        return 1

    losses = worst_losses(mesh, plan, args.top, whole_layers=args.whole_layers)
    with progress_bar() as bar:
        prospects = [
            prospect(
                mesh,
                roof,
                seconds=args.seconds,
                seed=0,
                reserve=not args.no_reserve,
                whole_layers=args.whole_layers,
                drained=plan.drained,
            )
            for roof in bar.track([None, *roofs] if roofs else [], description="Planning")
        ]
    out.write_text(plan_page(mesh, plan, losses, prospects), "utf-8")
    if args.json:
        found = {
            "page": str(out),
            "score": score_figures(mesh, score_under_loss(mesh, plan)),
            "warnings": warnings(mesh, plan),
            "losses": losses,
            "prospects": prospects,
        }
        print(msgspec.json.encode(found).decode())
    else:
        _print(mesh, plan, losses, prospects)
        print(f"\nThe map and the slot grid are in {out}")
    return 0


def _roof(mesh: Mesh, name: str) -> int:
    if name not in mesh.relay_index:
        raise UserError(f"--gateway: relay {name!r} is not in mesh {mesh.name!r}")
    if mesh.relays[mesh.relay_index[name]].gateway:
        raise UserError(f"--gateway: relay {name!r} is a gateway already")
    return mesh.relay_index[name]


def _print(mesh: Mesh, plan: Plan, losses: list[Loss], prospects: list[Prospect]) -> None:
    console = Console(markup=False, emoji=False, highlight=False, width=None if sys.stdout.isatty() else 160)
    for name, value in plan_figures(mesh, plan):
        console.print(f"{name:<22}{value}")
    for warning in warnings(mesh, plan):
        console.print(warning, soft_wrap=True)
    for answer in answers(mesh, plan, losses, prospects):
        console.print(f"\n{answer.title}", style="bold")
        console.print(answer.note)
        if answer.rows:
            table = Table(*answer.headings, box=None, pad_edge=False)
            for row in answer.rows:
                table.add_row(*map(str, row))
            console.print(table)
    console.print("\nWhat the words mean", style="bold")
    for word in WORDS:
        console.print(f"{word}: {TERMS[word]}")
