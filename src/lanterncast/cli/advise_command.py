"""`lanterncast advise MESH`: what to buy or mend."""

import argparse
import hashlib
import json
import math
import re
from pathlib import Path

from lanterncast.cli.arguments import between
from lanterncast.cli.progress import counting
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import MAX_METRES
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.plan import plan_json
from lanterncast.system.garbage import collect_rarely
from lanterncast.tools.advice.advice import Advice, Option, advise
from lanterncast.tools.advice.changes import KINDS, Kind, in_words
from lanterncast.tools.advice.market import DISH_RANGE_M, Market, usual_range_m
from lanterncast.tools.web.report.advice import advice_lines, advice_page, what
from lanterncast.tools.web.report.page import check_replaceable

PAGE, SUMS = "advice.html", "advice.sha256"
WRITTEN = re.compile(r"(today|purchase|option-\d+)\.(mesh|plan)\.json")
MOST_OPTIONS, LEAST_PRICE, MOST_PRICE = 100, 0.01, 1e12


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.description = (
        "Ranks the links, roofs and gateways to buy or mend. A change gains 1 for each access point that "
        "becomes reachable, and 0.25 for each that now survives the worst single failure. A rise in the "
        "lowest rate, as a share of the top rate, gains 0.25 for each reachable access point. --json gives "
        "today, the options (best first), the purchase, range_m and page. The first three hold what, "
        "changes (kind, relays, what), price, gain, mesh, plan, floor_mbps, reachable_access_points, "
        "access_points_left_out, worst_failure_cuts_off and worst_failure_relay."
    )
    add = parser.add_argument
    add("mesh", metavar="MESH", type=Path, help="the mesh file")
    add("--out", type=Path, metavar="DIR", help="for the page, meshes and plans (default: MESH-advice, here)")
    add(
        "--price",
        action="append",
        default=[],
        type=_price,
        metavar="KIND=N",
        help=f"what one of {', '.join(KINDS)} costs; only priced kinds are weighed (default: each costs 1, "
        "but a dish is weighed only for a mesh that has backhaul)",
    )
    add("--budget", type=between(float, 0, MOST_PRICE), metavar="N", help="also choose what to buy for this")
    add(
        "--range-m",
        type=between(float, 0, MAX_METRES),
        metavar="M",
        help="the longest new link (default: what 9 in 10 of the usable links stay within)",
    )
    add(
        "--dish-range-m",
        type=between(float, 0, MAX_METRES),
        default=DISH_RANGE_M,
        metavar="M",
        help="the longest new backhaul link (default: %(default)g)",
    )
    add("--not-at", action="append", default=[], metavar="RELAY", help="plan no work at this relay")
    add("--top", type=between(int, 1, MOST_OPTIONS), default=10, metavar="N", help="options (default: 10)")


def run(args: argparse.Namespace) -> int:
    mesh = load_mesh(args.mesh)
    if len(prices := dict(args.price)) < len(args.price):
        raise UserError("--price names one kind twice")
    for name in args.not_at:
        if name not in mesh.relay_index:
            raise UserError(f"--not-at: relay {name!r} is not in mesh {mesh.name!r}")
    folder = (args.out or Path(f"{args.mesh.stem}-advice")).absolute()
    _check_folder(folder, args.mesh)
    market = Market(
        mesh,
        prices or {kind: 1.0 for kind in KINDS if kind != "dish" or mesh.backhaul},
        usual_range_m(mesh) if args.range_m is None else args.range_m,
        math.inf if args.budget is None else args.budget,
        frozenset(mesh.relay_index[name] for name in args.not_at),
        args.dish_range_m,
    )
    collect_rarely()
    with counting("plans of changed meshes") as progress:
        advice = advise(market, args.top, progress)
    _check_folder(folder, args.mesh)  # The search can take a minute.
    written = _write(advice, folder)
    if args.json:
        print(json.dumps(written))
    else:
        print(*advice_lines(advice), f"\nThe map is in {folder / PAGE}, beside each mesh and plan.", sep="\n")
    return 0


def _price(text: str) -> tuple[Kind, float]:
    name, _, amount = text.partition("=")
    for kind in KINDS:
        if kind == name.strip().lower() and re.fullmatch(r"\s*\d+(\.\d{1,2})?\s*", amount):
            return kind, between(float, LEAST_PRICE, MOST_PRICE)(amount)
    raise argparse.ArgumentTypeError(
        f"{text!r} is not a kind and a plain number, such as link=1250.50; the kinds are {', '.join(KINDS)}"
    )


def _earlier_files(folder: Path) -> list[Path]:
    return [path for path in folder.glob("*.json") if WRITTEN.fullmatch(path.name)]


def _sum_line(path: Path, content: bytes) -> bytes:
    return f"{hashlib.sha256(content).hexdigest()}  {path.name}\n".encode()


def _check_folder(folder: Path, mesh: Path) -> None:
    """Only earlier advice, just as it was written, is ever written over."""
    if not (folder.is_dir() or (folder.parent.is_dir() and not folder.exists())):
        raise UserError(f"{folder}: --out needs a folder, or the name of a new one in a folder that exists")
    if folder.is_dir():
        check_replaceable(folder / PAGE)
    sums = (folder / SUMS).read_bytes() if (folder / SUMS).exists() else b""
    for path in _earlier_files(folder):
        if path.samefile(mesh) or _sum_line(path, path.read_bytes()) not in sums:
            raise UserError(
                f"{path} may be your own, and would be written over; move it, or use another --out"
            )


def _write(advice: Advice, folder: Path) -> dict[str, object]:
    """Returns what `--json` prints."""
    market = advice.market
    folder.mkdir(exist_ok=True)
    (folder / PAGE).write_text(advice_page(advice), "utf-8")
    for path in _earlier_files(folder):
        path.unlink()
    (folder / SUMS).unlink(missing_ok=True)

    def saved(name: str, option: Option) -> dict[str, object]:
        (mesh, plan, score), reach = option.trial, option.reach
        paths = {part: folder / f"{name}.{part}.json" for part in ("mesh", "plan")}
        file = mesh_json(mesh, mesh.added_roofs)
        for path, content in (paths["mesh"], file), (paths["plan"], plan_json(plan, mesh)):
            with (folder / SUMS).open("ab") as sums:
                sums.write(_sum_line(path, content))
            path.write_bytes(content)
        return {
            "what": what(advice, option),
            **{part: str(path) for part, path in paths.items()},
            "changes": [
                {
                    "kind": change.kind,
                    "relays": [mesh.relays[relay].id for relay in change.relays],
                    "what": in_words(market.mesh, change),
                }
                for change in option.changes
            ],
            "price": option.price,
            "gain": option.gain,
            "reachable_access_points": score.access_points,
            "access_points_left_out": len(mesh.access_points) - score.access_points,
            "floor_mbps": score.floor_mbps,
            "worst_failure_cuts_off": reach.cut_off,
            "worst_failure_relay": mesh.relays[reach.weakest].id if reach.cut_off else None,
        }

    return {
        "page": str(folder / PAGE),
        "range_m": market.range_m,
        "today": saved("today", advice.today),
        "options": [saved(f"option-{place}", each) for place, each in enumerate(advice.options, 1)],
        "purchase": advice.purchase and saved("purchase", advice.purchase),
    }
